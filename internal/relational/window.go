package relational

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// windowFunction is a window function that is not an aggregate.
type windowFunction struct {
	minArgs, maxArgs int
	// count says that it gives ranks. If it takes a value, it gives values of that type instead.
	count, takesValue bool
	// at returns the result for row i of the partition, which is the current row.
	at func(w *partition, c *windowCall, i int) value.Value
}

var windowFunctions = map[string]*windowFunction{
	"row_number": {count: true, at: func(_ *partition, _ *windowCall, i int) value.Value { return value.Int(int64(i + 1)) }},
	"rank":       {count: true, at: func(w *partition, _ *windowCall, i int) value.Value { return value.Int(int64(w.firstPeer(i) + 1)) }},
	"dense_rank": {count: true, at: func(w *partition, _ *windowCall, i int) value.Value { return value.Int(int64(w.groupOf[i] + 1)) }},
	"percent_rank": {at: func(w *partition, _ *windowCall, i int) value.Value {
		return value.Float(float64(w.firstPeer(i)) / float64(max(len(w.rows)-1, 1)))
	}},
	"cume_dist": {at: func(w *partition, _ *windowCall, i int) value.Value {
		return value.Float(float64(w.endOfPeers(i)) / float64(len(w.rows)))
	}},
	"ntile":       {minArgs: 1, maxArgs: 1, count: true, at: ntile},
	"lag":         {minArgs: 1, maxArgs: 3, takesValue: true, at: shifted(-1)},
	"lead":        {minArgs: 1, maxArgs: 3, takesValue: true, at: shifted(1)},
	"first_value": {minArgs: 1, maxArgs: 1, takesValue: true, at: nthValue},
	"nth_value":   {minArgs: 2, maxArgs: 2, takesValue: true, at: nthValue},
	"last_value":  {minArgs: 1, maxArgs: 1, takesValue: true, at: lastValue},
}

func (c clause) windowCall(call *pg.FuncCall) *pg.Node {
	name := parse.LastName(call.Funcname)
	if !c.windows {
		refuse("window functions such as %s are not allowed in %s", name, c.name)
	}
	inside, s := c, c.selection
	inside.name, inside.windows = "a window function", false
	call = mapChildren(callNode(&pg.FuncCall{Funcname: call.Funcname, Args: call.Args, AggOrder: call.AggOrder, AggFilter: call.AggFilter,
		AggStar: call.AggStar, AggDistinct: call.AggDistinct, AggWithinGroup: call.AggWithinGroup, Over: s.window(call.Over)}), inside.expr).GetFuncCall()
	for _, key := range call.Over.PartitionClause {
		check(c.compiler.NoteKey(key))
	}
	if (name == "lag" || name == "lead") && len(call.Args) == 3 {
		choices := c.alike([]*pg.Node{call.Args[0], call.Args[2]})
		call.Args[0], call.Args[2] = choices[0], choices[1]
	}
	for _, offset := range []*pg.Node{call.Over.StartOffset, call.Over.EndOffset} {
		if c.reads(offset).overlaps(c.produces(s.q.from).union(setOf(s.q.aggregates...))) {
			refuse("a frame's offset must be the same for every row")
		}
		if call.Over.FrameOptions&frameRange == 0 {
			c.infer(offset, value.TypeNumber)
		}
	}
	f := windowFunctions[name]
	switch {
	case f == nil && !bind.IsAggregate(name):
		refuse("%s is neither a window function nor an aggregate, so it takes no OVER", name)
	case f == nil:
		return s.intern(&s.q.windows, callNode(call), func() *variable { return c.variableLike(name, withoutWindow(call)) })
	case len(call.Args) < f.minArgs || len(call.Args) > f.maxArgs:
		refuse("%s can't take %d arguments", name, len(call.Args))
	case call.AggStar || call.AggDistinct || call.AggFilter != nil || call.AggOrder != nil:
		refuse("%s is not an aggregate, so it takes no *, DISTINCT, ORDER BY or FILTER", name)
	}
	return s.intern(&s.q.windows, callNode(call), func() *variable { return c.windowVariable(name, f, call) })
}

func (b *binder) windowVariable(name string, f *windowFunction, call *pg.FuncCall) *variable {
	if f.maxArgs > 0 {
		call.Args = slices.Clone(call.Args)
		if i := min(1, f.maxArgs-1); i < len(call.Args) && (i == 1 || !f.takesValue) {
			call.Args[i] = castNode(call.Args[i], "int8")
			b.typed(call.Args[i])
		}
	}
	switch {
	case f.count:
		return b.countVariable(name)
	case !f.takesValue:
		return b.newVariable(name, b.ofType("float8"))
	case len(call.Args) == 3:
		choices := b.alike([]*pg.Node{call.Args[0], call.Args[2]})
		call.Args[0], call.Args[2] = choices[0], choices[1]
		return b.variableLike(name, choices...)
	}
	return b.variableLike(name, call.Args[0])
}

