package main

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/elastic"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/gateway/loki"
	"github.com/lanternwatch/shardlog/internal/gateway/otlp"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// node is an ingest node without its server, over a log and a blob store that are in memory.
type node struct {
	*ingest.Node
	in   *intake.Intake
	keys int
}

// forgetful spares a benchmark the fresh memory that keeping its blocks would take.
type forgetful struct{ blob.Store }

func (forgetful) Put(context.Context, string, []byte) error { return nil }

func newNode() *node {
	machine := func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 1}, s) }
	n := ingest.New(ingest.Config{Log: logtest.New(machine), Blobs: forgetful{blobtest.NewStore()}, Shards: 1, Linger: -1}, slog.Default(), nil)
	return &node{Node: n, in: intake.New(n, 1<<30, nil, nil)}
}

// post returns the reply, which for a shipper has the receipt in its header.
func (n *node) post(w way, body []byte) *httptest.ResponseRecorder {
	n.keys++
	reply, r := httptest.NewRecorder(), httptest.NewRequest("POST", "/", bytes.NewReader(body))
	r.Header = http.Header{"Content-Type": {w.contentType}, "Content-Encoding": {w.encoding}, "Grpc-Encoding": {w.encoding}, "Idempotency-Key": {fmt.Sprint(n.keys)}}
	r.SetPathValue("dataset", dataset)
	reply.Body = nil
	tenant, limits := ingest.Tenant{ID: 1}, quota.Limits{}
	switch {
	case w.path == nativePath:
		request := ingest.Request{Dataset: dataset, Key: fmt.Sprint(n.keys), Body: r.Body, Length: r.ContentLength,
			Encoding: map[string]ingest.Encoding{"gzip": ingest.Gzip, "zstd": ingest.Zstd}[w.encoding]}
		if w.contentType != linesType {
			request.Format = event.Arrow
		}
		intake.SetReceipt(reply.Header(), must(n.Ingest(r.Context(), tenant, request)))
	case w.path == lokiPath:
		must(loki.Push(n.in, r, tenant, limits)).ServeHTTP(reply, r)
	case elastic.IsBulk(w.path):
		must(elastic.Bulk(n.in, r, tenant, limits)).ServeHTTP(reply, r)
	default:
		signal := slices.IndexFunc(otlp.Signals, func(s otlp.Signal) bool { return slices.Contains(s.Routes, "POST "+w.path) })
		must(otlp.Export(n.in, otlp.Signals[signal], r, tenant, limits)).ServeHTTP(reply, r)
	}
	return reply
}

func TestEveryWayIsTaken(t *testing.T) {
	n := newNode()
	for _, s := range shapes {
		records := s.draw(1, 60)
		for _, w := range ways {
			if reply := n.post(w, w.body(records)); reply.Header().Get("Shardlog-Duplicate") != "false" {
				t.Errorf("%s, %s: got %d %v", w.name, s.name, reply.Code, reply.Header())
			}
		}
	}
}

// BenchmarkIngest is the table without sockets, disks or waits: what is left is the work on bytes.
func BenchmarkIngest(b *testing.B) {
	const size = 2000
	for _, s := range shapes {
		records := sync.OnceValue(func() []record { return s.draw(1, 4*size) })
		for _, w := range ways {
			b.Run(s.name+"/"+w.name, func(b *testing.B) {
				var bodies [][]byte
				for batch := range slices.Chunk(records(), size) {
					bodies = append(bodies, w.body(batch))
				}
				n := newNode()
				for i := 0; b.Loop(); i++ {
					n.post(w, bodies[i%len(bodies)])
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/event")
				b.ReportMetric(float64(len(w.encode(records()[:size])))/size, "B/event")
			})
		}
	}
}
