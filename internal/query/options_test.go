package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// U3.
func TestAFieldThatIsAnObjectIsSeenOrWarnedOf(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.sendEvents(fields{"id": int64(1), "error": "timeout"}, fields{"id": int64(2)})
	for range 3 { // A plan is kept from before the first object.
		c.expect("SELECT count(error) FROM d", "[[1]]")
	}
	wide := fields{"id": int64(4), "error.cause.text": "x"}
	for i := range 100 {
		wide[fmt.Sprint("error.a", i)] = true
	}
	c.sendEvents(fields{"id": int64(3), "error.code": int64(7), "http.status": int64(500)}, wide)
	warnsOfObjects := func(a *Answer) bool {
		return slices.ContainsFunc(a.Warnings, func(w string) bool { return strings.Contains(w, "is an object") }) && sql.RuleRefusal(a.Warnings) != nil
	}
	for range 3 {
		for text, rows := range map[string]string{
			"SELECT count(error) FROM d":                                                             "[[3]]",
			"SELECT count(http), count(error.cause) FROM d":                                          "[[1 1]]",
			"SELECT count(error) FILTER (WHERE id > 1) FROM d":                                       "[[2]]",
			"SELECT id FROM d WHERE error IS NULL":                                                   "[[2]]",
			"SELECT count(*) FROM d WHERE error IS NOT NULL":                                         "[[3]]",
			"SELECT count(*) FROM d WHERE error IS DISTINCT FROM NULL":                               "[[3]]",
			"SELECT count(*) FILTER (WHERE NOT error IS NULL) FROM d":                                "[[3]]",
			"SELECT typeof(error), count(*) FROM d GROUP BY 1 ORDER BY 1":                            "[[object 2] [string 1] [NULL 1]]",
			"SELECT sum(num_nonnulls(error, http)) FROM d":                                           "[[4]]",
			"SELECT id FROM d WHERE error = 'timeout' AND typeof(error) = 'string'":                  "[[1]]",
			"SELECT id FROM d WHERE id < 3 AND error = 'timeout'":                                    "[[1]]",
			"SELECT id FROM d WHERE try(error = 'timeout')":                                          "[[1]]",
			"SELECT max(try(error)), max(error) FILTER (WHERE id = 1) FROM d":                        "[[timeout timeout]]",
			"SELECT max(CASE WHEN typeof(error) = 'object' THEN 'a' ELSE error END) FROM d":          "[[timeout]]",
			"SELECT id FROM d WHERE error.code = 7":                                                  "[[3]]",
			"SELECT count(e) FROM (SELECT error AS e FROM d) t":                                      "[[3]]",
			"SELECT count(b.error) FROM d a JOIN d b USING (id)":                                     "[[3]]",
			"SELECT count(error) OVER () FROM d LIMIT 1":                                             "[[3]]",
			"SELECT a.id FROM d a LEFT JOIN d b ON b.id = a.id + 1 WHERE b.error IS NULL ORDER BY 1": "[[1] [4]]",
		} {
			if a := c.expect(text, rows); len(a.Warnings) > 0 {
				t.Errorf("%s warns %q", text, a.Warnings)
			}
		}
		for _, text := range []string{
			"SELECT count(*) FROM d WHERE error <> 'timeout'", "SELECT count(*) FROM d WHERE error LIKE '%x%'", "SELECT error FROM d",
			"SELECT error, count(*) FROM d GROUP BY 1", "SELECT max(error) FROM d", "SELECT count(DISTINCT error) FROM d", "SELECT sum(http) FROM d",
			"SELECT count(*) FROM d WHERE coalesce(error, '') = ''", "SELECT id FROM d ORDER BY error LIMIT 9", "SELECT string_agg(error, ',') FROM d",
			"SELECT count(*) FROM d WHERE id = 9 OR error = 'x'", "SELECT count(*) FROM d a JOIN d b USING (error)",
		} {
			a, err := c.try(Request{SQL: text})
			c.must(err)
			if !warnsOfObjects(a) {
				t.Errorf("%s warns only %q", text, a.Warnings)
			}
		}
	}
}

