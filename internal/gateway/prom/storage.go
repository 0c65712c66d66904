package prom

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/series"
)

type querier struct {
	*snapshot
	least, greatest int64
}

func (s *snapshot) Querier(least, greatest int64) (storage.Querier, error) {
	s.hasSelected = true // The engine reads all selectors before it next pauses.
	return &querier{s, least, greatest}, nil
}

func (q *querier) Close() error { return nil }

func selectorOf(matchers []*labels.Matcher, least, greatest int64) series.Selector {
	s := series.Selector{Least: least, Greatest: greatest}
	for _, m := range matchers {
		matcher := series.Matcher{Label: m.Name, Matches: m.Matches}
		switch m.Type {
		case labels.MatchEqual:
			matcher.Among = []string{m.Value}
		case labels.MatchRegexp:
			matcher.Among = m.SetMatches()
		}
		s.Matchers = append(s.Matchers, matcher)
	}
	return s
}

// selectorOf takes turns at patterns, since a long one can take minutes over one block's values.
func (s *snapshot) selectorOf(matchers []*labels.Matcher, least, greatest int64) series.Selector {
	selector := selectorOf(matchers, least, greatest)
	for i, m := range matchers {
		if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
			selector.Matchers[i].Matches = s.matcherOf(m)
		}
	}
	return selector
}

// Select always sorts the series. Sums of floats depend on their order, and must not change when blocks are merged.
func (q *querier) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if hints == nil {
		hints = &storage.SelectHints{Start: q.least, End: q.greatest}
	}
	if q.failure != nil {
		return storage.ErrSeriesSet(q.failure)
	}
	set := &seriesSet{snapshot: q.snapshot, steps: 1, overlap: 1}
	if hints.Step > 0 {
		set.steps += max(hints.End-hints.Start+1-cmp.Or(hints.Range, q.lookback), 0) / hints.Step
		set.overlap = min(hints.Range/hints.Step+1, set.steps)
	}
	selector := q.selectorOf(matchers, hints.Start, hints.End)
	// A plain selector at one time looks back for one sample. A smoothed one also looks ahead.
	selector.OnlyLatest = hints.Range == 0 && hints.Step == 0 && hints.End-hints.Start+1 == q.lookback && hints.Func != "series"
	if err := q.fail(set.find(selector, matchers, hints.Func != "series")); err != nil {
		return storage.ErrSeriesSet(err)
	}
	if q.info != nil {
		q.info.meetInfo(set.all)
	}
	return set
}

// find reads the blocks, and sets selection and all.
func (s *seriesSet) find(selector series.Selector, matchers []*labels.Matcher, withSamples bool) (err error) {
	key, known := s.recall(matchers)
	var builder labels.ScratchBuilder
	var order seriesOrder
	var unknown []labels.Labels
	s.selection, err = s.reader.Select(s.ctx, selector, withSamples, &known.index, func(found []series.Label) error {
		const bytesPerLabel = 2 // for the lengths
		size := 0
		for _, l := range found {
			if err := checkValueSize(l.Name, len(l.Value)); err != nil {
				return err
			}
			size += bytesPerLabel + len(l.Name) + len(l.Value)
		}
		if err := cmp.Or(s.take(bytesOfSeries(size, s.steps)), s.spend(size/bytesPerWork)); err != nil {
			return err
		}
		builder.Reset()
		for _, l := range found {
			builder.Add(l.Name, l.Value)
		}
		unknown = append(unknown, builder.Labels())
		order.add(found)
		return nil
	})
	if err != nil {
		return err
	}
	others := make([]oneSeries, len(unknown))
	for i, e := range order.sorted() {
		others[i] = oneSeries{s, unknown[e.series], len(known.labels) + e.series}
	}
	if order.hasZeros {
		slices.SortFunc(others, func(a, b oneSeries) int { return labels.Compare(a.labels, b.labels) })
	}
	s.all = known.merge(s, others)
	recalledBytes := int64(0)
	for _, one := range s.all {
		if one.number < len(known.labels) {
			recalledBytes += bytesOfSeries(int(one.labels.ByteSize()), s.steps)
		}
		s.hasMetadata = s.hasMetadata || s.steps > 1 && (one.labels.Has(model.MetricTypeLabel) || one.labels.Has(model.MetricUnitLabel))
	}
	if err := s.take(recalledBytes); err != nil {
		return err
	}
	s.recalled += int64(len(s.all) - len(unknown))
	if s.known != nil && known.isOutdated(len(s.all), len(unknown)) {
		learned, bytes := learn(s.all, s.selection)
		s.known.Put(key, learned, bytes+len(key.selector))
	}
	return nil
}

