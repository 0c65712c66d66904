package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// A shape is a kind of event, with the dashboards that people keep over it.
type shape struct {
	event func(dst []byte, rng *rand.Rand, unixMilli int64) []byte
	// variables draws a value for each $name. The panels also have $time and $bucket.
	variables  func(rng *rand.Rand) *strings.Replacer
	dashboards [][]string
	// personal is the field that deletes go by. Its values are "u" and a number.
	personal string
}

var shapes = map[string]shape{
	"spans": {system(40).event, system(40).variables, spanDashboards, "user_id"},
	"mesh":  {system(300).event, system(300).variables, spanDashboards, "user_id"},
	"cdn":   {cdnEvent, cdnVariables, cdnDashboards, "client"},
}

// skewed draws a number below n, and low ones far more often.
func skewed(rng *rand.Rand, n int) int { return int(math.Pow(float64(n+1), rng.Float64())) - 1 }

func pick(rng *rand.Rand, values ...string) string { return values[skewed(rng, len(values))] }

const operations, pods, people = 15, 12, 500_000

// A system sends spans from so many services.
type system int

func (s system) event(dst []byte, rng *rand.Rand, at int64) []byte {
	services := int(s)
	service, operation, failed := skewed(rng, services), skewed(rng, operations), rng.IntN(50) == 0
	dst = fmt.Appendf(dst, `{"time":%d,"trace_id":"%016x","service":"s%d","operation":"s%d/op%d","pod":"s%d-%d-%d","version":"1.%d","env":"%s","region":"r%d",`,
		at, rng.Uint64(), service, service, operation, service, at/86_400_000%100, rng.IntN(pods), (at/3_600_000+int64(service)*5)/40%100, pick(rng, "prod", "staging"), rng.IntN(6))
	dst = fmt.Appendf(dst, `"customer":"c%d","user_id":"u%d","duration_ms":%.2f,"error":%t,`,
		skewed(rng, 2000), skewed(rng, people), math.Exp(rng.NormFloat64()+2+float64(operation%4)), failed)
	switch operation % 3 {
	case 0:
		status := pick(rng, "200", "201", "304", "404", "401")
		if failed {
			status = pick(rng, "500", "503")
		}
		return fmt.Appendf(dst, `"kind":"server","http_method":"%s","http_status":%s}`, pick(rng, "GET", "POST", "PUT"), status)
	case 1:
		return fmt.Appendf(dst, `"kind":"client","peer":"s%d"}`, (service+1+skewed(rng, 5))%services)
	}
	return fmt.Appendf(dst, `"kind":"client","db_system":"%s","db_table":"t%d"}`, pick(rng, "postgres", "redis", "mysql"), (service*3+skewed(rng, 6))%90)
}

func (s system) variables(rng *rand.Rand) *strings.Replacer {
	service := skewed(rng, int(s))
	return strings.NewReplacer("$service", fmt.Sprintf("'s%d'", service), "$operation", fmt.Sprintf("'s%d/op%d'", service, skewed(rng, operations)),
		"$env", "'"+pick(rng, "prod", "staging")+"'", "$region", fmt.Sprintf("'r%d'", rng.IntN(6)), "$customer", fmt.Sprintf("'c%d'", skewed(rng, 200)))
}

const p95 = "approx_percentile(duration_ms, 0.95)"

var spanDashboards = [][]string{{
	"$bucket, count(*) FROM d WHERE $time AND env = $env GROUP BY 1",
	"$bucket, service, count(*) FILTER (WHERE error) FROM d WHERE $time AND env = $env GROUP BY 1, 2",
	"service, count(*), avg(duration_ms), " + p95 + " FROM d WHERE $time AND env = $env AND region = $region GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
	"service, peer, count(*), count(*) FILTER (WHERE error) FROM d WHERE $time AND env = $env AND peer IS NOT NULL GROUP BY 1, 2",
	"customer, count(*) FROM d WHERE $time AND error GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
	"$bucket, approx_count_distinct(user_id) FROM d WHERE $time AND env = $env GROUP BY 1",
}, {
	"$bucket, operation, count(*) FROM d WHERE $time AND service = $service AND env = $env GROUP BY 1, 2",
	"$bucket, " + p95 + " FROM d WHERE $time AND service = $service AND env = $env AND kind = 'server' GROUP BY 1",
	"$bucket, http_status, count(*) FROM d WHERE $time AND service = $service AND env = $env AND kind = 'server' GROUP BY 1, 2",
	"operation, count(*), avg(duration_ms), max(duration_ms), " + p95 + " FROM d WHERE $time AND service = $service AND env = $env GROUP BY 1",
	"pod, count(*), count(*) FILTER (WHERE error) FROM d WHERE $time AND service = $service AND region = $region GROUP BY 1",
	"$bucket, version, count(*) FILTER (WHERE error) * 100.0 / count(*) FROM d WHERE $time AND service = $service GROUP BY 1, 2",
	"$bucket, count(*) FILTER (WHERE duration_ms < 300) * 1.0 / count(*) FROM d WHERE $time AND service = $service AND env = $env GROUP BY 1",
	"db_system, db_table, count(*), sum(duration_ms) FROM d WHERE $time AND service = $service AND db_system IS NOT NULL GROUP BY 1, 2",
}, {
	"$bucket, region, avg(duration_ms) FROM d WHERE $time AND service = $service AND operation = $operation GROUP BY 1, 2",
	"$bucket, " + p95 + " FROM d WHERE $time AND operation = $operation AND env = $env GROUP BY 1",
	"http_method, http_status, count(*) FROM d WHERE $time AND operation = $operation AND env = $env GROUP BY 1, 2",
	"$bucket, count(*), count(*) FILTER (WHERE error) FROM d WHERE $time AND customer = $customer GROUP BY 1",
	"service, count(*), avg(duration_ms) FROM d WHERE $time AND customer = $customer GROUP BY 1",
	"count(DISTINCT trace_id) FROM d WHERE $time AND operation = $operation AND error",
}}

