package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/harness"
)

// These follow the shapes that Grafana's PostgreSQL data source sends.
const (
	onSearchPath = `quote_ident(table_schema) IN (
	  SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
	  FROM generate_series(array_lower(string_to_array(current_setting('search_path'),','),1),
	                       array_upper(string_to_array(current_setting('search_path'),','),1)) as i,
	       string_to_array(current_setting('search_path'),',') s)`
	listTables = `SELECT CASE WHEN ` + onSearchPath + ` THEN quote_ident(table_name)
	  ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
	  FROM information_schema.tables
	  WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog', '_timescaledb_cache')
	  ORDER BY CASE WHEN ` + onSearchPath + ` THEN 0 ELSE 1 END, 1`
	listColumns = `SELECT quote_ident(column_name) AS "column", data_type AS "type"
	  FROM information_schema.columns
	  WHERE CASE WHEN array_length(parse_ident('requests'),1) = 2
	    THEN quote_ident(table_schema) = (parse_ident('requests'))[1] AND quote_ident(table_name) = (parse_ident('requests'))[2]
	    ELSE quote_ident(table_name) = 'requests' AND ` + onSearchPath + ` END;`
	panel = `SELECT %s AS "time", count(*) FROM %s WHERE time BETWEEN '%s' AND '%s' GROUP BY 1 ORDER BY 1`
)

func (f fixture) grafana(t *testing.T) {
	c := f.connect(t, "?default_query_exec_mode=simple_protocol")
	if err := c.Ping(t.Context()); err != nil {
		t.Error(err)
	}
	c.want("", ";")
	c.want("1600", "SELECT current_setting('server_version_num')::int/100 as version")
	c.want("", "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'")
	c.want("changing|requests", listTables)
	c.want(`"time" timestamp with time zone|big numeric|code text|ms numeric|ok boolean|service text|status numeric|"userId" text`, listColumns)

	const from, to = "2026-01-01T00:00:00Z", "2026-01-01T00:06:00Z"
	c.want("1767225600 2|1767225900 1", fmt.Sprintf(panel, "floor(extract(epoch from time)/300)*300", "requests", from, to))
	c.want("1765152000 3", fmt.Sprintf(panel, "floor(extract(epoch from time)/2.592e+06)*2.592e+06", "requests", from, to))
	c.want("2026-01-01T00:00:00Z 2|2026-01-01T00:05:00Z 1", fmt.Sprintf(panel, "time_bucket('300.000s',time)", "requests", from, to))

	// Each refresh has other times in its text, and must still reuse results. How many it takes depends on
	// the machine: a node that is short of processors keeps a view of so few rows only once its query has
	// come six times, and does not wait for it to be built. The window slides by at most 30 minutes meanwhile.
	const rows = 100_000
	f.send(t, "busy", strings.Repeat(`{"time":"2026-01-01T00:51:00Z"}`+"\n"+`{"time":"2026-01-01T00:56:00Z"}`+"\n", rows))
	at, refreshes := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), 0
	harness.Eventually(t, "a sliding panel is answered without a scan", func() error {
		c.want(fmt.Sprintf("1767228600 %d|1767228900 %[1]d", rows), fmt.Sprintf(panel, `floor(extract(epoch from "time")/300)*300`, "busy",
			at.Format(time.RFC3339Nano), at.Add(time.Hour).Format(time.RFC3339Nano)))
		at, refreshes = at.Add(1500*time.Millisecond), refreshes+1
		if stats := c.provenance().Stats; refreshes < 5 || stats["blocks_cached"] == 0 || stats["rows_scanned"] != 0 {
			return fmt.Errorf("refresh %d cost %v", refreshes, stats)
		}
		return nil
	})
}
