package state

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// ErrLostTrack means that a set cannot follow the log from its epoch, and must start afresh.
var ErrLostTrack = errors.New("the views have lost track of the log")

// A Change is a new block or a delete in one shard.
type Change struct {
	Position logtypes.Position
	Block    *shard.Block     // or nil
	Delete   *shard.Predicate // or nil
}

// Between returns the changes after one position and up to another.
func Between(changes []Change, after, through logtypes.Position) []Change {
	end := func(p logtypes.Position) int {
		return sort.Search(len(changes), func(i int) bool { return changes[i].Position > p })
	}
	from := end(after)
	return changes[from:max(from, end(through))]
}

// A Delta is what lies between an epoch and some later snapshots.
type Delta struct {
	old       *Epoch
	snapshots []scan.Snapshot
	// after is the old snapshots with the new deletes. deletes has those alone, by new snapshot.
	after   []scan.Snapshot
	deletes [][]shard.Predicate
	blocks  []scan.Part // the new ones
	// JoinedRows is the most rows that any shard brings which the epoch did not have.
	JoinedRows int64
}

// Delta lists what an advance to some snapshots must take in. changes must have all of each shard's since the draft's epoch.
func (d *Draft) Delta(snapshots []scan.Snapshot, changes map[logtypes.Shard][]Change) (*Delta, error) {
	old := cmp.Or(d.Epoch, &Epoch{})
	delta := &Delta{old: old, snapshots: snapshots, after: slices.Clone(old.snapshots), deletes: make([][]shard.Predicate, len(snapshots))}
	known := 0
	for i := range snapshots {
		to := &snapshots[i]
		at := old.IndexOf(to.Shard)
		if at < 0 {
			if d.Epoch != nil { // Otherwise there are no panes or segments that could lack its rows.
				delta.join(to)
			}
			continue
		}
		known++
		after := &delta.after[at]
		if after.Generation != to.Generation {
			return nil, fmt.Errorf("%w: shard %d was loaded again", ErrLostTrack, to.Shard)
		}
		if droppedBetween(after, to) {
			return nil, fmt.Errorf("%w: the dataset was dropped", ErrLostTrack)
		}
		for _, c := range Between(changes[to.Shard], after.Position, to.Position) {
			if c.Block != nil {
				delta.blocks = append(delta.blocks, scan.Part{Snapshot: after, Block: c.Block, Within: sql.AllTime})
			} else {
				delta.deletes[i] = append(delta.deletes[i], *c.Delete)
			}
		}
		after.Deletes = append(slices.Clip(after.Deletes), delta.deletes[i]...)
	}
	// A sample's repeats count in no answer, and merges drop them without a trace. So no state may ever have had one.
	if scan.HasSamples(snapshots) || slices.ContainsFunc(delta.blocks, func(p scan.Part) bool { return p.Block.IsSamples() }) {
		return nil, fmt.Errorf("%w: the dataset has samples", ErrLostTrack)
	}
	if known < len(old.snapshots) {
		return nil, fmt.Errorf("%w: a shard has left the set", ErrLostTrack)
	}
	return delta, nil
}

// join takes all of a shard's blocks for new.
func (d *Delta) join(s *scan.Snapshot) {
	for _, b := range s.Blocks {
		d.blocks = append(d.blocks, scan.Part{Snapshot: s, Block: b, Within: sql.AllTime})
	}
	d.JoinedRows = max(d.JoinedRows, int64(s.Rows()))
}

// HasUnevenDeletes reports whether some shards have had more new deletes than others, as while a delete is on its way.
func (d *Delta) HasUnevenDeletes() bool {
	return slices.ContainsFunc(d.deletes, func(list []shard.Predicate) bool { return len(list) != len(d.deletes[0]) })
}

// compileDeletes returns nil if there are no new deletes.
func (d *Delta) compileDeletes(compile func(shard.Predicate) (*sql.Condition, error)) (all *deletion, err error) {
	for i, deletes := range d.deletes {
		for _, p := range deletes {
			c, err := compile(p)
			if err != nil {
				return nil, err
			}
			if all == nil {
				all = &deletion{shards: map[*sql.Condition][]logtypes.Shard{}, times: sql.NoTime}
			}
			all.shards[c] = append(all.shards[c], d.snapshots[i].Shard)
			all.fields, all.times = meta.AppendStored(all.fields, c.Fields), grid.Hull(all.times, c.Range)
			all.readsAll = all.readsAll || meta.SearchesEvents(c.Fields)
			if d.firstOfAll(i, p) {
				all.everywhere = append(all.everywhere, c)
			}
		}
	}
	return all, nil
}

// firstOfAll reports whether every shard that had blocks has just had the same delete, and new snapshot i is the first of them.
func (d *Delta) firstOfAll(i int, p shard.Predicate) bool {
	same := func(other shard.Predicate) bool {
		return other.Where == p.Where && reflect.DeepEqual(other.Meaning, p.Meaning)
	}
	for j := range d.snapshots {
		at, has := d.old.IndexOf(d.snapshots[j].Shard), slices.ContainsFunc(d.deletes[j], same)
		if has && j < i || !has && at >= 0 && len(d.old.snapshots[at].Blocks) > 0 {
			return false
		}
	}
	return true
}