const sites, edges = 120, 60

func cdnEvent(dst []byte, rng *rand.Rand, at int64) []byte {
	site, edge := skewed(rng, sites), skewed(rng, edges)
	dst = fmt.Appendf(dst, `{"time":%d,"request_id":"%016x","site":"h%d","edge":"e%d","country":"k%d","asn":%d,"client":"u%d","path":"/p/%d/%d",`,
		at, rng.Uint64(), site, edge, (edge*3+skewed(rng, 12))%180, 1000+edge*40+skewed(rng, 60), skewed(rng, people), site, skewed(rng, 20_000))
	return fmt.Appendf(dst, `"cache":"%s","status":%s,"method":"%s","protocol":"%s","type":"%s","device":"%s","bytes":%d,"ttfb_ms":%.1f}`,
		pick(rng, "HIT", "HIT", "MISS", "EXPIRED", "BYPASS"), pick(rng, "200", "200", "200", "304", "206", "301", "404", "403", "500", "502"),
		pick(rng, "GET", "GET", "GET", "POST", "HEAD"), pick(rng, "h2", "h3", "http/1.1"), pick(rng, "image", "js", "css", "html", "json", "video", "font"),
		pick(rng, "mobile", "desktop", "bot"), int(math.Exp(2*rng.NormFloat64()+9)), math.Exp(rng.NormFloat64()+3))
}

func cdnVariables(rng *rand.Rand) *strings.Replacer {
	return strings.NewReplacer("$site", fmt.Sprintf("'h%d'", skewed(rng, sites)), "$edge", fmt.Sprintf("'e%d'", skewed(rng, edges)))
}

var cdnDashboards = [][]string{{
	"$bucket, count(*), sum(bytes) * 8 FROM d WHERE $time AND site = $site GROUP BY 1",
	"$bucket, cache, count(*) FROM d WHERE $time AND site = $site GROUP BY 1, 2",
	"$bucket, div(status, 100), count(*) FROM d WHERE $time AND site = $site GROUP BY 1, 2",
	"country, count(*), sum(bytes) FROM d WHERE $time AND site = $site GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15",
	"type, count(*) FILTER (WHERE cache = 'HIT') * 1.0 / count(*), sum(bytes) FROM d WHERE $time AND site = $site AND method = 'GET' GROUP BY 1",
	"$bucket, approx_percentile(ttfb_ms, 0.95) FROM d WHERE $time AND site = $site AND cache = 'MISS' GROUP BY 1",
	"$bucket, approx_count_distinct(client) FROM d WHERE $time AND site = $site GROUP BY 1",
	"path, count(*) FROM d WHERE $time AND site = $site AND status = 404 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
}, {
	"$bucket, protocol, count(*) FROM d WHERE $time AND edge = $edge GROUP BY 1, 2",
	"$bucket, count(*) FILTER (WHERE status >= 500) FROM d WHERE $time AND edge = $edge AND cache <> 'HIT' GROUP BY 1",
	"asn, count(*), avg(ttfb_ms) FROM d WHERE $time AND edge = $edge GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
	"site, sum(bytes) FROM d WHERE $time AND edge = $edge GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
	"device, type, approx_percentile(ttfb_ms, 0.5), max(ttfb_ms) FROM d WHERE $time AND edge = $edge GROUP BY 1, 2",
	"edge, count(*), count(*) FILTER (WHERE ttfb_ms > 200) FROM d WHERE $time GROUP BY 1",
}}
