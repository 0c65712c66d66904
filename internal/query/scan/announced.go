package scan

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A delete's rows lie on nearly every page of a long window, and panels wait while they are fetched. So that is done while
// the delete is only announced. NewlyHidden still works out which rows it wants, and takes these only if they are the same.

// announcedRows is some columns of a block's rows that its vector lists for an announced delete.
type announcedRows struct {
	vector  shard.Vector
	matches replay.Matches
	columns []int
	picked  *block.Block
}

func announcedTag(ticket logtypes.Position) blockcache.Tag {
	return blockcache.Tag{Digest: [32]byte{1}, Serial: uint64(ticket)}
}

// FetchAnnounced caches some fields of the rows that each part's vector lists last. Its snapshots should have no deletes.
func (s *Scanner) FetchAnnounced(ctx context.Context, job *Job, parts []Part, fields []string) error {
	r := s.newRun(job, nil)
	r.columns = func(*task) []int { return nil }
	r.visit = func(ctx context.Context, w *worker, t *task) (err error) {
		a := &announcedRows{vector: *t.Block.Vector, columns: matching(t.reader.Header(), fields)}
		w.slot.Release()
		a.matches, err = replay.ReadVector(ctx, w.store, t.Snapshot.Shard, t.Block)
		rows := a.matches[a.vector.Latest]
		if err != nil || !worthSubtracting(len(rows), t.Block) {
			return err
		}
		a.picked, err = w.source.pick(rows, a.columns)
		if err == nil {
			t.entry.Keep(announcedTag(a.vector.Latest), a, cap(a.picked.Data())+a.picked.Header.Size()+4*int(a.vector.Rows))
		}
		return err
	}
	return r.visitAll(ctx, tasksOf(parts))
}

// recallAnnounced gives a task what FetchAnnounced has left for its block's vector, if anything.
func (t *task) recallAnnounced() {
	if v := t.Block.Vector; v != nil {
		if a, kept := t.entry.Derived(announcedTag(v.Latest)).(*announcedRows); kept && a.vector == *v {
			t.announced, t.vector = a, a.matches
		}
	}
}

// takeAnnounced returns some columns of some rows if just those rows were fetched ahead, and otherwise nil.
func (t *task) takeAnnounced(rows []uint32, columns []int) *block.Block {
	a := t.announced
	if a == nil {
		return nil
	}
	t.entry.Forget(announcedTag(a.vector.Latest))
	if !slices.Equal(rows, a.matches[a.vector.Latest]) || !hasAll(func(i int) bool { return slices.Contains(a.columns, i) }, columns) {
		return nil
	}
	return a.picked
}

// RowsToSearch counts those of the parts' blocks for which NewlyHidden is likely to read anything.
func (s *Scanner) RowsToSearch(id shard.DatasetID, parts []Part) (rows int64) {
	for _, p := range parts {
		t := task{Part: p, entry: s.cache.Group(blockcache.Scope{Dataset: id, Shard: p.Snapshot.Shard}).Block(p.Block, p.Snapshot.Position)}
		t.recallAnnounced()
		if t.announced == nil && !t.isMissed() {
			rows += int64(p.Block.Rows)
		}
	}
	return rows
}
