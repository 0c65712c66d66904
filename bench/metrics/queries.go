package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// A panel is one of a dashboard's usual requests. A query with no range is instant, and a path takes the place of a query.
type panel struct {
	name, query, path string
	isRange           bool
}

var panels = []panel{
	{name: "one pod's memory", query: `process_resident_memory_bytes{instance=~"10\\.[0-9]+\\.0\\.7:8080"}`, isRange: true},
	{name: "a job's pods up", query: `sum(up{job="service-01"})`},
	{name: "a job's CPU", query: `sum by (mode) (rate(node_cpu_seconds_total{job="service-01",mode!="idle"}[1m]))`, isRange: true},
	{name: "a job's errors", query: `sum(rate(http_requests_total{job="service-02",code="500"}[5m])) / sum(rate(http_requests_total{job="service-02"}[5m]))`, isRange: true},
	{name: "a job's p99", query: `histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{job="service-03"}[5m])))`, isRange: true},
	{name: "all memory", query: `sum by (job) (process_resident_memory_bytes)`, isRange: true},
	{name: "all requests", query: `sum by (namespace) (rate(http_requests_total[1m]))`, isRange: true},
	{name: "a rule over all", query: `sum by (job) (rate(http_requests_total{code="500"}[5m])) > 0`},
	{name: "a job's pods", path: "label/pod/values?match[]=" + url.QueryEscape(`up{job="service-01"}`)},
	{name: "metric names", path: "label/__name__/values?"},
}

func stepOf() time.Duration {
	const mostSteps = 240
	return max(min(*history, *longestWindow)/mostSteps, scrapeEvery)
}

// ask shows the window that ends at a time, in milliseconds.
func (p panel) ask(ctx context.Context, s *server, end int64, cacheControl string) ([]byte, error) {
	window := min(*history, *longestWindow)
	seconds := func(millis int64) string { return strconv.FormatFloat(float64(millis)/1000, 'f', 3, 64) }
	params := url.Values{"start": {seconds(end - window.Milliseconds())}, "end": {seconds(end)}}
	path := p.path
	if p.isRange {
		path = "query_range?"
		params.Set("step", seconds(stepOf().Milliseconds()))
	} else if path == "" {
		path, params = "query?", url.Values{"time": {seconds(end)}}
	}
	params.Set("query", p.query)
	reply, _, err := s.call(ctx, http.MethodGet, s.queryURL+"/api/v1/"+path+"&"+params.Encode(), nil, "Cache-Control", cacheControl)
	return reply, err
}

// An answer has a query's values by their labels and times.
type answer map[string]float64

// answerAt leaves the time out of its keys, so that runs which began at other times can be compared.
func (p panel) answerAt(ctx context.Context, s *server, end int64) (answer, error) {
	text, err := p.ask(ctx, s, end, "")
	if err != nil || p.path != "" { // Prometheus lists the labels of other times too.
		return nil, err
	}
	var reply struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
				Values [][2]any
			}
		}
	}
	if err := json.Unmarshal(text, &reply); err != nil {
		return nil, err
	}
	a := answer{}
	for _, r := range reply.Data.Result {
		for _, point := range append(r.Values, r.Value) {
			if at, given := point[0].(float64); given {
				a[fmt.Sprint(r.Metric, time.Duration(int64(math.Round(at*1000))-end)*time.Millisecond)], _ = strconv.ParseFloat(fmt.Sprint(point[1]), 64)
			}
		}
	}
	if len(a) == 0 {
		return nil, fmt.Errorf("%s has no answer", p.query)
	}
	return a, nil
}

// difference returns the greatest, relative to the values. It is infinite if either has a value that the other lacks.
func (a answer) difference(b answer) (most float64) {
	for key, v := range a {
		if other, has := b[key]; !has || len(a) != len(b) || math.IsNaN(v) != math.IsNaN(other) {
			return math.Inf(1)
		} else if v != other && !math.IsNaN(v) {
			most = max(most, math.Abs(v-other)/max(math.Abs(v), math.Abs(other)))
		}
	}
	return most
}
