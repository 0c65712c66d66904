package inspect

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

func TestIsMonotonic(t *testing.T) {
	const groups = "SELECT host, count(*) FROM d GROUP BY host HAVING "
	for text, want := range map[string]bool{
		"SELECT * FROM d WHERE time > now() - interval '1m' AND NOT ok":          true,
		"SELECT DISTINCT lower(host) FROM d":                                     true,
		"SELECT host, sum(n), avg(n) FROM d GROUP BY 1 ORDER BY 2":               true,
		groups + "count(*) FILTER (WHERE NOT ok) >= 5 AND host <> 'a'":           true,
		groups + "5 < count(DISTINCT path) OR min(free) < 1":                     true,
		groups + "max(time) > now() - interval '1m'":                             true,
		groups + "max(time) < now() - interval '1m'":                             false,
		groups + "count(*) < 5":                                                  false,
		groups + "count(*) = 5":                                                  false,
		groups + "NOT count(*) > 5":                                              false,
		groups + "count(*) > 5 AND avg(n) > 1":                                   false,
		groups + "sum(n) > 5":                                                    false,
		groups + "count(*) > ALL (ARRAY[count(n)])":                              false,
		groups + "count(*) FILTER (WHERE err) > count(*) FILTER (WHERE NOT err)": false,
		groups + "bool_and(err)":                                                 false,
		"SELECT max(host) FROM d":                                                false,
		"SELECT CASE WHEN count(*) = 0 THEN 'none' END FROM d":                   false,
		"SELECT lag(host) OVER (ORDER BY time) FROM d":                           false,
		"SELECT DISTINCT ON (host) host, state FROM d ORDER BY host, time":       false,
		"SELECT host FROM d ORDER BY n LIMIT 1":                                  false,
		"SELECT host FROM d WHERE host NOT IN (SELECT host FROM allowed)":        false,
		"SELECT host FROM d JOIN watched USING (host)":                           false,
		"SELECT host FROM d EXCEPT SELECT host FROM d WHERE ok":                  false,
		"WITH e AS (SELECT host FROM d LIMIT 1) SELECT host FROM e":              false,
	} {
		if _, _, err := parse.Any(text); err != nil || IsMonotonic(text) != want {
			t.Errorf("%s: want %v (%v)", text, want, err)
		}
	}
}