func withoutWindow(call *pg.FuncCall) *pg.Node {
	return callNode(&pg.FuncCall{Funcname: call.Funcname, Args: call.Args, AggOrder: call.AggOrder, AggFilter: call.AggFilter,
		AggStar: call.AggStar, AggDistinct: call.AggDistinct, AggWithinGroup: call.AggWithinGroup})
}

// window returns what follows OVER, with any name replaced by what WINDOW gives it.
func (s *selection) window(over *pg.WindowDef) *pg.WindowDef {
	definitions := s.tree.WindowClause
	find := func(name string) *pg.WindowDef {
		i := slices.IndexFunc(definitions, func(n *pg.Node) bool { return n.GetWindowDef().Name == name })
		if i < 0 {
			refuse("there is no window %q", s.identifier(name))
		}
		found := definitions[i].GetWindowDef()
		definitions = definitions[:i] // A definition may build only on earlier ones.
		return found
	}
	if over.Name != "" {
		over = find(over.Name)
	}
	w := &pg.WindowDef{PartitionClause: over.PartitionClause, OrderClause: over.OrderClause,
		FrameOptions: over.FrameOptions, StartOffset: over.StartOffset, EndOffset: over.EndOffset}
	for name := over.Refname; name != ""; {
		base := find(name)
		if w.PartitionClause != nil || w.OrderClause != nil && base.OrderClause != nil || base.FrameOptions&frameGiven != 0 {
			refuse("a window that builds on %q may only add an ORDER BY, if that has none, and a frame, if that has none", s.identifier(name))
		}
		w.PartitionClause, w.OrderClause, name = base.PartitionClause, slices.Concat(w.OrderClause, base.OrderClause), base.Refname
	}
	return w
}

// windowCall is a window function or an aggregate, ready to run.
type windowCall struct {
	out   *variable
	frame frame

	function  *windowFunction
	args      []*expression
	aggregate *aggregateCall
}

// windows plans window calls, with one sort for each way of partitioning and ordering.
func (p *planner) windows(input *operator, calls []*variable, keep varSet) *operator {
	sortText := func(v *variable) string {
		over := v.def.GetFuncCall().Over
		return p.canonical(pg.MakeListNode(over.PartitionClause)) + p.canonical(pg.MakeListNode(over.OrderClause))
	}
	for len(calls) > 0 {
		var same, others []*variable
		text := sortText(calls[0])
		for _, v := range calls {
			if sortText(v) == text {
				same = append(same, v)
			} else {
				others = append(others, v)
			}
		}
		input, keep, calls = p.window(input, same, keep), keep.union(setOf(same...)), others
	}
	return input
}

// windowKeys returns new variables for a window's PARTITION BY and ORDER BY.
func (p *planner) windowKeys(over *pg.WindowDef) (keys []sortKey) {
	for _, node := range slices.Concat(over.PartitionClause, over.OrderClause) {
		key := sortKey{groups: true}
		if by := node.GetSortBy(); by != nil {
			node, key = by.Node, sortKey{direction: orderOf(by)}
		}
		key.of = p.define(p.describe(node), node)
		keys = append(keys, key)
	}
	return keys
}

func (p *planner) window(input *operator, vars []*variable, keep varSet) *operator {
	over := vars[0].def.GetFuncCall().Over
	keys := p.windowKeys(over)
	var keyVars []*variable
	for _, key := range keys {
		keyVars = append(keyVars, key.of)
	}
	partitionBy, orderBy := keys[:len(over.PartitionClause)], keys[len(over.PartitionClause):]
	input, keep = p.compute(input, keyVars), keep.union(setOf(keyVars...))

	calls := make([]*windowCall, len(vars))
	for i, v := range vars {
		call := v.def.GetFuncCall()
		calls[i] = &windowCall{out: v, frame: p.compileFrame(call.Over, orderBy), function: windowFunctions[parse.LastName(call.Funcname)]}
		if calls[i].function != nil {
			calls[i].args = p.compileAll(call.Args)
		} else {
			calls[i].aggregate = p.compileAggregate(v, withoutWindow(call), true)
		}
	}
	label := func() string { return "Window: " + names(vars) + " over (" + describeOrder(keys) + ")" }
	lastRows := 0
	return p.operator(label, func(yield func(int64) bool) {
		rows := p.newBuffer(keep)
		defer rows.release()
		rows.expect(lastRows)
		for count := range input.rows {
			for range count {
				p.countRow()
				rows.add(1)
			}
		}
		lastRows = rows.len()
		rows.grow(rows.len() * rowOverhead) // for the partition's lists
		order, differ := rows.order(keys), rows.comparer(partitionBy)
		for len(order) > 0 {
			end := 1
			for end < len(order) && differ(order[0], order[end]) == 0 {
				end++
			}
			rows.warnOfRanks(order[:end], orderBy)
			if !newPartition(rows, order[:end], orderBy).run(calls, yield) {
				return
			}
			order = order[end:]
		}
	}, input)
}

