package summary

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file chooses tables by trying them on a sample of the events. It knows no field by its name.

const (
	// A field is few-valued up to fewValues, and may be a key of a learned table up to someValues.
	fewValues, someValues = 64, 1024
	// The base has the few-valued fields that most events have, while its classes stay within baseClasses.
	baseClasses, mostBaseKeys = 1536, 8
	// mostCandidates bounds the fields whose values are counted.
	mostCandidates = 48

	// The learned tables measure so many fields of numbers, of which the first get histograms too.
	measuredFields, rankedFields = 3, 2
	// So many further fields get a table beside the base: for all events, and for only those that have the field.
	wholeSides, sparseSides = 2, 3
	// learnedCost is the Cost that the learned tables may have. It leaves room for those that queries ask for.
	learnedCost = 250
)

// A sampler tries tables on a block.
type sampler struct {
	ctx    context.Context
	sample engine.Block
	err    error
	// classes is by the encoding of a spec without measures.
	classes map[string]int64
	scratch packScratch
}

func newSampler(ctx context.Context, sample engine.Block) *sampler {
	sample.Columns = &keptColumns{sample.Columns, map[int]*block.Column{}}
	return &sampler{ctx: ctx, sample: sample, classes: map[string]int64{}}
}

// keptColumns decodes each column once.
type keptColumns struct {
	engine.Columns
	kept map[int]*block.Column
}

func (k *keptColumns) Column(i int) (c *block.Column, err error) {
	if k.kept[i] == nil {
		k.kept[i], err = k.Columns.Column(i)
	}
	return k.kept[i], err
}

// measure gives each table its size.
func (l *sampler) measure(set Set) {
	for i, table := range l.count(set) {
		if l.err == nil && !table.IsGivenUp() {
			l.scratch.sections, l.err = (&Table{States: make([]Section, len(table.Measures))}).pack(&l.scratch, l.scratch.sections[:0], table)
			set[i].size.bytes = int64(len(l.scratch.sections))
		}
	}
}

// count makes the tables in one pass, and gives each its size but for the bytes. One with too many classes to be worth making is taken to have one for each event.
func (l *sampler) count(set Set) []*engine.Table {
	orders, err := tabulationsOf(set)
	l.err = cmp.Or(l.err, err)
	if l.err != nil {
		return nil
	}
	most := int(mostClassesOf(int64(l.sample.Header.Rows)))
	for i := range orders {
		orders[i].MaxClasses = 2 * most
	}
	t := engine.NewTabulator(append(orders, engine.Tabulation{MaxClasses: 1}))
	t.MaxBytes = mostMeasureBytes
	for i := range set {
		if set[i].Only == "" && slices.ContainsFunc(set[i].Keys, func(k engine.ClassKey) bool { return k.Detail == engine.Values && l.stringsOf(k.Field) > most }) {
			t.Tables[i].GiveUp()
		}
	}
	l.err = t.Scan(l.ctx, l.sample, sql.AllTime, t.Tables)
	var events int64
	for _, n := range t.Tables[len(set)].Events() {
		events += int64(n)
	}
	for i, table := range t.Tables[:len(set)] {
		z := size{events: events}
		for _, n := range table.Events() {
			z.taken, z.classes = z.taken+int64(n), z.classes+1
			if n == 1 {
				z.single++
			}
		}
		if table.IsGivenUp() {
			z = size{events, events, events, events, events}
		}
		set[i].size = z
	}
	return t.Tables[:len(set)]
}

// stringsOf returns about how many different ones a field has, by the sample's header.
func (l *sampler) stringsOf(field string) (n int) {
	for i, end := l.sample.Header.Find(field); i < end; i++ {
		n += l.sample.Header.Info(i).Entries
	}
	return n
}

// classesOf counts a table's.
func (l *sampler) classesOf(keys Keys, only string) int64 {
	set := Set{{Keys: keys, Only: only}}
	name := set.Encode()
	if _, known := l.classes[name]; !known {
		l.count(set)
		l.classes[name] = set[0].size.classes
	}
	return l.classes[name]
}

// A profile is what the sample shows of one field.
type profile struct {
	name string
	// share is that of the events which have it.
	share float64
	// values is their number, or at least someValues+1. It is a bound until they have been counted.
	values                     int
	numbers, floats, onlyTexts bool
}

func (p profile) key() engine.ClassKey { return engine.ClassKey{Field: p.name, Detail: engine.Values} }

