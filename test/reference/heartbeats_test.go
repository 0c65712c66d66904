package reference

import (
	"fmt"
	"strings"
	"testing"
)

// testHeartbeats decides on times in nanoseconds, as seconds. Far from a tie that must be answered, and near one it may be refused.
func testHeartbeats(t *testing.T, pair *Pair) {
	const second = 1799020800_500000000
	var events []Event
	for g, offset := range []int{30, -30, 0, 130, 400_000_001, 123_456_789} { // PostgreSQL keeps eight places of these quotients.
		events = append(events, Event{"id": 2 * g, "g": g, "ns": second + offset}, Event{"id": 2*g + 1, "g": g, "ns": second + offset - 100_000_000_007})
	}
	pair.Load(t, "beats", "id bigint, g bigint, ns bigint", events)
	check := func(text string) {
		if outcome := pair.Compare(t, Query{SQL: text, AllDigits: true}); outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", text, outcome)
		}
	}
	far := []string{"@ < 1799020860", "@ >= 1799020799.99", "@ = 5", "@ BETWEEN 1799020800.55 AND 1799020801", "1799020860 - @ > 59.25",
		"@ < extract(epoch FROM now()) + 1e9", "@ < extract(epoch FROM timestamptz '2027-01-04 00:00:00.3Z')", "floor(@ / 7) > 257002970", "@ > (SELECT max(ns) / 1e9 - 0.25 FROM beats)"}
	near := []string{"@ > 1799020800.5", "@ <= 1799020800.5", "@ = 1799020800.5", "@ IN (1799020800.5, 7)", "1799020860.5 - @ >= 60", "floor(@ * 2) = 3598041601", "ceil(@ * 2) = 3598041601",
		"sign(@ - 1799020800.5) = 0", "greatest(@, 5) > 1799020800.5", "@ IS DISTINCT FROM 1799020800.5", "nullif(@, 1799020800.5) IS NULL", "@ > (SELECT max(ns) / 1e9 FROM beats WHERE g = 1)",
		"@ = (SELECT max(ns / 1e9) FROM beats WHERE g = 0)", "@ > ALL (SELECT ns / 1e9 FROM beats WHERE g = 1)", "@ <= ANY (SELECT ns / 1e9 FROM beats WHERE g = 1)",
		"@ IN (SELECT ns / 1e9 FROM beats WHERE g = 0)", "EXISTS (SELECT FROM (SELECT ns / 1e9 AS y FROM beats WHERE g = 1 LIMIT 9) u WHERE y >= @)"}
	for _, way := range []struct{ text, number string }{
		{"SELECT g FROM beats WHERE # GROUP BY g HAVING ?", "max(ns / 1e9)"},
		{"SELECT g, ? FROM beats WHERE # AND id % 2 = 0 GROUP BY g", "min(ns / 1e9)"},
		{"SELECT g FROM (SELECT g, max(ns) / 1e9 AS x FROM beats WHERE # GROUP BY g) t WHERE ?", "x"},
		{"SELECT g, ? FROM (SELECT g, max(ns / 1e9) AS x FROM beats WHERE # GROUP BY g LIMIT 9) t", "x"},
		{"SELECT g FROM beats JOIN generate_series(0, 20) s (i) ON i = id WHERE # GROUP BY g HAVING ?", "max(ns / 1e9)"},
		{"SELECT id, ? FROM (SELECT id, max(ns / 1e9) OVER (PARTITION BY g) AS x FROM beats WHERE #) t", "x"},
	} {
		write := func(condition, groups string) string {
			return strings.NewReplacer("?", strings.ReplaceAll(condition, "@", way.number), "#", groups).Replace(way.text)
		}
		for _, condition := range far {
			check(write(condition, "true"))
		}
		for _, condition := range near {
			if strings.HasPrefix(condition, "EXISTS") && way.number != "x" {
				continue // A subquery may not hold an aggregate of the outer query.
			}
			for g := range 3 {
				check(write(condition, fmt.Sprint("g = ", g)))
			}
		}
		check(write("@ >= 1799020800.5", "id = 4")) // No digit is lost here.
	}
	check("SELECT id FROM beats WHERE ns / 1e9 > (SELECT max(ns) / 1e9 - 60 FROM beats)")
	check("SELECT id FROM beats WHERE ns / 1e9 >= (SELECT max(ns) / 1e9 FROM beats WHERE g = 0)")
	check("SELECT id FROM beats WHERE 1799020800.5 + g < (SELECT max(ns) / 1e9 FROM beats WHERE g = 0)")
	// TF1. The second statement's scan is written like the first one's, and was given its cached result.
	for _, seconds := range []string{"ns::numeric / 1000000000", "ns / 1e9"} {
		for range 3 {
			check("SELECT id FROM beats WHERE g = 2 AND ns < (SELECT max(x) * 1e9 FROM (SELECT " + seconds + " AS x FROM beats WHERE g = 0 LIMIT 9) t)")
		}
	}
	// TF2.
	const firstRows = "SELECT count(*) FROM (SELECT ns FROM beats WHERE g = 0 LIMIT 9) t "
	check(firstRows + "JOIN (VALUES (1799020800.5)) v (k) ON ns / 1e9 = k")
	check(firstRows + "WHERE ns / 1e9 IN (SELECT 1799020800.5)")
	check(firstRows + "JOIN (VALUES (1799020800.5)) v (k) ON round(ns / 1e9, 6) = k")
	for _, over := range []string{"", " OVER ()"} {
		const latest = " FROM (SELECT max(ns) OVER () / 1e9 AS x FROM beats WHERE g = 0) t"
		check("SELECT count(*) FILTER (WHERE x > 1799020800.5)" + over + latest)
		check("SELECT count(*) FILTER (WHERE x > 1799020800.4)" + over + latest)
	}
	check("SELECT g FROM beats WHERE g > 3 GROUP BY g HAVING avg(ns * 0.000000001) < 1799020750.7")
	check("SELECT avg(ns * 0.000000001) > 1799020800.5 FROM beats WHERE id = 0")
	check("SELECT g FROM beats GROUP BY g HAVING max(ns / 1e9) > min(ns / 1e9) + 60")
	check("SELECT max(ns / 1e9) > min(ns / 1e9), sign(max(ns / 1e9) - min(ns / 1e9)) FROM beats WHERE id IN (0, 2)")
}
