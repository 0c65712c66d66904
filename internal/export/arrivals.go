package export

import (
	"bytes"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	logPageBytes = 1 << 20
	// mostArrivals bounds the blocks of one shard that a call keeps track of.
	mostArrivals = 1024
)

// A shardTail is what one shard has saved since a cursor's place. It is read from the log, where each
// batch is one record that names its first block. Compaction may have replaced that, but collects it only later.
type shardTail struct {
	shard logtypes.Shard
	// at is the tail's place, and end the shard's. at is zero for a shard that the dataset has only just spread to.
	at, end place
	isNew   bool
	// wentBack says that a restore or an accepted loss has taken the shard back behind the tail.
	wentBack bool
	// arrivals are oldest first. The log no longer has the events between at and the first.
	arrivals []arrival
	// snapshot has only the deletes since the first arrival.
	snapshot replay.Snapshot
}

type arrival struct {
	source
	// before counts the events that the shard had saved before this block.
	before uint64
}

// askEnd returns what a shard has of the dataset, and where its log then ended.
func (e *Export) askEnd(ctx context.Context, s logtypes.Shard) (shard.Holding, place, error) {
	q := shard.AskHoldings{Tenant: e.dataset.Tenant}
	position, err := shard.Ask(ctx, e.exporter.Log, s, &q)
	if err != nil {
		return shard.Holding{}, place{}, unreadable(s, err)
	}
	for _, h := range q.Holdings {
		if h.Name == e.dataset.Name {
			return h, place{h.RowsIngested, position}, nil
		}
	}
	return shard.Holding{}, place{position: position}, nil
}

// findArrivals starts at the shards' ends if there is no cursor. Shards stay in a cursor when the dataset has left them.
func (e *Export) findArrivals(ctx context.Context, from cursor) (tails []*shardTail, exists bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	layout := e.exporter.Layout
	home, homeEnd, err := e.askEnd(ctx, layout.Home(e.dataset))
	if err != nil {
		return nil, false, err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentReads)
	for i, s := range layout.ReadSet(e.dataset, max(home.Span, uint32(len(from)), 1)) {
		t := &shardTail{shard: s, end: homeEnd, isNew: i >= len(from)}
		tails = append(tails, t)
		reads.Go(func() (err error) {
			if i > 0 {
				_, t.end, err = e.askEnd(ctx, s)
				if err != nil {
					return err
				}
			}
			if !t.isNew {
				t.at = from[i]
			}
			t.wentBack = t.at.rows > t.end.rows || t.at.position > t.end.position
			if from == nil || t.wentBack || t.at.rows == t.end.rows {
				t.at = t.end
			} else if err := e.readLog(ctx, t); err != nil {
				return unreadable(s, err)
			}
			return nil
		})
	}
	return tails, home.Exists, reads.Wait()
}

// readLog goes to the end even if it has enough blocks, for the deletes, and to count the events.
func (e *Export) readLog(ctx context.Context, t *shardTail) error {
	var rows uint64
	for after := t.at.position; after < t.end.position; {
		page, err := e.exporter.Log.Read(ctx, t.shard, after, logPageBytes)
		if gap, trimmed := errors.AsType[*log.GapError](err); trimmed && gap.Trimmed > after {
			after, rows, t.arrivals = gap.Trimmed, 0, nil
			continue
		} else if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if entry.Position > t.end.position || !bytes.Contains(entry.Record, []byte(e.dataset.Name)) {
				continue
			}
			record, emptied, err := shard.Effect(entry)
			if err != nil {
				return err
			}
			if emptied == e.dataset && len(t.arrivals) > 0 {
				t.snapshot.Deletes = append(t.snapshot.Deletes, shard.Predicate{Position: entry.Position, Time: entry.Time, Where: "true", Covers: shard.Always})
			}
			switch r := record.(type) {
			case *shard.Data:
				if r.Dataset == e.dataset {
					if len(t.arrivals) < mostArrivals {
						b := &shard.Block{Upload: r.Block, Stamp: entry.Position, Added: entry.Time}
						t.arrivals = append(t.arrivals, arrival{source{b, t.shard, &t.snapshot}, rows})
					}
					rows += uint64(r.Block.Rows)
				}
			case *shard.Delete:
				if r.Dataset == e.dataset && len(t.arrivals) > 0 {
					t.snapshot.Deletes = append(t.snapshot.Deletes, r.Predicate(entry.Position, entry.Time))
				}
			}
		}
		after = page.Through
	}
	if rows > t.end.rows { // its count has begun anew
		t.at, t.arrivals, t.wentBack = t.end, nil, true
		return nil
	}
	unlogged := t.end.rows - rows
	for i := range t.arrivals {
		t.arrivals[i].before += unlogged
	}
	if t.isNew && unlogged > 0 {
		return e.skipEarlierLife(ctx, t, unlogged)
	}
	return nil
}

// skipEarlierLife is for a shard that the dataset may have lain on before. It left that empty, so only live events can have been missed.
func (e *Export) skipEarlierLife(ctx context.Context, t *shardTail, unlogged uint64) error {
	var q shard.AskCatalog
	if _, err := shard.Ask(ctx, e.exporter.Log, t.shard, &q); err != nil {
		return err
	}
	catalog, err := shard.LoadCatalog(e.exporter.Layout, t.shard, q.Encoded, q.Digest)
	if err != nil {
		return err
	}
	d := catalog.Dataset(e.dataset)
	t.at.rows = min(d.RowsIngested-min(d.Rows(), d.RowsIngested), unlogged)
	return nil
}

// passGap moves on to the first event that the log still has, and returns how many that leaves out.
func (t *shardTail) passGap() (missed uint64) {
	first := t.end
	if len(t.arrivals) > 0 {
		first = place{t.arrivals[0].before, t.arrivals[0].Stamp - 1}
	}
	if t.at.rows < first.rows {
		missed, t.at = first.rows-t.at.rows, first
	}
	return missed
}

// pass moves on to a row of a block, or past the block.
func (t *shardTail) pass(a arrival, row int) {
	t.at = place{a.before + uint64(row), a.Stamp - 1}
	if t.at.rows == t.end.rows {
		t.at = t.end
	} else if row == int(a.Rows) {
		t.at.position = a.Stamp
	}
}
