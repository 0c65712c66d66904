// Package writepath measures the CPU and the bytes that an event costs from
// request body to compacted block, with no network or disk:
//
//	go test -run - -bench . -cpu 1 ./bench/writepath
package writepath

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const startMillis = 1_799_000_000_000

// A source gives successive NDJSON bodies of so many events.
type source func(rows int) []byte

var sources = []struct {
	name string
	open func() source
}{{"narrow", narrow}, {"standard", standard}, {"logs", logs}}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func standard() source {
	batch := workload.Batch{Tenant: workload.Tenants(1, workload.GroupRate)[3]}
	var encoder workload.Encoder
	decoder := must(zstd.NewReader(nil))
	return func(rows int) []byte {
		batch.Seq++
		batch.Rows, batch.Producer = rows, int(batch.Seq)%workload.Producers
		batch.Start = startMillis + int64(batch.Seq)*1000/workload.Producers
		batch.End = batch.Start + 1000
		body, _ := encoder.Encode(nil, &batch)
		return must(decoder.DecodeAll(body, nil))
	}
}

// narrow gives the events on which peers are compared: 20M in an hour.
func narrow() source {
	r := rand.New(rand.NewPCG(1, 2))
	services, endpoints, users := rand.NewZipf(r, 1.2, 1, 49), rand.NewZipf(r, 1.1, 1, 499), rand.NewZipf(r, 1.05, 1, 999_999)
	regions := []string{"us-east-1", "us-west-2", "eu-west-1", "eu-central-1", "ap-south-1", "ap-northeast-1", "sa-east-1", "ca-central-1"}
	methods := []string{"GET", "GET", "GET", "POST", "PUT", "DELETE"}
	var n int64
	return func(rows int) (body []byte) {
		for range rows {
			n++
			at := time.UnixMilli(startMillis + n*3600/20_000 - r.Int64N(500)).UTC().Format("2006-01-02T15:04:05.000Z")
			service, status, level := services.Uint64(), 200, "info"
			if p := r.Float64(); p < 0.015 {
				status, level = 500+r.IntN(4), "error"
			} else if p < 0.055 {
				status, level = 404, "warn"
			}
			host := 40*service + r.Uint64N(40)
			body = fmt.Appendf(body, `{"time":%q,"service":"service-%02d","host":"host-%04d","region":%q,"endpoint":"/api/v1/resource-%03d",`+
				`"method":%q,"status":%d,"level":%q,"duration_ms":%.3f,"bytes":%d,"user_id":"user-%06d","trace_id":"%016x"}`+"\n",
				at, service, host, regions[host%8], endpoints.Uint64(), methods[r.IntN(len(methods))], status, level,
				20*math.Exp(r.NormFloat64()), int(1500*math.Exp(1.2*r.NormFloat64())), users.Uint64()*7919%1_000_000, r.Uint64())
		}
		return body
	}
}

// logs gives lines of prose, nearly all distinct, which is the most work for a block's word filter.
func logs() source {
	r := rand.New(rand.NewPCG(3, 4))
	var n int64
	return func(rows int) (body []byte) {
		for range rows {
			n++
			line := [...]string{
				fmt.Sprintf("GET /api/v1/orders/%d from 10.%d.%d.%d returned 200 in %dms", r.IntN(1e7), r.IntN(4), r.IntN(256), r.IntN(256), r.IntN(900)),
				fmt.Sprintf("user u%d added item %d to the cart, which now holds %d items", r.IntN(1e6), r.IntN(5e4), r.IntN(9)),
				fmt.Sprintf("retrying job %08x after %dms: connection to db-%d was refused", r.Uint32(), r.IntN(5000), r.IntN(12)),
			}[r.IntN(3)]
			body = fmt.Appendf(body, `{"time":%d,"service":"service-%02d","body":%q,"trace_id":"%016x%016x"}`+"\n",
				startMillis+n, r.IntN(40), line, r.Uint64(), r.Uint64())
		}
		return body
	}
}

func parse(b *block.Builder, body []byte) *block.Builder {
	b.Reset()
	return must(b, event.Parse(b, event.Body{Data: body}))
}

func fresh(next source, blocks, rows int) (out []*block.Block) {
	var b block.Builder
	for range blocks {
		out = append(out, must(block.Open(must(parse(&b, next(rows)).Encode(block.Fast)))))
	}
	return out
}

func merge(blocks []*block.Block, effort block.Effort) *block.Block {
	var inputs []block.MergeInput
	for _, b := range blocks {
		inputs = append(inputs, block.MergeInput{Block: b})
	}
	return must(must(block.NewMerge(inputs)).Write(nil, block.MaxRows, effort))[0]
}

func report(b *testing.B, rows, size int) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/event")
	b.ReportMetric(float64(size)/float64(rows), "B/event")
}

// eachBatchSize cycles through enough bodies that branch predictors cannot learn them.
func eachBatchSize(b *testing.B, run func(b *testing.B, bodies [][]byte, rows int)) {
	for _, s := range sources {
		for _, rows := range []int{130, 1000, 5000} {
			b.Run(fmt.Sprintf("%s/%d", s.name, rows), func(b *testing.B) {
				next := s.open()
				var bodies [][]byte
				for range 20_000 / rows {
					bodies = append(bodies, next(rows))
				}
				b.ReportAllocs()
				run(b, bodies, rows)
			})
		}
	}
}

