package replay

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	askTimeout   = 3 * time.Second
	loadTimeout  = 5 * time.Second
	imageTimeout = 30 * time.Second
	// Those two double with each start that fails, up to maxTimeout times. Otherwise a
	// state that always takes a little too long to load would never be loaded.
	maxTimeout = 8
)

// start tries until the follower has a catalog and a subscription, or has ended.
func (f *follower) start(delay time.Duration) {
	r := f.reader
	for timeout := time.Duration(1); ; delay, timeout = restartAfter, min(2*timeout, maxTimeout) {
		select {
		case <-time.After(delay):
		case <-r.ctx.Done():
			return
		}
		r.starting <- struct{}{}
		catalog, through, err := f.load(r.ctx, timeout)
		<-r.starting

		f.mu.Lock()
		ended := f.ended
		f.failure = err
		if err == nil && !ended {
			f.catalog, f.through, f.generation = catalog, through, r.generations.Add(1)
			f.wake()
		}
		f.mu.Unlock()
		if err != nil && !ended {
			continue
		}
		r.notePin(f)
		if ended {
			return
		}

		f.catchUp(catalog)
		f.mu.Lock()
		after, current := f.through, f.catalog == catalog
		f.mu.Unlock()
		if !current {
			return
		}
		stop := r.cfg.Log.Follow(f.shard, after, func(page log.Page, err error) { f.deliver(catalog, page, err) })
		f.mu.Lock()
		current = f.catalog == catalog
		if current {
			f.stop = stop
		}
		f.mu.Unlock()
		if !current {
			stop()
		} else if after > 0 && r.cfg.Changed != nil {
			r.cfg.Changed(f.shard)
		}
		return
	}
}

func (f *follower) askStart(ctx context.Context) (q shard.AskStart, end logtypes.Position, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	end, err = shard.Ask(ctx, f.reader.cfg.Log, f.shard, &q)
	return q, end, err
}

// load returns the newest starting state that can be read, and the position to follow the log from.
func (f *follower) load(ctx context.Context, timeout time.Duration) (*shard.Catalog, logtypes.Position, error) {
	cfg := f.reader.cfg
	f.mu.Lock()
	trimmed, skippedTo := f.trimmed, f.skippedTo
	f.skippedTo = nil
	f.mu.Unlock()
	if skippedTo != nil {
		f.reader.loads.WithLabelValues("loaded").Inc()
		return skippedTo, skippedTo.Position, nil
	}
	start, end, err := f.askStart(ctx)
	// Pinning keeps collection from taking the checkpoint while it is read. It is
	// only for progress, so a log that cannot take appends does not stop reads.
	// A short log with no checkpoint is replayed before two can be written, so its pin can follow.
	young := len(start.Checkpoints) == 0 && start.Floor == 0 && end < farBehind
	if err == nil && !start.Untouched && !young && f.setPin(ctx, 0, true) {
		start, _, err = f.askStart(ctx)
	}
	if err != nil {
		return nil, 0, err
	}
	f.mu.Lock()
	defer f.keepPin(f.pin)()
	f.mu.Unlock()
	for _, checkpoint := range slices.Backward(start.Checkpoints[max(0, len(start.Checkpoints)-2):]) {
		if checkpoint.At < trimmed { // an operator's recovery trims the log beyond its checkpoints
			break
		}
		if checkpoint.Blob.IsUnstored() {
			continue
		}
		catalog, err := f.loadCheckpoint(ctx, checkpoint, timeout)
		if err == nil {
			f.reader.loads.WithLabelValues("loaded").Inc()
			return catalog, catalog.Position, nil
		}
		f.reader.loads.WithLabelValues("unreadable").Inc()
		cfg.Logger.Warn("cannot read a checkpoint", "shard", f.shard, "position", checkpoint.At, "error", err)
	}
	if start.Floor == 0 && trimmed == 0 {
		return shard.NewCatalog(cfg.Layout, f.shard), 0, nil
	}

	ctx, cancel := context.WithTimeout(ctx, imageTimeout*timeout)
	defer cancel()
	var q shard.AskCatalog
	through, err := shard.Ask(ctx, cfg.Log, f.shard, &q)
	if err != nil {
		return nil, 0, err
	}
	f.reader.loads.WithLabelValues("from_log").Inc()
	catalog, err := shard.LoadCatalog(cfg.Layout, f.shard, q.Encoded, q.Digest)
	return catalog, through, err
}

func (f *follower) loadCheckpoint(ctx context.Context, checkpoint shard.Checkpoint, timeout time.Duration) (*shard.Catalog, error) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout*timeout)
	defer cancel()
	image, err := f.reader.cfg.Blobs.Get(ctx, checkpoint.Blob.Name(f.shard), 0, blob.ToEnd)
	if err != nil {
		return nil, err
	}
	return shard.LoadCatalog(f.reader.cfg.Layout, f.shard, image, checkpoint.Digest)
}
