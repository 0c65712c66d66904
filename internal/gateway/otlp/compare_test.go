package otlp

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/eventtest"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

func emptyRequest(spans bool) (Signal, proto.Message) {
	if spans {
		return Signals[1], new(traces.TracesData)
	}
	return Signals[0], new(logs.LogsData)
}

// bareExponent finds a number such as 1e, which is not JSON, and which only the reference reads.
var bareExponent = regexp.MustCompile(`\d[eE][-+]?[\s,\]}]`)

var ample = intake.New(nil, 1<<32, nil, nil)

// compare fails unless the product's decoder and the reference agree on a request's events, or on why it is refused. It reports whether there were rows.
func compare(t *testing.T, spans, inJSON bool, sent []byte) bool {
	held := ample.Reserve(ingest.Tenant{})
	defer held.Release()
	signal, request := emptyRequest(spans)
	body, spelt, want := intake.Plain(signal.inProtobuf, bytes.Clone(sent)), protobufForm, newFlattener(held)
	if inJSON && len(sent) > 0 {
		spelt, body.Format = jsonForm, signal.inJSON
		body.RepairJSON()
		if !json.Valid(body.Text) && bareExponent.Match(sent) {
			return false
		}
	}
	wantErr := decode(bytes.Clone(sent), spelt, request, want)
	if wantErr == nil {
		wantErr = want.addAll(request, spelt)
	}
	whole := ingest.BodyOf(body.Format, body.Text)
	eventtest.WantStopWithoutMemory(t, whole)
	lines, notes, err := eventtest.Lines(whole)
	if (err == nil) != (wantErr == nil) || err != nil && apierr.From(err).Code != apierr.From(wantErr).Code {
		t.Fatalf("%q: got %v, want %v", sent, err, wantErr)
	}
	if err == nil {
		sameReason := want.rejected == 0 || want.firstReason == "a record was rejected because "+notes.Reason ||
			strings.Contains(want.firstReason, "can't be read") && strings.Contains(notes.Reason, "can't be read")
		if !bytes.Equal(lines, want.out) || notes.Rejected != want.rejected || !sameReason || notes.Identified != want.identified || (notes.Ignored != "") != (want.ignored != nil) {
			t.Fatalf("%q gives\n%s%+v, and should give\n%s%d %q, %v, %t", sent, lines, notes, want.out, want.rejected, want.firstReason, want.ignored, want.identified)
		}
	}
	if err == nil && notes.Rejected == 0 && notes.Ignored == "" {
		return eventtest.WantRowsOf(t, whole, want.out)
	}
	if _, err := eventtest.Rows(t, whole); err == nil {
		t.Fatalf("%q would be saved whole, in spite of %v and %+v", sent, wantErr, notes)
	}
	return false
}

// requestMaker writes random messages from their descriptors. Its names and values are few, so that they meet.
type requestMaker struct{ *rand.Rand }

func (m requestMaker) text(f protoreflect.FieldDescriptor) string {
	if f.Name() == "key" {
		return eventtest.Pick(m.Rand, "a", "a", "b", "a.b", "", "time", "timestamp", "@timestamp", "shardlog.time", "body", "body.a", "name", "scope", "attributes.a",
			"resource.a", "attributes.a_2", "k\xff", "k?", "é", strings.Repeat("n", 150+m.IntN(110)))
	}
	return eventtest.Pick(m.Rand, "", "x", "y", "fifteen letters", "sixteen letters.", "2026-03-01T10:00:00Z", "1980-01-01", "1772359200", "é\"\n\\", "\xc3", strings.Repeat("long", 40))
}

func (m requestMaker) number(f protoreflect.FieldDescriptor) uint64 {
	switch f.Kind() {
	case protoreflect.DoubleKind:
		return math.Float64bits(eventtest.Pick(m.Rand, 0, 1.5, -0.001, 3, 1e-9, 1e19, 1772359200.25, math.NaN(), math.Inf(-1), m.NormFloat64()))
	case protoreflect.EnumKind:
		return uint64(eventtest.Pick(m.Rand, m.IntN(3), m.IntN(3), m.IntN(3), m.IntN(6), m.IntN(30)-2))
	}
	if m.IntN(30) == 0 {
		return eventtest.Pick[uint64](m.Rand, math.MaxUint64, math.MaxInt64, 1<<63)
	}
	return eventtest.Pick[uint64](m.Rand, 0, 1, 200, 1772359200, 1772359200123, 2e17, 1772359200e9, 1772359200e9+m.Uint64N(1e10))
}

