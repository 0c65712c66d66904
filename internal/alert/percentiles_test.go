package alert

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
)

// ALR6.
func TestAnArrayOfPercentilesGivesValues(t *testing.T) {
	const both = "percentile_cont(array[0.5, 0.99]) WITHIN GROUP (ORDER BY ms)"
	const ranked = " FROM (SELECT id, percentile_disc(0.99) WITHIN GROUP (ORDER BY ms) AS q FROM d GROUP BY 1) t"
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

		// SHP3.
		"SELECT array[approx_percentile(ms, 0.5), approx_percentile(ms, 0.99)] AS p FROM d": asValues,
		"SELECT array[median(ms), max(ms)] AS p FROM d":                                     asValues,
		"SELECT (SELECT CASE WHEN count(*) > 9 THEN " + both + " END FROM d) AS p":          asValues,
		"SELECT array_agg(q ORDER BY id) AS p" + ranked:                                     asValues,

		// SHP4.
		"SELECT array_agg(id ORDER BY q) AS p" + ranked:               asLabel,
		"SELECT array_agg(id) FILTER (WHERE q > 5) AS p" + ranked:     asLabel,
		"SELECT array_agg(id) OVER (ORDER BY q) AS p" + ranked:        asLabel,
		"SELECT array_agg(CASE WHEN q > 5 THEN id END) AS p" + ranked: asLabel,
		"SELECT array[min_by(id, q), max_by(id, q)] AS p" + ranked:    asLabel,
		"SELECT array(SELECT id" + ranked + " WHERE q > 5) AS p":      asLabel,
	} {
		answer := &query.Answer{Columns: []query.Column{{Name: "p"}}, Rows: [][]value.Value{{value.String("[1.5,9]")}}}
		alerts, err := (&schedule{sql: sql}).observe(answer, nil, 1)
		if err != nil || alerts[0].Labels+" "+alerts[0].Values != want {
			t.Errorf("%s gave %+v, %v, want %s", sql, alerts, err, want)
		}
	}
}

// SHP4.
func TestAnArrayWithNamesStaysALabel(t *testing.T) {
	for array, want := range map[string]bool{
		`["web1: 900"]`: true, `["web1", 900]`: true, `[{"host": "web1", "p": 900}]`: true, `[true]`: true,
		`[null, 900]`: false, `["00:00:01.5", "1 day 02:00:00"]`: false, `["2027-01-04T09:30:00+00:00"]`: false,
	} {
		alerts, err := new(schedule).alertsOf([]Column{{Name: "p", Percentile: true}}, [][]value.Value{{value.String(array)}}, 0, 1)
		if err != nil || (alerts[0].Labels != "{}") != want {
			t.Errorf("%s gave %+v, %v, want a label: %t", array, alerts, err, want)
		}
	}
}
