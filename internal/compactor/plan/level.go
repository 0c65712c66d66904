package plan

import (
	"math"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Lane says how a block's times lay among those that arrived with them. Lanes
// are never mixed, so a few stray events cannot stretch every block over days.
type Lane uint8

// The lanes, in the order of their times.
const (
	Old Lane = iota
	Late
	Main
	Future
)

const (
	// lateLimit parts Late from Old, which recent queries never touch.
	lateLimit = time.Hour
	// coreSlack is the least disorder that still counts as on time.
	coreSlack = 2 * time.Second
	maxTier   = 15
)

// Level is a block's lane, and its tier: how many merges lie behind it. It is
// what shard.Upload.Level holds. A fresh block's is zero.
type Level uint8

func levelOf(lane Lane, tier int) Level { return Level(lane)<<4 | Level(min(tier, maxTier)) }

// levelFull marks a block that has as much text or as many fields as one may, and so is not merged again.
const levelFull Level = 1 << 7

// levelRegrouped marks a block whose rows have been regrouped, which is done only once.
const levelRegrouped Level = 1 << 6

// IsRegrouped reports whether the block may be a bucket. Its header says which, if any.
func (l Level) IsRegrouped() bool { return l&levelRegrouped != 0 }

func (l Level) isFull() bool { return l&levelFull != 0 }
func (l Level) lane() Lane   { return Lane(l >> 4 & 3) }
func (l Level) tier() int    { return int(l & maxTier) }

// Cuts returns the times that part the lanes of fresh rows, whose times are
// given in order. It goes by where the rows are dense and not by the clock, so
// that history which is being filled in is not all taken for late.
func Cuts(times []int64) []int64 {
	if len(times) == 0 {
		return nil
	}
	half := len(times) / 2
	from, to := times[0], times[half]
	for i := 1; i+half < len(times); i++ {
		if times[i+half]-times[i] < to-from {
			from, to = times[i], times[i+half]
		}
	}
	// The densest half of an even spread may lie at either end of it. The caps
	// keep the sums within int64 for any time that an event may have.
	const maxMargin = int64(180 * 24 * time.Hour)
	margin := min(to-from, maxMargin)*3/2 + int64(coreSlack)
	return []int64{from - margin - int64(lateLimit), from - margin, to + min(margin, math.MaxInt64-to)}
}

// LevelOf returns the level of an output that starts at minTime. cuts is nil
// unless the job is Fresh.
func (j *Job) LevelOf(cuts []int64, minTime logtypes.Time) Level {
	level := j.level
	if j.Kind == Fresh && cuts == nil {
		level = levelOf(Main, 1)
	} else if j.Kind == Fresh {
		level = levelOf(Lane(sort.Search(len(cuts), func(i int) bool { return cuts[i] > int64(minTime) })), 1)
	}
	if j.full {
		level |= levelFull
	}
	return level
}
