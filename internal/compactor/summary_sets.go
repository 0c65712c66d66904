package compactor

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// A dataset's first set of tables is learned from its rows. Each further set has tables that queries have wished for,
// and is filled over history. When there are too many sets, one is made for all the wishes, and the others go once it is filled.
// Likewise, a set is learned again if the rows have changed much, and takes the place of the first.

const (
	// wishesGather is how long after the last new wish a set is made, so that a dashboard's panels share one.
	// They gather for at most wishesGatherAtMost.
	wishesGather, wishesGatherAtMost = time.Second, 5 * time.Second
	// leastWishLife is how long a wish counts that was made only once. One that has been in use for longer counts for twice that time.
	leastWishLife = 36 * time.Hour
	// All of a dataset's tables may take busyCost nanoseconds a row to make, or quietCost if it had fewer than busyRows in the last hour.
	// Those for wishes may always take leastWishedCost.
	busyCost, quietCost, leastWishedCost = 300, 1500, 50
	busyRows                             = 20 << 20
	// A wish that did not fit is not tried again for declinedFor. The learned set is compared with the newest rows as often.
	declinedFor = 6 * time.Hour
	// No set is added while the summaries that last take over one in bytesShare of what the blocks do, plus freeBytes for the whole dataset.
	bytesShare, freeBytes = 20, 1 << 30
)

// A tableSet is a set with its tables, which are nil if this build can't make them.
type tableSet struct {
	*shard.SummarySet
	tables summary.Set
	filled bool
}

// wishes are those of a dataset that still count, the latest used first.
type wishes []wish

type wish struct {
	spec  string
	table summary.Set
	made  logtypes.Time
}

func (k *keeper) wishesOf(d *shard.Dataset, now logtypes.Time) (live wishes) {
	hasHours := len(d.Wishes()) > 0 && k.policy.Summaries.HasHours(d)
	for _, w := range slices.Backward(d.Wishes()) {
		life := min(max(2*time.Duration(w.Used-w.Made), leastWishLife), shard.WishLasts)
		if table := k.parse(w.Spec); table != nil && now < w.Used.Add(life) {
			live = append(live, wish{w.Spec, table.InShard(hasHours), w.Made})
		}
	}
	return live
}

// unservedBy returns the wishes that none of the sets serves.
func (all wishes) unservedBy(sets []tableSet) wishes {
	return slices.DeleteFunc(slices.Clone(all), func(w wish) bool {
		return slices.ContainsFunc(sets, func(set tableSet) bool { return set.tables != nil && set.tables.Serves(w.table) })
	})
}

// haveGathered reports whether there are wishes, and no more are expected soon.
func (all wishes) haveGathered(now logtypes.Time) bool {
	return slices.ContainsFunc(all, func(w wish) bool { return now >= w.made.Add(wishesGatherAtMost) }) ||
		len(all) > 0 && !slices.ContainsFunc(all, func(w wish) bool { return now < w.made.Add(wishesGather) })
}

// needless returns the sets that can't be used, that have been learned again, or that serve no wish which a learned or a later set does not.
func needless(sets []tableSet, all wishes) (ids []logtypes.Position) {
	for i, set := range sets {
		others := slices.DeleteFunc(slices.Clone(sets), func(other tableSet) bool { return !other.filled || !other.Learned && other.ID <= set.ID })
		left := all.unservedBy(others)
		isRelearned := set.Learned && slices.ContainsFunc(others, func(other tableSet) bool { return other.Learned && other.ID > set.ID })
		if set.tables == nil || isRelearned || !set.Learned && len(left.unservedBy(sets[i:i+1])) == len(left) {
			ids = append(ids, set.ID)
		}
	}
	return ids
}

// A declinedWish is one that found no room among a dataset's tables in a shard.
type declinedWish struct {
	shard   logtypes.Shard
	dataset shard.DatasetID
	spec    string
}

// openWishes returns those that no set serves, and that have not been declined lately.
func (k *keeper) openWishes(s logtypes.Shard, id shard.DatasetID, sets []tableSet, all wishes) wishes {
	open := all.unservedBy(sets)
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(open, func(w wish) bool { return time.Since(k.declined[declinedWish{s, id, w.spec}]) < declinedFor })
}

// learningAgain stands among declined wishes for the learning of a new set.
var learningAgain = wishes{{}}

