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
	return fmt.Errorf("%w: log %d has been restarted from an earlier state", ErrUnavailable, shard)
}

func (w *historyWatcher) Append(ctx context.Context, shard logtypes.Shard, record []byte) (Appended, error) {
	appended, err := w.Log.Append(ctx, shard, record)
	return appended, w.check(shard, appended.Position, err)
}

func (w *historyWatcher) Committed(ctx context.Context, shard logtypes.Shard) (logtypes.Position, error) {
	pos, err := w.Log.Committed(ctx, shard)
	return pos, w.check(shard, pos, err)
}

func (w *historyWatcher) Inspect(ctx context.Context, shard logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	answer, pos, err := w.Log.Inspect(ctx, shard, question)
	return answer, pos, w.check(shard, pos, err)
}

func (w *historyWatcher) Read(ctx context.Context, shard logtypes.Shard, after logtypes.Position, maxBytes int) (Page, error) {
	page, err := w.Log.Read(ctx, shard, after, maxBytes)
	return page, w.check(shard, page.Through, err)
}

func (w *historyWatcher) Follow(shard logtypes.Shard, after logtypes.Position, deliver func(Page, error)) (stop func()) {
	return w.Log.Follow(shard, after, func(page Page, err error) {
		deliver(page, w.check(shard, page.Through, err))
	})
}
