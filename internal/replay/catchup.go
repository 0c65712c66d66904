package replay

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A subscription asks for its next page only once the last has been replayed, which leaves a
// follower waiting for half of a long replay. So one that starts far behind reads ahead instead.

const (
	// farBehind is the distance in positions from which reading ahead pays.
	farBehind = 1 << 15
	// A follower that reads ahead holds up to pagesAhead pages of catchUpPageBytes besides the two in hand.
	catchUpPageBytes = 1 << 20
	pagesAhead       = 4
	// maxCatchingUp bounds the followers that do so at once. The others subscribe from where they are.
	maxCatchingUp = 2
)

// catchUp replays into catalog until it nears the end of the log, or reading fails. Any
// failure is left for the subscription to meet again, which knows what to do about it.
func (f *follower) catchUp(catalog *shard.Catalog) {
	f.mu.Lock()
	after := f.through
	worthwhile := f.pin.caughtUp > after+farBehind
	f.mu.Unlock()
	if !worthwhile || !f.reader.catchingUp.TryAcquire(1) {
		return
	}
	defer f.reader.catchingUp.Release(1)

	ctx, cancel := context.WithCancel(f.reader.ctx)
	defer cancel()
	pages := make(chan log.Page, pagesAhead)
	go f.readAhead(ctx, after, pages)
	for page := range pages {
		f.deliver(catalog, page, nil)
		f.mu.Lock()
		if f.catalog != catalog {
			cancel()
		}
		f.mu.Unlock()
	}
}

func (f *follower) readAhead(ctx context.Context, after logtypes.Position, pages chan<- log.Page) {
	defer close(pages)
	for {
		limited, cancel := context.WithTimeout(ctx, askTimeout)
		page, err := f.reader.cfg.Log.Read(limited, f.shard, after, catchUpPageBytes)
		cancel()
		if err != nil {
			return
		}
		pages <- page
		bytes := 0
		for _, e := range page.Entries {
			bytes += len(e.Record)
		}
		if bytes < catchUpPageBytes/8 {
			return
		}
		after = page.Through
	}
}

const (
	// skipRecords is how far ahead a checkpoint must be for loading it to beat replaying up to it.
	skipRecords = 100_000
	skipEvery   = time.Second
)

var errSkipped = errors.New("starting again from a later checkpoint")

// skipAhead starts the follower again from a checkpoint that has been written since it began, if that
// is far ahead. The checkpoint is loaded first, so that one which can't be read costs no progress.
func (f *follower) skipAhead() {
	f.mu.Lock()
	catalog := f.catalog
	f.mu.Unlock()
	worthwhile := func(records uint64) bool {
		return catalog != nil && f.catalog == catalog && records > catalog.Records+skipRecords
	}
	var later *shard.Catalog
	start, _, _ := f.askStart(f.reader.ctx) // without it, replay goes on
	if n := len(start.Checkpoints); n > 0 && !start.Checkpoints[n-1].Blob.IsUnstored() {
		f.mu.Lock()
		load := worthwhile(start.Checkpoints[n-1].Records)
		f.mu.Unlock()
		if load {
			later, _ = f.loadCheckpoint(f.reader.ctx, start.Checkpoints[n-1], maxTimeout)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nextSkip = time.Now().Add(skipEvery)
	if later != nil && worthwhile(later.Records) {
		f.skippedTo = later
		f.discard(errSkipped)
	}
}
