package retention

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// A delete stays listed until its events' bytes have left the disks. That the blocks have been collected
// does not show it: a blob node erases lazily, may have missed the collection, or may hold an upload that
// never committed. So every node must first list nothing of the shard that its log does not account for,
// and then erase what it has deleted there. That costs a listing for each pass, which has rewritten the shard.

// erasure is how far that has got in one shard.
type erasure struct {
	// through is the position by which the deletes were retired, and latest the time of the last.
	through logtypes.Position
	latest  logtypes.Time
	// listed is the last name that has been accounted for. A shard may have more than one chore has time to list.
	listed string
	fields map[shard.DatasetID]*fieldSearch
}

// erasable returns the deletes whose blocks have all been collected. Its through is zero if there are none.
func erasable(v worker.View) (e erasure) {
	collected := v.CollectedThrough()
	for _, d := range v.Datasets {
		for _, r := range d.Retired {
			if r.At <= collected {
				e.through, e.latest = max(e.through, r.At), max(e.latest, r.Time)
			}
		}
	}
	return e
}

// errUnerased means that a blob node is away, or has a copy that can't be deleted yet.
var errUnerased = errors.New("deleted events may still be on a disk")

// finishErasure has the log forget the deletes that are erasable, once they are erased.
func (n *Node) finishErasure(ctx context.Context, c chore, v worker.View) error {
	v, waiting, err := n.withoutGivenUp(ctx, v)
	if err != nil {
		return n.restIfUnerased(c, err)
	}
	n.mu.Lock()
	e := n.erasures[v.Shard]
	if e == nil || !slices.ContainsFunc(v.Datasets, e.concerns) {
		e = new(erasable(v))
		e.fields, n.erasures[v.Shard] = map[shard.DatasetID]*fieldSearch{}, e
	}
	n.mu.Unlock()

	for _, d := range v.Datasets {
		if !e.concerns(d) {
			continue
		}
		if e.fields[d.ID] == nil {
			e.fields[d.ID] = newFieldSearch(&d.Dataset)
		}
		if err := n.forgetFields(ctx, v.Shard, d.ID, e.fields[d.ID]); err != nil {
			return err
		}
	}
	err = n.accountForBlobs(ctx, v.Shard, e)
	if err == nil {
		err = n.cfg.Blobs.Erase(ctx, shard.BlobPrefixOf(v.Shard))
	}
	if err == nil {
		afterDrop := slices.ContainsFunc(v.Datasets, func(d worker.Dataset) bool { return e.concerns(d) && d.Settings.LastDrop != 0 })
		_, err = n.append(ctx, v.Shard, &shard.Collected{Through: e.through, AfterDrop: afterDrop, Except: waiting})
	}
	if err == nil {
		n.mu.Lock()
		delete(n.erasures, v.Shard)
		n.mu.Unlock()
	}
	return n.restIfUnerased(c, err)
}

// withoutGivenUp takes out of a view the datasets whose deletes wait for given-up blobs. It returns errUnerased if no others are erasable.
func (n *Node) withoutGivenUp(ctx context.Context, v worker.View) (_ worker.View, waiting []shard.DatasetID, err error) {
	for _, d := range v.Datasets {
		if len(d.Retired) > 0 {
			waiting = append(waiting, d.ID)
		}
	}
	waiting, err = n.stillGivenUp(ctx, v.Shard, waiting, false)
	if err != nil || len(waiting) == 0 {
		return v, nil, err
	}
	v.Datasets = slices.DeleteFunc(slices.Clone(v.Datasets), func(d worker.Dataset) bool { return slices.Contains(waiting, d.ID) })
	if erasable(v).through == 0 {
		return v, nil, errUnerased
	}
	return v, waiting, nil
}

// restIfUnerased puts off a chore that has to wait for a blob node, and returns the error if it is worth a warning.
func (n *Node) restIfUnerased(c chore, err error) error {
	if errors.Is(err, errUnerased) || errors.Is(err, blob.ErrUnavailable) {
		n.mu.Lock()
		n.notBefore[c] = time.Now().Add(n.timing.round)
		n.mu.Unlock()
	}
	if errors.Is(err, errUnerased) {
		return nil // status reports a node that is away
	}
	return err
}

func (e *erasure) concerns(d worker.Dataset) bool {
	return len(d.Retired) > 0 && d.Retired[0].At <= e.through
}

// accountForBlobs returns nil once no blob node has an object that may hold the deleted events.
func (n *Node) accountForBlobs(ctx context.Context, s logtypes.Shard, e *erasure) error {
	for more := true; more; {
		page, err := n.cfg.Blobs.List(ctx, shard.BlobPrefixOf(s), e.listed, listPage)
		if err != nil {
			return err
		}
		// A compaction that began before the last delete may have named its outputs a while after it.
		q := shard.AskOrphans{OpenBefore: shard.EraOf(e.latest.Add(n.timing.grace))}
		for _, name := range page.Names {
			if _, b, ok := shard.ParseBlobName(name); ok {
				q.Blobs = append(q.Blobs, b)
			}
		}
		if _, err := shard.Ask(ctx, n.cfg.Log, s, &q); err != nil {
			return err
		}
		if len(q.Orphans) > 0 {
			if err := n.collectOrphans(ctx, s, q.Orphans); err != nil {
				return err
			}
		}
		if page.Partial || len(q.Orphans) > 0 || q.Uncommitted {
			return errUnerased // only a majority is sure to hear of a deletion, so the page must be listed again
		}
		more = page.More && len(page.Names) > 0
		if more {
			e.listed = page.Names[len(page.Names)-1]
		}
	}
	return nil
}