// mayRelearn reports whether it is time to compare a dataset's one learned set with a sample, which must be of new rows.
func (k *keeper) mayRelearn(s logtypes.Shard, id shard.DatasetID, sets []tableSet, sample *shard.Block, now logtypes.Time) (learned summary.Set, isDue bool) {
	all := slices.DeleteFunc(slices.Clone(sets), func(set tableSet) bool { return !set.Learned })
	if len(all) != 1 || len(sets) == shard.MaxSummarySets || now < all[0].Added.Add(declinedFor) || now > sample.MaxTime.Add(time.Hour) {
		return nil, false
	}
	return all[0].tables, len(k.openWishes(s, id, nil, learningAgain)) > 0
}

func (k *keeper) decline(s logtypes.Shard, id shard.DatasetID, declined wishes) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.declined == nil || len(k.declined) >= maxRemembered {
		k.declined = map[declinedWish]time.Time{}
	}
	for _, w := range declined {
		k.declined[declinedWish{s, id, w.spec}] = time.Now()
	}
}

// nextSet returns what a further set should serve, and what it may cost. The last that there is room for takes over all wishes.
func (k *keeper) nextSet(d *shard.Dataset, sets []tableSet, all, open wishes, now logtypes.Time) (next wishes, budget float64) {
	if len(sets) == shard.MaxSummarySets-1 {
		sets = slices.DeleteFunc(slices.Clone(sets), func(set tableSet) bool { return !set.Learned })
		open = all.unservedBy(sets)
	}
	if k.cfg.Hurry {
		return open, math.Inf(1)
	}
	budget = quietCost
	if k.policy.Summaries.HasHad(d, busyRows, shard.Interval{From: now.Add(-time.Hour), To: now}) {
		budget = busyCost
	}
	var wished float64
	for _, set := range sets {
		if set.Learned {
			budget -= set.tables.Cost()
		} else {
			wished += set.tables.Cost()
		}
	}
	return open, max(budget, leastWishedCost) - wished
}

func (k *keeper) hasRoomForBytes(d *shard.Dataset) bool {
	widths, room := k.policy.Summaries.Widths, int64(k.policy.Summaries.InShard(d, freeBytes, 0))
	for _, b := range d.Blocks {
		room += int64(b.Bytes / bytesShare)
	}
	for _, s := range d.Summaries {
		if time.Duration(s.Times.To-s.Times.From) > widths[len(widths)-1] {
			room -= int64(s.Bytes)
		}
	}
	return room > 0
}

// addSet chooses tables by a sample of the dataset's rows, and adds their set.
func (t *task) addSet(ctx context.Context, sample *shard.Block, learned bool, choose func(engine.Block) (summary.Set, error)) error {
	source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, sample)
	if err != nil {
		return err
	}
	in := t.columnsOf(source.Header, source)
	in.Hidden, err = t.hidden(ctx, sample, source.Header, source)
	if err != nil {
		return err
	}
	var tables summary.Set
	err = t.yielding(ctx, source.TextBytes, func() (err error) {
		tables, err = choose(in)
		return err
	})
	if err != nil || len(tables) == 0 && (!learned || slices.ContainsFunc(t.snap.SummarySets, func(set *shard.SummarySet) bool { return set.Learned })) {
		return err
	}
	set := shard.SummarySet{Spec: tables.Encode(), Fields: tables.Fields(), Learned: learned}
	_, err = (&uploads{task: t}).commit(ctx, &shard.AddSummarySet{Dataset: t.dataset, Seen: t.snap.Position, Set: set})
	return err
}

// fitWithin returns the tables for some wishes that a budget has room for, those that serve most for their cost first.
func fitWithin(ctx context.Context, all wishes, budget float64, sample engine.Block) (chosen summary.Set, _ error) {
	if budget <= 0 {
		return nil, nil
	}
	var wanted summary.Set
	for _, w := range all {
		wanted = append(wanted, w.table...)
	}
	tables, err := summary.Fit(ctx, wanted, sample)
	costOfEach := func(table summary.Spec) float64 {
		alone := summary.Set{table}
		return alone.Cost() / float64(len(all)-len(all.unservedBy([]tableSet{{tables: alone}})))
	}
	slices.SortStableFunc(tables, func(a, b summary.Spec) int { return cmp.Compare(costOfEach(a), costOfEach(b)) })
	for _, table := range tables {
		if more := append(chosen, table); more.Cost() <= budget && len(more.Encode()) <= shard.MaxSetBytes/2 {
			chosen = more
		}
	}
	return chosen, err
}
