package loki

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/eventtest"
	"github.com/lanternwatch/shardlog/internal/event/lokipush"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

var ample = intake.New(nil, 1<<32, nil, nil)

// compare fails unless the product's decoder and the reference agree on a request's events, or both refuse it. It reports whether there were rows.
func compare(t *testing.T, isJSON bool, sent []byte) bool {
	want := &eventWriter{memory: ample.Reserve(ingest.Tenant{})}
	defer want.memory.Release()
	read, body := readProtobuf, ingest.BodyOf(event.Loki, sent)
	if isJSON {
		read, body = readJSON, ingest.BodyOf(event.LokiJSON, bytes.Clone(sent))
		event.RepairJSON(body.Data)
	}
	wantErr := read(bytes.Clone(sent), want)
	eventtest.WantStopWithoutMemory(t, body)
	lines, _, err := eventtest.Lines(body)
	if err == lokipush.ErrGivenTwice { // the reference drops one of the two in silence
		return false
	}
	if (err == nil) != (wantErr == nil) || err != nil && apierr.From(err).Code != apierr.From(wantErr).Code {
		t.Fatalf("%q: got %v, want %v", sent, err, wantErr)
	}
	if err != nil {
		if _, err := eventtest.Rows(t, body); err == nil {
			t.Fatalf("%q would be saved in spite of %v", sent, wantErr)
		}
		return false
	}
	got, wanted := slices.Collect(bytes.Lines(lines)), slices.Collect(bytes.Lines(want.out))
	if len(got) != len(wanted) {
		t.Fatalf("%q gives\n%s, and should give\n%s", sent, lines, want.out)
	}
	for i, line := range got { // whose members may come in another order
		if !eventtest.WantRowsOf(t, event.Body{Data: line}, wanted[i]) && !bytes.Equal(salvage(intake.Refused{Line: line, Fault: errBadEntry}, quota.Limits{}), salvage(intake.Refused{Line: wanted[i], Fault: errBadEntry}, quota.Limits{})) {
			t.Fatalf("%s is not salvaged as %s is", line, wanted[i])
		}
	}
	return eventtest.WantRowsOf(t, body, want.out)
}

// requestMaker writes random requests. Its names and values are few, so that they meet.
type requestMaker struct{ *rand.Rand }

func (m requestMaker) name() string {
	return eventtest.Pick(m.Rand, "a", "a", "b", "c", "a.b", "a_1", "", "time", "body", "timestamp", "@timestamp", "shardlog.time", "labels.time", "metadata.a", "metadata.a_1",
		"k\xff", "é", strings.Repeat("n", 150+m.IntN(110)))
}

func (m requestMaker) text() string {
	return eventtest.Pick(m.Rand, "", "x", "y", "fifteen letters", "sixteen letters.", "2026-03-01T10:00:00Z", "1980-01-01", "é\"\n\\", "\xc3", strings.Repeat("long", 40))
}

func (m requestMaker) some(separator string, item func() string) string {
	items := make([]string, m.IntN(4))
	for i := range items {
		items[i] = item()
	}
	return strings.Join(items, separator)
}

func (m requestMaker) shuffled(separator string, parts ...string) string {
	m.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	return strings.Join(parts, separator)
}

func bytesField(number protowire.Number, content string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), content))
}

func (m requestMaker) protobuf() string {
	varint := func(number protowire.Number, choices ...int64) string {
		return string(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), uint64(eventtest.Pick(m.Rand, choices...))))
	}
	pair := func() string {
		return bytesField(entryMetadata, m.shuffled("", bytesField(pairName, m.name()), bytesField(pairValue, m.text())))
	}
	entry := func() string {
		at := varint(timeSeconds, 0, 1, 1772359200, 1772359200, 1772359200, 1772359200123, -1, endOfTime-1) + varint(timeNanos, 0, 0, 5, 772359200, -1, 2e9)
		return bytesField(streamEntries, m.shuffled("", bytesField(entryTime, at), bytesField(entryLine, m.text()), m.some("", pair)))
	}
	label := func() string { return fmt.Sprintf(eventtest.Pick(m.Rand, "%s=%q", "%q = %q"), m.name(), m.text()) }
	return m.some("", func() string {
		return bytesField(requestStreams, m.shuffled("", bytesField(streamLabels, "{"+m.some(", ", label)+"}"), m.some("", entry)))
	})
}

