package plan

import (
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A fresh block has one sample of each of its series, so most of it is labels. Merges make long series of them. Each merge
// divides its series by their keys, and the next takes several blocks of one range of keys. So a block's size stays
// bounded while its times grow longer and its series fewer (journal/samples-layout.md).
const (
	// MaxSeries is the most that are merged into one block. A query reads all of a block's labels.
	MaxSeries = 1 << 15
	// sampleFanIn weighs the blocks that a query of recent times reads against how often a sample is rewritten.
	sampleFanIn = 6
	// A block of KeepRows is kept once its series have keptLength samples on average, or it has reached keptTier.
	keptLength, keptTier = 300, 7
	// One job takes at most so many samples, and so many series counted by the block.
	maxSampleRows, maxSampleSeries = 8 * MaxRows, 3 * MaxRows
	// sampleSlack is the least disorder that still counts as on time. A sender's queues drift apart by more than a log's.
	sampleSlack = time.Minute
)

func keepsSamples(b *shard.Block) bool {
	return b.Bytes >= keepBytes || b.Rows >= 4*KeepRows && (b.Rows/b.Series >= keptLength || Level(b.Level).tier() >= keptTier)
}

// freshSamplesDue is when there are so many fresh blocks that they must be merged. Each has all metrics, so every query reads them all.
func freshSamplesDue(fresh []*shard.Block) logtypes.Time {
	const most = 96
	if len(fresh) < most {
		return math.MaxInt64
	}
	return fresh[most-1].Added
}

func sampleMemory(b *shard.Block) int64 {
	const bytesPerRow = 4 // Only one output's samples are decoded at a time.
	return 3*int64(b.Bytes) + int64(b.Series)*block.SeriesMergeBytes + int64(b.Rows)*bytesPerRow
}

// fitSamples is fit for blocks of samples.
func (p Policy) fitSamples(blocks []*shard.Block) (n int, full bool) {
	var rows, series, memory int64
	for i, b := range blocks {
		rows, series, memory = rows+int64(b.Rows), series+int64(b.Series), memory+sampleMemory(b)
		cramped := p.JobBytes > 0 && memory > p.JobBytes || rows > maxSampleRows || series > maxSampleSeries
		if i > 1 && cramped || i > 0 && rows > block.MaxRows || i == maxInputs {
			return i, true
		}
	}
	return len(blocks), false
}

// SampleRuns divides runs of samples further, since their merge holds all the inputs' labels decoded. sizes has the memory of each input's.
func (p Policy) SampleRuns(runs []Run, sizes []int64) (parts []Run) {
	limit := int64(math.MaxInt64)
	if p.JobBytes > 0 {
		limit = p.JobBytes * 5 / 16 // as for text, so that a query can read the outputs
	}
	for _, run := range runs {
		for from := run.From; from < run.To; {
			part, size := Run{From: from, To: from + 1}, sizes[from]
			for ; part.To < run.To && size+sizes[part.To] <= limit; part.To++ {
				size += sizes[part.To]
			}
			// Blocks with the same series make one no larger, so only a block that is large by itself ends its merging.
			part.Full = run.Full || part.To == from+1 && size > limit/2 && run.To > run.From+1
			part.DecodedBytes = run.DecodedBytes + size
			parts, from = append(parts, part), part.To
		}
	}
	return parts
}

// SampleCuts is Cuts for samples.
func SampleCuts(times []int64) []int64 {
	cuts, slack := Cuts(times), int64(sampleSlack)
	return []int64{cuts[0] - slack, cuts[1] - slack, cuts[2] + min(slack, math.MaxInt64-cuts[2])}
}
