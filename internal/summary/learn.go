package summary

import (
	"cmp"
	"context"
	"math"
	"math/big"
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
	// Up to mostSides further fields are keys beside the base's, in so many tables.
	mostSides, sideTables = 12, 2
	// The learned tables may take learnedCost nanoseconds an event in summaries of busyEvents. So the size of the sample does not decide which there are.
	learnedCost, busyEvents = 280, 1 << 22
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
	// Percentiles are mostly of durations, which have fractions if anything does.
	ranked := slices.DeleteFunc(slices.Clone(numbers), func(p profile) bool { return numbers[0].floats && !p.floats })
	if len(ranked) > 0 {
		set = append(set, Spec{Keys: base, Measures: measures(ranked[:min(len(ranked), rankedFields)], sql.AggApproxPercentile)})
	}

	// A top N is mostly of a field with many values. Extremes are dear in a table with few events to a class, so they wait for a wish.
	sides := pick(mostSides, func(p profile) bool {
		return !p.numbers && p.values <= someValues && (p.isCommon() || p.share >= 0.05 && p.values > fewValues/4)
	}, profile.worthAsSide)
	for range sideTables {
		if together := l.exclusive(sides, maxKeys-len(base)); len(together) > 0 {
			for _, some := range [][]profile{together, together[:1]} { // The second is for when the first is too dear.
				set = append(set, Spec{Keys: base.with(sql.Map(some, profile.key)...), Measures: measures(numbers, sql.AggSum)})
			}
			sides = slices.DeleteFunc(sides, func(p profile) bool { return slices.Contains(together, p) })
		}
	}

	// People count users and their like, which repeat, and not ids. Sketches are large, so the base's keys get small tables, those with most values first.
	repeats := func(p profile) bool {
		return p.onlyTexts && p.share >= 0.3 && p.values > someValues && float64(p.values) < 0.7*p.share*float64(sample.Header.Rows)
	}
	if counted := measures(pick(1, repeats, func(p profile) float64 { return p.share }), sql.AggApproxCountDistinct); counted != nil {
		byValues := slices.Clone(base)
		slices.SortStableFunc(byValues, func(a, b engine.ClassKey) int { return cmp.Compare(l.classesOf(Keys{b}, ""), l.classesOf(Keys{a}, "")) })
		for _, keys := range l.dependent(byValues) {
			set = append(set, Spec{Keys: keys, Measures: counted})
		}
		if hurry {
			set = append(set, Spec{Keys: base, Measures: counted})
		}
	}

	set = slices.CompactFunc(set, func(a, b Spec) bool { return a.covers(&b) && b.covers(&a) })
	for i := range set {
		set[i].Measures = slices.Clone(set[i].Measures)
		set[i].tidy()
	}
	l.measure(set)
	var kept Set
	for _, s := range set {
		if more := append(kept, s); !kept.Serves(Set{s}) && (hurry || more.costOver(busyEvents) <= learnedCost) {
			kept = more
		}
	}
	return kept, l.err
}

// Relearn is Learn for events that have changed so much since a set was learned that it is of little use. Otherwise it returns nil. A new set is
// made for all history, so a field that has only been added does not count: wishes see to those.
func Relearn(ctx context.Context, learned Set, sample engine.Block, hurry bool) (Set, error) {
	const mostGrowth = 8
	l := newSampler(ctx, sample)
	fields := l.profiles()
	l.countValues(fields)
	isGone := func(name string) bool {
		return !slices.ContainsFunc(fields, func(p profile) bool { return p.name == name })
	}
	switch {
	case len(learned) == 0, slices.ContainsFunc(learned[:1].Fields(), isGone):
	case l.classesOf(learned[0].Keys, "") > mostGrowth*baseClasses:
	case len(l.base(fields)) > 2*len(learned[0].Keys):
	default:
		return nil, l.err
	}
	set, err := Learn(ctx, sample, hurry)
	if learned.Serves(set) {
		return nil, err
	}
	return set, err
}

func (p profile) worthAsSide() float64 { return p.share * math.Log(float64(p.values)) }

// exclusive returns the first of some fields and up to so many in all, of which no event has two, that are worth most. One table has those
// for about the classes and the work of one common field.
func (l *sampler) exclusive(fields []profile, most int) (best []profile) {
	rows := sql.Map(fields, func(p profile) *big.Int { return l.rowsWith(p.name) })
	var bestWorth float64
	var extend func(chosen []profile, taken *big.Int, worth float64, from int)
	extend = func(chosen []profile, taken *big.Int, worth float64, from int) {
		if worth > bestWorth {
			best, bestWorth = slices.Clone(chosen), worth
		}
		for i := from; i < len(fields) && len(chosen) < most && (i == 0 || len(chosen) > 0); i++ {
			if new(big.Int).And(taken, rows[i]).Sign() == 0 {
				extend(append(chosen, fields[i]), new(big.Int).Or(taken, rows[i]), worth+fields[i].worthAsSide(), i+1)
			}
		}
	}
	extend(nil, new(big.Int), 0, 0)
	return best
}

// rowsWith has a bit for each of the sample's rows that has a field.
func (l *sampler) rowsWith(field string) *big.Int {
	rows := new(big.Int)
	for i, end := l.sample.Header.Find(field); i < end && l.err == nil; i++ {
		var c *block.Column
		c, l.err = l.sample.Columns.Column(i)
		for row := l.sample.Header.Rows - 1; row >= 0 && l.err == nil; row-- {
			if _, has := c.Index(row); has {
				rows.SetBit(rows, row, 1)
			}
		}
	}
	return rows
}

// dependent puts keys together of which one follows from the other, so that their table has no more classes than that of the first.
func (l *sampler) dependent(keys []engine.ClassKey) (groups []Keys) {
	for _, k := range keys {
		at := slices.IndexFunc(groups, func(group Keys) bool { return l.classesOf(group.with(k), "") <= l.classesOf(group, "") })
		if at < 0 {
			groups = append(groups, Keys{k})
		} else {
			groups[at] = groups[at].with(k)
		}
	}
	return groups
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
	if wish.HasCuts() && !wish.hasSketch() {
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
	if !u.fitsLimits() || a.Only != b.Only || (a.Width == 0) != (b.Width == 0) {
		return 0, false
	}
	classes := func(s *Spec) float64 { return float64(l.classesOf(s.Keys, s.Only)) }
	smaller, larger := min(classes(a), classes(b)), max(classes(a), classes(b))
	// Each of the smaller table's queries reads the whole of the new one, and each of its measures grows to that size.
	// Nor may a table that is worth making be lost in one that is not.
	most := min(max(8*smaller, fewClasses/2), float64(mostClassesOf(int64(l.sample.Header.Rows))))
	for _, s := range []*Spec{a, b} {
		if s.hasSketch() {
			most = min(most, 2*classes(s))
		}
	}
	if a.Width != 0 { // Each cell has those classes, and the table is of no use once it is too large for such cells.
		most = min(most, max(1.5*smaller, fewClasses/8))
	}
	if a.hasSketch() != b.hasSketch() { // Sketches are what makes a table too large to keep.
		most = min(most, fewClasses/8)
	}
	if larger > most {
		return 0, false
	}
	return classes(&u) - larger, classes(&u) <= min(most, max(1.5*(smaller+larger), fewClasses/2))
}
