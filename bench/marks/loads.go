package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// A load makes requests of new events.
type load struct {
	name    string
	request func(*rand.Rand) *cluster.Request
}

var loads = []load{
	{"backfill", func(rng *rand.Rand) *cluster.Request {
		return bulk(rng, func() string { return timeField(ago(rng, 30*24*time.Hour)) })
	}},
	{"late-spans", lateSpans},
	{"timeless", func(rng *rand.Rand) *cluster.Request { return bulk(rng, func() string { return "" }) }},
	{"uuid7", underUUID},
}

const linesType = "application/x-ndjson"

func ago(rng *rand.Rand, most time.Duration) time.Time {
	return time.Now().Add(-time.Duration(rng.Int64N(int64(most))))
}

func timeField(t time.Time) string { return fmt.Sprintf(`"time":%d,`, t.UnixMicro()) }

// skewed picks one of n, and the first few far more often than the rest.
func skewed(rng *rand.Rand, n int) int { return rng.IntN(1 + rng.IntN(1+rng.IntN(n))) }

func appendDocument(body []byte, rng *rand.Rand, timeField string) []byte {
	return fmt.Appendf(body, `{%s"host":"web-%d","status":%d,"ms":%d,"message":"GET /items/%d for user %d"}`+"\n",
		timeField, skewed(rng, 200), 200+100*skewed(rng, 4), skewed(rng, 5000), skewed(rng, 1e5), skewed(rng, 1e6))
}

func bulk(rng *rand.Rand, timeField func() string) *cluster.Request {
	var body []byte
	for range *batchSize {
		body = appendDocument(fmt.Appendf(body, `{"index":{"_id":"%016x"}}`+"\n", rng.Uint64()), rng, timeField())
	}
	return &cluster.Request{Path: "/" + dataset + "/_bulk", Type: linesType, Body: body}
}

func underUUID(rng *rand.Rand) *cluster.Request {
	var body []byte
	for range *batchSize {
		body = appendDocument(body, rng, timeField(time.Now()))
	}
	return &cluster.Request{Path: "/v1/datasets/" + dataset + "/events", Key: uuid.Must(uuid.NewV7()).String(), Type: linesType, Body: body}
}

// lateSpans has one span in five begin up to half a minute before it is sent, which is longer than its claim is remembered.
func lateSpans(rng *rand.Rand) *cluster.Request {
	body := []byte(`{"resourceSpans":[{"scopeSpans":[{"spans":[`)
	for i := range *batchSize {
		start := ago(rng, 100*time.Millisecond)
		if rng.IntN(5) == 0 {
			start = ago(rng, 30*time.Second)
		}
		if i > 0 {
			body = append(body, ',')
		}
		body = fmt.Appendf(body, `{"traceId":"%016x%016x","spanId":"%016x","name":"GET /route/%d","startTimeUnixNano":"%d","endTimeUnixNano":"%d"}`,
			rng.Uint64(), rng.Uint64(), rng.Uint64(), skewed(rng, 200), start.UnixNano(), time.Now().UnixNano())
	}
	return &cluster.Request{Path: "/v1/traces", Dataset: dataset, Body: append(body, "]}]}]}"...)}
}