// fields visits some of a message's fields, in any order, with the number of items for each.
func (m requestMaker) fields(d protoreflect.MessageDescriptor, depth int, visit func(f protoreflect.FieldDescriptor, items int)) {
	order := m.Perm(d.Fields().Len())
	if d.Oneofs().Len() > 0 {
		order = order[:min(m.IntN(12), 1)]
	}
	if m.IntN(100) == 0 {
		order = append(order, m.IntN(d.Fields().Len()))
	}
	for _, i := range order {
		if f := d.Fields().Get(i); f.IsList() && depth < 10 {
			visit(f, m.IntN(3)+max(0, 1-depth/3))
		} else if !f.IsList() && (len(order) < 4 || m.IntN(4) > 0) {
			visit(f, 1)
		}
	}
}

func (m requestMaker) protobuf(d protoreflect.MessageDescriptor, depth int) (out []byte) {
	m.fields(d, depth, func(f protoreflect.FieldDescriptor, items int) {
		tag := func(t protowire.Type) []byte { return protowire.AppendTag(out, f.Number(), t) }
		for range min(items, 1+depth) {
			switch f.Kind() {
			case protoreflect.MessageKind:
				out = protowire.AppendBytes(tag(protowire.BytesType), m.protobuf(f.Message(), depth+1))
			case protoreflect.StringKind:
				out = protowire.AppendString(tag(protowire.BytesType), m.text(f))
			case protoreflect.BytesKind:
				out = protowire.AppendBytes(tag(protowire.BytesType), bytes.Repeat([]byte{byte(m.IntN(3))}, map[bool]int{true: 16, false: 8}[f.Name() == "trace_id"]))
			case protoreflect.Fixed64Kind, protoreflect.DoubleKind:
				out = protowire.AppendFixed64(tag(protowire.Fixed64Type), m.number(f))
			default:
				out = protowire.AppendVarint(tag(protowire.VarintType), m.number(f))
			}
			if m.IntN(50) == 0 {
				out = protowire.AppendString(protowire.AppendTag(out, 99, protowire.BytesType), "unknown")
			}
		}
	})
	return out
}

func (m requestMaker) json(d protoreflect.MessageDescriptor, depth int) string {
	var members []string
	m.fields(d, depth, func(f protoreflect.FieldDescriptor, items int) {
		var values []string
		for range min(items, 1+depth) {
			values = append(values, m.jsonValue(f, depth))
		}
		text := strings.Join(values, ",")
		if f.IsList() {
			text = "[" + text + "]"
		}
		members = append(members, eventtest.Pick(m.Rand, `"`+f.JSONName()+`":`, `"`+f.JSONName()+`":`, ` "`+f.TextName()+"\"\n: ")+text)
	})
	if d.Name() == "KeyValue" && m.IntN(2) == 0 { // as exporters write it
		return `{"key":` + m.jsonValue(d.Fields().Get(0), depth) + `,"value":` + m.jsonValue(d.Fields().Get(1), depth) + "}"
	}
	return "{" + strings.Join(members, ",") + "}"
}

func (m requestMaker) jsonValue(f protoreflect.FieldDescriptor, depth int) string {
	if m.IntN(400) == 0 {
		return eventtest.Pick(m.Rand, "null", "null", "{}", "[]", "true", `""`, "1.5", "-0", "1e2", `"1.50e1"`, `" 1"`, "01", "NaN", `{"unknown":[1]}`, `"error"`, `"Server"`,
			`"SEVERITY_NUMBER_WARN2"`, "1e19", `"-9223372036854775809"`, "18446744073709551616", "1e999", `"\ud83d"`)
	}
	switch f.Kind() {
	case protoreflect.MessageKind:
		return m.json(f.Message(), depth+1)
	case protoreflect.StringKind:
		return strings.ReplaceAll(string(value.AppendJSON(nil, value.String(m.text(f)))), "\uFFFD", "\xff")
	case protoreflect.BytesKind:
		if m.IntN(20) == 0 {
			return eventtest.Pick(m.Rand, `"AQIDBAUGBwg="`, `"AQ-_"`, `"AQI"`, `"abcd"`)
		}
		return eventtest.Pick(m.Rand, `"5B8EFFF798038103d269b633813fc60c"`, `"eee19b7ec3c1b174"`, `"0000000000000000"`, `""`)
	case protoreflect.BoolKind:
		return fmt.Sprint(m.IntN(2) == 0)
	case protoreflect.DoubleKind:
		return eventtest.Pick(m.Rand, "1.5", `"2.5e-7"`, `"NaN"`, `"-Infinity"`, "3", "-0.0", "12.345", fmt.Sprint(m.NormFloat64()))
	case protoreflect.Fixed64Kind, protoreflect.Int64Kind:
		return fmt.Sprintf(eventtest.Pick(m.Rand, "%d", `"%d"`), m.number(f))
	}
	return fmt.Sprintf(eventtest.Pick(m.Rand, "%d", `"%d"`), m.IntN(3))
}

