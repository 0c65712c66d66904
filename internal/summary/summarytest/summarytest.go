// Package summarytest makes random events, and random aggregations of them that tables may answer. Some of each are awkward on purpose.
package summarytest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/lanternwatch/shardlog/internal/block"
)

// Derived are definitions that the queries use, and Weight is a field of weights.
var Derived = map[string]string{"seconds": "ms / 1000", "failed": "status >= 500"}

// Weight is the field that has the events' weights, in a dataset that has any.
const Weight = "rate"

func oneOf[T any](rng *rand.Rand, options ...T) T { return options[rng.IntN(len(options))] }

// Event returns one at a time. About one value in oddity is of another type than its field's others, or is extreme. Zero means none.
func Event(rng *rand.Rand, time int64, oddity int) block.Row {
	fields := map[string]any{
		"service": oneOf[any](rng, "cart", "cart", "pay", "search", "", nil),
		"status":  oneOf[any](rng, 200, 200, 200, 404, 500, 503),
		"cached":  oneOf[any](rng, true, false, nil),
		"ms":      oneOf[any](rng, float64(rng.IntN(4000))/8, float64(rng.IntN(500_000))/1000, 250, 0.1, nil),
		"bytes":   rng.IntN(3000) - 100,
		"ratio":   oneOf[any](rng, 0.1, 0.25, 3, 1e-30),
		"user_id": fmt.Sprint("user-", rng.IntN(1+rng.IntN(5000))),
		Weight:    oneOf[any](rng, 1, 1, 2, 5, 100, nil),
	}
	if rng.IntN(3) == 0 {
		fields["route"] = fmt.Sprint("/r", rng.IntN(20))
	}
	if oddity > 0 && rng.IntN(oddity) == 0 {
		fields[oneOf(rng, "service", "status", "cached", "ms", "bytes", "user_id", "route", Weight)] =
			oneOf[any](rng, "n/a", "503", true, 7, 2.5, -1, int64(math.MaxInt64), 1e25)
	}
	return block.Row{Time: time, Fields: fields}
}

// Condition returns one that does not read time.
func Condition(rng *rand.Rand) string {
	return oneOf(rng,
		"service = 'cart'", "service IN ('pay', 'search')", "service <> ''", "service LIKE '%a%'", "upper(service) = 'PAY'",
		"status >= 500", "status = '503'", "div(status, 100) = 4", "failed", "cached", "cached IS NOT TRUE",
		"ms > 250", "ms >= 250", "ms <= 0.1", "ms BETWEEN 10 AND 99.5", "bytes < 0", "NOT (bytes >= 1000.5)", "ms IS NULL",
		"route = '/r3'", "route IS NULL", "route IS NOT NULL", "(route = '/r1' OR status = 404)", "route > '/r15'",
	)
}

func aggregate(rng *rand.Rand) string {
	number := func() string {
		return oneOf(rng, "ms", "ms", "bytes", "bytes", "status", "ratio", "seconds", "bytes * 8", "bytes / 1024.0", "ms::float8 / 1000", "bytes + ms",
			"CASE WHEN status >= 500 THEN 1 ELSE 0 END", "CASE WHEN ms > 250 THEN 0.5 END", "coalesce(ms, 0)")
	}
	text := oneOf(rng, "count(*)", "count(*)", "count("+oneOf(rng, "ms", "route", "user_id", "service")+")",
		"sum("+number()+")", "sum("+number()+")", "avg("+number()+")", "min("+number()+")", "max("+number()+")",
		"max("+oneOf(rng, "time", "service", "route")+")", "approx_percentile("+number()+", 0.9)",
		"approx_count_distinct("+oneOf(rng, "user_id", "user_id", "route", "status")+")", "count(DISTINCT "+oneOf(rng, "service", "route", "status")+")")
	if rng.IntN(4) == 0 {
		text += " FILTER (WHERE " + Condition(rng) + ")"
	}
	return text
}

// Query returns an aggregation over a dataset. Its WHERE begins with %s, for a condition on time. buckets are intervals to group by.
func Query(rng *rand.Rand, dataset string, buckets ...string) string {
	var keys, places []string
	for range rng.IntN(3) {
		keys = append(keys, oneOf(rng, "service", "status", "cached", "route", "failed", "ms > 250", "coalesce(service, 'none')", "div(status, 100)",
			"date_bin('"+oneOf(rng, buckets...)+"', time, '1970-01-01')", "date_bin('"+oneOf(rng, buckets...)+"', time, '1970-01-01')",
			"date_bin('"+oneOf(rng, buckets...)+"', time, '1970-01-01 00:00:07')",
			"date_trunc('"+oneOf(rng, "hour", "day")+"', time AT TIME ZONE '"+oneOf(rng, "Asia/Kathmandu", "America/New_York")+"')"))
		places = append(places, fmt.Sprint(len(keys)))
	}
	columns := append(keys, aggregate(rng))
	for rng.IntN(3) == 0 {
		columns = append(columns, aggregate(rng))
	}
	where := ""
	for range rng.IntN(3) {
		where += " AND " + Condition(rng)
	}
	escape := strings.NewReplacer("%", "%%").Replace
	text := "SELECT " + escape(strings.Join(columns, ", ")) + " FROM " + dataset + " WHERE %s" + escape(where)
	if len(keys) > 0 {
		text += " GROUP BY " + strings.Join(places, ", ")
		if rng.IntN(4) == 0 {
			text += fmt.Sprintf(" ORDER BY %d DESC LIMIT 3", len(keys)+1)
		}
	}
	return text
}
