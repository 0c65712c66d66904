package alert

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
)

// ALR6.
func TestAnArrayOfPercentilesGivesValues(t *testing.T) {
	const both = "percentile_cont(array[0.5, 0.99]) WITHIN GROUP (ORDER BY ms)"
	const asValues, asLabel = `{} {"p_1":1.5,"p_2":9}`, `{"p":"[1.5,9]"} {}`
	for sql, want := range map[string]string{
		"SELECT " + both + " AS p FROM d":                                    asValues,
		"WITH t AS (SELECT " + both + " AS q FROM d) SELECT t.q AS p FROM t": asValues,
		"SELECT * FROM (SELECT " + both + " AS p FROM d) t WHERE p[2] > 5":   asValues,
		"WITH t (p) AS (SELECT " + both + " FROM d) SELECT p FROM t":         asValues,
		"SELECT q AS p FROM (SELECT count(*), " + both + " FROM d) t (n, q)": asValues,
		"SELECT NULL AS p UNION ALL SELECT " + both + " FROM d":              asValues,
		"SELECT p FROM (SELECT array_agg(ms), " + both + " FROM d) t (p, q)": asLabel,
		"SELECT p FROM (SELECT " + both + " AS p FROM d) t GROUP BY p":       asLabel,
		"SELECT array_agg(ms) AS p FROM d HAVING (" + both + ")[2] > 5":      asLabel,
	} {
		answer := &query.Answer{Columns: []query.Column{{Name: "p"}}, Rows: [][]value.Value{{value.String("[1.5,9]")}}}
		alerts, err := (&schedule{sql: sql}).observe(answer, nil, 1)
		if err != nil || alerts[0].Labels+" "+alerts[0].Values != want {
			t.Errorf("%s gave %+v, %v, want %s", sql, alerts, err, want)
		}
	}
}
