package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// HasSamples reports whether any of the snapshots has. They must then be scanned all together, by ScanHere.
func HasSamples(snapshots []Snapshot) bool {
	for i := range snapshots {
		if snapshots[i].HasSamples() {
			return true
		}
	}
	return false
}

// SampleParts returns the blocks of samples that may have some times and keys, in the order of their times.
func SampleParts(snapshots []Snapshot, window sql.Range, keys []block.KeyRange) (parts []Part) {
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(window.Min, window.Max) {
			if !b.IsSamples() || !slices.ContainsFunc(keys, b.Keys.Overlaps) {
				continue
			}
			if within := snapshots[i].Visible(b, window); !within.Empty() {
				parts = append(parts, Part{Snapshot: &snapshots[i], Block: b, Within: within})
			}
		}
	}
	slices.SortFunc(parts, func(a, b Part) int { return cmp.Compare(a.Block.MinTime, b.Block.MinTime) })
	return parts
}

// SampleBlock is a part of a block of samples, whose bytes are at hand.
type SampleBlock struct {
	Part
	// Index is its place among the parts that were asked for.
	Index  int
	reader *blockcache.Reader
	hidden []uint64
}

// IsCut reports whether the block has times outside the part.
func (b *SampleBlock) IsCut() bool { return b.Within != Times(b.Block) }

// HasHidden reports whether a delete or retention hides some of the block's rows.
func (b *SampleBlock) HasHidden() bool { return b.hidden != nil || b.Snapshot.ExpiredIn(b.Block) }

// Header is the block's.
func (b *SampleBlock) Header() *block.Header { return b.reader.Header() }

// LabelValues returns those that a label has in any row, hidden or not.
func (b *SampleBlock) LabelValues(label string) (*block.Strings, error) {
	return b.reader.LabelValues(label)
}

// Series returns the part's visible samples.
func (b *SampleBlock) Series(ctx context.Context) (block.VisibleSeries, error) {
	table, err := b.reader.Series(ctx)
	least, greatest := block.MillisBetween(b.Within.Min, b.Within.Max)
	return block.VisibleSeries{SeriesTable: table, Hidden: b.hidden, Least: least, Greatest: greatest}, err
}

// EachSampleBlock calls visit for one part at a time, mostly in their order, with a processor and a context that takes turns at it.
// Its job needs no Plan. If a block can't be read, the error has a *BlockError.
func (s *Scanner) EachSampleBlock(ctx context.Context, job *Job, parts []Part, visit func(context.Context, *SampleBlock) error) error {
	r := s.newRun(job, nil)
	r.workers, r.borrows = 1, true
	r.columns = func(*task) []int { return nil }
	var b SampleBlock
	r.visit = func(ctx context.Context, _ *worker, t *task) error {
		b = SampleBlock{Part: t.Part, Index: t.index, reader: &t.reader, hidden: t.hidden.set(t.Block)}
		err := visit(ctx, &b)
		if errors.Is(err, block.ErrDamaged) {
			return unreadable{err}
		}
		return err
	}
	return r.visitAll(ctx, tasksOf(parts))
}
