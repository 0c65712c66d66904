package export

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// interruptedQueries calls after once it has answered a query.
type interruptedQueries struct {
	*query.Node
	after func()
}

func (q interruptedQueries) Query(ctx context.Context, tenant query.Tenant, req query.Request) (*query.Answer, error) {
	defer q.after()
	return q.Node.Query(ctx, tenant, req)
}

// fixture is a query node and one dataset, over a log of one shard and a blob store in memory.
type fixture struct {
	*testing.T
	exporter Exporter
	node     *query.Node
	writer   *writer.Client
	id       shard.DatasetID
}

func newFixture(t *testing.T) *fixture { return newFixtureOf(t, 1) }

func newFixtureOf(t *testing.T, shards int) *fixture {
	layout, blobs, logger := shard.Layout{Shards: uint32(shards)}, blobtest.NewStore(), slog.New(slog.DiscardHandler)
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	f := &fixture{
		T: t, id: shard.DatasetID{Tenant: 7, Name: "d"},
		exporter: Exporter{Log: logs, Blobs: blobs, Layout: layout, Logger: logger},
		writer:   writer.New(writer.Config{Log: logs, Blobs: blobs, Layout: layout, KeyWindow: time.Hour, Now: time.Now}),
	}
	transport := rpc.Config{Cluster: "test", Secret: "secret"}
	cfg := query.Config{
		Name: "query", Members: []query.Member{{Name: "query", Addr: "127.0.0.1:1"}}, Shards: shards, Log: logs, Blobs: blobs,
		Server: rpc.NewServer(transport, logger), Peers: rpc.NewPool(transport),
	}
	var err error
	f.node, err = query.New(cfg, logger, prometheus.NewRegistry())
	f.must(err)
	var running sync.WaitGroup
	running.Go(func() { _ = f.node.Run(t.Context()) })
	t.Cleanup(func() { cfg.Peers.Close(); running.Wait() })
	return f
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// send saves an event in which the field is 5.
func (f *fixture) send(field string) {
	data, upload, err := encodeRows([]block.Row{{Time: 1, Fields: map[string]any{field: int64(5)}}})
	f.must(err)
	_, err = f.writer.Save(f.Context(), f.id, f.exporter.Layout.Home(f.id), writer.Block{
		Bytes: data, Upload: upload, Fields: []shard.Field{{Name: field, Types: shard.Number}},
		Batches: []shard.Batch{{Key: shard.KeyOf(rand.Text())}},
	})
	f.must(err)
}

func encodeRows(rows []block.Row) ([]byte, shard.Upload, error) {
	data, err := block.Build(rows, block.Fast)
	if err != nil {
		return nil, shard.Upload{}, err
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		return nil, shard.Upload{}, err
	}
	headerBytes, err := block.HeaderBytes(data)
	return data, shard.Upload{
		Rows: uint32(len(rows)), Bytes: uint32(len(data)), HeaderBytes: uint32(headerBytes),
		MinTime: logtypes.Time(header.MinTime), MaxTime: logtypes.Time(header.MaxTime),
	}, err
}

// export describes how an export begins, if something happens between its count and its snapshots.
func (f *fixture) export(where string, between func()) (outcome string, unavailable bool) {
	f.exporter.Queries = interruptedQueries{f.node, between}
	e, err := f.exporter.Start(f.Context(), query.Tenant{ID: f.id.Tenant}, f.id.Name, where)
	if err != nil {
		return err.Error(), apierr.From(err).Code == apierr.Unavailable
	}
	defer e.Close()
	return fmt.Sprintf("%d rows, with the warnings %q", e.Rows, e.Warnings), false
}

// SW1. An export that races a batch or a drop is either refused, or is the one that is made in peace afterwards.
func TestAConditionMeansWhatItDoesAtTheExportsPositions(t *testing.T) {
	for name, test := range map[string]struct {
		where, first, then string
		drop, mayRefuse    bool
	}{
		"the whole name appears":      {where: "d.n IS NULL", first: "n", then: "d.n", mayRefuse: true},
		"the short name appears":      {where: "d.n = 5", first: "d.n", then: "n", mayRefuse: true},
		"the whole name is gone":      {where: "d.n = 5", first: "d.n", then: "n", drop: true, mayRefuse: true},
		"a field is gone":             {where: "n IS NULL", first: "n", then: "k", drop: true, mayRefuse: true},
		"another field appears":       {where: "coalesce(d.n, '0') < 3 AND time < now()", first: "n", then: "k"},
		"an object gains a member":    {where: "o ->> 'a' IS NULL", first: "o.a", then: "o.b"},
		"the same field after a drop": {where: "d.n = 5", first: "n", then: "n", drop: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.send(test.first)
			f.send(test.first)
			got, unavailable := f.export(test.where, func() {
				if test.drop {
					f.must(dataset.New(f.writer).Drop(t.Context(), f.id, ""))
				}
				f.send(test.then)
			})
			want, stillUnavailable := f.export(test.where, func() {})
			t.Logf("in peace: %s", want)
			if stillUnavailable || got != want && !(unavailable && test.mayRefuse) {
				t.Errorf("in the race: %s", got)
			}
		})
	}
}

// SX1. The field "d.n" comes when the shard's list is full, between the count and the snapshots.
func TestAConditionIsNotResolvedByAFullList(t *testing.T) {
	f := newFixture(t)
	f.send("n")
	data, upload, err := encodeRows([]block.Row{{Time: 1}})
	f.must(err)
	filling := writer.Block{Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: shard.KeyOf("filling")}}}
	for i := range shard.MaxFields - 1 {
		filling.Fields = append(filling.Fields, shard.Field{Name: fmt.Sprintf("f%05d", i), Types: shard.Number})
	}
	_, err = f.writer.Save(t.Context(), f.id, 0, filling)
	f.must(err)
	if got, unavailable := f.export("d.n = 5", func() { f.send("d.n") }); !unavailable {
		t.Errorf("in the race: %s", got)
	}
	if got, _ := f.export("d.n = 5", func() {}); !strings.Contains(got, "too many fields") {
		t.Errorf("in peace: %s", got)
	}
}

// REC2.
func TestAnExportSelectsByTheDefinitionsAtItsPositions(t *testing.T) {
	f := newFixture(t)
	f.send("n")
	define := func(text string) {
		_, err := dataset.New(f.writer).Configure(t.Context(), f.id, dataset.Change{Derived: map[string]string{"twice": text}, Weight: new("n")})
		f.must(err)
	}
	define("n * 3")
	if got, _ := f.export("twice = 10", func() { define("n * 2") }); !strings.HasPrefix(got, "1 rows") {
		t.Errorf("in the race: %s", got)
	}
	if got, _ := f.export("twice = 10", func() { f.send("n") }); !strings.HasPrefix(got, "2 rows") {
		t.Errorf("in peace: %s", got)
	}
}
