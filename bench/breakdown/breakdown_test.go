package main

import (
	"bytes"
	"compress/gzip"
	"maps"
	"math"
	"os"
	"path/filepath"
	"testing"
)

func TestStacksKeepTheProductsFunctionsFromTheOutermost(t *testing.T) {
	const profile = "goroutine profile: total 9\n" +
		"7 @ 0x1 0x2 0x3\n" +
		"#\t0x1\tsync.(*Mutex).Lock+0x24\t/go/sync/mutex.go:46\n" +
		"#\t0x2\t" + modulePath + "log.(*Server).with+0x1f\t" + modulePath + "log/server.go:161\n" +
		"#\t0x3\t" + modulePath + "rpc.serve+0x2\t\t" + modulePath + "rpc/server.go:9\n\n" +
		"2 @ 0x4\n" +
		"#\t0x4\tnet/http.serve+0x1\t/go/net/http/server.go:1\n\n"
	if got, want := parseStacks(profile), map[string]int{"rpc.serve;log.(*Server).with": 7}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAWindowAveragesOnlyWhatWasRead(t *testing.T) {
	at := func(second float64, n node) sample { return sample{At: second, Nodes: map[string]node{"query": n}} }
	calls := func(text string) node { return node{Metrics: parseSeries([]byte(text))} }
	w, _ := windowOf(&record{samples: []sample{
		at(1, calls("shardlog_calls 1\n")), // before the window
		at(10, calls("# HELP shardlog_calls\nshardlog_calls{route=\"GET /\"} 100\n")),
		at(12, node{Stacks: map[string]int{"serve;a;b": 4, "other;a;b": 50}}),
		at(20, calls("shardlog_calls{route=\"GET /\"} 150\nshardlog_calls{route=\"PUT /\"} 50\n")),
		at(22, node{Stacks: map[string]int{"serve;c;a;b": 2}}),
		at(30, calls("shardlog_calls 5\n")), // after a restart
		at(40, calls("shardlog_calls 305\n")),
	}}, 10, 40)
	if got := w.metricRate("query", "calls"); got != 20 {
		t.Errorf("%v calls a second, want 20", got)
	}
	if got, want := w.goroutines("query", "serve"), map[string]float64{"a > b": 3}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestASpreadLeavesOutMachinesThatLackTheFigure(t *testing.T) {
	s := spreadOf([]float64{10, 9, 8, 7, math.NaN(), 6, 5, 4, 3, 2, 1}, func(v float64) float64 { return v })
	if got, want := [...]float64{s.at(0), s.at(0.5), s.at(0.9), s.at(1)}, [...]float64{1, 5, 9, 10}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheRecordOfAKilledSamplerKeepsItsWholeSamples(t *testing.T) {
	var file bytes.Buffer
	out, dir := gzip.NewWriter(&file), t.TempDir()
	if _, err := out.Write([]byte("{\"at\":1}\n{\"at\":2}\n{\"at\"")); err != nil {
		t.Fatal(err)
	}
	if err := out.Flush(); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, samplesFile), file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	if r, err := readRecord(dir); err != nil || len(r.samples) != 2 {
		t.Errorf("got %+v and %v, want two samples", r, err)
	}
}
