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
// Unless a blob's name tells whose events it holds, the rules of every dataset that may be among them count: see shard/spare.go.

const (
	headersAtOnce = 16
	// anyTime stands for the oldest event of a blob whose events' times are not known.
	anyTime = logtypes.Time(math.MinInt64)
)

// claim is what decides how long a blob may be spared.
type claim struct {
	// recovered is the time of the recovery, lostFrom is no later than any lost record, and oldest no later than any event in the blob.
	recovered, lostFrom, oldest logtypes.Time
}

// sparing is what one search for orphans has learnt.
type sparing struct {
	mu       sync.Mutex
	surveyed bool
	erasures survey
	failure  error
	spared   []sparedBlob

	surveys singleflight.Group
}

type sparedBlob struct {
	shard.BlobID
	claim
}

// survey is what the shards say must be erased.
type survey struct {
	// Erasures has all of it, and common the part that no shard could put down to a dataset.
	shard.Erasures
	common shard.Erasures
	owners map[shard.Owner]owner
}

// owner is the datasets that share a hash. There is seldom more than one.
type owner struct {
	shard.Erasures
	tenants []shard.TenantID
}

// addOwn needs common to be complete.
func (s *survey) addOwn(id shard.DatasetID, e shard.Erasures) {
	o, known := s.owners[shard.OwnerOf(id)]
	if !known {
		o.Erasures = s.common
	}
	o.Add(e)
	if !slices.Contains(o.tenants, id.Tenant) {
		o.tenants = append(o.tenants, id.Tenant)
	}
	s.owners[shard.OwnerOf(id)] = o
}

// erasuresOf returns those that may concern a blob. isOwned says that its name has told its dataset.
func (n *Node) erasuresOf(b shard.BlobID, s survey) (e shard.Erasures, isOwned bool) {
	o, isOwned := s.owners[b.Owner()]
	if isOwned {
		o.Begun = o.Begun || n.cfg.Dropped != nil && slices.ContainsFunc(o.tenants, n.cfg.Dropped)
		return o.Erasures, true
	}
	e = s.Erasures
	if n.cfg.LastDrop != nil {
		// Only the lost records may have known that tenant, and then no shard has anything to purge.
		e.LastDrop = max(e.LastDrop, n.cfg.LastDrop())
	}
	return e, false
}

// bestClaim is that of a blob whose events no retention reaches.
func bestClaim(s shard.Spared) claim {
	return claim{recovered: s.Since, lostFrom: logtypes.Time(s.From) * logtypes.Time(time.Second), oldest: never}
}

// holds reports whether a claim is still good at a time, if nothing changes until then.
func holds(c claim, e shard.Erasures, at logtypes.Time) bool {
	// This bounds how long anything stays that was deleted just before the loss, in a blob that was an orphan already.
	longest := shard.LongestSparing
	if e.EraseWithin > 0 {
		longest = min(longest, e.EraseWithin/2)
	}
	if e.Begun || e.LastDrop > c.lostFrom || at > c.recovered.Add(longest) {
		return false
	}
	return !expires(e) || c.oldest >= e.ExpiredBefore && (e.Retention == 0 || c.oldest >= at.Add(-e.Retention))
}

func expires(e shard.Erasures) bool { return e.Retention > 0 || e.ExpiredBefore > 0 }

// surveyErasures returns what the shards that answer say, and an error if some did not. They are all
// asked at once, and none's failure cancels the rest, so that dead shards hide no erasure in live ones.
// It searches the spared blocks for the deletes that call for that.
func (n *Node) surveyErasures(ctx context.Context) (all survey, err error) {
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
	all.owners = map[shard.Owner]owner{}
	for _, q := range answers {
		all.Add(q.Erasures)
		all.common.Add(q.Common())
	}
	for _, q := range answers {
		for id, e := range q.Datasets {
			if e.Searched {
				e.Cleared = q.Cleared
			}
			all.addOwn(id, e)
		}
	}
	searched := n.clear(ctx, answers, all)
	all.Add(searched)
	for _, q := range answers {
		for _, d := range q.Unsearched {
			all.addOwn(d.Dataset, searched)
		}
	}
	return all, err
}

// erasuresOfThisSearch asks the shards only once in a search. What happens later is for awaitSearch to notice.
func (n *Node) erasuresOfThisSearch(ctx context.Context) (survey, error) {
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
	if !holds(best, q.Common(), nextSearch) {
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
	all, silence := n.erasuresOfThisSearch(ctx)
	var reads errgroup.Group
	reads.SetLimit(headersAtOnce)
	for _, b := range candidates {
		reads.Go(func() (err error) {
			c := best
			c.oldest = anyTime
			erasures, _ := n.erasuresOf(b, all)
			if expires(erasures) && holds(best, erasures, nextSearch) {
				c.oldest, err = n.oldestEvent(ctx, b.Name(s))
			}
			if err != nil {
				return err
			}
			stays := holds(c, erasures, nextSearch) && !erasures.Takes(b)
			n.sparing.mu.Lock()
			defer n.sparing.mu.Unlock()
			if !stays {
				doomed = append(doomed, b)
				return nil
			}
			n.sparing.spared = append(n.sparing.spared, sparedBlob{b, c})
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
	s.spared, s.surveyed = nil, false
}

// awaitSearch waits for the period of the search, or until ctx ends. If the last search spared anything,
// it returns true as soon as a claim ends, so that an erasure need not wait, even for a standby's turn.
func (n *Node) awaitSearch(ctx context.Context) (urgent bool) {
	s := &n.sparing
	s.mu.Lock()
	spared := s.spared
	s.mu.Unlock()
	due := time.Now().Add(n.timing.orphans)
	for len(spared) > 0 && time.Until(due) > n.timing.sparing && beat.Sleep(ctx, n.timing.sparing) {
		all, _ := n.surveyErasures(ctx) // the search reports a silent shard
		now := n.client.LogTime()
		for _, b := range spared {
			if erasures, _ := n.erasuresOf(b.BlobID, all); !holds(b.claim, erasures, now) || erasures.Takes(b.BlobID) {
				return true
			}
		}
	}
	beat.Sleep(ctx, time.Until(due))
	return false
}
