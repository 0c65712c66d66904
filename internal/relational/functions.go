package relational

import (
	"iter"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// setCall is a bound call of a set-returning function.
type setCall struct {
	name string
	args []*pg.Node
	vars []*variable
	// compile returns an iterator that sets vars to each row in turn. It is given
	// args as they are when the query is planned.
	compile func(p *planner, args []*pg.Node) iter.Seq[struct{}]
}

// setFunctions bind the set-returning functions, given their bound arguments.
var setFunctions map[string]func(b *binder, name string, args []*pg.Node) *setCall

func init() { // The functions refer back to the table, through the binder.
	setFunctions = map[string]func(*binder, string, []*pg.Node) *setCall{
		"generate_series": generateSeries, "generate_subscripts": generateSubscripts, "unnest": unnest, "regexp_matches": regexpMatches,
		"regexp_split_to_table": unnested("regexp_split_to_array"), "string_to_table": unnested("string_to_array"),
	}
	for _, prefix := range []string{"json", "jsonb"} {
		setFunctions[prefix+"_array_elements"], setFunctions[prefix+"_array_elements_text"] = jsonArrayElements, jsonArrayElements
		setFunctions[prefix+"_each"], setFunctions[prefix+"_each_text"], setFunctions[prefix+"_object_keys"] = jsonEach, jsonEach, jsonEach
	}
}

// setCalls binds a function in FROM or in the select list. One that returns a single value gives one row.
func (c clause) setCalls(node *pg.Node) []*setCall {
	call := node.GetFuncCall()
	name := parse.LastName(call.GetFuncname())
	bind := setFunctions[name]
	if bind == nil {
		return []*setCall{c.oneValue(name, c.expr(node))}
	}
	c.objects = objectOperands(node)
	args := c.exprs(call.Args)
	if strings.HasPrefix(name, "json") {
		args = []*pg.Node{c.jsonArgument(name, args)}
	}
	if name != "unnest" || len(args) < 2 {
		return []*setCall{bind(c.binder, name, args)}
	}
	var calls []*setCall
	for i := range args {
		calls = append(calls, bind(c.binder, name, args[i:i+1]))
	}
	return calls
}

func (b *binder) oneValue(name string, node *pg.Node) *setCall {
	v := b.variableLike(name, node)
	return &setCall{name, []*pg.Node{node}, []*variable{v}, func(p *planner, args []*pg.Node) iter.Seq[struct{}] {
		e := p.compile(args[0])
		return func(yield func(struct{}) bool) {
			p.registers[v.id] = e.eval()
			yield(struct{}{})
		}
	}}
}

func (p *planner) function(s *functionSource) *operator {
	sets, texts := make([]iter.Seq[struct{}], len(s.calls)), make([]string, len(s.calls))
	for i, call := range s.calls {
		sets[i] = call.compile(p, call.args)
	}
	rows := sets[0]
	if len(sets) > 1 {
		rows = p.sideBySide(s.calls, sets)
	}
	label := func() string {
		for i, call := range s.calls {
			texts[i] = p.describe(functionNode(call.name, call.args...))
		}
		return "Function: " + strings.Join(texts, ", ")
	}
	return p.operator(label, func(yield func(int64) bool) {
		var number int64
		for range rows {
			p.countRow()
			number++
			if s.ordinality != nil {
				p.registers[s.ordinality.id] = value.Int(number)
			}
			if !yield(1) {
				return
			}
		}
	})
}

// sideBySide pairs the rows of several functions off, until the longest ends.
func (x *execution) sideBySide(calls []*setCall, sets []iter.Seq[struct{}]) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		results, longest := make([]*buffer, len(calls)), 0
		for i, call := range calls {
			results[i] = x.newBuffer(setOf(call.vars...))
			defer results[i].release()
			for range sets[i] {
				x.countRow()
				results[i].add(1)
			}
			longest = max(longest, results[i].len())
		}
		for row := range longest {
			for i, result := range results {
				if row < result.len() {
					result.restore(row)
				} else {
					x.setNull(setOf(calls[i].vars...))
				}
			}
			if !yield(struct{}{}) {
				return
			}
		}
	}
}

// maxSeries is the most rows that one call of generate_series may give.
const maxSeries = 10_000_000

func generateSeries(b *binder, name string, args []*pg.Node) *setCall {
	if len(args) != 2 && len(args) != 3 {
		refuse("write generate_series(start, stop) or generate_series(start, stop, step)")
	}
	args = append(args[:len(args):len(args)], intNode(1))[:3]
	ofTimes := b.typed(args[0]).Type == value.TypeTime || b.typed(args[1]).Type == value.TypeTime || b.typed(args[2]).Type == value.TypeInterval
	types := []value.Type{value.TypeNumber, value.TypeNumber, value.TypeNumber}
	if ofTimes {
		types = []value.Type{value.TypeTime, value.TypeTime, value.TypeInterval}
	}
	for i := range 2 {
		if args[i].GetAConst().GetSval() != nil && b.typed(args[1-i]).Declared.Kind == sql.Timestamp {
			args[i] = castNode(args[i], "timestamp") // which drops its offset
		}
	}
	for i, arg := range args {
		b.infer(arg, types[i])
		// PostgreSQL has no series of dates, and takes them for timestamptz.
		if e := b.typed(arg); e.Type != types[i] || e.Declared.Kind == sql.Date {
			args[i] = castNode(arg, typeNames[types[i]])
		}
	}
	if ofTimes {
		b.typed(operatorNode("<", args[0], args[1])) // Comparing the bounds may depend on the session's zone.
	}
	current := b.variableLike(name, args[0], operatorNode("+", args[0], args[2]))
	return &setCall{name, args, []*variable{current}, func(p *planner, args []*pg.Node) iter.Seq[struct{}] {
		stepVar := p.variableLike("step", args[2])
		bounds, next := p.compileAll(args), p.compile(operatorNode("+", current.node, stepVar.node))
		return func(yield func(struct{}) bool) {
			at, stop, step := bounds[0].eval(), bounds[1].eval(), bounds[2].eval()
			if at.IsNull() || stop.IsNull() || step.IsNull() {
				return
			}
			direction := checkSeries(at, stop, step)
			for count := 0; !at.IsNull() && value.Order(at, stop) != direction; count++ {
				if count > maxSeries { // as when a step is too small to change a float
					seriesTooLong()
				}
				p.registers[current.id] = at
				if !yield(struct{}{}) || at == stop {
					return
				}
				p.registers[current.id], p.registers[stepVar.id] = at, step
				at = next.eval()
			}
		}
	}}
}

// checkSeries refuses a series that is endless or too long, and returns the sign of its step.
func checkSeries(start, stop, step value.Value) (direction int) {
	distance, size := stop.Float()-start.Float(), step.Float()
	if step.Kind() == value.KindInterval {
		distance, size = float64(stop.Nanos())-float64(start.Nanos()), float64(step.Months())*30*value.Day+float64(step.Nanos())
	}
	switch {
	case size == 0:
		refuse("the step of generate_series must not be zero")
	case distance/size >= maxSeries:
		seriesTooLong()
	case size < 0:
		return -1
	}
	return 1
}

func seriesTooLong() {
	tooLarge("generate_series would give more than %d rows; use a larger step", maxSeries)
}
