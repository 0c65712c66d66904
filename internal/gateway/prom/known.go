package prom

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/query/series"
)

// A rule or a panel finds nearly the same series at each run. So their labels are kept, built and sorted. They are found by the
// series' ids, which are made of the labels alone, so they can't go stale. Only the blocks say which series have samples.

type knownKey struct {
	tenant            query.TenantID
	dataset, selector string
}

// knownSeries numbers some series in the order of their labels. It is immutable.
type knownSeries struct {
	index  block.SeriesIndex
	labels []labels.Labels
}

// recall returns what is known of a selector's series, which may be nothing.
func (s *snapshot) recall(matchers []*labels.Matcher) (key knownKey, known *knownSeries) {
	if s.known != nil {
		key = knownKey{s.tenant, s.dataset, fmt.Sprint(matchers)}
		known, _ = s.known.Get(key)
	}
	if known == nil {
		known = new(knownSeries)
	}
	return key, known
}

// merge returns in order the known series that a selection has, and the others, which are in order already.
func (k *knownSeries) merge(set *seriesSet, others []oneSeries) []oneSeries {
	if len(k.labels) == 0 {
		return others
	}
	all, next := make([]oneSeries, 0, set.selection.Series()), 0
	takeUpTo := func(end int) {
		for ; next < end; next++ {
			if set.selection.HasKnown(next) {
				all = append(all, oneSeries{set, k.labels[next], next})
			}
		}
	}
	for _, other := range others {
		before, _ := slices.BinarySearchFunc(k.labels[next:], other.labels, labels.Compare)
		takeUpTo(next + before)
		all = append(all, other)
	}
	takeUpTo(len(k.labels))
	return all
}

// isOutdated weighs the cost of learning all series against that of the new ones, and of the room for those that have gone.
func (k *knownSeries) isOutdated(found, unknown int) bool {
	return unknown > found/16 || found < len(k.labels)/4
}

// learn returns all of a selection's series, which are in order, and the memory that they take.
func learn(all []oneSeries, from *series.Selection) (k *knownSeries, bytes int) {
	const bytesPerLabels = 32
	k, ids := &knownSeries{labels: make([]labels.Labels, len(all))}, from.IDs()
	k.index.Reserve(len(all))
	for i, s := range all {
		k.index.Number(ids[s.number])
		k.labels[i], bytes = s.labels, bytes+bytesPerLabels+int(s.labels.ByteSize())
	}
	return k, bytes + k.index.Size()
}
