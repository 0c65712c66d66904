package retention

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// The orphans that an accepted loss leaves are spared until something in them may have to be erased.
// Whose events they hold is not known, so the rules of every dataset that may be among them count: see shard/spare.go.

const (
	headersAtOnce = 16
	// anyTime stands for the oldest event of a blob whose events' times are not known.
	anyTime = logtypes.Time(math.MinInt64)
)

// claim is what decides how long a blob may be spared. That of several is the least of each part.
type claim struct {
	// recovered is the time of the recovery, lostFrom is no later than any lost record, and oldest no later than any event in the blob.
	recovered, lostFrom, oldest logtypes.Time
}

// sparing is what one search for orphans has learnt.
type sparing struct {
	mu       sync.Mutex
	surveyed bool
	erasures shard.Erasures
	failure  error
	// weakest is the claim of all the blobs that it has spared, or nil.
	weakest *claim
	blobs   []shard.BlobID // those

	surveys singleflight.Group
}

// bestClaim is that of a blob whose events no retention reaches.
func bestClaim(s shard.Spared) claim {
	return claim{recovered: s.Since, lostFrom: logtypes.Time(s.From) * logtypes.Time(time.Second), oldest: never}
}

// holds reports whether a claim is still good at a time, if nothing changes until then.
func (n *Node) holds(c claim, e shard.Erasures, at logtypes.Time) bool {
	// This bounds how long anything stays that was deleted just before the loss, in a blob that was an orphan already.
	longest := shard.LongestSparing
	if e.EraseWithin > 0 {
		longest = min(longest, e.EraseWithin/2)
	}
	switch {
	case e.Begun || e.LastDrop > c.lostFrom || at > c.recovered.Add(longest):
		return false
	case n.cfg.LastDrop != nil && n.cfg.LastDrop() > c.lostFrom:
		return false // only the lost records may have known that tenant, and then no shard has anything to purge
	}
	return !expires(e) || c.oldest >= e.ExpiredBefore && (e.Retention == 0 || c.oldest >= at.Add(-e.Retention))
}

func expires(e shard.Erasures) bool { return e.Retention > 0 || e.ExpiredBefore > 0 }

// surveyErasures returns what the shards that answer say, and an error if some did not. They are all
// asked at once, and none's failure cancels the rest, so that dead shards hide no erasure in live ones.
// It searches the spared blocks for the deletes that call for that.
func (n *Node) surveyErasures(ctx context.Context) (all shard.Erasures, err error) {
	answers := make([]shard.AskSpared, n.cfg.Layout.Shards)
	limited, cancel := context.WithTimeout(ctx, choreLimit/3)
	defer cancel()
	var g errgroup.Group
	for s := range answers {
		g.Go(func() error {
			_, err := shard.Ask(limited, n.cfg.Log, logtypes.Shard(s), &answers[s])
			return err
		})
	}
	err = g.Wait()
	for _, q := range answers {
		all.Add(q.Erasures)
	}
	all.Add(n.clear(ctx, answers, all))
	return all, err
}

// erasuresOfThisSearch asks the shards only once in a search. What happens later is for awaitSearch to notice.
func (n *Node) erasuresOfThisSearch(ctx context.Context) (shard.Erasures, error) {
	s := &n.sparing
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.surveyed {
		s.erasures, s.failure = n.surveyErasures(ctx)
		s.surveyed = true
	}
	return s.erasures, s.failure
}

// withoutSpared returns those of a shard's orphans that are to be deleted now. It does so even with
// an error, which means that some others were left for want of an answer.
func (n *Node) withoutSpared(ctx context.Context, s logtypes.Shard, orphans []shard.BlobID) ([]shard.BlobID, error) {
	var q shard.AskSpared
	if _, err := shard.Ask(ctx, n.cfg.Log, s, &q); err != nil {
		return nil, err
	}
	// A blob whose claim would end before the next search goes in this one.
	nextSearch := n.client.LogTime().Add(n.timing.orphans)
	best := bestClaim(q.Spared)
	if !n.holds(best, q.Erasures, nextSearch) {
		return orphans, nil
	}
	var doomed, candidates []shard.BlobID
	for _, b := range orphans {
		if q.Has(b) {
			candidates = append(candidates, b)
		} else {
			doomed = append(doomed, b)
		}
	}
	if len(candidates) == 0 {
		return orphans, nil
	}
	// What the shards that answer call for is done, even if others are silent.
	erasures, silence := n.erasuresOfThisSearch(ctx)
	if !n.holds(best, erasures, nextSearch) {
		return orphans, nil
	}
	var reads errgroup.Group
	reads.SetLimit(headersAtOnce)
	for _, b := range candidates {
		reads.Go(func() (err error) {
			c := best
			c.oldest = anyTime
			if expires(erasures) {
				c.oldest, err = n.oldestEvent(ctx, b.Name(s))
			}
			if err != nil {
				return err
			}
			holds := n.holds(c, erasures, nextSearch) && !erasures.Takes(b)
			n.sparing.mu.Lock()
			defer n.sparing.mu.Unlock()
			if !holds {
				doomed = append(doomed, b)
				return nil
			}
			n.sparing.blobs = append(n.sparing.blobs, b)
			if w := n.sparing.weakest; w == nil {
				n.sparing.weakest = &c
			} else {
				*w = claim{min(w.recovered, c.recovered), min(w.lostFrom, c.lostFrom), min(w.oldest, c.oldest)}
			}
			return nil
		})
	}
	err := reads.Wait()
	return doomed, errors.Join(silence, err)
}

// oldestEvent returns anyTime for a blob that is not a readable block.
func (n *Node) oldestEvent(ctx context.Context, name string) (logtypes.Time, error) {
	header, err := n.header(ctx, name)
	if header == nil {
		return anyTime, err
	}
	return logtypes.Time(header.MinTime), nil
}

// header returns neither a header nor an error for a blob that is not a readable block.
func (n *Node) header(ctx context.Context, name string) (*block.Header, error) {
	data, err := n.cfg.Blobs.Get(ctx, name, 0, block.PrefixBytes)
	if err == nil {
		length, notABlock := block.HeaderBytes(data)
		if notABlock != nil {
			return nil, nil
		}
		data, err = n.cfg.Blobs.Get(ctx, name, 0, int64(length))
	}
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, blob.ErrInvalid) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("reading the header of %s: %w", name, err)
	}
	header, damage := block.ReadHeader(data)
	if damage != nil {
		return nil, nil
	}
	return header, nil
}

// beginSearch forgets what the last search has learnt.
func (s *sparing) beginSearch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.weakest, s.blobs, s.surveyed = nil, nil, false
}

// awaitSearch waits for the period of the search, or until ctx ends. If the last search spared anything,
// it returns true as soon as that claim ends, so that an erasure need not wait, even for a standby's turn.
func (n *Node) awaitSearch(ctx context.Context) (urgent bool) {
	s := &n.sparing
	s.mu.Lock()
	weakest, spared := s.weakest, s.blobs
	s.mu.Unlock()
	due := time.Now().Add(n.timing.orphans)
	for weakest != nil && time.Until(due) > n.timing.sparing && beat.Sleep(ctx, n.timing.sparing) {
		erasures, _ := n.surveyErasures(ctx) // the search reports a silent shard
		if !n.holds(*weakest, erasures, n.client.LogTime()) || slices.ContainsFunc(spared, erasures.Takes) {
			return true
		}
	}
	beat.Sleep(ctx, time.Until(due))
	return false
}
