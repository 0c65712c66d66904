package workload

import (
	"math"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

// OTLP reports whether the batch's body is a request to export logs, in protobuf, and not NDJSON.
func (b *Batch) OTLP() bool { return b.Tenant.varied() && b.Producer%2 == 1 }

// Free text repeats in ways that only a search can find.
var compressor = sync.OnceValue(func() *zstd.Encoder {
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) // the option is valid
	return w
})

// variedEncoder holds the buffers for a varied tenant's batches.
type variedEncoder struct {
	text, record, pair, value, scratch []byte
	// records has the OTLP records of each of a producer's hosts.
	records [servicesPerFeed * hostsPerFeed][]byte
}

var (
	resourceFields = []*Field{Region, Service, Host}
	recordFields   = []*Field{EventID, Shape, Status, Level, Duration, Bytes, User}
)

// each visits the values that e has in some lists of fields.
func (e *Event) each(visit func(*Field, Code), lists ...[]*Field) {
	for _, list := range lists {
		for _, f := range list {
			if code := e.Get(f); code != Absent {
				visit(f, code)
			}
		}
	}
}

// eachOwn visits all but the time, the message and resourceFields.
func (e *Event) eachOwn(visit func(*Field, Code)) {
	t := e.batch.Tenant
	e.each(visit, recordFields, shapes[e.shape], t.services[e.service].attributes[:], extraFields[:t.ExtraFields])
}

func (c *variedEncoder) encode(buf []byte, b *Batch) (body []byte, textBytes int) {
	c.text = c.text[:0]
	if b.OTLP() {
		c.writeOTLP(b)
	} else {
		c.writeNDJSON(b)
	}
	return compressor().EncodeAll(c.text, buf[:0]), len(c.text)
}

func (c *variedEncoder) writeNDJSON(b *Batch) {
	member := func(f *Field, code Code) {
		c.text = f.AppendJSON(append(append(append(c.text, `,"`...), b.Tenant.nameOf(f)...), `":`...), code)
	}
	var e Event
	for row := range b.Rows {
		b.Event(row, &e)
		c.text = append(time.UnixMilli(int64(e.time())).UTC().AppendFormat(append(c.text, `{"time":"`...), time.RFC3339Nano), '"')
		e.each(member, resourceFields)
		e.eachOwn(member)
		member(Message, e.Get(Message))
		c.text = append(c.text, eventEnd...)
	}
}

// The numbers of OTLP's fields.
const (
	requestResourceLogs                               = 1
	resourceLogsResource, resourceLogsScopeLogs       = 1, 2
	resourceAttribute                                 = 1
	scopeLogsRecord                                   = 2
	recordTime, recordBody, recordAttribute           = 1, 5, 6
	pairKey, pairValue                                = 1, 2
	valueString, valueBool, valueInteger, valueDouble = 1, 2, 3, 4
)

func appendNested(dst []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), content)
}

// writeOTLP gives each host a resource of its own, as a Collector does.
func (c *variedEncoder) writeOTLP(b *Batch) {
	attribute := func(number protowire.Number) func(*Field, Code) {
		return func(f *Field, code Code) {
			c.pair = protowire.AppendString(protowire.AppendTag(c.pair[:0], pairKey, protowire.BytesType), b.Tenant.nameOf(f))
			c.pair = appendNested(c.pair, pairValue, c.anyValue(f, code))
			c.record = appendNested(c.record, number, c.pair)
		}
	}
	ofRecord, ofResource := attribute(recordAttribute), attribute(resourceAttribute)
	var lastOfHost [len(c.records)]Event
	var e Event
	for row := range b.Rows {
		b.Event(row, &e)
		c.record = protowire.AppendFixed64(protowire.AppendTag(c.record[:0], recordTime, protowire.Fixed64Type), uint64(e.time())*1e6)
		c.record = appendNested(c.record, recordBody, c.anyValue(Message, e.Get(Message)))
		e.eachOwn(ofRecord)
		host := int(e.host()) % len(c.records)
		c.records[host], lastOfHost[host] = appendNested(c.records[host], scopeLogsRecord, c.record), e
	}
	for host, records := range c.records {
		if len(records) == 0 {
			continue
		}
		c.record = c.record[:0]
		lastOfHost[host].each(ofResource, resourceFields)
		c.pair = appendNested(appendNested(c.pair[:0], resourceLogsResource, c.record), resourceLogsScopeLogs, records)
		c.text, c.records[host] = appendNested(c.text, requestResourceLogs, c.pair), records[:0]
	}
}

// anyValue returns bytes that are good until the next call.
func (c *variedEncoder) anyValue(f *Field, code Code) []byte {
	tag := func(number protowire.Number, t protowire.Type) []byte {
		return protowire.AppendTag(c.value[:0], number, t)
	}
	c.scratch = f.AppendJSON(c.scratch[:0], code)
	switch text := c.scratch; {
	case f.Kind == KindInteger:
		c.value = protowire.AppendVarint(tag(valueInteger, protowire.VarintType), uint64(code))
	case f.Kind == KindDecimal:
		c.value = protowire.AppendFixed64(tag(valueDouble, protowire.Fixed64Type), math.Float64bits(float64(code)/1000))
	case text[0] == '"':
		c.value = appendNested(c.value[:0], valueString, text[1:len(text)-1])
	default:
		c.value = protowire.AppendVarint(tag(valueBool, protowire.VarintType), protowire.EncodeBool(string(text) == "true"))
	}
	return c.value
}
