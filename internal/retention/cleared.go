package retention

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// A delete need not end the sparing of the given-up blocks that have none of its rows. So once it is retired, and
// before its text goes, they are searched for those. Only a block that was read and has no match is cleared, and
// all else goes. So whatever fails here costs spared blocks, and never an erasure: see shard.Cleared.

// clearingsAtOnce is low because each holds a block's columns in memory.
const clearingsAtOnce = 4

// clearBeforeCollecting has the spared blocks searched for a shard's retired deletes, since collection takes their text.
func (n *Node) clearBeforeCollecting(ctx context.Context, v worker.View) {
	hasRetired := false
	for _, d := range v.Datasets {
		hasRetired = hasRetired || len(d.Retired) > 0
	}
	// Many shards may get here at once, and share a survey. The first may have begun too early for this one.
	for try := 0; hasRetired && try < 2; try++ {
		var q shard.AskSpared
		if _, err := shard.Ask(ctx, n.cfg.Log, v.Shard, &q); err != nil || len(q.Unsearched) == 0 {
			return
		}
		_, _, shared := n.sparing.surveys.Do("", func() (any, error) { return n.surveyErasures(ctx) })
		if !shared {
			return
		}
	}
}

// clear searches for the deletes that the answers, which are by shard, list as unsearched. It tells those shards, and returns the result.
func (n *Node) clear(ctx context.Context, answers []shard.AskSpared, known survey) shard.Erasures {
	type identity struct {
		dataset shard.DatasetID
		origin  logtypes.Position
	}
	var deletes []shard.Unsearched
	seen := map[identity]bool{}
	for _, q := range answers {
		for _, d := range q.Unsearched {
			if id := (identity{d.Dataset, d.Origin}); !seen[id] {
				seen[id], deletes = true, append(deletes, d)
			}
		}
	}
	if len(deletes) == 0 {
		return shard.Erasures{}
	}
	limited, cancel := context.WithTimeout(ctx, choreLimit/3)
	cleared, err := n.withoutRowsOf(limited, deletes, answers, known)
	cancel()
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("some blocks that a recovery gave up could not be searched for a delete's rows, and will be collected", "error", err)
	}
	limited, cancel = context.WithTimeout(ctx, choreLimit/6)
	defer cancel()
	var appends sync.WaitGroup
	for s, q := range answers {
		if len(q.Unsearched) > 0 {
			// A shard that misses this lists the deletes again, or ends the sparing when it forgets them.
			appends.Go(func() { _, _ = n.client.Append(limited, logtypes.Shard(s), shard.NewCleared(q.Unsearched, cleared)) })
		}
	}
	appends.Wait()
	return shard.Erasures{Searched: true, Cleared: cleared}
}

// withoutRowsOf returns, in order, the blocks that are still spared and that none of the deletes matches. It does so even with an error.
func (n *Node) withoutRowsOf(ctx context.Context, deletes []shard.Unsearched, answers []shard.AskSpared, known survey) (cleared []shard.BlobID, failure error) {
	var mu sync.Mutex
	var searches errgroup.Group
	searches.SetLimit(clearingsAtOnce)
	for i, q := range answers {
		s := logtypes.Shard(i)
		best, now := bestClaim(q.Spared), n.client.LogTime()
		if q.To == 0 || !holds(best, known.common, now) {
			continue
		}
		blobs, err := n.mayBeSpared(ctx, s, q.Spared)
		failure = errors.Join(failure, err)
		for _, b := range blobs {
			erasures, isOwned := n.erasuresOf(b, known)
			if !holds(best, erasures, now) || erasures.Takes(b) {
				continue
			}
			var concerning []shard.Predicate
			for _, d := range deletes {
				if !isOwned || shard.OwnerOf(d.Dataset) == b.Owner() {
					concerning = append(concerning, d.Predicate)
				}
			}
			searches.Go(func() error {
				isClear, err := n.hasNoRowsOf(ctx, s, b, concerning)
				mu.Lock()
				defer mu.Unlock()
				if isClear && len(cleared) < shard.MaxCleared {
					cleared = append(cleared, b)
				}
				return err
			})
		}
	}
	failure = errors.Join(failure, searches.Wait())
	slices.SortFunc(cleared, shard.BlobID.Compare)
	return cleared, failure
}

// mayBeSpared lists a shard's blobs of the spared eras that are orphans, or may yet turn out to be.
func (n *Node) mayBeSpared(ctx context.Context, s logtypes.Shard, spared shard.Spared) (blobs []shard.BlobID, err error) {
	for after, more := (shard.BlobID{Era: spared.From}).Name(s), true; more; {
		page, err := n.cfg.Blobs.List(ctx, shard.BlobPrefixOf(s), after, listPage)
		if err != nil {
			return blobs, err
		}
		more = page.More && len(page.Names) > 0
		var listed []shard.BlobID
		for _, name := range page.Names {
			_, b, ok := shard.ParseBlobName(name)
			if ok && spared.Has(b) {
				listed = append(listed, b)
			}
			after, more = name, more && (!ok || b.Era < spared.To)
		}
		q := shard.AskOrphans{Blobs: listed}
		if _, err := shard.Ask(ctx, n.cfg.Log, s, &q); err != nil {
			return blobs, err
		}
		blobs = slices.Concat(blobs, q.Orphans, slices.DeleteFunc(listed, func(b shard.BlobID) bool { return b.Era < q.OpenEra }))
	}
	return blobs, nil
}

// hasNoRowsOf is false of a blob that is not a block. A checkpoint may have a delete's text, and a slice what came of its rows.
func (n *Node) hasNoRowsOf(ctx context.Context, s logtypes.Shard, id shard.BlobID, deletes []shard.Predicate) (bool, error) {
	if len(deletes) == 0 {
		return true, nil
	}
	header, err := n.header(ctx, id.Name(s))
	if header == nil {
		return false, err
	}
	var held int64
	in := replay.DecodeOnce(header, columns{ctx, n, id.Name(s), header}, func(textBytes int64) error {
		held += textBytes
		if held > n.imageBytes/clearingsAtOnce {
			return fmt.Errorf("the columns of %s take too much memory", id.Name(s))
		}
		return nil
	})
	hider := replay.Hider{Block: &shard.Block{Upload: shard.Upload{Rows: uint32(header.Rows)}}, Criterion: replay.Criterion}
	matches, err := hider.Hide(ctx, in, deletes, nil)
	return err == nil && matches == nil, err
}

// columns reads those of a block that no record describes.
type columns struct {
	ctx    context.Context
	node   *Node
	name   string
	header *block.Header
}

func (c columns) Column(i int) (*block.Column, error) {
	info := c.header.Info(i)
	data, err := c.node.cfg.Blobs.Get(c.ctx, c.name, info.Offset, info.Length)
	if err != nil {
		return nil, err
	}
	return c.header.Decode(i, data)
}