func BenchmarkParse(b *testing.B) {
	eachBatchSize(b, func(b *testing.B, bodies [][]byte, rows int) {
		var builder block.Builder
		for i := 0; b.Loop(); i++ {
			parse(&builder, bodies[i%len(bodies)])
		}
		report(b, rows, len(bodies[0]))
	})
}

func BenchmarkParseAndEncode(b *testing.B) {
	eachBatchSize(b, func(b *testing.B, bodies [][]byte, rows int) {
		var builder block.Builder
		var data []byte
		for i := 0; b.Loop(); i++ {
			data = must(parse(&builder, bodies[i%len(bodies)]).Encode(block.Fast))
		}
		report(b, rows, len(data))
	})
}

func BenchmarkMerge(b *testing.B) {
	for _, s := range sources {
		for _, c := range []struct {
			name                 string
			groups, blocks, rows int
			effort               block.Effort
		}{
			{"200x130/fast", 1, 200, 130, block.Fast},
			{"100x1000/fast", 1, 100, 1000, block.Fast},
			{"100x1000/small", 1, 100, 1000, block.Small},
			{"10x100000/small", 10, 100, 1000, block.Small},
		} {
			b.Run(s.name+"/"+c.name, func(b *testing.B) {
				next := s.open()
				inputs := fresh(next, c.blocks, c.rows)
				if c.groups > 1 {
					for inputs = []*block.Block{merge(inputs, block.Fast)}; len(inputs) < c.groups; {
						inputs = append(inputs, merge(fresh(next, c.blocks, c.rows), block.Fast))
					}
				}
				b.ReportAllocs()
				var out *block.Block
				for b.Loop() {
					out = merge(inputs, c.effort)
				}
				report(b, out.Rows, len(out.Data()))
			})
		}
	}
}

func BenchmarkDecode(b *testing.B) {
	next := narrow()
	for _, in := range []*block.Block{fresh(next, 1, 1000)[0], merge(fresh(next, 200, 5000), block.Small)} {
		for i := range in.NumColumns() {
			b.Run(fmt.Sprintf("%d/%s", in.Rows, in.Info(i).Name), func(b *testing.B) {
				for b.Loop() {
					must(in.Column(i))
				}
				report(b, in.Rows, int(in.Info(i).Length))
			})
		}
	}
}

func BenchmarkReadHeader(b *testing.B) {
	data := fresh(standard(), 1, 1000)[0].Data()
	for b.Loop() {
		must(block.ReadHeader(data))
	}
}

func BenchmarkNeedle(b *testing.B) {
	in := merge(fresh(narrow(), 200, 5000), block.Small)
	column, _ := in.Find("trace_id")
	ids := must(in.Column(column))
	for b.Loop() {
		ids.Dict.Index("a68447a4189deb99", 0)
	}
	report(b, in.Rows, ids.Size())
}

// BenchmarkIngest is the whole role on compressed standard events, over a log
// and a blob store that are in memory.
func BenchmarkIngest(b *testing.B) {
	for _, rows := range []int{130, 1000, 5000} {
		b.Run(fmt.Sprint(rows), func(b *testing.B) {
			var encoder workload.Encoder
			var bodies [][]byte
			batch := workload.Batch{Tenant: workload.Tenants(1, workload.GroupRate)[3], Rows: rows, Start: startMillis, End: startMillis + 1000}
			for ; int(batch.Seq) < 20_000/rows; batch.Seq++ {
				body, _ := encoder.Encode(nil, &batch)
				bodies = append(bodies, body)
			}
			machine := func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 1}, s) }
			node := ingest.New(ingest.Config{Log: logtest.New(machine), Blobs: blobtest.NewStore(), Shards: 1}, slog.Default(), nil)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				body := bodies[i%len(bodies)]
				must(node.Ingest(b.Context(), ingest.Tenant{ID: 1}, ingest.Request{
					Dataset: workload.Dataset, Key: fmt.Sprint(i), Encoding: ingest.Zstd, Body: bytes.NewReader(body), Length: int64(len(body)),
				}))
			}
			report(b, rows, len(bodies[0]))
		})
	}
}

// BenchmarkShared is what ingest does with the small batches of several producers.
func BenchmarkShared(b *testing.B) {
	const bodiesEach, rows = 4, 600
	for _, s := range sources {
		b.Run(s.name, func(b *testing.B) {
			next := s.open()
			var bodies [][]byte
			for range 10 * bodiesEach {
				bodies = append(bodies, next(rows))
			}
			var builder block.Builder
			var data []byte
			for i := 0; b.Loop(); i += bodiesEach {
				builder.Reset()
				parser := event.NewParser(&builder)
				for _, body := range bodies[i%len(bodies):][:bodiesEach] {
					must(0, parser.Add(event.Body{Data: body}))
				}
				parser.Close()
				data = must(builder.Encode(block.Fast))
			}
			report(b, bodiesEach*rows, len(data))
		})
	}
}
