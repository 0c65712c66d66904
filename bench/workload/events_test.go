package workload

import (
	"bytes"
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

const someTime = 1_799_000_000_000

func decompress(t testing.TB, body []byte) []byte {
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer decoder.Close()
	text, err := decoder.DecodeAll(body, nil)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func flatten(t *testing.T, line []byte) map[string]any {
	var event map[string]any
	if err := json.Unmarshal(line, &event); err != nil {
		t.Fatalf("%v in %s", err, line)
	}
	for name, v := range event {
		if object, ok := v.(map[string]any); ok {
			delete(event, name)
			for member, v := range object {
				event[name+"."+member] = v
			}
		}
	}
	return event
}

// The oracle trusts Get, so it must agree with the bytes that are sent.
func TestBodiesHoldWhatGetReturns(t *testing.T) {
	var encoder Encoder
	tenants := Tenants(7, GroupRate)
	for seq, rows := range []int{1, 2, 130, 1500, 1} {
		b := &Batch{Tenant: tenants[seq], Seq: uint32(seq), Producer: seq * 4, Rows: rows, Start: someTime, End: someTime + 5000}
		body, size := encoder.Encode(nil, b)
		text := decompress(t, body)
		lines := bytes.Split(bytes.TrimSpace(text), []byte("\n"))
		if len(lines) != rows || size != len(text) {
			t.Fatalf("got %d lines and %d bytes, want %d and %d", len(lines), len(text), rows, size)
		}
		for row, line := range lines {
			var e Event
			b.Event(row, &e)
			got := flatten(t, line)
			for _, f := range fields {
				var want any
				switch code := e.Get(f); {
				case f == statusSlots:
					continue
				case f == Time:
					want = time.UnixMilli(int64(code)).UTC().Format("2006-01-02T15:04:05.000Z")
				case code != Absent:
					_ = json.Unmarshal([]byte(f.JSON(code)), &want) // a failure leaves a mismatch
				}
				if got[f.Name] != want {
					t.Fatalf("%s is %v, want %v, in %s", f.Name, got[f.Name], want, line)
				}
			}
		}
	}
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > want*tolerance {
		t.Errorf("%s is %v, want %v within %v%%", what, got, want, 100*tolerance)
	}
}

func TestEventsAreAsTheStandardLoadSays(t *testing.T) {
	const rows = 2500
	var encoder Encoder
	tenant := Tenants(1, GroupRate)[0]
	names, ids := map[string]bool{}, map[any]bool{}
	var size, members, minutes, days float64
	for p := range Producers {
		body, n := encoder.Encode(nil, &Batch{Tenant: tenant, Seq: uint32(p), Producer: p, Rows: rows, Start: someTime, End: someTime + 1000})
		size += float64(n)
		for line := range bytes.Lines(decompress(t, body)) {
			event := flatten(t, line)
			members += float64(len(event))
			ids[event["event_id"]] = true
			for name := range event {
				names[name] = true
			}
			at, _ := time.Parse(time.RFC3339, event["time"].(string))
			if late := time.UnixMilli(someTime).Sub(at); late > 23*time.Hour {
				days++
			} else if late > 30*time.Second {
				minutes++
			}
		}
	}
	const events = Producers * rows
	near(t, "bytes per event", size/events, 400, 0.05)
	near(t, "fields per event", members/events, 20, 0.01)
	near(t, "fields of the tenant", float64(len(names)), 300, 0.1)
	near(t, "distinct ids", float64(len(ids)), events, 0)
	near(t, "share late by minutes", minutes/events, 0.02, 0.1)
	near(t, "share late by days", days/events, 0.001, 0.4)
}

func TestASmallerRunHasFewerTenants(t *testing.T) {
	for _, rate := range []float64{100e3, 300e3, 500e3, 1e6, 2.5e6, 40e6} {
		tenants := Tenants(1, rate)
		var events, panels float64
		for i := range 3 {
			for _, tenant := range Slice(tenants, i, 3) {
				events += tenant.Rate
				panels += tenant.PanelRate
			}
		}
		near(t, "events a second", events, rate, 1e-9)
		near(t, "panels a second", panels, 50*rate/1e6, 1e-9)
		near(t, "tenants", float64(len(tenants)), 75*rate/1e6, 0.25)
	}
}

// BenchmarkEncode also compares the bodies with those of a real compressor.
func BenchmarkEncode(b *testing.B) {
	tenants := Tenants(1, GroupRate)
	var encoder Encoder
	var bodies, texts, library [][]byte
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	decoder, _ := zstd.NewReader(nil)
	defer decoder.Close()
	batch := func(i int) *Batch {
		t := tenants[i%len(tenants)]
		return &Batch{Tenant: t, Seq: uint32(i), Producer: i % Producers, Rows: min(MaxBatch, int(t.Rate/Producers)), Start: someTime, End: someTime + 1000}
	}
	for i := range tenants {
		body, _ := encoder.Encode(nil, batch(i))
		text := decompress(b, body)
		bodies, texts, library = append(bodies, body), append(texts, text), append(library, compressor.EncodeAll(text, nil))
	}
	run := func(name string, step func(buf []byte, i int) []byte) {
		b.Run(name, func(b *testing.B) {
			var buf []byte
			var events, size float64
			for i := 0; b.Loop(); i++ {
				buf = step(buf[:0], i)
				events, size = events+float64(batch(i).Rows), size+float64(len(buf))
			}
			b.ReportMetric(float64(b.Elapsed())/events, "ns/event")
			b.ReportMetric(size/events, "B/event")
		})
	}
	run("direct", func(buf []byte, i int) []byte { buf, _ = encoder.Encode(buf, batch(i)); return buf })
	run("library-compress-only", func(buf []byte, i int) []byte { return compressor.EncodeAll(texts[i%len(texts)], buf) })
	run("decode-direct", func(buf []byte, i int) []byte { buf, _ = decoder.DecodeAll(bodies[i%len(texts)], buf); return buf })
	run("decode-library", func(buf []byte, i int) []byte { buf, _ = decoder.DecodeAll(library[i%len(texts)], buf); return buf })
}
