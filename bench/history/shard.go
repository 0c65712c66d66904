package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	span = 14 * 24 * time.Hour
	// tailRecords is what a busy shard logs between its rarest checkpoints.
	tailRecords = 6000
	alert       = "SELECT count(*) FROM events WHERE time > now() - interval '5 minutes'"
)

// filled is a cluster of one shard, with its log and blobs in memory. Its old
// blocks are in the log alone, so only a query of recent events can be answered.
type filled struct {
	*writer.Client
	id     shard.DatasetID
	reader *replay.Reader
	recent int // events that exist
}

func measureShard(ctx context.Context, blocks int) error {
	fmt.Printf("A shard with %d live blocks\n", blocks)
	layout := shard.Layout{Shards: 1}
	f := &filled{id: shard.DatasetID{Tenant: 1, Name: "events"}, Client: writer.New(writer.Config{
		Log:   logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
		Blobs: blobtest.NewStore(), Layout: layout, KeyWindow: time.Hour, Now: time.Now,
	})}
	if err := f.fill(ctx, blocks); err != nil {
		return err
	}
	f.reader = replay.New(replay.Config{Log: f.Log, Blobs: f.Blobs, Layout: layout, Name: "history"})
	defer f.reader.Close()
	if err := f.checkpoint(ctx); err != nil {
		return err
	}
	return errors.Join(f.takeOver(ctx), f.upkeep(ctx))
}

func (f *filled) apply(ctx context.Context, r shard.Record) (logtypes.Position, error) {
	result, err := f.Append(ctx, 0, r)
	if err == nil && result.Outcome != shard.Applied {
		err = fmt.Errorf("%T was judged %v", r, result.Outcome)
	}
	return result.Position, err
}

func (f *filled) add(ctx context.Context, u shard.Upload) error {
	_, err := f.apply(ctx, &shard.Data{Dataset: f.id, Batches: []shard.Batch{{}}, Block: u, KeyWindow: time.Hour})
	return err
}

func kept(from logtypes.Time, width time.Duration) shard.Upload {
	return shard.Upload{
		Blob: randomBlob(logtypes.TimeOf(time.Now())), Rows: plan.MaxRows, Bytes: 30 << 20, HeaderBytes: 20 << 10,
		MinTime: from, MaxTime: from.Add(width), Level: uint8(plan.Main)<<4 | 1,
	}
}

func (f *filled) fill(ctx context.Context, blocks int) error {
	first, width := logtypes.TimeOf(time.Now().Add(-span-time.Hour)), span/time.Duration(blocks)
	for i := range blocks {
		if err := f.add(ctx, kept(first.Add(time.Duration(i)*width), width)); err != nil {
			return err
		}
	}
	return nil
}

func (f *filled) checkpoint(ctx context.Context) error {
	image, err := f.reader.Mark(ctx, 0)
	if err != nil {
		return err
	}
	show("checkpoint", float64(len(image.Bytes))/1e6, "MB")
	before := heapMB()
	catalog, err := shard.LoadCatalog(f.Layout, 0, image.Bytes, image.Digest)
	if err != nil {
		return err
	}
	show("heap of each replica and reader", heapMB()-before, "MB")
	record := shard.Checkpoint{At: catalog.Position, Digest: image.Digest, Records: image.Records, Blob: randomBlob(logtypes.TimeOf(time.Now()))}
	_, err = f.apply(ctx, &record)
	return errors.Join(err, f.Blobs.Put(ctx, record.Blob.Name(0), image.Bytes))
}

// addTail logs blocks after the checkpoint. Every 200 of them are compacted into
// one that exists.
func (f *filled) addTail(ctx context.Context) error {
	for range tailRecords / 200 {
		for range 200 {
			if err := f.add(ctx, kept(0, 1)); err != nil {
				return err
			}
		}
		now := logtypes.TimeOf(time.Now())
		data, err := block.Build([]block.Row{{Time: int64(now)}}, block.Fast)
		if err != nil {
			return err
		}
		header, err := block.HeaderBytes(data)
		u := shard.Upload{Blob: randomBlob(now), Rows: 1, Bytes: uint32(len(data)), HeaderBytes: uint32(header), MinTime: now, MaxTime: now}
		err = errors.Join(err, f.Blobs.Put(ctx, u.Blob.Name(0), data))
		if err != nil {
			return err
		}
		snap, err := f.reader.Fresh(ctx, 0, f.id)
		if err != nil {
			return err
		}
		snap.Release()
		record := &shard.Compaction{Dataset: f.id, Stamp: snap.Position, Outputs: []shard.Upload{u}}
		for _, b := range snap.Blocks[len(snap.Blocks)-200:] {
			record.Inputs = append(record.Inputs, b.ID)
		}
		if _, err := f.apply(ctx, record); err != nil {
			return err
		}
		f.recent++
	}
	return nil
}

// takeOver starts a query node that has never seen the shard.
func (f *filled) takeOver(ctx context.Context) error {
	if err := f.addTail(ctx); err != nil {
		return err
	}
	transport := rpc.Config{Cluster: "history", Secret: "never used"}
	cfg := query.Config{Name: "query", Shards: 1, Log: f.Log, Blobs: f.Blobs, Server: rpc.NewServer(transport, logger), Peers: rpc.NewPool(transport)}
	defer cfg.Peers.Close()
	node, err := query.New(cfg, logger, prometheus.NewRegistry())
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	go node.Run(running) // it never fails
	ask := func() error {
		a, err := node.Query(ctx, query.Tenant{ID: f.id.Tenant}, query.Request{SQL: alert})
		if err == nil && fmt.Sprint(a.Rows) != fmt.Sprintf("[[%d]]", f.recent) {
			err = fmt.Errorf("wrong answer: %v", a.Rows)
		}
		return err
	}
	return errors.Join(timed("takeover: load, replay the tail, answer", 1, ask), timed("a 5-minute alert, which is all planning", 101, ask))
}

// upkeep times what is done again and again. The log's part holds up its whole node.
func (f *filled) upkeep(ctx context.Context) error {
	snap, err := f.reader.Fresh(ctx, 0, f.id)
	if err != nil {
		return err
	}
	snap.Release()
	f.reader.Drop(0) // so that it does not compete
	now, input := logtypes.TimeOf(time.Now()), len(snap.Blocks)
	var suspects shard.AskOrphans
	for _, b := range snap.Blocks[:min(2000, input)] {
		suspects.Blobs = append(suspects.Blobs, b.Blob)
	}
	record := func(next func() shard.Record) func() error {
		return func() error { _, err := f.apply(ctx, next()); return err }
	}
	return errors.Join(
		timed("a compactor's plan", 11, func() error {
			plan.Default.Jobs(&snap.Dataset, now, func(shard.BlockID) bool { return false })
			return nil
		}),
		timed("log: a compaction record", 11, record(func() shard.Record {
			input--
			return &shard.Compaction{Dataset: f.id, Stamp: snap.Position, Inputs: []shard.BlockID{snap.Blocks[input].ID}, Outputs: []shard.Upload{kept(now, 1)}}
		})),
		timed("log: a checkpoint's mark", 5, record(func() shard.Record { return &shard.Mark{} })),
		timed("log: which of 2,000 blobs are orphans", 5, func() error { _, err := shard.Ask(ctx, f.Log, 0, &suspects); return err }),
	)
}
