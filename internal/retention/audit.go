package retention

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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

// maxConfirmations bounds the reads that one audit of a shard makes.
const maxConfirmations = 16

// auditRestFactor is how many times as long as a listing took the audit rests. Each has every blob node search all of its groups.
const auditRestFactor = 9

// missingBlocks is what the last audit of each shard found.
type missingBlocks struct {
	mu      sync.Mutex
	byShard map[logtypes.Shard]loss
}

// loss counts a shard's missing blocks, and names a dataset that has one.
type loss struct {
	blocks  int
	dataset shard.DatasetID
}

func (m *missingBlocks) set(s logtypes.Shard, l loss) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l.blocks == 0 {
		delete(m.byShard, s)
		return
	}
	if m.byShard == nil {
		m.byShard = map[logtypes.Shard]loss{}
	}
	m.byShard[s] = l
}

func (m *missingBlocks) snapshot() (byShard map[logtypes.Shard]loss, total int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.byShard {
		total += l.blocks
	}
	return maps.Clone(m.byShard), total
}

// missingProblem reports live blocks that the blob store does not have, or nil.
func (n *Node) missingProblem() error {
	byShard, total := n.missing.snapshot()
	if total == 0 {
		return nil
	}
	first := slices.Min(slices.Collect(maps.Keys(byShard)))
	return fmt.Errorf("the blob store lacks at least %d live blocks, in %d shards (first: shard %d, dataset %s). Queries that need them are refused: bring back a disk that held them",
		total, len(byShard), first, byShard[first].dataset)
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
			// A store that can't be listed shows elsewhere. The last finding stands.
			found, err := n.auditShard(ctx, view)
			if err == nil {
				n.missing.set(s, found)
			}
		}
	}
}

// auditShard takes a view from before the listing, so each of its blocks was put before that began.
func (n *Node) auditShard(ctx context.Context, view worker.View) (loss, error) {
	unlisted := map[shard.BlobID]shard.DatasetID{}
	for _, d := range view.Datasets {
		for _, b := range d.Blocks {
			unlisted[b.Blob] = d.ID
		}
	}
	// A blob's name is the prefix, the shard, the era and a unique part.
	parts := strings.Split(shard.BlobID{}.Name(view.Shard), "/")
	prefix := parts[0] + "/" + parts[1] + "/"
	for after := ""; len(unlisted) > 0; {
		if !beat.Sleep(ctx, max(n.timing.auditRest, n.auditRest)) {
			return loss{}, ctx.Err()
		}
		limited, cancel := context.WithTimeout(ctx, choreLimit)
		began := time.Now()
		page, err := n.cfg.Blobs.List(limited, prefix, after, listPage)
		cancel()
		n.auditRest = min(auditRestFactor*time.Since(began), longestListRest)
		if err != nil {
			return loss{}, err
		}
		for _, name := range page.Names {
			_, id, _ := shard.ParseBlobName(name)
			delete(unlisted, id)
			after = name
		}
		if !page.More || len(page.Names) == 0 {
			break
		}
	}
	return n.confirmMissing(ctx, view.Shard, unlisted)
}

// confirmMissing counts a block only if reading it fails, and the log still names it
// afterwards. A listing may be incomplete, and a block may have been merged and collected.
func (n *Node) confirmMissing(ctx context.Context, s logtypes.Shard, unlisted map[shard.BlobID]shard.DatasetID) (found loss, err error) {
	ctx, cancel := context.WithTimeout(ctx, choreLimit)
	defer cancel()
	reads := 0
	for id, dataset := range unlisted {
		if reads == maxConfirmations {
			break
		}
		reads++
		_, err := n.cfg.Blobs.Get(ctx, id.Name(s), 0, 1)
		if err == nil || errors.Is(err, blob.ErrBusy) {
			continue
		}
		fresh, err := n.worker.Reader.Fresh(ctx, s, dataset)
		if err != nil {
			return loss{}, err
		}
		if slices.ContainsFunc(fresh.Blocks, func(b *shard.Block) bool { return b.Blob == id }) {
			found = loss{blocks: found.blocks + 1, dataset: dataset}
		}
		fresh.Release()
	}
	return found, nil
}