func randomRequest(seed uint64, spans, inJSON bool) (sent []byte) {
	m := requestMaker{rand.New(rand.NewPCG(seed, 0))}
	if _, request := emptyRequest(spans); inJSON {
		sent = []byte(m.json(request.ProtoReflect().Descriptor(), 0))
	} else {
		sent = m.protobuf(request.ProtoReflect().Descriptor(), 0)
	}
	if m.IntN(2) == 0 {
		return eventtest.Damage(m.Rand, sent)
	}
	return sent
}

func TestDecoderAgreesWithReference(t *testing.T) {
	const requests = 400
	for _, spans := range []bool{false, true} {
		for _, inJSON := range []bool{false, true} {
			withRows := 0
			for seed := range uint64(requests) {
				if compare(t, spans, inJSON, randomRequest(seed, spans, inJSON)) {
					withRows++
				}
			}
			if withRows < requests/20 {
				t.Errorf("only %d requests gave rows (spans: %t, JSON: %t)", withRows, spans, inJSON)
			}
		}
	}
}

// regularRequest has many records of one layout.
func regularRequest(seed uint64, inJSON bool) []byte {
	r := rand.New(rand.NewPCG(seed, 1))
	own, inner := eventtest.NewLayout(r, "", "a.b", "time", "timestamp", "body", "m.0", "é"), eventtest.NewLayout(r, "")
	pairs := func(l *eventtest.Layout) (list []*common.KeyValue) {
		for name, v := range l.Record {
			out := new(common.AnyValue)
			switch v := v.(type) {
			case string:
				out.Value = &common.AnyValue_StringValue{StringValue: strings.ReplaceAll(v, "\xff", "~")}
			case int64:
				out.Value = &common.AnyValue_IntValue{IntValue: v}
			case float64:
				out.Value = &common.AnyValue_DoubleValue{DoubleValue: v}
			case bool:
				out.Value = &common.AnyValue_BoolValue{BoolValue: v}
			}
			list = append(list, &common.KeyValue{Key: name, Value: out})
		}
		return list
	}
	scope := &logs.ScopeLogs{Scope: &common.InstrumentationScope{Attributes: pairs(inner)}}
	// Maps lie one within another, each between other pairs.
	var nest func(levels int) *common.KeyValue
	nest = func(levels int) *common.KeyValue {
		list := pairs(inner)
		if levels > 1 {
			list = list[:min(len(list), 2)]
			list = slices.Insert(list, len(list)/2, nest(levels-1))
		}
		return &common.KeyValue{Key: "m", Value: &common.AnyValue{Value: &common.AnyValue_KvlistValue{KvlistValue: &common.KeyValueList{Values: list}}}}
	}
	levels := eventtest.Pick(r, 1, 1, 1, 2, 3, 6, event.MaxDepth-r.IntN(2))
	for range r.IntN(80) / max(levels/4, 1) {
		scope.LogRecords = append(scope.LogRecords, &logs.LogRecord{Attributes: append(pairs(own), nest(levels))})
	}
	request := &logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{scope}}}}
	sent, _ := proto.Marshal(request)
	if inJSON {
		sent, _ = protojson.Marshal(request)
		sent = bytes.ReplaceAll(sent, []byte(" "), nil)
	}
	sent = bytes.ReplaceAll(sent, []byte("a~"), []byte("a\xff")) // which the libraries would not write
	if r.IntN(2) == 0 {
		return eventtest.Damage(r, sent)
	}
	return sent
}

func TestDecoderAgreesWithReferenceOnRegularRequests(t *testing.T) {
	const requests = 300
	withRows := 0
	for seed := range uint64(requests) {
		if inJSON := seed%4 == 0; compare(t, false, inJSON, regularRequest(seed, inJSON)) {
			withRows++
		}
	}
	if withRows < requests/3 {
		t.Errorf("only %d requests gave rows", withRows)
	}
}

func bytesField(number protowire.Number, parts ...string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), strings.Join(parts, "")))
}

func pairField(name, anyValue string) string {
	return bytesField(6, bytesField(1, name), bytesField(2, anyValue))
}

func requestOf(records ...string) []byte {
	for i := range records {
		records[i] = bytesField(2, records[i])
	}
	return []byte(bytesField(1, bytesField(2, records...)))
}

