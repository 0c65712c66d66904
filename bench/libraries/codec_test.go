package libraries

import (
	"crypto/rand"
	"testing"
	"time"

	trace "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// BenchmarkRecord encodes and decodes the commonest record: a block of four batches.
// For protobuf, a generated message with as many fields of the same sizes stands in.
func BenchmarkRecord(b *testing.B) {
	now := logtypes.TimeOf(time.Now())
	record := &shard.Data{
		Dataset: shard.DatasetID{Tenant: 1234, Name: "events"}, KeyWindow: time.Hour, FieldsSince: 100_000,
		Block: shard.Upload{Blob: shard.BlobID{Era: 1}, Rows: 2400, Bytes: 90_000, HeaderBytes: 1500, MinTime: now, MaxTime: now + 1e9},
	}
	message := &trace.Span{
		Name: "events", Flags: 1234, TraceId: record.Block.Blob.Unique[:], StartTimeUnixNano: uint64(now), EndTimeUnixNano: uint64(now),
		DroppedAttributesCount: 2400, DroppedEventsCount: 90_000, DroppedLinksCount: 1500, ParentSpanId: make([]byte, 9),
	}
	for range 4 {
		batch := shard.Batch{Keyed: true, KeyTime: now, Content: 1 << 63}
		rand.Read(batch.Key[:])
		record.Batches = append(record.Batches, batch)
		message.Links = append(message.Links, &trace.Span_Link{TraceId: batch.Key[:], SpanId: make([]byte, 16), DroppedAttributesCount: 1})
	}
	b.Run("own", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			must(shard.Decode(shard.Encode(record)))
		}
		b.ReportMetric(float64(len(shard.Encode(record))), "bytes")
	})
	b.Run("protobuf", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			must(0, proto.Unmarshal(must(proto.Marshal(message)), new(trace.Span)))
		}
		b.ReportMetric(float64(proto.Size(message)), "bytes")
	})
}
