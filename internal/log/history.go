package log

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// WatchHistory returns l for a process that keeps what it derives from the logs.
// When an operator accepts the loss of a log's latest records, the log continues
// in another history (see [logtypes.Position.History]), and whatever was derived from
// the lost records is wrong. So the first reply from another history calls changed,
// and that reply and all later ones about the shard are errors. The caller must
// then drop its state, and start again with a new Log.
//
// A reply comes too late to stop a record that was made from the lost ones, such as a compaction
// that names its inputs by numbers which other blocks now have. So each append names the history
// that this process has seen, and the log refuses it in any other.
//
// The control log is not watched: its readers reload it whole after any gap.
func WatchHistory(l Log, shards int, changed func(logtypes.Shard)) Log {
	return &historyWatcher{Log: l, seen: make([]atomic.Uint64, shards), changed: changed}
}

type historyWatcher struct {
	Log
	// seen has, for each shard, zero before its first reply, then one more than
	// that reply's history, and historyChanged once another has been seen.
	seen    []atomic.Uint64
	changed func(logtypes.Shard)
}

const historyChanged = ^uint64(0)

// check takes the position and the error of a reply, and returns the error to pass on.
func (w *historyWatcher) check(shard logtypes.Shard, pos logtypes.Position, err error) error {
	gap, isGap := errors.AsType[*GapError](err)
	if isGap {
		pos = gap.Trimmed
	}
	if err != nil && !isGap || int(shard) >= len(w.seen) {
		return err
	}
	seen, history := &w.seen[shard], pos.History()+1
	if seen.Load() == 0 {
		seen.CompareAndSwap(0, history)
	}
	if seen.Load() == history {
		return err
	}
	if seen.Swap(historyChanged) != historyChanged {
		w.changed(shard)
	}
	return errRestarted(shard)
}

func errRestarted(shard logtypes.Shard) error {
	return fmt.Errorf("%w: log %d has been restarted from an earlier state", ErrUnavailable, shard)
}

type seenKey struct{}

// SeenIn returns a position of the only history in which an Append under ctx may be ordered,
// or zero if any will do. In another history the Log must return a *GapError instead.
func SeenIn(ctx context.Context) logtypes.Position {
	seen, _ := ctx.Value(seenKey{}).(logtypes.Position)
	return seen
}

func (w *historyWatcher) Append(ctx context.Context, shard logtypes.Shard, record []byte) (Appended, error) {
	if int(shard) < len(w.seen) {
		switch seen := w.seen[shard].Load(); seen {
		case 0: // nothing has been derived from this log
		case historyChanged:
			return Appended{}, errRestarted(shard)
		default:
			ctx = context.WithValue(ctx, seenKey{}, logtypes.StartOfHistory(seen-1)+1)
		}
	}
	appended, err := w.Log.Append(ctx, shard, record)
	return appended, w.check(shard, appended.Position, err)
}

func (w *historyWatcher) Committed(ctx context.Context, shard logtypes.Shard) (logtypes.Position, error) {
	pos, err := w.Log.Committed(ctx, shard)
	return pos, w.check(shard, pos, err)
}

func (w *historyWatcher) Poll(ctx context.Context, shards []logtypes.Shard) []logtypes.Position {
	positions := w.Log.Poll(ctx, shards)
	for i, pos := range positions {
		if pos != 0 && w.check(shards[i], pos, nil) != nil {
			positions[i] = 0
		}
	}
	return positions
}

func (w *historyWatcher) Inspect(ctx context.Context, shard logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	answer, pos, err := w.Log.Inspect(ctx, shard, question)
	return answer, pos, w.check(shard, pos, err)
}

func (w *historyWatcher) Read(ctx context.Context, shard logtypes.Shard, after logtypes.Position, maxBytes int) (Page, error) {
	page, err := w.Log.Read(ctx, shard, after, maxBytes)
	return page, w.check(shard, page.Through, err)
}

// Trim succeeds only in the history that this process has seen, since its caller goes on to delete
// the blobs that were garbage there. Those may be live blocks in another.
func (w *historyWatcher) Trim(ctx context.Context, shard logtypes.Shard, through logtypes.Position) error {
	err := w.Log.Trim(ctx, shard, through)
	if err == nil {
		_, err = w.Committed(ctx, shard)
	}
	return err
}

func (w *historyWatcher) Follow(shard logtypes.Shard, after logtypes.Position, deliver func(Page, error)) (stop func()) {
	return w.Log.Follow(shard, after, func(page Page, err error) {
		deliver(page, w.check(shard, page.Through, err))
	})
}
