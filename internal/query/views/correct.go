package views

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Whoever reads a slice must fetch the rows that have been deleted since it was made, and after many deletes that
// takes as long as scanning its blocks. So such slices are corrected, by saving them again, as soon as the deletes pause.

const (
	// A slice is quick to read after fewDeletes, or if they hid about fewRowsPerBlock.
	fewDeletes, fewRowsPerBlock = 4, 32
	// Corrections may take correctionBurst of processor time at once, and one part in correctionRest of a processor in
	// the long run. Otherwise steady deletes would have weeks of history read over and over.
	correctionBurst, correctionRest = 2 * time.Minute, 10
)

// correctionPace is a node's.
type correctionPace struct {
	mu sync.Mutex
	// paidUp is when all corrections so far will have had their rest.
	paidUp time.Time
}

func (p *correctionPace) allows(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.paidUp.Sub(now) < correctionRest*correctionBurst
}

func (p *correctionPace) charge(used time.Duration, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paidUp = now.Add(max(p.paidUp.Sub(now), 0) + correctionRest*used)
}

// mayCorrect reports whether a shard's deletes have paused, and the node can afford to correct its slices.
func (m *Manager) mayCorrect(in *scan.Snapshot) bool {
	n := len(in.Deletes)
	return n > fewDeletes && m.cfg.Now().UnixNano()-int64(in.Deletes[n-1].Time) > m.sizes.closeAfter/8 && m.corrections.allows(time.Now())
}

func hasManyDeletes(s *shard.Slice, in *scan.Snapshot) bool {
	return len(deletesSince(s, in)) > fewDeletes
}

// isCorrection reports whether saving a range of times takes the place of a slice with many deletes.
func isCorrection(times sql.Range, in *scan.Snapshot) bool {
	return slices.ContainsFunc(in.Slices, func(s *shard.Slice) bool { return overlap(timesOf(s), times) && hasManyDeletes(s, in) })
}

// worthReading leaves out the slices that so many deletes have hit since they were made that
// fetching those rows, to subtract them, would read most pages of their blocks anyway.
func (a saved) worthReading(snapshots []scan.Snapshot) saved {
	worth := slices.Clone(a)
	for i := range worth {
		worth[i] = slices.DeleteFunc(slices.Clone(worth[i]), func(s *shard.Slice) bool {
			if !hasManyDeletes(s, &snapshots[i]) || len(s.Blocks) == 0 {
				return false
			}
			sample := snapshots[i].Block(s.Blocks[len(s.Blocks)/2])
			return sample == nil || snapshots[i].FirstUnsearched(sample) != nil || sample.Vector != nil && sample.Vector.Rows > fewRowsPerBlock
		})
	}
	return worth
}
