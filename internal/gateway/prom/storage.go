package prom

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/query/memo"
	"github.com/lanternwatch/shardlog/internal/query/series"
)

const (
	// bytesPerPoint is what the engine takes for one value of one series, and bytesPerSeries about the rest of what it keeps of a series.
	bytesPerPoint, bytesPerSeries = 16, 256
	// samplesPerTurn are about a millisecond's work.
	samplesPerTurn = 1 << 15
)

// snapshot is a storage.Queryable whose selectors all read one snapshot. It is for one query.
type snapshot struct {
	ctx    context.Context
	reader *query.SampleReader
	// failure is the store's first error. The engine would make it part of a text.
	failure  error
	cost     cost
	lookback int64
	// known may be nil. recalled counts the series that were found in it.
	known    *memo.Map[knownKey, *knownSeries]
	tenant   query.TenantID
	dataset  string
	recalled int64
	// unyielded counts the samples since the last turn, and decodedBytes is what has been charged for the longest series.
	unyielded    int64
	decodedBytes int64
}

type querier struct {
	*snapshot
	least, greatest int64
}

func (s *snapshot) Querier(least, greatest int64) (storage.Querier, error) {
	return &querier{s, least, greatest}, nil
}

// fail notes an error, which may be nil, and returns the first so far.
func (s *snapshot) fail(err error) error {
	s.failure = cmp.Or(s.failure, err)
	return s.failure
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

// selectorOf gives patterns up once the query has ended, since a long one can take minutes over one block's values.
func (s *snapshot) selectorOf(matchers []*labels.Matcher, least, greatest int64) series.Selector {
	selector := selectorOf(matchers, least, greatest)
	for i, m := range matchers {
		if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
			selector.Matchers[i].Matches = func(value string) bool { return s.fail(context.Cause(s.ctx)) == nil && m.Matches(value) }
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
	return set
}

// find reads the blocks, and sets selection and all.
func (s *seriesSet) find(selector series.Selector, matchers []*labels.Matcher, withSamples bool) (err error) {
	key, known := s.recall(matchers)
	var builder labels.ScratchBuilder
	var order seriesOrder
	var unknown []labels.Labels
	s.selection, err = s.reader.Select(s.ctx, selector, withSamples, &known.index, func(found []series.Label) int {
		builder.Reset()
		for _, l := range found {
			builder.Add(l.Name, l.Value)
		}
		unknown = append(unknown, builder.Labels())
		order.add(found)
		return s.bytesOf(unknown[len(unknown)-1])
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
	recalledBytes := 0
	for _, one := range s.all {
		if one.number < len(known.labels) {
			recalledBytes += s.bytesOf(one.labels)
		}
	}
	if err := s.reader.Charge(int64(recalledBytes)); err != nil {
		return err
	}
	s.recalled += int64(len(s.all) - len(unknown))
	if s.known != nil && known.isOutdated(len(s.all), len(unknown)) {
		learned, bytes := learn(s.all, s.selection)
		s.known.Put(key, learned, bytes+len(key.selector))
	}
	return nil
}

// bytesOf is the memory that the engine takes for a series.
func (s *seriesSet) bytesOf(l labels.Labels) int {
	labelCopies := 2 + int(s.cost.labelGrowth/freeLabelGrowth)
	return bytesPerSeries + labelCopies*int(l.ByteSize()) + int(s.cost.labelBytes) + int(s.steps)*bytesPerPoint
}

func (q *querier) LabelValues(_ context.Context, name string, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	values, err := q.reader.Labels(q.ctx, q.selectorOf(matchers, q.least, q.greatest), name)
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

// Iterator decodes the series into the memory of the one before. It is also where the engine takes turns at the processor.
func (s *oneSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	const turnCostOfSeries = 16
	it, isOurs := reuse.(*iterator)
	if !isOurs {
		it = new(iterator)
	}
	q := s.set.snapshot
	it.at, it.err = -1, s.set.selection.Decode(s.number, &it.Samples)
	if bytes := int64(bytesPerPoint * cap(it.Times)); bytes > q.decodedBytes && it.err == nil {
		q.decodedBytes, it.err = bytes, q.reader.Charge(bytes-q.decodedBytes)
	}
	work := int64(it.Len()) * s.set.overlap
	if work > maxSeriesWork {
		it.err = errSeriesWork
	}
	q.unyielded += work + turnCostOfSeries + s.set.steps
	if q.unyielded >= samplesPerTurn && it.err == nil {
		q.unyielded, it.err = 0, q.reader.Yield(q.ctx)
	}
	if it.err != nil {
		it.Truncate(0)
		it.err = q.fail(it.err)
	}
	return it
}

type iterator struct {
	block.Samples
	at  int
	err error
}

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