func TestPairsThatAreNearlyUsual(t *testing.T) {
	values := []string{"\x0a\x02ab", "\x0a\x10sixteen letters.", "\x18\x81\x01", "\x21\x00\x00\x00\x00\x00\x00\xf8\x3f", "\x10\x01"}
	inMap := func(key string) string { return bytesField(1, bytesField(1, key), bytesField(2, values[0])) }
	values = append(values, bytesField(6, inMap("a"), inMap("b")), bytesField(6, inMap(strings.Repeat("a", 55)), inMap(strings.Repeat("b", 55))))
	padding := bytesField(5, bytesField(1, strings.Repeat("x", 200)))
	for _, v := range values {
		usual := pairField("k", v)
		odd := []string{pairField("k", v+values[0]), pairField("k", v[:len(v)-1]), pairField("k", ""), usual[:len(usual)-1], pairField("", v)}
		for i := range usual {
			for _, change := range []byte{1, 0x80, 0xff} {
				changed := []byte(usual)
				changed[i] += change
				odd = append(odd, string(changed))
			}
		}
		for _, pair := range odd {
			compare(t, false, false, requestOf(usual, usual, pair, pair, usual+padding))
		}
	}
}

func TestKnownMapsCountAgainstTheBoundOnLevels(t *testing.T) {
	// A dotted key gives a map the name that it would have many levels down.
	nested := func(keys ...string) string {
		v := "\x10\x01"
		for _, key := range slices.Backward(keys[1:]) {
			v = bytesField(6, bytesField(1, bytesField(1, key), bytesField(2, v)))
		}
		return pairField(keys[0], v)
	}
	for levels := event.MaxDepth - 1; levels <= event.MaxDepth+1; levels++ {
		keys := slices.Repeat([]string{"m"}, levels)
		shallow, deep := nested(strings.Join(keys[3:], "."), "m", "m", "m"), nested(keys...)
		compare(t, false, false, requestOf(shallow, shallow, deep, deep, deep, bytesField(5, bytesField(1, strings.Repeat("x", 200)))))
	}
}

func TestJSONThatIsNearlyUsual(t *testing.T) {
	check := func(members string) {
		padding := `{"body":{"stringValue":"` + strings.Repeat("x", 400) + `"}}`
		compare(t, false, true, []byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{`+members+"},"+padding+"]}]}]}"))
	}
	pair := func(key, v string) string { return `"attributes":[{"key":"` + key + `","value":{` + v + "}}]" }
	for _, v := range []string{`"stringValue":"ab"`, `"intValue":"120"`, `"intValue":10`, `"doubleValue":10.5`, `"boolValue":true`, `"boolValue":false`} {
		for _, usual := range []string{pair("k", v), `"body":{` + v + "}"} {
			for i := strings.IndexByte(usual, '{'); i < len(usual); i++ {
				for _, other := range []string{"", "0", ".", `"`, " " + usual[i:i+1]} {
					if changed := usual[:i] + other + usual[i+1:]; !strings.Contains(changed, `:10"`) { // which only the reference reads
						check(changed)
					}
				}
			}
		}
	}
	for n := range 140 {
		text := strings.Repeat("x", n)
		check(pair(text, `"doubleValue":0.1`))
		check(pair("k", `"stringValue":"`+text+`"`) + `,"body":{"stringValue":"` + text + `"}`)
		check(pair("k", fmt.Sprintf(`"intValue":"%d"`, 1<<(n/4)+n%4-2)) + fmt.Sprintf(`,"body":{"doubleValue":%.*f}`, n%10, math.Exp(float64(n)/7)))
	}
}

func TestUsualPairsCountAgainstTheBoundOnFields(t *testing.T) {
	var pairs string
	for i := range event.MaxEventFields {
		pairs += pairField(fmt.Sprint(i), "\x10\x01")
	}
	if !compare(t, false, false, requestOf(pairs, pairs)) || compare(t, false, false, requestOf(pairs, bytesField(3, "INFO")+pairs, pairs)) {
		t.Error("only the record with a severity has too many fields")
	}
}

func FuzzRegularRequests(f *testing.F) {
	f.Fuzz(func(t *testing.T, inJSON bool, seed []byte) {
		compare(t, false, inJSON, regularRequest(xxh3.Hash(seed), inJSON))
	})
}

func FuzzDecoder(f *testing.F) {
	f.Add(false, true, []byte(someLogs))
	f.Add(true, true, []byte(someSpans))
	for seed := range uint64(16) {
		f.Add(seed&1 == 0, seed&2 == 0, randomRequest(seed, seed&1 == 0, seed&2 == 0))
	}
	f.Fuzz(func(t *testing.T, spans, inJSON bool, sent []byte) { compare(t, spans, inJSON, sent) })
}

func FuzzRandomRequests(f *testing.F) {
	f.Fuzz(func(t *testing.T, spans, inJSON bool, seed []byte) {
		compare(t, spans, inJSON, randomRequest(xxh3.Hash(seed), spans, inJSON))
	})
}