// B1.
func TestAWholeRowOfADatasetIsItsEvent(t *testing.T) {
	c := newCluster(t, 1, 1)
	wide := fields{"id": int64(2)}
	for i := range 200 {
		wide[fmt.Sprint("f", i)] = int64(i)
	}
	c.sendEvents(fields{"id": int64(1), "text": "a secret", "http.status": int64(200), "tags": `["x"]`}, wide, fields{})
	const first = `{"id": 1, "tags": ["x"], "text": "a secret", "time": "1970-01-01T00:00:00.000000001+00:00", "http.status": 200}`
	for range 3 {
		for text, rows := range map[string]string{
			"SELECT count(*) FROM d t WHERE to_jsonb(t)::text LIKE '%secret%'":                                 "[[1]]",
			"SELECT to_jsonb(d)::text FROM d WHERE id = 1":                                                     "[[" + first + "]]",
			"SELECT jsonb_agg(t)::text FROM d t WHERE id = 1":                                                  "[[[" + first + "]]]",
			"SELECT row_to_json(t.*)->>'f199' FROM d t WHERE id = 2":                                           "[[199]]",
			"SELECT count(*) FROM d t, jsonb_each(to_jsonb(t))":                                                "[[208]]",
			"SELECT to_jsonb(t) - 'time' FROM d t WHERE id IS NULL":                                            "[[{}]]",
			"SELECT to_jsonb(t)->>'f199' FROM (SELECT * FROM d) t WHERE id = 2":                                "[[199]]",
			"SELECT to_jsonb(b)->>'id' FROM d a LEFT JOIN d b ON b.id = a.id + 1 WHERE a.id > 0 ORDER BY a.id": "[[2] [NULL]]",
			"SELECT to_jsonb(id) FROM d id WHERE id = 1":                                                       "[[1]]",
		} {
			if a := c.expect(text, rows); len(a.Warnings) > 0 {
				t.Errorf("%s warns %q", text, a.Warnings)
			}
		}
	}
	overfullCluster(t).expect("SELECT count(*) FROM d t WHERE to_jsonb(t)->>'n' = '5' OR to_jsonb(t)->>'f9999' = '0'", "[[2]]")
}

// BRK2. The lookalike is in a block of its own, which no answer here needs for its rows.
func TestAFieldWithALookalikeIsOrderedByItsBytes(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.sendEvents(fields{"s": "2026-03-21T10:00:00+09:00", "a": "[9]"}, fields{"s": "2026-03-21T05:00:00Z", "a": "[10]", "rare": "x"})
	answers := map[string][2]string{
		"SELECT count(*), max(rare) FROM d":                           {"[[2 x]]", "[[3 x]]"},
		"SELECT max(s), max(a) FROM d":                                {"[[2026-03-21T05:00:00Z [10]]]", "[[2026-03-21T10:00:00+09:00 [9]]]"},
		"SELECT s FROM d ORDER BY s DESC LIMIT 1":                     {"[[2026-03-21T05:00:00Z]]", "[[2026-03-21T10:00:00+09:00]]"},
		"SELECT a FROM d GROUP BY a ORDER BY a":                       {"[[[9]] [[10]]]", "[[[10]] [[5 up] [[9]]]"},
		"SELECT last(a, s) FROM d":                                    {"[[[10]]]", "[[[9]]]"},
		"SELECT a FROM d WHERE s >= (SELECT max(s) FROM d)":           {"[[[10]]]", "[[[9]]]"},
		"SELECT count(*) FROM d WHERE a > (SELECT min(a) FROM d)":     {"[[1]]", "[[2]]"},
		"SELECT first_value(a) OVER (ORDER BY s DESC) FROM d LIMIT 1": {"[[[10]]]", "[[[9]]]"},
		"SELECT max(s) FROM d WHERE a <> '[5 up'":                     {"[[2026-03-21T05:00:00Z]]", "[[2026-03-21T05:00:00Z]]"},
	}
	for stage := range 2 {
		if stage == 1 {
			c.sendEvents(fields{"s": "2026-03-21 07 h", "a": "[5 up"})
		}
		for range 3 {
			for text, rows := range answers {
				if a := c.expect(text, rows[stage]); len(a.Warnings) > 0 {
					t.Errorf("%s warns %q", text, a.Warnings)
				}
			}
		}
	}
}

