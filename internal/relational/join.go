package relational

import (
	"cmp"
	"slices"
	"sort"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// join looks each row of its left side up in an index of its right side.
type join struct {
	*execution
	joinStep
	index     *index
	passes    func() bool // the conditions that the index does not test
	rightVars varSet
}

func (j *join) describe(p *planner) string {
	label := "Join"
	switch {
	case j.keepRight:
		label = "Full join"
	case j.keepLeft:
		label = "Left join"
	}
	switch {
	case j.index.inner != nil:
		label += " by hash"
	case j.index.sortedBy != nil:
		label += " by range"
	default:
		label += " of every pair"
	}
	if j.on != nil {
		label += ": " + p.describeAll(j.on, " AND ")
	}
	return label
}

func (j *join) rows(yield func(int64) bool) {
	var matched []bool // by right row
	if j.keepRight {
		j.index.prepare()
		matched = make([]bool, j.index.rows.len())
	}
	for count := range j.left.rows {
		found := false
		for _, i := range j.index.lookup() {
			j.countRow()
			rightCount := j.index.rows.restore(i)
			if !j.passes() {
				continue
			}
			found = true
			if j.keepRight {
				matched[i] = true
			}
			if !yield(times(count, rightCount)) {
				return
			}
		}
		if !found && j.keepLeft {
			j.setNull(j.rightVars)
			if !yield(count) {
				return
			}
		}
	}
	for i, isMatched := range matched {
		if isMatched {
			continue
		}
		j.setNull(j.leftVars)
		if !yield(j.index.rows.restore(i)) {
			return
		}
	}
}

func (x *execution) setNull(vars varSet) {
	x.countRow()
	for id := range vars.ids() {
		x.work(1)
		x.registers[id] = value.Null
	}
}

// typeSet has a bit for each value.Type. That of TypeAny stands for NULL.
type typeSet uint8

func typeOf(v value.Value) typeSet { return 1 << v.Type() }

const nullType typeSet = 1 << value.TypeAny

// index holds a source's rows in a hash table by the equalities of a join, and
// sorts each bucket by one expression that the join's inequalities bound.
type index struct {
	*execution
	input *operator
	// free are the outer variables that input reads. When they change it is run again.
	free     []*variable
	builtFor []byte
	built    bool

	inner, outer []*expression // the sides of the equalities
	sortedBy     *expression
	above, below []*expression // bounds on sortedBy, taken as inclusive
	collation    sql.Collation // of sortedBy beside its first bound
	keyForms     []sql.NumberForms
	mismatch     func() // warns that keys of different types were compared

	rows        *buffer
	keys        *keyTable
	buckets     [][]int
	keyTypes    []typeSet
	sortKeys    []value.Value // by row
	sortTypes   typeSet
	contents    sql.Content // of sortKeys
	inTextOrder bool        // The buckets are also sorted by text.
	key         []byte
}

func (p *planner) newIndex(input *operator, keep, free varSet, bounds []bound) *index {
	ix := &index{execution: p.execution, input: input, rows: p.newBuffer(keep), keys: p.newKeyTable()}
	p.forgetters = append(p.forgetters, func() {
		ix.rows.clear()
		ix.built, ix.keys, ix.buckets, ix.sortKeys, ix.key, ix.builtFor = false, p.newKeyTable(), nil, nil, nil, nil
	})
	for id := range free.ids() {
		ix.free = append(ix.free, p.variables[id])
	}
	var equalities []*pg.Node
	sortedBy := ""
	for _, b := range bounds {
		if b.op == "=" {
			ix.inner, ix.outer = append(ix.inner, p.compile(b.inner)), append(ix.outer, p.compile(b.outer))
			equalities = append(equalities, operatorNode("=", b.outer, b.inner))
			continue
		}
		limit := p.compile(b.outer)
		if sortedBy == "" {
			sortedBy, ix.sortedBy = p.canonical(b.inner), p.compile(b.inner)
			ix.collation = ix.collationBeside(limit)
		}
		switch {
		case p.canonical(b.inner) != sortedBy:
		case b.op[0] == '>':
			ix.above = append(ix.above, limit)
		default:
			ix.below = append(ix.below, limit)
		}
	}
	ix.mismatch = p.warnOfTypes(func() string { return p.describeAll(equalities, " AND ") })
	return ix
}

func (ix *index) collationBeside(bound *expression) sql.Collation {
	return min(ix.sortedBy.compiled.Collation(), bound.compiled.Collation())
}

// warnOfTypes returns a function that warns, once, of values that could not be compared.
func (p *planner) warnOfTypes(where func() string) func() {
	warned := false
	p.forgetters = append(p.forgetters, func() { warned = false })
	return func() {
		if !warned {
			warned = true
			p.warn(sql.WrongTypeWarning(where()))
		}
	}
}

// prepare builds the index, unless it is up to date.
func (ix *index) prepare() {
	ix.key = ix.exactKeyOf(ix.key, ix.free)
	if ix.built && slices.Equal(ix.key, ix.builtFor) {
		return
	}
	ix.built, ix.builtFor = true, append(ix.builtFor[:0], ix.key...)
	ix.rows.clear()
	ix.keys.release()
	ix.keys, ix.buckets, ix.keyTypes = ix.newKeyTable(), nil, make([]typeSet, len(ix.inner))
	ix.sortKeys, ix.sortTypes, ix.keyForms = nil, 0, make([]sql.NumberForms, len(ix.inner))
	for count := range ix.input.rows {
		ix.insert(count)
	}
	if ix.sortedBy == nil {
		return
	}
	ix.contents, ix.inTextOrder = 0, true
	for _, bucket := range ix.buckets {
		slices.SortFunc(bucket, func(i, j int) int {
			ix.work(rowWork + len(ix.sortKeys[i].Str())/8)
			if order := ix.collation.Order(ix.sortKeys[i], ix.sortKeys[j]); order != 0 {
				return order
			}
			return cmp.Or(value.Order(ix.sortKeys[i], ix.sortKeys[j]), i-j)
		})
		for i, row := range bucket {
			if v := ix.sortKeys[row]; v.Kind() == value.KindString {
				ix.work(rowWork + len(v.Str()))
				ix.contents |= sql.ContentOf(v)
				ix.inTextOrder = ix.inTextOrder && (i == 0 || ix.sortKeys[bucket[i-1]].Str() <= v.Str())
			}
		}
	}
}

func (ix *index) insert(count int64) {
	ix.countRow()
	row, matchable := ix.rows.len(), true
	ix.rows.add(count)
	ix.key = ix.key[:0]
	for i, e := range ix.inner {
		v := e.eval()
		ix.key, ix.keyTypes[i], matchable = ix.appendKey(ix.key, e.compiled, v), ix.keyTypes[i]|typeOf(v), matchable && !v.IsNull()
		ix.keyForms[i] = ix.keyForms[i].With(v)
	}
	if ix.sortedBy != nil {
		v := ix.sortedBy.eval()
		ix.rows.grow(v.Size() + valueOverhead)
		ix.sortKeys, ix.sortTypes, matchable = append(ix.sortKeys, v), ix.sortTypes|typeOf(v), matchable && !v.IsNull()
	}
	if !matchable {
		return
	}
	ix.work(len(ix.key))
	n, added := ix.keys.number(ix.key)
	if added {
		ix.rows.grow(rowOverhead)
		ix.buckets = append(ix.buckets, nil)
	}
	ix.buckets[n] = append(ix.buckets[n], row)
}

// lookup returns the rows that meet the equalities with the current outer row, and may meet the inequalities.
func (ix *index) lookup() []int {
	ix.prepare()
	ix.yield()
	ix.key = ix.key[:0]
	for i, e := range ix.outer {
		v := e.eval()
		if v.IsNull() {
			return nil
		}
		if ix.keyTypes[i]&^(typeOf(v)|nullType) != 0 {
			ix.mismatch()
			ix.warnings |= ix.keyForms[i].Against(sql.NumberForms{}.With(v))
		}
		ix.key = ix.appendKey(ix.key, e.compiled, v)
	}
	ix.work(len(ix.key))
	n, found := ix.keys.numbers[string(ix.key)]
	if !found {
		return nil
	}
	rows := ix.buckets[n]
	for _, e := range ix.above {
		if first, ok := ix.search(rows, e, 0); ok {
			rows = rows[first:]
		}
	}
	for _, e := range ix.below {
		if end, ok := ix.search(rows, e, 1); ok {
			rows = rows[:end]
		}
	}
	return rows
}

// search returns the first of rows whose order against limit is at least the
// given one. With mixed types it declines, so that the condition itself can warn.
func (ix *index) search(rows []int, bound *expression, least int) (int, bool) {
	limit := bound.eval()
	if ix.sortTypes&^nullType != typeOf(limit) || limit.Kind() == value.KindString && ix.collationBeside(bound) != ix.collation {
		return 0, false
	}
	by := func(collation sql.Collation) int {
		return sort.Search(len(rows), func(i int) bool {
			order, _ := collation.Compare(ix.sortKeys[rows[i]], limit)
			return order >= least
		})
	}
	// Keys that hold what limit does compare by content, and the others by text.
	switch content := sql.ContentOf(limit); {
	case limit.Kind() != value.KindString || ix.collation == sql.ByText || ix.contents == content:
		return by(ix.collation), true
	case !ix.inTextOrder:
		return 0, false
	case content == sql.PlainText || ix.contents&content == 0:
		return by(sql.ByText), true
	case least == 0:
		return min(by(sql.ByText), by(sql.ByContent)), true
	}
	return max(by(sql.ByText), by(sql.ByContent)), true
}

// keyFilter passes what a join's left side has of a key to the scan on its
// right side, which can then leave out rows that would match nothing.
type keyFilter struct {
	bound
	used bool // by a scan

	values *valueSet
}

func newKeyFilters(bounds []bound) (filters []*keyFilter) {
	for _, b := range bounds {
		filters = append(filters, &keyFilter{bound: b})
	}
	return filters
}

// gatherKeys reads all of a join's left side before it passes any of it on, and fills in the filters.
func (p *planner) gatherKeys(left *operator, keep varSet, filters []*keyFilter) *operator {
	filters = slices.DeleteFunc(filters, func(f *keyFilter) bool { return !f.used })
	if len(filters) == 0 {
		return left
	}
	keys := make([]*expression, len(filters))
	for i, f := range filters {
		keys[i] = p.compile(f.outer)
		p.forgetters = append(p.forgetters, func() { f.values = nil })
	}
	return p.operator(nil, func(yield func(int64) bool) {
		rows := p.newBuffer(keep)
		defer rows.release()
		for _, f := range filters {
			f.values = &valueSet{}
		}
		for count := range left.rows {
			rows.add(count)
			for i, f := range filters {
				f.values.add(keys[i].eval(), &rows.reservation)
			}
		}
		for i := range rows.len() {
			if !yield(rows.restore(i)) {
				return
			}
		}
	}, left)
}

// Limits on a list of values in a scan. Every node parses and plans the list.
const (
	maxListValues = 10_000
	maxListBytes  = 1 << 20
)

// valueSet gathers values for a scan's filter. Past the limits it keeps only their range and types.
type valueSet struct {
	members     map[value.Value]bool
	bytes       int
	tooMany     bool
	types       typeSet
	least, most value.Value
}

func (s *valueSet) add(v value.Value, memory *reservation) {
	s.types |= typeOf(v)
	if v.IsNull() {
		return
	}
	if s.least.IsNull() || value.Order(v, s.least) < 0 {
		s.least = v
	}
	if s.most.IsNull() || value.Order(v, s.most) > 0 {
		s.most = v
	}
	if s.tooMany || s.members[v] {
		return
	}
	if s.members == nil {
		s.members = map[value.Value]bool{}
	}
	memory.grow(v.Size() + mapEntryBytes)
	s.members[v], s.bytes = true, s.bytes+v.Size()
	s.tooMany = len(s.members) > maxListValues || s.bytes > maxListBytes
}
