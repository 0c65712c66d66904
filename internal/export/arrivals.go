package export

import (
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
	// wentBack says that a restore or an accepted loss has come since the tail's place.
	wentBack bool
	// arrivals are oldest first. The log no longer has the events between at and the first.
	arrivals []arrival
	// snapshot has only what hides rows of the arrivals.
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
			if home.Exists || from != nil {
				e.exporter.pinForTails(ctx, t)
			}
			if !t.isNew {
				t.at = from[i]
			}
			rolledBack := !t.isNew && t.at.position.History() != t.end.position.History()
			t.wentBack = rolledBack || t.at.rows > t.end.rows || t.at.position > t.end.position
			if from == nil || !rolledBack && (t.wentBack || t.at.rows == t.end.rows) {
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
	r := logReader{Export: e, tail: t}
	r.restart(t.at.position)
	if t.at.position > t.end.position { // it is from another restore of the same backup
		r.restart(logtypes.StartOfHistory(t.end.position.History()))
	}
	if err := r.readThrough(ctx, t.end.position); err != nil {
		return err
	}
	if r.seen.Expired {
		expiry, at, err := e.askExpiry(ctx, t.shard)
		if err != nil {
			return err
		}
		t.snapshot.Expiry = expiry
		if err := r.readThrough(ctx, at); err != nil {
			return err
		}
	}
	t.snapshot.Deletes = r.seen.Deletes
	if r.rows > t.end.rows { // its count has begun anew
		t.at, t.arrivals, t.wentBack = t.end, nil, true
		return nil
	}
	unlogged := t.end.rows - r.rows
	for i := range t.arrivals {
		t.arrivals[i].before += unlogged
	}
	// No position names two records, so the arrivals are new to the tail, whatever it had counted of records that are lost.
	if t.wentBack && (len(t.arrivals) == 0 || t.arrivals[0].Stamp != t.at.position+1) {
		t.at.rows = min(t.at.rows, unlogged)
	}
	if t.at.rows == t.end.rows {
		t.at = t.end
	}
	if t.isNew {
		t.at.position = max(t.at.position, r.began)
	}
	if t.isNew && unlogged > 0 {
		return e.skipEarlierLife(ctx, t, unlogged)
	}
	return nil
}

// A logReader gathers a shard's arrivals since the last gap in its log.
type logReader struct {
	*Export
	tail         *shardTail
	began, after logtypes.Position
	seen         shard.Arrivals
	// rows counts the events up to the tail's end.
	rows uint64
}

func (r *logReader) restart(after logtypes.Position) {
	r.began, r.after, r.rows, r.tail.arrivals = after, after, 0, nil
	r.seen = shard.Arrivals{Dataset: r.dataset, IsHome: r.exporter.Layout.Home(r.dataset) == r.tail.shard}
}

func (r *logReader) readThrough(ctx context.Context, through logtypes.Position) error {
	for t := r.tail; r.after < through; {
		page, err := r.exporter.Log.Read(ctx, t.shard, r.after, logPageBytes)
		if gap, trimmed := errors.AsType[*log.GapError](err); trimmed && gap.Trimmed > r.after {
			r.restart(gap.Trimmed)
			continue
		} else if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			switch b, isGap, err := r.seen.Follow(entry); {
			case err != nil:
				return err
			case isGap:
				r.restart(entry.Position)
			case b != nil && entry.Position <= t.end.position:
				if len(t.arrivals) < mostArrivals {
					t.arrivals = append(t.arrivals, arrival{source{Block: b, shard: t.shard, snapshot: &t.snapshot}, r.rows})
				}
				r.rows += uint64(b.Rows)
			}
		}
		r.after = page.Through
	}
	return nil
}

func (e *Export) askExpiry(ctx context.Context, s logtypes.Shard) (shard.Expiry, logtypes.Position, error) {
	q := shard.AskExpiry{Dataset: e.dataset}
	at, err := shard.Ask(ctx, e.exporter.Log, s, &q)
	return q.Expiry, at, err
}

// askDataset fetches the shard's whole catalog.
func (e *Export) askDataset(ctx context.Context, s logtypes.Shard) (shard.Dataset, logtypes.Position, error) {
	var q shard.AskCatalog
	at, err := shard.Ask(ctx, e.exporter.Log, s, &q)
	if err != nil {
		return shard.Dataset{}, 0, err
	}
	catalog, err := shard.LoadCatalog(e.exporter.Layout, s, q.Encoded, q.Digest)
	if err != nil {
		return shard.Dataset{}, 0, err
	}
	return catalog.Dataset(e.dataset), at, nil
}

// skipEarlierLife is for a shard that the dataset may have lain on before. It left that empty, so only live events can have been missed.
func (e *Export) skipEarlierLife(ctx context.Context, t *shardTail, unlogged uint64) error {
	d, _, err := e.askDataset(ctx, t.shard)
	if err != nil {
		return err
	}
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