func (q *querier) LabelValues(_ context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	values, err := q.reader.Labels(q.ctx, q.selectorOf(matchers, q.least, q.greatest), name, hints.Limit)
	return values, nil, q.fail(err)
}

func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return q.LabelValues(ctx, "", hints, matchers...)
}

type seriesSet struct {
	*snapshot
	selection *series.Selection
	all       []oneSeries // in the order of their labels
	passed    int
	// The engine evaluates each series at so many steps, and a sample is in the windows of overlap of those.
	steps, overlap int64
	// isKept says that the engine keeps all the samples, and isSmoothed that it goes through them all at each step.
	isKept, isSmoothed bool
}

func (s *seriesSet) Next() bool {
	s.passed++
	return s.passed <= len(s.all)
}

func (s *seriesSet) At() storage.Series                { return &s.all[s.passed-1] }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }

type oneSeries struct {
	set    *seriesSet
	labels labels.Labels
	number int
}

func (s *oneSeries) Labels() labels.Labels { return s.labels }

// Iterator decodes the series into the memory of the one before.
func (s *oneSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	if smoothed, isSmoothed := reuse.(smoothedIterator); isSmoothed {
		reuse = smoothed.iterator
	}
	it, isOurs := reuse.(*iterator)
	if !isOurs {
		it = new(iterator)
	}
	it.at, it.err = -1, s.decode(it)
	if it.err != nil {
		it.Truncate(0)
		it.err = s.set.fail(it.err)
	}
	if s.set.isSmoothed {
		return smoothedIterator{it, s.set.snapshot}
	}
	return it
}

func (s *oneSeries) decode(into *iterator) error {
	given, room := s.set.selection.Count(s.number)
	bytes := max(int64(room)*bytesPerPoint-into.paid, 0)
	into.paid += bytes
	if s.set.isKept {
		bytes += int64(given) * bytesPerPoint
	}
	if err := cmp.Or(s.set.take(bytes), s.set.spend(room+int(s.set.steps))); err != nil {
		return err
	}
	if err := s.set.selection.Decode(s.number, &into.Samples); err != nil {
		return err
	}
	if int64(into.Len())*s.set.overlap > maxSeriesWork {
		return errSeriesWork
	}
	return nil
}

type iterator struct {
	block.Samples
	at  int
	err error
	// paid is the memory that has been charged for it.
	paid int64
}

// smoothedIterator takes turns, since the engine calls one of these two at each step, and nothing else that could.
type smoothedIterator struct {
	*iterator
	s *snapshot
}

func (it smoothedIterator) At() (int64, float64) {
	must(it.s.spend(it.Len()))
	return it.iterator.At()
}

func (it smoothedIterator) Err() error { return cmp.Or(it.err, it.s.spend(it.Len())) }

func (it *iterator) Next() chunkenc.ValueType {
	it.at++
	if it.at < len(it.Times) {
		return chunkenc.ValFloat
	}
	return chunkenc.ValNone
}

// unixMillis keeps go vet from taking Seek for that of an io.Seeker.
type unixMillis = int64

func (it *iterator) Seek(time unixMillis) chunkenc.ValueType {
	it.at = max(it.at, 0)
	if it.at < len(it.Times) && it.Times[it.at] < time {
		rest := it.Times[it.at:]
		it.at += sort.Search(len(rest), func(i int) bool { return rest[i] >= time })
	}
	it.at--
	return it.Next()
}

func (it *iterator) At() (int64, float64) { return it.Times[it.at], it.Values[it.at] }
func (it *iterator) AtT() int64           { return it.Times[it.at] }
func (it *iterator) AtST() int64          { return 0 }
func (it *iterator) Err() error           { return it.err }

// AtHistogram is never called, since every sample is a float. Nor is AtFloatHistogram.
func (it *iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) { return 0, nil }

func (it *iterator) AtFloatHistogram(*histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	return 0, nil
}