// BRK2. Each page must be a part of the one order, though the lookalike is in an old block and on no page.
func TestALaterSortKeySeesLookalikesBeyondTheLimit(t *testing.T) {
	c := newCluster(t, 2, 1)
	for n, a := range map[int64]string{9: "[9]", 10: "[10]"} { // Each batch's second event has the same time.
		c.sendEvents(fields{"g": int64(2)}, fields{"g": int64(1), "n": n, "a": a})
	}
	answers := map[string][2]string{
		"SELECT n FROM d ORDER BY g, a LIMIT 1":                             {"[[9]]", "[[10]]"},
		"SELECT a FROM d ORDER BY g, a LIMIT 1 OFFSET 1":                    {"[[[10]]]", "[[[9]]]"},
		"SELECT a FROM d GROUP BY a ORDER BY min(g), a LIMIT 2":             {"[[[9]] [[10]]]", "[[[10]] [[9]]]"},
		"SELECT a FROM d ORDER BY time DESC, a LIMIT 1":                     {"[[[9]]]", "[[[10]]]"},
		"SELECT n FROM d ORDER BY time DESC, a LIMIT 1":                     {"[[9]]", "[[10]]"},
		"SELECT n FROM (SELECT * FROM d ORDER BY time DESC, a LIMIT 1) top": {"[[9]]", "[[10]]"},
	}
	for stage := range 2 {
		if stage == 1 {
			c.sendEvents(fields{"g": int64(2), "a": "[5 up"})
		}
		for range 3 {
			for text, rows := range answers {
				if a := c.expect(text, rows[stage]); len(a.Warnings) > 0 {
					t.Errorf("%s warns %q", text, a.Warnings)
				}
			}
			if got, want := fmt.Sprint(c.scan("SELECT * FROM d ORDER BY time DESC, a LIMIT 1").Rows[0][1]), []string{"[9]", "[10]"}[stage]; got != want {
				t.Errorf("with *, the first row has %s, want %s", got, want)
			}
		}
	}
}

func TestPackedIDsAreLookalikesByTheirPrefix(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.sendEvents(fields{"a": "[9]", "b": "[9]"}, fields{"a": "[10]", "b": "[10]"})
	var ids []fields
	for i := range 300 {
		ids = append(ids, fields{"a": fmt.Sprintf("[0x%032x", i), "b": fmt.Sprintf("%032x", i)})
	}
	c.sendEvents(ids...)
	c.expect("SELECT max(a), max(b) FROM d", "[[[9] [10]]]")
}

// PGR7. No one column of a scan has both the lookalike and the times.
func TestALookalikeOrdersAllScansByBytes(t *testing.T) {
	c := newCluster(t, 2, 1)
	const early, late, line = "2026-03-21T10:00:00+09:00", "2026-03-21T05:00:00Z", "2026-03-21 10:00:00 ERROR"
	c.sendEvents(fields{"s": early, "at": early, "n": int64(1)}, fields{"s": late, "at": late, "n": int64(1)}, fields{"s": line, "msg": line, "n": int64(2)})
	const byBytes = "[[" + line + "] [" + late + "] [" + early + "]]"
	for range 3 {
		for text, rows := range map[string]string{
			"SELECT s FROM d WHERE n = 2 UNION ALL SELECT s FROM d WHERE n = 1 ORDER BY 1":                   byBytes,
			"SELECT s FROM d WHERE n = 1 UNION SELECT s FROM d WHERE n = 2 ORDER BY 1":                       byBytes,
			"SELECT at FROM d WHERE n = 1 UNION ALL SELECT msg FROM d WHERE n = 2 ORDER BY 1":                byBytes,
			"SELECT max(s) FROM (SELECT s FROM d WHERE n = 2 UNION ALL SELECT s FROM d WHERE n = 1) u":       "[[" + early + "]]",
			"SELECT coalesce(at, msg) FROM (SELECT at, msg FROM d LIMIT 9) u ORDER BY 1":                     byBytes,
			"SELECT a.at FROM d a JOIN d b ON b.n = a.n + 1 WHERE b.msg <> a.n::text ORDER BY a.at, b.msg":   "[[" + early + "] [" + late + "]]",
			"SELECT at FROM d WHERE n = 1 UNION SELECT at FROM d WHERE n < 2 AND at IS NOT NULL ORDER BY at": "[[" + early + "] [" + late + "]]",
		} {
			c.expect(text, rows)
		}
	}
}
