package compactor

import (
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
)

// maxPartRows is the most rows that are merged at once. Only a huge batch of tiny events
// has more, and is a job of its own. It is a multiple of 64, as a word of Drop is.
const maxPartRows = 2 * plan.MaxRows

// rewrite merges the inputs. If they are fresh, it parts their rows into lanes at cuts.
func rewrite(inputs []block.MergeInput, fresh bool, effort block.Effort, layout block.Layout, partRows int) (outputs []*block.Block, cuts []int64, err error) {
	if len(inputs) == 1 && !fresh && layout.Buckets.Field == "" && inputs[0].Block.Rows <= plan.MaxRows {
		if out, ok, err := block.Erase(inputs[0], effort); ok || err != nil {
			return []*block.Block{out}, nil, err
		}
	}
	parts := 1
	if len(inputs) == 1 {
		parts = (inputs[0].Block.Rows + partRows - 1) / partRows
	}
	for i := range parts {
		part := inputs
		if parts > 1 {
			part = []block.MergeInput{only(inputs[0], i*partRows, (i+1)*partRows)}
		}
		merge, err := block.NewMerge(part)
		if err != nil {
			return nil, nil, err
		}
		if fresh && cuts == nil {
			cuts = plan.Cuts(merge.Times())
		}
		merge.Layout = layout
		written, err := merge.Write(plan.AppendHourCut(cuts, merge.Times()), plan.MaxRows, effort)
		merge.Release()
		if err != nil {
			return nil, nil, err
		}
		outputs = append(outputs, written...)
	}
	return outputs, cuts, nil
}

// only drops the rows outside [from, to) as well.
func only(in block.MergeInput, from, to int) block.MergeInput {
	drop := slices.Repeat([]uint64{^uint64(0)}, (in.Block.Rows+63)/64)
	for w := from / 64; w < min(to/64, len(drop)); w++ {
		drop[w] = 0
		if w < len(in.Drop) {
			drop[w] = in.Drop[w]
		}
	}
	return block.MergeInput{Block: in.Block, Drop: drop}
}

// withNiceness does the work on a thread that ends with it, since only root may take a priority back.
func withNiceness(yield func(steps int), steps int, work func()) {
	if yield == nil || steps == 0 {
		work()
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		yield(steps)
		work()
	}()
	<-done
}

// backgroundNiceness puts a thread behind every role's, with a sixth of the usual share of a contested core.
const backgroundNiceness = 8

// spareNiceness leaves a thread a twentieth of the usual share. It is for filling in history for wishes, which queries make just when they need processors.
const spareNiceness = 14

// nicenessFor is the niceness of a job that is some time overdue. Its share rises with the
// backlog: after grace it is level with the log, and ahead of the queries that the
// backlog makes dearer. Otherwise a busy machine would pile up small blocks, and get busier.
func nicenessFor(overdue, grace time.Duration) int {
	left := 1 - float64(max(overdue, 0))/float64(grace)
	return int(math.Ceil(backgroundNiceness * max(left, 0)))
}
