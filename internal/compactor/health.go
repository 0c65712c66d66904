package compactor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// A block is reported once its jobs have failed stuckTries times over stuckFor.
	stuckTries = 3
	stuckFor   = 20 * time.Second
	// The report ends if no further job begins with the block within reportedFor.
	reportedFor = restAfterLoss + 5*time.Second
	// failureLasts forgets a block that is no longer tried here. Until then its dataset is erased before it is merged.
	failureLasts = 3 * jobTimeout
)

// failure is the record of a block with which failed jobs have begun.
type failure struct {
	dataset     shard.DatasetID
	tries       int
	first, last time.Time
	err         error
	// retried is set if a job has begun with the block soon after the last failure.
	retried bool
}

func (f *failure) recent() bool { return time.Since(f.last) < reportedFor }

// noteStart needs Node.mu.
func (n *Node) noteStart(j job) {
	if f := n.failures[blockKey{j.shard, j.Inputs[0].ID}]; f != nil {
		f.retried = f.recent()
	}
}

func (f *failure) stuck() bool {
	return f.tries >= stuckTries && f.last.Sub(f.first) >= stuckFor || f.last.Sub(f.first) >= jobTimeout
}

// noteOutcome needs Node.mu.
func (n *Node) noteOutcome(j job, err error) {
	key := blockKey{j.shard, j.Inputs[0].ID}
	if err == nil {
		delete(n.failures, key)
		return
	}
	f := n.failures[key]
	if f == nil {
		f = &failure{dataset: j.dataset, first: time.Now()}
		n.failures[key] = f
	}
	f.tries++
	f.last, f.err, f.retried = time.Now(), err, false
}

// forgetFailures drops the records of a shard's blocks that are gone, and returns the
// datasets that still have one there. It needs Node.mu.
func (n *Node) forgetFailures(s logtypes.Shard, live func(shard.DatasetID, shard.BlockID) bool) map[shard.DatasetID]bool {
	failing := map[shard.DatasetID]bool{}
	for key, f := range n.failures {
		switch {
		case key.shard != s:
		case live(f.dataset, key.id):
			failing[f.dataset] = true
		default:
			delete(n.failures, key)
		}
	}
	return failing
}

// Problem names a dataset whose compaction fails again and again, if there is one.
func (n *Node) Problem() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.failures, func(_ blockKey, f *failure) bool { return time.Since(f.last) > failureLasts })
	var oldest *failure
	var at logtypes.Shard
	datasets := map[shard.DatasetID]bool{}
	for key, f := range n.failures {
		stillTried := f.recent() || f.retried && n.busy[key]
		if !f.stuck() || !stillTried {
			continue
		}
		datasets[f.dataset] = true
		if oldest == nil || f.first.Before(oldest.first) {
			oldest, at = f, key.shard
		}
	}
	if oldest == nil {
		return nil
	}
	return fmt.Errorf("compaction keeps failing in %d datasets, and goes on in the others. In dataset %s (tenant number/name), shard %d, it has failed %d times: %w",
		len(datasets), oldest.dataset, at, oldest.tries, oldest.err)
}

// confirmLoss returns an error for the lost blocks that the log still has, or nil if it has none of them.
// A node that was cut off has an old view, in which blocks that were rightly collected look lost.
func (t *task) confirmLoss(ctx context.Context) error {
	now, err := t.worker.Reader.Fresh(ctx, t.shard, t.dataset)
	if err != nil {
		return err
	}
	defer now.Release()
	t.lost.blocks = slices.DeleteFunc(t.lost.blocks, func(b *shard.Block) bool {
		live := now.Block(b.ID)
		return live == nil || live.Vector != b.Vector
	})
	if len(t.lost.blocks) == 0 {
		return nil
	}
	return &t.lost
}
