package postgres

import (
	"fmt"
	"strings"
	"testing"
)

func (f fixture) settings(t *testing.T) {
	for _, options := range []string{"", "?default_query_exec_mode=simple_protocol"} {
		c, other := f.connect(t, options), f.connect(t, options)
		for range 4 { // A plan that repeats is kept, and must not keep one session's number.
			c.want(fmt.Sprint(c.PgConn().PID()), "SELECT pg_backend_pid()")
			other.want(fmt.Sprint(other.PgConn().PID()), "SELECT pg_backend_pid()")
			c.want("My App", "SELECT set_config('application_name', $1, false)", "My App")
			c.want("My App", "SHOW application_name")
			c.want("", "RESET application_name")
		}
		if all := c.ask("SHOW ALL"); !strings.Contains(all, "|TimeZone UTC |") {
			t.Errorf("SHOW ALL gave %s", all)
		}

		// What drivers, pools and tools send when they connect.
		c.want("off off", "SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new")
		c.want("", "SELECT pg_catalog.set_config('search_path', '', false)")
		c.want("UTC", "SELECT set_config('TimeZone', $1, false)", "UTC")
		c.want("hex", "SELECT set_config('bytea_output', 'hex', false) FROM pg_show_all_settings() WHERE name = 'bytea_output'")
		c.want("ilike", "SELECT string_agg(word, ',') FROM pg_catalog.pg_get_keywords() WHERE word LIKE '%like'")
		c.want("_text", "SELECT typname FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive WHERE proname = 'array_recv' AND typelem = 25")
		c.want("acme", "SELECT usename FROM pg_stat_activity WHERE pid = pg_backend_pid()")
		for _, statement := range []string{
			"SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE", "SET SESSION timezone TO 'UTC'", "SET NAMES 'utf8'", "SET SCHEMA 'public'",
			"SET SESSION AUTHORIZATION DEFAULT", "RESET ROLE", "SET lock_timeout=0", "/* from: a tool */ SET DateStyle = ISO", "-- why\nSET row_security = off",
		} {
			c.want("", statement)
		}

		c.want("42601", "SELECT set_config('TimeZone', 'Asia/Tokyo', false)")
		c.want("42601", "SELECT CASE WHEN false THEN set_config('app.user', 'ann', false) END")
		c.want("42601", "SELECT set_config('app.user', service, false) FROM requests")
		c.want("", "SELECT set_config('app.user', 'ann', false) WHERE false")
		c.want("42704", "SHOW app.user")

		c.want("", "BEGIN")
		c.want("", "SET app.user = 'Ann''s'")
		c.want("", "SET LOCAL shardlog.unknown_fields = 'null'")
		c.want("0", "SELECT count(absent) FROM requests")
		c.want("", "COMMIT")
		c.want("Ann's error", "SELECT current_setting('app.user'), current_setting('shardlog.unknown_fields')")
		c.want("", "BEGIN")
		c.want("Bob", "SELECT set_config('app.user', 'Bob', false)")
		c.want("", "ROLLBACK")
		c.want("Ann's", "SHOW app.user")
		other.want("<nil>", "SELECT current_setting('app.user', true)")
		c.want("0A000", "SET app.user = '"+strings.Repeat("x", 2000)+"'")
	}
}

func (f fixture) settingsInAScript(t *testing.T) {
	c := f.connect(t, "")
	for _, set := range []string{"SET LOCAL shardlog.weighted = off", "SELECT set_config('shardlog.weighted', 'off', true)"} {
		results, err := c.PgConn().Exec(t.Context(), set+"; SHOW shardlog.weighted").ReadAll()
		if err != nil || string(results[1].Rows[0][0]) != "off" {
			t.Errorf("%s had no effect (%v)", set, err)
		}
		c.want("on", "SHOW shardlog.weighted")
	}
	if _, err := c.PgConn().Exec(t.Context(), "SET app.kept = 1; COMMIT; SET shardlog.weighted = off; SELECT nothing()").ReadAll(); err == nil {
		t.Error("the script did not fail")
	}
	c.want("1 on", "SELECT current_setting('app.kept'), current_setting('shardlog.weighted')")
}