// isCommon reports whether most events have the field.
func (p profile) isCommon() bool { return p.share >= 0.6 }

// profiles returns the fields that one event in a hundred has, the commonest first.
func (l *sampler) profiles() (all []profile) {
	h := l.sample.Header
	for i := block.TimeColumn + 1; i < h.NumColumns(); {
		p := profile{name: h.Info(i).Name, numbers: true, onlyTexts: true}
		for _, end := h.Find(p.name); i < end; i++ {
			info := h.Info(i)
			p.share += float64(info.Count) / float64(h.Rows)
			p.numbers = p.numbers && (info.Kind == block.Int || info.Kind == block.Float)
			p.floats, p.onlyTexts = p.floats || info.Kind == block.Float, p.onlyTexts && info.Kind == block.String
			switch info.Kind {
			case block.String:
				p.values += info.Entries
			case block.Float:
				p.values += someValues + 1
			default:
				p.values += int(min(uint64(info.MaxInt-info.MinInt), someValues)) + 1
			}
		}
		if p.share >= 0.01 {
			all = append(all, p)
		}
	}
	slices.SortStableFunc(all, func(a, b profile) int { return cmp.Compare(b.share, a.share) })
	return all
}

// countValues settles the values of the first few fields of integers, which such codes as statuses have far fewer of than their range.
func (l *sampler) countValues(fields []profile) {
	var set Set
	var counted []*profile
	for i := range fields {
		if p := &fields[i]; p.numbers && !p.floats && p.values <= someValues && len(set) < mostCandidates {
			set, counted = append(set, Spec{Keys: Keys{p.key()}}), append(counted, p)
		}
	}
	l.count(set)
	for i, p := range counted {
		p.values = int(set[i].size.classes)
	}
}

// base returns the keys that most dashboards filter and group by. Fields go together in ways that no header tells, so each is tried.
func (l *sampler) base(fields []profile) (base Keys) {
	fields = slices.DeleteFunc(slices.Clone(fields), func(p profile) bool { return !p.isCommon() || p.values > fewValues })
	// A field with one value costs nothing as a key, and gains nothing but for a filter on it.
	rank := func(p profile) int { return cmp.Or(p.values-1, fewValues) }
	slices.SortStableFunc(fields, func(a, b profile) int { return cmp.Compare(rank(a), rank(b)) })
	for _, p := range fields[:min(len(fields), mostCandidates/2)] {
		if more := base.with(p.key()); len(more) <= mostBaseKeys && l.classesOf(more, "") <= baseClasses {
			base = more
		}
	}
	return base
}

