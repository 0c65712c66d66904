package query

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// fields are those of one event. Their values are int64, float64, bool or string.
type fields = map[string]any

// sendEvents saves events in one block, at the times 1, 2 and so on, in a cluster of one shard.
func (c *cluster) sendEvents(list ...fields) {
	c.Helper()
	var rows []block.Row
	known := map[string]shard.Types{}
	for i, event := range list {
		rows = append(rows, block.Row{Time: int64(i + 1), Fields: event})
		for name, v := range event {
			known[name] |= map[string]shard.Types{"int64": shard.Number, "float64": shard.Number, "bool": shard.Boolean, "string": shard.String}[fmt.Sprintf("%T", v)]
		}
	}
	data, upload, err := encodeRows(rows)
	c.must(err)
	b := writer.Block{Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: shard.KeyOf(fmt.Sprint(rand.Uint64()))}}}
	for _, name := range slices.Sorted(maps.Keys(known)) {
		b.Fields = append(b.Fields, shard.Field{Name: name, Types: known[name]})
	}
	_, err = c.writer.Save(c.Context(), c.id, 0, b)
	c.must(err)
}

func TestARuleDoesNotDecideOnValuesThatItCouldNotRead(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"ok": false, "ms": int64(7), "n": int64(1), "body": `{"level": "error"}`, "created": int64(1799053200000)},
		fields{"ok": "false", "ms": "slow", "n": "1", "body": "plain"}, fields{"other": true})
	for _, text := range []string{
		"SELECT count(*) FROM d WHERE ok = false", "SELECT count(*) FROM d WHERE NOT ok", "SELECT count(*) FROM d WHERE ok IS FALSE",
		"SELECT count(*) FROM d WHERE created > now() - interval '5 minutes'", "SELECT count(*) FROM d WHERE ms IN (7, 8)",
		"SELECT count(*) FROM d WHERE ms LIKE 's%'", "SELECT count(*) FROM d WHERE ms::numeric > 5", "SELECT count(*) FROM d WHERE n > 0",
		"SELECT count(*) FROM d WHERE body->>'level' = 'error'", "SELECT count(*) FILTER (WHERE ms > 5) FROM d",
		"SELECT sum(ms) FROM d", "SELECT avg(ms) FROM d", "SELECT max(ms) FROM d", "SELECT bool_or(ok) FROM d", "SELECT median(ms) FROM d",
		"SELECT stddev(ms) FROM d", "SELECT approx_percentile(ms, 0.5) FROM d", "SELECT sum(ms) OVER () FROM d", "SELECT try(sum(ms)) FROM d",
		"SELECT count(*) FROM d a JOIN d b ON a.ok = b.ok", "SELECT count(*) FROM d WHERE ok IN (SELECT false)",
	} {
		a, err := c.try(Request{SQL: text})
		c.must(err)
		if refusal := sql.RuleRefusal(a.Warnings); refusal == nil || !strings.Contains(refusal.Error(), "try(") {
			t.Errorf("%s warns %q, and its refusal is %v", text, a.Warnings, refusal)
		}
	}
	for text, rows := range map[string]string{
		"SELECT count(*) FROM d WHERE ok = 'false'":                               "[[2]]",
		"SELECT count(*) FROM d WHERE other = true":                               "[[1]]",
		"SELECT count(*) FROM d WHERE try(ok = false)":                            "[[1]]",
		"SELECT count(*) FROM d WHERE try(NOT ok)":                                "[[1]]",
		"SELECT count(*) FROM d WHERE try(n > 0 OR n IN (1, 2) OR n + 1 = 2)":     "[[1]]",
		"SELECT count(*) FROM d WHERE try(ok = '1')":                              "[[0]]",
		"SELECT count(*) FROM d WHERE try(ms LIKE 's%')":                          "[[1]]",
		"SELECT count(*) FROM d WHERE try(body->>'level') = 'error'":              "[[1]]",
		"SELECT count(*) FROM d WHERE ms > 5 AND typeof(ms) = 'number'":           "[[1]]",
		"SELECT sum(ms) FILTER (WHERE typeof(ms) = 'number') FROM d":              "[[7]]",
		"SELECT sum(CASE WHEN typeof(ms) = 'number' THEN ms END) FROM d":          "[[7]]",
		"SELECT sum(try(ms::numeric)), max(try(ms * 2)), sum(try(abs(n))) FROM d": "[[7 14 1]]",
		"SELECT try(ms::int), count(*) FROM d GROUP BY try(ms::int) ORDER BY 1":   "[[7 1] [NULL 2]]",
		"SELECT count(*) FROM d a, d b WHERE try(a.ms::int = b.ms + 0)":           "[[1]]",
	} {
		if a := c.expect(text, rows); len(a.Warnings) > 0 {
			t.Errorf("%s warns %q", text, a.Warnings)
		}
	}
}
