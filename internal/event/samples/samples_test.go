package samples

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

func parse(format event.Format, data []byte) (_ []byte, tally Tally, reserved int, err error) {
	var b block.SeriesBuilder
	tally, err = Parse(&b, Body{Format: format, Data: data, MaxValueBytes: 1000, Reserve: func(n int) error { reserved += n; return nil }})
	if err != nil || b.Rows() == 0 {
		return nil, tally, reserved, err
	}
	encoded, err := b.Encode(block.Fast)
	return encoded, tally, reserved, err
}

// inBothVersions encodes series, each its labels' names and values, with Prometheus's own types.
func inBothVersions(t testing.TB, samples int, series ...[]string) (first, second []byte) {
	var v1 prompb.WriteRequest
	var v2 writev2.Request
	symbols := writev2.NewSymbolTable()
	for _, labels := range series {
		s1 := prompb.TimeSeries{Exemplars: make([]prompb.Exemplar, 1), Histograms: make([]prompb.Histogram, 2)}
		s2 := writev2.TimeSeries{Exemplars: make([]writev2.Exemplar, 1), Histograms: make([]writev2.Histogram, 2)}
		for ; len(labels) > 0; labels = labels[2:] {
			s1.Labels = append(s1.Labels, prompb.Label{Name: labels[0], Value: labels[1]})
			s2.LabelsRefs = append(s2.LabelsRefs, symbols.Symbolize(labels[0]), symbols.Symbolize(labels[1]))
		}
		for i := range samples {
			s1.Samples = append(s1.Samples, prompb.Sample{Timestamp: int64(i), Value: float64(i)})
			s2.Samples = append(s2.Samples, writev2.Sample{Timestamp: int64(i), Value: float64(i)})
		}
		v1.Timeseries, v2.Timeseries = append(v1.Timeseries, s1), append(v2.Timeseries, s2)
	}
	v2.Symbols = symbols.Symbols()
	first, err1 := v1.Marshal()
	second, err2 := v2.Marshal()
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	return first, second
}

func TestBothVersionsGiveTheSameBlock(t *testing.T) {
	for _, samples := range []int{1, 3, 2*partSamples + 1} {
		first, second := inBothVersions(t, samples, []string{"__name__", "a", "b", strings.Repeat("x", 300)}, []string{"__name__", "a", "c", ""})
		block1, tally1, reserved, err1 := parse(event.RemoteWrite1, first)
		block2, tally2, _, err2 := parse(event.RemoteWrite2, second)
		want := Tally{Saved: 2 * samples, Exemplars: 2, Histograms: 4, Undated: 2}
		if err := errors.Join(err1, err2); err != nil || tally1 != want || tally2 != want || !bytes.Equal(block1, block2) {
			t.Fatalf("%d samples: %+v and %+v, %v", samples, tally1, tally2, err)
		}
		if b, err := block.Open(block1); err != nil || b.Rows != 2*samples || reserved < 16*b.Rows-reserveStep {
			t.Errorf("%d samples: %d bytes were reserved, %v", samples, reserved, err)
		}
	}
}

func TestABadSeriesCostsNoOtherAndLeavesNothingBehind(t *testing.T) {
	var many []string
	for i := range maxLabels + 1 {
		many = append(many, fmt.Sprint("l", i), "v")
	}
	good := []string{"__name__", "good", "a", "1"}
	alone, _ := inBothVersions(t, 2, good, good)
	want, _, _, _ := parse(event.RemoteWrite1, alone)
	for reason, labels := range map[string][]string{
		"twice": {"a", "2", "b", "1", "a", "3"}, "0 labels": {"a", ""}, "not UTF-8": {"b", "1", "a", "\xff"}, "cannot be named": {"\xff", "1"}, `named ""`: {"", "1"},
		"longer than 255": {strings.Repeat("n", 256), "1"}, "value_bytes": {"a", strings.Repeat("v", 1001)}, "1023 labels": many,
	} {
		first, second := inBothVersions(t, 2, good, labels, good)
		for format, data := range map[event.Format][]byte{event.RemoteWrite1: first, event.RemoteWrite2: second} {
			got, tally, _, err := parse(format, data)
			if err != nil || tally.Saved != 4 || tally.Rejected != 2 || !strings.Contains(tally.Reason, reason) || !bytes.Equal(got, want) {
				t.Errorf("%s, format %d: %+v, %v", reason, format, tally, err)
			}
		}
	}
}

// Labels that repeat are known by their bytes, which in another request of version 2 stand for other symbols.
func TestRequestsThatShareABlockKeepTheirOwnLabels(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var got, want block.SeriesBuilder
	for range 200 {
		var series [][]string
		for range 1 + r.IntN(5) {
			var labels []string
			want.Begin()
			for _, name := range []string{"a", "b", "c", "d"}[r.IntN(2) : 3+r.IntN(2)] {
				labels = append(labels, name, fmt.Sprint(r.IntN(4)/3))
				if err := want.Label([]byte(name), []byte(labels[len(labels)-1]), nil); err != nil {
					t.Fatal(err)
				}
			}
			want.Add(block.Samples{Times: []int64{0}, Values: []float64{0}})
			series = append(series, labels)
		}
		first, second := inBothVersions(t, 1, series...)
		body := []Body{{Format: event.RemoteWrite1, Data: first}, {Format: event.RemoteWrite2, Data: second}}[min(r.IntN(4), 1)]
		body.MaxValueBytes, body.Reserve = 10, func(int) error { return nil }
		if _, err := Parse(&got, body); err != nil {
			t.Fatal(err)
		}
	}
	gotBlock, err1 := got.Encode(block.Fast)
	wantBlock, err2 := want.Encode(block.Fast)
	if err := errors.Join(err1, err2); err != nil || !bytes.Equal(gotBlock, wantBlock) {
		t.Errorf("the blocks differ: %v", err)
	}
}

func TestTimesOutOfRangeAreLeftOut(t *testing.T) {
	var w Writer
	for _, time := range []int64{-1, 0, block.MaxMillis, block.MaxMillis + 1} {
		w.Add([]Label{{"__name__", "m"}}, time, 1)
	}
	if _, tally, _, err := parse(event.RemoteWrite1, w.Bytes()); err != nil || tally.Saved != 2 || tally.Rejected != 2 || !strings.Contains(tally.Reason, "-1") {
		t.Errorf("%+v, %v", tally, err)
	}
}

func FuzzParse(f *testing.F) {
	first, second := inBothVersions(f, 2, []string{"__name__", "a", "time", "b"}, []string{"__name__", "a"})
	for cut := range first {
		f.Add(first[:cut], false)
		f.Add(second[:min(cut, len(second))], true)
	}
	f.Fuzz(func(t *testing.T, data []byte, isSecond bool) {
		format := event.RemoteWrite1
		if isSecond {
			format = event.RemoteWrite2
		}
		encoded, tally, _, err := parse(format, data)
		if errors.Is(err, ErrMalformed) || err == nil && tally.Saved == 0 {
			return
		}
		b, err := block.Open(encoded)
		if err == nil {
			_, err = b.ReadSeries(encoded)
		}
		if err != nil {
			t.Error(err)
		}
	})
}