// Learn returns the tables that dashboards over events like the sample's are likely to use, the likeliest first. With hurry they may cost anything.
func Learn(ctx context.Context, sample engine.Block, hurry bool) (Set, error) {
	l := newSampler(ctx, sample)
	fields := l.profiles()
	l.countValues(fields)
	base := l.base(fields)
	fields = slices.DeleteFunc(fields, func(p profile) bool { _, inBase := base.find(p.name); return inBase })
	pick := func(most int, suits func(profile) bool, worth func(profile) float64) []profile {
		picked := slices.DeleteFunc(slices.Clone(fields), func(p profile) bool { return !suits(p) })
		slices.SortStableFunc(picked, func(a, b profile) int { return cmp.Compare(worth(b), worth(a)) })
		return picked[:min(len(picked), most)]
	}
	measures := func(fields []profile, functions ...sql.AggFunc) (all []Measure) {
		for _, p := range fields {
			for _, f := range functions {
				all = append(all, Measure{Func: f, Field: p.name})
			}
		}
		return all
	}

	numbers := pick(measuredFields, func(p profile) bool { return p.numbers && p.share >= 0.3 && p.values > fewValues },
		func(p profile) float64 { return p.share + oneIf(p.floats)/10 })
	plain := measures(numbers, sql.AggSum, sql.AggMin, sql.AggMax)
	set := Set{{Keys: base, Measures: plain}}
	if len(numbers) > 0 {
		set = append(set, Spec{Keys: base, Measures: measures(numbers[:min(len(numbers), rankedFields)], sql.AggApproxPercentile)})
	}

	// A top N is mostly of a field with many values.
	sides := pick(wholeSides+sparseSides, func(p profile) bool {
		return !p.numbers && p.values <= someValues && (p.isCommon() || p.values > fewValues/4)
	},
		func(p profile) float64 { return math.Sqrt(p.share) * math.Log(float64(p.values)) })
	for _, p := range sides[:min(len(sides), wholeSides)] {
		set = append(set, Spec{Keys: base.with(p.key()), Measures: measures(numbers, sql.AggSum)})
	}

	// People count users and their like, which repeat, and not ids. Sketches are large, so each key alone gets a small table too.
	repeats := func(p profile) bool {
		return p.onlyTexts && p.share >= 0.3 && p.values > someValues && float64(p.values) < 0.7*p.share*float64(sample.Header.Rows)
	}
	if counted := measures(pick(1, repeats, func(p profile) float64 { return p.share }), sql.AggApproxCountDistinct); counted != nil {
		for _, k := range base {
			set = append(set, Spec{Keys: Keys{k}, Measures: counted})
		}
		if hurry {
			set = append(set, Spec{Keys: base, Measures: counted})
		}
	}
	// Extremes are dear in a table with few events to a class, so they wait for a wish.
	for _, p := range sides[min(len(sides), wholeSides):] {
		if !p.isCommon() {
			set = append(set, Spec{Keys: base.with(p.key()), Only: p.name, Measures: measures(numbers, sql.AggSum)})
		}
	}

	for i := range set {
		set[i].Measures = slices.Clone(set[i].Measures)
		set[i].tidy()
	}
	l.measure(set)
	var kept Set
	for _, s := range set {
		if more := append(kept, s); hurry || more.Cost() <= learnedCost {
			kept = more
		}
	}
	return kept, l.err
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// Fit returns few tables that serve all of some wishes. Each is as general as it can be made at little cost, so that it serves the next wish too.
func Fit(ctx context.Context, wishes Set, sample engine.Block) (Set, error) {
	l := newSampler(ctx, sample)
	fields := l.profiles()
	l.countValues(fields)
	widened := sql.Map(wishes, func(wish Spec) Spec { return l.widen(wish, fields) })
	// The largest go first, since smaller ones often add nothing to them.
	slices.SortStableFunc(widened, func(a, b Spec) int { return cmp.Compare(len(b.Keys), len(a.Keys)) })
	var set Set
	for _, wish := range widened {
		best, leastGrowth := -1, math.Inf(1)
		for i := range set {
			if growth, pays := l.unites(&set[i], &wish); pays && growth < leastGrowth {
				best, leastGrowth = i, growth
			}
		}
		if best < 0 {
			set = append(set, wish)
		} else {
			set[best] = set[best].union(&wish)
		}
	}
	l.measure(set)
	return set, l.err
}

// widen gives a wish all values of its few-valued fields, and all events unless it needs few of them. A threshold is likely to be
// used beside other fields too, so a table with one also gets the base's keys.
func (l *sampler) widen(wish Spec, fields []profile) Spec {
	wish.Measures = slices.Clone(wish.Measures)
	for _, p := range fields {
		if _, isKey := wish.Keys.find(p.name); isKey && p.values <= fewValues {
			wish.Keys = wish.Keys.with(p.key())
		}
		if p.name == wish.Only && p.share > 0.5 {
			wish.Only = ""
		}
	}
	if wish.HasCuts() && !slices.ContainsFunc(wish.Measures, Measure.isSketch) {
		if more := wish.Keys.with(l.base(fields)...); len(more) <= maxKeys && l.classesOf(more, wish.Only) <= fewClasses {
			wish.Keys = more
		}
	}
	wish.tidy()
	return wish
}

// unites reports whether one table for two is about as small as they are, and how many classes it has more than the larger.
func (l *sampler) unites(a, b *Spec) (growth float64, pays bool) {
	u := a.union(b)
	if !u.fitsLimits() || a.Only != b.Only {
		return 0, false
	}
	classes := func(s *Spec) float64 { return float64(l.classesOf(s.Keys, s.Only)) }
	smaller, larger := min(classes(a), classes(b)), max(classes(a), classes(b))
	// Each of the smaller table's queries reads the whole of the new one, and each of its measures grows to that size.
	// Nor may a table that is worth making be lost in one that is not.
	most := min(max(8*smaller, fewClasses/2), float64(mostClassesOf(int64(l.sample.Header.Rows))))
	for _, s := range []*Spec{a, b} {
		if slices.ContainsFunc(s.Measures, Measure.isSketch) {
			most = min(most, 2*classes(s))
		}
	}
	if larger > most {
		return 0, false
	}
	return classes(&u) - larger, classes(&u) <= min(most, max(1.5*(smaller+larger), fewClasses/2))
}
