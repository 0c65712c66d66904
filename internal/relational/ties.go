package relational

import (
	"hash/maphash"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// These keep rounding from deciding which rows are equal. ties.go in package sql has the rules.

// noteTies tells the compiler what a query groups and sorts by. It must come before the query's inputs are planned.
func (p *planner) noteTies(q *query) {
	p.needDistinct(slices.Concat(q.keys, q.distinctOn)...)
	if q.distinct {
		p.needDistinct(q.outputs()...)
	}
	for _, key := range q.order {
		p.needDistinct(key.of)
	}
	for _, v := range q.windows {
		over := v.def.GetFuncCall().Over
		for _, node := range slices.Concat(over.PartitionClause, over.OrderClause) {
			if by := node.GetSortBy(); by != nil {
				node = by.Node
			}
			p.compiler.NeedDistinct(p.typed(node))
		}
	}
}

func (p *planner) needDistinct(vars ...*variable) {
	for _, v := range vars {
		p.compiler.NeedDistinct(v.slot)
	}
}

// filling returns the expression that fills a variable, with a check if its values must not be mistaken for each other.
func (p *planner) filling(v *variable, node *pg.Node) *pg.Node {
	if p.compiler.MustBeDistinct(v.slot) {
		return functionNode(sql.DistinctFunction, node)
	}
	return node
}

// compileHashed is compile for one side of an equality that a hash table tests, which sees no near tie.
func (p *planner) compileHashed(node *pg.Node) *expression {
	if node.GetVar() == nil && p.typed(node).MayBeDecimal() {
		node = functionNode(sql.DistinctFunction, node)
	}
	return p.compile(node)
}

func (p *planner) fillings(vars []*variable, nodes []*pg.Node) []*pg.Node {
	nodes = slices.Clone(nodes)
	for i, v := range vars {
		nodes[i] = p.filling(v, nodes[i])
	}
	return nodes
}

// onlySaved returns a column of a scan that groups only to send equal rows once. Unless something
// above tells rows apart by it, the scan is told that it is rounded, and so will not check that it can.
func (w *scanWriter) onlySaved(node *pg.Node) *pg.Node {
	if v := w.variableOf(node); w.counted && v != nil && !v.partial && v.slot.MayBeDecimal() && !w.compiler.MustBeDistinct(v.slot) {
		return functionNode(sql.RoundedNumber, node, intNode(0))
	}
	return node
}

// numberRow is number for the variables' current values.
func (t *keyTable) numberRow(vars []*variable) (n int, added bool) {
	x := t.x
	isDoubtful := func(v *variable) bool {
		_, is := v.slot.DoubtfulKey(x.registers[v.id])
		return is
	}
	if slices.ContainsFunc(vars, isDoubtful) {
		t.key = t.key[:0]
		for _, v := range vars {
			sure, _ := v.slot.DoubtfulKey(x.registers[v.id])
			t.key = x.appendKey(t.key, v.slot, sure)
		}
		mayDiffer := func(v *variable) bool { return x.mayDiffer(v, x.registers[v.id]) }
		t.doubtful.add(string(t.key), !slices.ContainsFunc(vars, mayDiffer), &t.reservation)
	}
	t.key = x.keyOf(t.key, vars)
	return t.number(t.key)
}

// doubtfulKeys holds the keys with a number for which sql.Expr.DoubtfulKey holds.
type doubtfulKeys map[string]bool

// add refuses the statement if the key is there already, unless it surely stands for the same numbers.
func (d *doubtfulKeys) add(key string, isSure bool, memory *reservation) {
	if *d == nil {
		*d = doubtfulKeys{}
	}
	if !(*d)[key] {
		memory.grow(len(key) + mapEntryBytes)
		(*d)[key] = true
	} else if !isSure {
		check(sql.ErrDoubtfulTie)
	}
}

// A tie between doubtful numbers is sure if both came about in the same way: from one expression over equal operands, as
// ms - avg(ms) OVER () does for equal ms, or from one row of a scan that a join repeats. PostgreSQL then cuts them alike.

// doubtfulValue is the sure digits of one of a variable's values.
type doubtfulValue struct {
	of   *variable
	sure float64
}

// origin is how a doubtfulValue came about. It is zero if that is unknown, or was in several ways.
type origin struct {
	from  any    // an *expression or a *Table
	which uint64 // a hash of the operands, or the number of the row
}

var originSeed = maphash.MakeSeed()

func (p *planner) tracesOrigins(v *variable) bool {
	return v.slot.HasManyForms() && p.compiler.MustBeDistinct(v.slot)
}

// noteComputed records the origin of v's current value.
func (p *planner) noteComputed(v *variable, e *expression) {
	if e.compiled.Op == sql.OpSlot && e.compiled.Slot == v.id { // A column that is grouped by is its own key.
		return
	}
	var operands maphash.Hash
	operands.SetSeed(originSeed)
	for _, id := range e.compiled.Slots {
		if operand := p.variables[id]; !operand.hasOneValue() && p.mayDiffer(operand, p.registers[id]) {
			p.noteOrigin(v, p.registers[v.id], origin{})
			return
		}
		maphash.WriteComparable(&operands, p.registers[id])
	}
	p.noteOrigin(v, p.registers[v.id], origin{e, operands.Sum64()})
}

// hasOneValue reports whether v is an aggregate OVER (), or the value of a subquery that is not correlated.
func (v *variable) hasOneValue() bool {
	if call := v.def.GetFuncCall(); call.GetOver() != nil {
		over := call.Over
		return len(over.PartitionClause)+len(over.OrderClause) == 0 && over.FrameOptions&frameGiven == 0 && windowFunctions[lastName(call.Funcname)] == nil
	}
	return v.subquery != nil && len(v.subquery.params) == 0 && v.subquery.link != nil
}

func (x *execution) noteScanned(v *variable, table *Table, column int) {
	for i, row := range table.Rows {
		x.noteOrigin(v, row[column], origin{table, uint64(i)})
	}
}

func (x *execution) noteOrigin(v *variable, number value.Value, from origin) {
	x.yield()
	sure, isDoubtful := v.slot.SureDigits(number)
	if !isDoubtful {
		return
	}
	if x.origins == nil {
		x.origins = map[doubtfulValue]origin{}
	}
	key := doubtfulValue{v, sure.Float()}
	if earlier, isNoted := x.origins[key]; !isNoted {
		x.charge(mapEntryBytes)
	} else if earlier != from {
		from = origin{}
	}
	x.origins[key] = from
}

// mayDiffer reports whether PostgreSQL may have different numbers where v has had this one, or nearly.
func (x *execution) mayDiffer(v *variable, number value.Value) bool {
	sure, isDoubtful := v.slot.SureDigits(number)
	return isDoubtful && x.origins[doubtfulValue{v, sure.Float()}] == origin{}
}

// tieCheck returns a function for two rows that are neighbours in the order of the keys. It refuses the
// statement if the first key that could tell them apart is doubtful, and does not surely.
func (b *buffer) tieCheck(keys []sortKey) func(i, j int) {
	var checks []func(i, j int)
	for k, key := range keys {
		if !key.of.slot.MayBeDoubtful() {
			continue
		}
		valueIn, earlierKeys := b.column(key.of), b.comparer(keys[:k])
		checks = append(checks, func(i, j int) {
			b.x.yield()
			first, isDoubtful := key.of.slot.DoubtfulKey(valueIn(i))
			if second, _ := key.of.slot.DoubtfulKey(valueIn(j)); isDoubtful && first == second && b.x.mayDiffer(key.of, valueIn(i)) && earlierKeys(i, j) == 0 {
				check(sql.ErrDoubtfulTie)
			}
		})
	}
	return func(i, j int) {
		for _, check := range checks {
			check(i, j)
		}
	}
}

// withFilledArgument is filling for an aggregate whose argument a scan may compute.
func (p *planner) withFilledArgument(v *variable) *pg.Node {
	call := v.def.GetFuncCall()
	if len(call.GetArgs()) != 1 || !p.compiler.MustBeDistinct(v.slot) {
		return v.def
	}
	filled := withoutWindow(call)
	filled.GetFuncCall().Args = []*pg.Node{p.filling(v, call.Args[0])}
	return filled
}