// partition is the rows of a window that have the same PARTITION BY, in order.
type partition struct {
	*execution
	buffer *buffer
	rows   []int // in the buffer
	// Peers are rows that ORDER BY ties. groupOf numbers each row's group of peers,
	// and groupStarts has each group's first row, and then the number of rows.
	groupOf, groupStarts []int
}

func newPartition(buffer *buffer, rows []int, orderBy []sortKey) *partition {
	w := &partition{execution: buffer.x, buffer: buffer, rows: rows, groupOf: make([]int, len(rows)), groupStarts: make([]int, 0, len(rows)+1)}
	compare := buffer.comparer(orderBy)
	for i := range rows {
		if i == 0 || compare(rows[i-1], rows[i]) != 0 {
			w.groupStarts = append(w.groupStarts, i)
		}
		w.groupOf[i] = len(w.groupStarts) - 1
	}
	w.groupStarts = append(w.groupStarts, len(rows))
	return w
}

func (w *partition) firstPeer(i int) int  { return w.groupStarts[w.groupOf[i]] }
func (w *partition) endOfPeers(i int) int { return w.groupStarts[w.groupOf[i]+1] }

// visit makes row i the current one.
func (w *partition) visit(i int) { w.buffer.restore(w.rows[i]) }

func (w *partition) run(calls []*windowCall, yield func(int64) bool) bool {
	aggregates, results := make([]frameAggregate, len(calls)), make([]value.Value, len(calls))
	for k, c := range calls {
		aggregates[k] = frameAggregate{call: c, memory: reservation{x: w.execution}}
		defer aggregates[k].memory.release()
	}
	for i := range w.rows {
		for k, c := range calls {
			w.yield()
			w.visit(i)
			if c.function != nil {
				results[k] = c.function.at(w, c, i)
			} else {
				results[k] = aggregates[k].at(w, i)
			}
		}
		w.visit(i)
		for k, c := range calls {
			w.registers[c.out.id] = results[k]
		}
		if !yield(1) {
			return false
		}
	}
	return true
}

// positive evaluates an argument that must be above zero. It returns zero for NULL.
func positive(e *expression, function string) int64 {
	v := e.eval()
	if !v.IsNull() && v.Int() <= 0 {
		refuse("the number given to %s must be greater than zero", function)
	}
	return v.Int()
}

func ntile(w *partition, c *windowCall, i int) value.Value {
	w.visit(0)
	buckets := positive(c.args[0], "ntile")
	if buckets == 0 {
		return value.Null
	}
	// The first few buckets have one row more than the others.
	size, larger := int64(len(w.rows))/buckets, int64(len(w.rows))%buckets
	if int64(i) < larger*(size+1) {
		return value.Int(int64(i)/(size+1) + 1)
	}
	return value.Int((int64(i)-larger)/size + 1)
}

// shifted makes lag or lead.
func shifted(sign int64) func(*partition, *windowCall, int) value.Value {
	return func(w *partition, c *windowCall, i int) value.Value {
		offset, rows := value.Int(1), int64(len(w.rows))
		if len(c.args) > 1 {
			offset = c.args[1].eval()
			if offset.IsNull() {
				return offset
			}
		}
		switch at := int64(i) + sign*min(max(offset.Int(), -rows), rows); {
		case at >= 0 && at < rows:
			w.visit(int(at))
			return c.args[0].eval()
		case len(c.args) == 3:
			return c.args[2].eval()
		}
		return value.Null
	}
}

// nthValue is also first_value.
func nthValue(w *partition, c *windowCall, i int) value.Value {
	n := int64(1)
	if len(c.args) > 1 {
		n = positive(c.args[1], "nth_value")
		if n == 0 {
			return value.Null
		}
	}
	for _, s := range c.frame.spans(w, i) {
		if n <= int64(s.len()) {
			w.visit(s.start + int(n) - 1)
			return c.args[0].eval()
		}
		n -= int64(s.len())
	}
	return value.Null
}

func lastValue(w *partition, c *windowCall, i int) value.Value {
	spans := c.frame.spans(w, i)
	for _, s := range slices.Backward(spans[:]) {
		if s.len() > 0 {
			w.visit(s.end - 1)
			return c.args[0].eval()
		}
	}
	return value.Null
}
