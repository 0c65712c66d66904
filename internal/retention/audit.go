package retention

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// The audit looks for live blocks that the blob store has lost. Blob nodes can't
// tell when every copy of an object is gone, since only the log says that it
// should exist, and a query finds out only if it needs that block.

// auditRestFactor is how many times as long as a survey took the audit rests.
const auditRestFactor = 9

// A survey calls every blob node, so the audit rests once for each auditedNodes of them.
const auditedNodes = 12

// missingBlocks is what the last audit of each shard found.
type missingBlocks struct {
	mu      sync.Mutex
	byShard map[logtypes.Shard]loss
}

// loss counts a shard's missing blocks, and names one of them by its dataset and times.
// Unreachable blocks are counted apart: a blob node that is silent may have them.
type loss struct {
	blocks, unreachable int
	dataset             shard.DatasetID
	times               string
}

func (m *missingBlocks) set(s logtypes.Shard, l loss) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l == (loss{}) {
		delete(m.byShard, s)
		return
	}
	if m.byShard == nil {
		m.byShard = map[logtypes.Shard]loss{}
	}
	m.byShard[s] = l
}

func (m *missingBlocks) snapshot() (byShard map[logtypes.Shard]loss, total loss) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.byShard {
		total.blocks += l.blocks
		total.unreachable += l.unreachable
	}
	return maps.Clone(m.byShard), total
}

// missingProblem reports live blocks that the blob store does not have, or nil.
func (n *Node) missingProblem() error {
	byShard, total := n.missing.snapshot()
	if total.blocks == 0 {
		return nil
	}
	maps.DeleteFunc(byShard, func(_ logtypes.Shard, l loss) bool { return l.blocks == 0 })
	first := slices.Min(slices.Collect(maps.Keys(byShard)))
	return fmt.Errorf("the blob store lacks at least %d live blocks, in %d shards (first: shard %d, dataset %s, with events %s). Queries that need them are refused: bring back a disk that held them, or give the first up with a delete of that time alone",
		total.blocks, len(byShard), first, byShard[first].dataset, byShard[first].times)
}

// auditBlocks audits each of this worker's shards in turn, and one that has a loss more often.
func (n *Node) auditBlocks(ctx context.Context) {
	audited := map[logtypes.Shard]time.Time{}
	for beat.Sleep(ctx, time.Second) {
		following := n.worker.Reader.Following()
		losses, _ := n.missing.snapshot()
		for s := range losses {
			delete(audited, s)
			if !slices.Contains(following, s) {
				n.missing.set(s, loss{})
			}
		}
		for _, s := range following {
			if time.Since(audited[s]) < n.timing.audit {
				continue
			}
			audited[s] = time.Now()
			view, ok := n.worker.View(s)
			if !ok {
				continue
			}
			if n.worker.Turn(s, view.Pins) != 0 {
				n.missing.set(s, loss{})
				continue
			}
			// A store that can't be surveyed shows elsewhere. The last finding stands.
			found, err := n.auditShard(ctx, view)
			if err == nil {
				n.missing.set(s, found)
			}
		}
	}
}

// auditShard takes a view from before the survey, so each of its blocks was put before that began.
// A block counts only if the log still names it afterwards, since it may have been merged and collected.
func (n *Node) auditShard(ctx context.Context, view worker.View) (found loss, err error) {
	var names []string
	for _, d := range view.Datasets {
		for _, b := range d.Blocks {
			names = append(names, b.Blob.Name(view.Shard))
		}
	}
	if len(names) == 0 || !beat.Sleep(ctx, max(n.timing.auditRest*time.Duration(1+n.cfg.BlobNodes/auditedNodes), n.auditRest)) {
		return loss{}, ctx.Err()
	}
	slices.Sort(names)
	names = slices.Compact(names)
	ctx, cancel := context.WithTimeout(ctx, choreLimit*time.Duration(1+len(names)/listPage))
	defer cancel()
	began := time.Now()
	conditions, err := blob.Survey(ctx, n.cfg.Blobs, shard.BlobPrefixOf(view.Shard), names)
	n.auditRest = min(auditRestFactor*time.Since(began), longestListRest)
	if err != nil {
		return loss{}, err
	}
	unreadable := map[shard.BlobID]blob.Condition{}
	for i, condition := range conditions {
		if condition != blob.Readable {
			_, id, _ := shard.ParseBlobName(names[i])
			unreadable[id] = condition
		}
	}
	for _, d := range view.Datasets {
		if !slices.ContainsFunc(d.Blocks, func(b *shard.Block) bool { _, ok := unreadable[b.Blob]; return ok }) {
			continue
		}
		fresh, err := n.worker.Reader.Fresh(ctx, view.Shard, d.ID)
		if err != nil {
			return loss{}, err
		}
		for _, b := range fresh.Blocks {
			switch condition, ok := unreadable[b.Blob]; {
			case !ok:
			case condition == blob.Unreachable:
				found.unreachable++
			default:
				found.blocks, found.dataset, found.times = found.blocks+1, d.ID, b.DescribeTimes()
			}
		}
		fresh.Release()
	}
	return found, nil
}
