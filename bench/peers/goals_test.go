package main

import (
	"strings"
	"testing"
)

func TestNoGoalIsMetAgainstAPeerThatDidNotFinish(t *testing.T) {
	scoreOf := func(name string, speed float64) score {
		s := score{Name: name, EventsPerCPU: speed, BytesPerEvent: 20, Queries: map[string]cost{}}
		for _, q := range queryNames() {
			s.Queries[q] = cost{CPU: 1 / speed}
		}
		return s
	}
	for _, c := range []struct {
		speed       float64
		peers, want string // want is for size, ingest, Q1-Q8 and the two sliding queries
	}{
		{1000, "clickhouse clickhouse-zstd duckdb victorialogs", "met met met met met"},
		{1000, "clickhouse clickhouse-zstd victorialogs", "met UNKNOWN met met met"},
		{1000, "clickhouse-zstd duckdb victorialogs", "met UNKNOWN UNKNOWN UNKNOWN UNKNOWN"},
		{2, "clickhouse", "met MISSED MISSED MISSED MISSED"},
		{5, "clickhouse", "met UNKNOWN UNKNOWN MISSED MISSED"},
		{1000, "", "met UNKNOWN UNKNOWN"},
	} {
		scores := []score{scoreOf("shardlog", c.speed)}
		for name := range strings.FieldsSeq(c.peers) {
			scores = append(scores, scoreOf(name, 1))
		}
		var out strings.Builder
		printGoals(&out, scores)
		var got []string
		for line := range strings.Lines(out.String()) {
			got = append(got, strings.Fields(line)[0])
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("with %q, want %s:\n%s", c.peers, c.want, &out)
		}
	}
}