func (m requestMaker) json() string {
	quote := func(text string) string {
		return strings.ReplaceAll(string(value.AppendJSON(nil, value.String(text))), "\uFFFD", "\xff")
	}
	object := func() string {
		return "{" + m.some(",", func() string {
			return quote(m.name()) + ":" + eventtest.Pick(m.Rand, quote(m.text()), quote(m.text()), eventtest.Pick(m.Rand,
				"null", "true", " 1.50", "1772359200", "18446744073709551617", "[1,\n2]", `{"b":"x"}`, `{"b":"x","c":`+quote(m.text())+"}"))
		}) + "}"
	}
	entry := func() string {
		at := eventtest.Pick(m.Rand, `"1772359200000000001"`, `"1772359200000000001"`, "1772359200", `"0"`, `"5"`, `"2026-03-01 10:00"`, "1772359200.5", `"soon"`, "null")
		return "[" + at + ", " + quote(m.text()) + eventtest.Pick(m.Rand, "", ",null", ","+object(), ","+object()) + "]"
	}
	return `{"streams":[` + m.some(",", func() string {
		if m.IntN(20) == 0 {
			return eventtest.Pick(m.Rand, "null", "{}", `{"labels":1}`, `{"entries":null}`, `{"Stream":null,"VALUES":null}`)
		}
		return "{" + m.shuffled(",", `"stream":`+object(), `"values": [`+m.some(",", entry)+"]") + "}"
	}) + "]}"
}

func randomRequest(seed uint64, isJSON bool) []byte {
	m := requestMaker{rand.New(rand.NewPCG(seed, 0))}
	sent := []byte(m.protobuf())
	if isJSON {
		sent = []byte(m.json())
	}
	if m.IntN(2) == 0 {
		return eventtest.Damage(m.Rand, sent)
	}
	return sent
}

// compareMany fails unless at least one in so many requests gives rows, in each form.
func compareMany(t *testing.T, requests, oneIn int, request func(seed uint64, isJSON bool) []byte) {
	for _, isJSON := range []bool{false, true} {
		withRows := 0
		for seed := range uint64(requests) {
			if compare(t, isJSON, request(seed, isJSON)) {
				withRows++
			}
		}
		if withRows < requests/oneIn {
			t.Errorf("only %d requests gave rows (JSON: %t)", withRows, isJSON)
		}
	}
}

func TestDecoderAgreesWithReference(t *testing.T) { compareMany(t, 1500, 10, randomRequest) }

// regularRequest has many entries of one layout, in streams whose labels may have their names.
func regularRequest(seed uint64, isJSON bool) []byte {
	r := rand.New(rand.NewPCG(seed, 1))
	layout := eventtest.NewLayout(r, "", "a", "b", "a.b", "time", "timestamp", "body", "é")
	var sent []byte
	var streams []string
	for range 1 + r.IntN(3) {
		labels := eventtest.Pick(r, [2]string{`{a="x"}`, `{"a":"x"}`}, [2]string{`{b="x", 0="y"}`, `{"b":"x","0":"y"}`})
		stream := bytesField(streamLabels, labels[0])
		var entries []string
		for range r.IntN(40) {
			entry := bytesField(entryLine, "line")
			var members []string
			for name, v := range layout.Record {
				entry += bytesField(entryMetadata, bytesField(pairName, name)+bytesField(pairValue, fmt.Sprint(v)))
				odd := map[any]string{2.0: "2", 1e300: `{"b":"x"}`, "aaa": `"a\n"`}
				members = append(members, `"`+name+`":`+cmp.Or(odd[v], fmt.Sprint(`"`, v, `"`)))
			}
			stream, entries = stream+bytesField(streamEntries, entry), append(entries, `["0","line",{`+strings.Join(members, ",")+"}]")
		}
		sent, streams = append(sent, bytesField(requestStreams, stream)...), append(streams, `{"stream":`+labels[1]+`,"values":[`+strings.Join(entries, ",")+"]}")
	}
	if isJSON {
		sent = []byte(`{"streams":[` + strings.Join(streams, ",") + "]}")
	}
	if r.IntN(2) == 0 {
		return eventtest.Damage(r, sent)
	}
	return sent
}

func TestDecoderAgreesWithReferenceOnRegularRequests(t *testing.T) {
	compareMany(t, 150, 3, regularRequest)
}

func FuzzRegularRequests(f *testing.F) {
	f.Fuzz(func(t *testing.T, isJSON bool, seed []byte) {
		compare(t, isJSON, regularRequest(xxh3.Hash(seed), isJSON))
	})
}

func FuzzDecoder(f *testing.F) {
	f.Add(true, []byte(`{"streams": [{"stream": {"a": [1,`+"\n"+`2]}, "values": [["1", "x", {"a": null}]]}]}`))
	f.Add(false, []byte("\n\x12\n\x07{a=\"b\"}\x12\x07\n\x02\x08\x01\x12\x01x"))
	for seed := range uint64(16) {
		f.Add(seed%2 == 0, randomRequest(seed, seed%2 == 0))
	}
	f.Fuzz(func(t *testing.T, isJSON bool, sent []byte) { compare(t, isJSON, sent) })
}

func FuzzRandomRequests(f *testing.F) {
	f.Fuzz(func(t *testing.T, isJSON bool, seed []byte) {
		compare(t, isJSON, randomRequest(xxh3.Hash(seed), isJSON))
	})
}
