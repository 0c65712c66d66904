package samples

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

// bySymbols makes a body of version 2, whose series have one sample each.
func bySymbols(t *testing.T, symbols []string, series ...[]uint32) Body {
	request := writev2.Request{Symbols: symbols}
	for _, refs := range series {
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{LabelsRefs: refs, Samples: []writev2.Sample{{Timestamp: 1}}})
	}
	data, err := request.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return Body{Format: event.RemoteWrite2, Data: data, MaxValueBytes: 32 << 20, Reserve: func(int) error { return nil }}
}

// BND9. The symbols are spoilt after their first uses, so reading either again would reject a series.
func TestALongSymbolIsReadOnce(t *testing.T) {
	x, y := strings.Repeat("x", pauseStep/8), strings.Repeat("y", pauseStep/8)
	var series [][]uint32
	for i := range uint32(40) {
		series = append(series, []uint32{1, 2 + i%2})
	}
	body, pauses := bySymbols(t, []string{"", "l", x, y}, series...), 0
	inX, inY := bytes.Index(body.Data, []byte("xx")), bytes.Index(body.Data, []byte("yy"))
	body.Pause = func() error {
		body.Data[inX], body.Data[inY], pauses = 0xff, 0xff, pauses+1
		return nil
	}
	var b block.SeriesBuilder
	if tally, err := Parse(&b, body); err != nil || tally.Saved != len(series) || pauses < 4 {
		t.Fatalf("%+v, %v, after %d pauses", tally, err, pauses)
	}
	data, err := b.Encode(block.Fast)
	opened, openErr := block.Open(data)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	table, err := opened.ReadSeries(data)
	if err != nil {
		t.Fatal(err)
	}
	for i, run := range table.Label("l").Runs {
		if table.Label("l").Values.At(int(run.Code)) != []string{x, y}[i%2] {
			t.Fatalf("series %d has another value", i)
		}
	}
}

func TestAPauseEndsAParseOfAnySeries(t *testing.T) {
	stop := errors.New("stop")
	for _, refs := range [][]uint32{nil, {1, 1}, {1, 9}} {
		series := make([][]uint32, 2*pauseStep/workPerSeries)
		for i := range series {
			series[i] = refs
		}
		body := bySymbols(t, []string{"", "l"}, series...)
		body.Pause = func() error { return stop }
		if _, err := Parse(new(block.SeriesBuilder), body); err != stop {
			t.Errorf("%v: %v", refs, err)
		}
	}
}

// BND1. The labels may also be left over from a series that was rejected.
func TestTextIsReservedBeforeItIsCopied(t *testing.T) {
	symbols, refs := []string{"", strings.Repeat("x", 1<<20)}, []uint32{}
	for i := range 50 {
		symbols, refs = append(symbols, fmt.Sprint("l", i)), append(refs, uint32(len(symbols)), 1)
	}
	for _, series := range [][][]uint32{{refs}, {append(refs, 999), refs}} {
		body, full := bySymbols(t, symbols, series...), errors.New("full")
		body.Reserve = func(int) error { return full }
		var b block.SeriesBuilder
		if _, err := Parse(&b, body); err != full || b.Size() > 1<<20 {
			t.Errorf("%v, and the builder holds %d bytes", err, b.Size())
		}
	}
}

// BND11.
func TestALabelThatPromQLCannotHoldIsLeftOut(t *testing.T) {
	tally, err := Parse(new(block.SeriesBuilder), bySymbols(t, []string{"", "l", strings.Repeat("x", 16<<20)}, []uint32{1, 2}, []uint32{1, 1}))
	if err != nil || tally.Saved != 1 || !strings.Contains(tally.Reason, "16 MiB") {
		t.Errorf("%+v, %v", tally, err)
	}
}

// EXT4.
func TestABodyOfTheOtherVersionIsRefused(t *testing.T) {
	first, second := inBothVersions(t, 1, []string{"a", "b"})
	const metadata, symbol = "\x1a\x02\x08\x02", "\x22\x00"
	for _, c := range []struct {
		format event.Format
		data   string
		want   error
	}{
		{event.RemoteWrite1, string(second), ErrOtherVersion}, {event.RemoteWrite2, string(first), ErrOtherVersion},
		{event.RemoteWrite1, symbol, ErrOtherVersion}, {event.RemoteWrite2, metadata, ErrOtherVersion},
		{event.RemoteWrite1, metadata, nil}, {event.RemoteWrite2, symbol, nil}, {event.RemoteWrite1, "", nil},
	} {
		if _, _, _, err := parse(c.format, []byte(c.data)); err != c.want {
			t.Errorf("%q in format %d: %v", c.data, c.format, err)
		}
	}
}

// EXT10.
func TestTimesInAnotherUnitAreLeftOut(t *testing.T) {
	const seconds = 1_800_000_000
	for time, reason := range map[int64]string{0: "", 60_000: "", seconds: "in seconds", seconds * 1e3: "", seconds * 1e6: "milliseconds", seconds * 1e9: "milliseconds"} {
		var w Writer
		w.Add([]Label{{"__name__", "m"}}, time, 1)
		_, tally, _, err := parse(event.RemoteWrite1, w.Bytes())
		if err != nil || (tally.Saved == 1) != (reason == "") || !strings.Contains(tally.Reason, reason) || (tally.Undated == 1) != (time == 0) {
			t.Errorf("%d: %+v, %v", time, tally, err)
		}
	}
}
