package replay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// pullAfter is how long a waiter trusts a silent subscription before it reads
	// the records itself. The subscription may be to a node that has stopped.
	pullAfter   = 25 * time.Millisecond
	pullTimeout = time.Second
	pullBytes   = 1 << 20
	// maxPulls bounds those reads. Where all is slow, every subscription seems silent, and its records would be sent twice.
	maxPulls = 16
	// restartAfter spaces out tries at a shard that cannot be replayed.
	restartAfter = 500 * time.Millisecond
)

var errEnded = errors.New("no longer following the shard")

// follower replays one shard.
type follower struct {
	reader *Reader
	shard  logtypes.Shard
	// pinning is set while the pin is being moved.
	pinning atomic.Bool

	mu         sync.Mutex
	catalog    *shard.Catalog    // nil while starting
	generation uint64            // of catalog
	through    logtypes.Position // catalog reflects every record up to here
	trimmed    logtypes.Position // by the last gap that it met
	stop       func()            // ends the subscription
	failure    error             // why catalog is nil, if known
	ended      bool
	pulling    bool
	nextSkip   time.Time      // when skipAhead may next look for a checkpoint
	skippedTo  *shard.Catalog // what it has loaded, for the next start
	moved      chan struct{}  // if anyone waits: closed when the above change
	image      *Image         // if set, filled in at each mark
	holds      []*hold
	pin        pinState
}

func (f *follower) wake() {
	if f.moved != nil {
		close(f.moved)
		f.moved = nil
	}
}

func (f *follower) end() {
	f.mu.Lock()
	stop := f.stop
	f.ended, f.catalog, f.stop = true, nil, nil
	f.wake()
	f.mu.Unlock()
	if stop != nil {
		stop()
	}
}

func (f *follower) capture(into *Image) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.image = into
}

// await calls then, under the lock, once the catalog has reached pos.
func (f *follower) await(ctx context.Context, pos logtypes.Position, then func(*follower)) error {
	for waited := false; ; waited = true {
		f.mu.Lock()
		switch {
		case f.ended:
			f.mu.Unlock()
			return errEnded
		case f.catalog != nil && f.through >= pos:
			then(f)
			f.mu.Unlock()
			return nil
		case f.moved == nil:
			f.moved = make(chan struct{})
		}
		moved, through, failure := f.moved, f.through, f.failure
		var silent <-chan time.Time
		if f.catalog != nil && !f.pulling {
			silent = time.After(pullAfter)
		}
		skip := f.catalog != nil && pos-through > skipRecords && time.Now().After(f.nextSkip)
		if skip {
			f.nextSkip = time.Now().Add(askTimeout + loadTimeout*maxTimeout)
		}
		f.mu.Unlock()
		if skip {
			f.reader.spawn(f.skipAhead)
		}
		if !waited {
			defer f.reader.lag.observe(time.Now())
		}

		select {
		case <-moved:
		case <-silent:
			f.startPull()
		case <-ctx.Done():
			return fmt.Errorf("shard %d is replayed to %d of %d: %w", f.shard, through, pos, errors.Join(ctx.Err(), failure))
		}
	}
}

func (f *follower) startPull() {
	f.mu.Lock()
	defer f.mu.Unlock()
	catalog, after := f.catalog, f.through
	if catalog == nil || f.pulling {
		return
	}
	f.pulling = true
	f.reader.spawn(func() {
		f.pull(catalog, after)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.pulling = false
		f.wake()
	})
}

func (f *follower) isAt(pos logtypes.Position) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.through == pos
}

func (f *follower) pull(catalog *shard.Catalog, after logtypes.Position) {
	defer f.reader.pulling.Take(f.reader.ctx)()
	if !f.isAt(after) {
		return
	}

	ctx, cancel := context.WithTimeout(f.reader.ctx, pullTimeout)
	defer cancel()
	page, err := f.reader.cfg.Log.Read(ctx, f.shard, after, pullBytes)
	// A gap may mean only that the subscription has moved on meanwhile.
	if _, gap := errors.AsType[*log.GapError](err); err == nil || gap && f.isAt(after) {
		f.deliver(catalog, page, err)
	}
}

// deliver replays a page into catalog, unless that has been discarded.
func (f *follower) deliver(catalog *shard.Catalog, page log.Page, err error) {
	f.mu.Lock()
	if f.catalog != catalog {
		f.mu.Unlock()
		return
	}
	before := f.through
	if err == nil {
		err = f.replay(page)
	}
	if err != nil {
		f.discard(err)
	}
	changed, due := err == nil && catalog.Position > before, f.pinDue()
	f.wake()
	f.mu.Unlock()

	if due {
		f.reader.notePin(f)
	}
	if changed && f.reader.cfg.Changed != nil {
		f.reader.cfg.Changed(f.shard)
	}
}

func (f *follower) replay(page log.Page) error {
	if page.After > f.through {
		return fmt.Errorf("the log skipped from %d to %d", f.through, page.After)
	}
	defer f.keepPin(f.pin)()
	count := 0
	for _, e := range page.Entries {
		if e.Position <= f.through {
			continue // a pull got here first
		}
		record, effects, err := f.catalog.ReplayEffects(e)
		if err != nil {
			return err
		}
		count++
		for i := 0; i < len(effects) && f.reader.cfg.Applied != nil; i++ {
			f.reader.cfg.Applied(f.shard, f.catalog, effects[i])
		}
		switch r := record.(type) {
		case *shard.Mark:
			if f.image != nil {
				f.image.At, f.image.Records = e.Position, f.catalog.Records
				f.image.Bytes, f.image.Digest = f.catalog.Encode()
				f.image.unsound = f.catalog.CheckGarbage()
			}
		case *shard.Pin:
			if r.Reader == f.reader.cfg.Name && f.pin.record != 0 && e.Position > f.pin.record {
				f.pin.position, f.pin.record = r.Position, e.Position
			}
		case *shard.Evict:
			if r.Reader == f.reader.cfg.Name && e.Position > f.pin.record {
				f.pin = pinState{}
			}
		}
	}
	f.through = max(f.through, page.Through)
	f.reader.replayed.Add(float64(count))
	return nil
}

// discard gives up the catalog, and starts again in the background.
func (f *follower) discard(cause error) {
	reason, delay := "gap", time.Duration(0)
	if gap, ok := errors.AsType[*log.GapError](cause); ok {
		f.trimmed = gap.Trimmed
	} else if cause == errSkipped {
		reason = "behind"
	} else {
		reason, delay = "diverged", restartAfter
		f.reader.cfg.Logger.Error("not serving a shard until it replays cleanly", "shard", f.shard, "error", cause)
	}
	f.reader.restarts.WithLabelValues(reason).Inc()
	stop := f.stop
	f.catalog, f.failure, f.stop = nil, cause, nil
	f.reader.spawn(func() {
		if stop != nil {
			stop()
		}
		f.start(delay)
	})
}
