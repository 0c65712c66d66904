package hostile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
)

// seriesSet is a request of remote write, in version 2.
type seriesSet struct {
	symbols writev2.SymbolsTable
	series  []writev2.TimeSeries
}

// add gives a series so many samples up to now, some seconds apart.
func (s *seriesSet) add(samples int, gap int64, labels ...string) {
	var series writev2.TimeSeries
	for _, text := range labels {
		series.LabelsRefs = append(series.LabelsRefs, s.symbols.Symbolize(text))
	}
	now := time.Now().UnixMilli()
	for i := range int64(samples) {
		series.Samples = append(series.Samples, writev2.Sample{Timestamp: now - i*gap*1000, Value: rand.Float64()})
	}
	s.series = append(s.series, series)
}

func remoteWrite(fill func(*seriesSet)) []byte {
	s := &seriesSet{symbols: writev2.NewSymbolTable()}
	fill(s)
	data, _ := (&writev2.Request{Symbols: s.symbols.Symbols(), Timeseries: s.series}).Marshal() // it has nothing that could fail
	return snappy.Encode(nil, data)
}

func (t *tenant) sendSamples(ctx context.Context, body []byte) {
	t.call(ctx, "POST", pick(t.Ingest)+"/api/v1/write", body, nil, "Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
}

// costlySamples sends small requests that stand for much text.
func costlySamples(ctx context.Context, t *tenant) {
	long := []string{strings.Repeat("x", 2*mib), strings.Repeat("y", 2*mib)}
	bodies := [][]byte{
		remoteWrite(func(s *seriesSet) {
			s.add(1, 1, "l", long[0])
			s.add(1, 1, "l", long[1])
			s.series = slices.Repeat(s.series, 75_000)
		}),
		remoteWrite(func(s *seriesSet) {
			var labels []string
			for i := range 1000 {
				labels = append(labels, fmt.Sprint("l", i), long[0])
			}
			s.add(1, 1, labels...)
		}),
	}
	points := joined(20_000, `{"timeUnixNano":"1800000000000000000","asInt":1,"attributes":[{"key":"job","value":{"intValue":%d}}]}`, ",")
	streams := fmt.Appendf(nil, `{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},
		"scopeMetrics":[{"metrics":[{"name":"m","gauge":{"dataPoints":[%s]}}]}]}]}`, long[0], points)
	repeat(ctx, 6, func(i int) {
		if i%3 < len(bodies) {
			t.sendSamples(ctx, bodies[i%3])
		} else {
			t.call(ctx, "POST", pick(t.Ingest)+"/v1/metrics", streams, nil, "Content-Type", "application/json")
		}
	})
}

// costlyPromQL asks generated queries of series that are many, long, or have long labels. A query's number is its seed.
func costlyPromQL(ctx context.Context, t *tenant) {
	t.sendSamples(ctx, remoteWrite(func(s *seriesSet) {
		for name, shape := range map[string][3]int{"wide": {20_000, 1, 1}, "deep": {2, 100_000, 1}, "usual": {300, 600, 15}} {
			for i := range shape[0] {
				s.add(shape[1], int64(shape[2]), "__name__", name, "job", "j", "instance", fmt.Sprint("h.", i%50), "i", fmt.Sprint(i), "le", fmt.Sprint(i%20))
			}
		}
		for _, name := range []string{"big", "target_info"} {
			s.add(200, 60, "__name__", name, "job", "j", "instance", "h.1", "long", strings.Repeat("1a", mib/2))
		}
	}))
	repeat(ctx, 8, func(i int) {
		g, now := promQLGenerator{rand.New(rand.NewPCG(uint64(i), 0))}, time.Now().Unix()
		form := url.Values{
			"query": {g.vector(1 + g.IntN(3))}, "timeout": {g.oneOf("1s", "5s")}, "lookback_delta": {g.oneOf("5m", "5m", "2d")}, "limit": {"3"},
			"start": {fmt.Sprint(now - 9000)}, "end": {fmt.Sprint(now)}, "step": {g.oneOf("1", "15", "300")},
		}
		t.call(ctx, "POST", pick(t.Query)+g.oneOf("/api/v1/query", "/api/v1/query_range"), []byte(form.Encode()), nil, "Content-Type", "application/x-www-form-urlencoded")
	})
}

type promQLGenerator struct{ *rand.Rand }

func (g promQLGenerator) oneOf(options ...string) string { return options[g.IntN(len(options))] }

func (g promQLGenerator) selector() string {
	return g.oneOf("wide", "deep", "usual", "usual", "big", `{job="j"}`, `{long=~"(1?a?){200}.*b?c"}`)
}

func (g promQLGenerator) modifier() string { return g.oneOf("", "", "", " @ end()", " offset 1m") }

func (g promQLGenerator) scalar() string {
	return g.oneOf("0.5", "time() % 1000 / 1000", "100000", "scalar("+g.vector(0)+")")
}

func (g promQLGenerator) vector(depth int) string {
	if depth == 0 {
		return g.oneOf(g.selector()+g.modifier(), g.selector()+g.modifier(), g.selector()+" smoothed", "vector(time())")
	}
	v, grouping := "("+g.vector(depth-1)+")", g.oneOf("", " by (i)", " without (le)", " by (job)", " by (long, i)")
	window := g.oneOf(g.selector()+g.oneOf("[5m]", "[2d]"), v+g.oneOf("[1h:1s]", "[1d:1h]", "[2d:1s]", "[5m:]")) + g.modifier()
	operator := g.oneOf("or", "and on ()", "+", "* on (job) group_left (long)", "* on () group_right ()", "+ on (i) fill (0)")
	return g.oneOf(
		g.oneOf("sum", "max", "stddev")+grouping+v,
		fmt.Sprintf("%s%s(%s, %s)", g.oneOf("topk", "limitk", "quantile", "limit_ratio"), grouping, g.scalar(), v),
		fmt.Sprintf(`count_values%s("v", %s)`, grouping, v),
		fmt.Sprintf("%s(%s)", g.oneOf("rate", "mad_over_time", "last_over_time", "deriv", "absent_over_time"), window),
		fmt.Sprintf("quantile_over_time(%s, %s)", g.scalar(), window),
		g.oneOf("abs", "timestamp", "sort", "absent", "info", "-")+v,
		fmt.Sprintf("%s %s (%s)", v, operator, g.vector(depth-1)),
		fmt.Sprintf(`label_replace(%s, "long", %q, %q, %q)`, v, strings.Repeat("$1", 1<<g.IntN(13)), g.oneOf("long", "instance"), g.oneOf("(.*)", "((1?a?){300}.*)")),
		fmt.Sprintf(`label_join(%s, "long", %q, "long", "i", "long")`, v, strings.Repeat("-", 1<<g.IntN(14))),
		fmt.Sprintf(`sort_by_label(%s, "long", "i")`, v),
		fmt.Sprintf(`histogram_quantiles(%s, "q", %s, 0.1, 0.2)`, v, g.scalar()),
		v+strings.Repeat(" + 1", 1<<g.IntN(9)),
	)
}
