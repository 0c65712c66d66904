package relational

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// source plans an item of FROM. It applies the conditions, which read only the
// item's variables. It may use the key filters, and need not.
func (p *planner) source(s source, need varSet, conditions []*pg.Node, filters []*keyFilter) *operator {
	switch s := s.(type) {
	case *table:
		return p.scanRows(s, need, conditions, filters)
	case *joinSet:
		return p.joinSet(s, need, conditions, filters)
	case *outerJoin:
		return p.outerJoin(s, need, conditions)
	}
	need = need.union(p.reads(conditions...))
	var op *operator
	switch s := s.(type) {
	case *query:
		p.firstRowsAsDistinctOn(s, conditions)
		p.boundTimeBeforeGrouping(s, conditions)
		op = p.query(s, slices.DeleteFunc(s.outputs(), func(v *variable) bool { return !need.has(v) }))
	case *functionSource:
		op = p.function(s)
	case *valuesSource:
		op = p.values(s)
	case *setOperation:
		op = p.setOperation(s, need)
	case *catalogSource:
		op = p.catalogRows(s, conditions, filters)
	case *recursion:
		op = p.recursion(s)
	case *previousRound:
		op = p.previousRows(s)
	}
	return p.filter(op, conditions)
}

// split returns the conditions that read only the given variables, and the others.
func (p *planner) split(conditions []*pg.Node, vars varSet) (within, rest []*pg.Node) {
	for _, condition := range conditions {
		if p.reads(condition).within(vars) {
			within = append(within, condition)
		} else {
			rest = append(rest, condition)
		}
	}
	return within, rest
}

// joinSet plans an inner join as a chain, each item being looked up for the rows before it.
func (p *planner) joinSet(j *joinSet, need varSet, extra []*pg.Node, filters []*keyFilter) *operator {
	conditions := slices.Concat(j.conditions, extra)
	if len(j.items) > 1 {
		conditions = p.pushSubexpressions(j, conditions)
		p.pushArguments(j, j.items)
	}
	var op *operator
	if len(j.items) == 0 {
		op = p.oneRow()
	}
	var joined varSet
	for items := slices.Clone(j.items); len(items) > 0; {
		next := p.nextItem(items, joined, conditions)
		item := items[next]
		items = slices.Delete(items, next, next+1)
		later := &joinSet{items: items}
		pending := p.produces(later)

		var own, joining, rest []*pg.Node
		own, conditions = p.split(conditions, p.produces(item))
		for _, condition := range conditions {
			if p.reads(condition).overlaps(pending) {
				rest = append(rest, condition)
			} else {
				joining = append(joining, condition)
			}
		}
		conditions = rest
		needAfter := need.union(p.reads(rest...)).union(p.freeIn(later))
		switch {
		case op != nil:
			op = p.join(joinStep{left: op, leftVars: joined, right: item, own: own, on: joining, need: needAfter, filters: filters})
		case !p.repeated:
			op = p.filter(p.source(item, needAfter.union(p.reads(joining...)), own, filters), joining)
		default: // In a correlated subquery even the first item is looked up, by the outer row.
			op = p.join(joinStep{left: p.oneRow(), right: item, own: own, on: joining, need: needAfter})
		}
		joined = joined.union(p.produces(item))
	}
	return p.filter(op, conditions)
}

func (p *planner) oneRow() *operator {
	return p.operator(nil, func(yield func(int64) bool) { yield(1) })
}

// nextItem picks the item to join next. There are no statistics. It avoids a
// cross product if it can, and puts first what is likely to be small, since the
// keys on a join's left become a filter of the scan on its right.
func (p *planner) nextItem(items []source, joined varSet, conditions []*pg.Node) (best int) {
	if len(items) == 1 {
		return 0
	}
	pending, bestScore := p.produces(&joinSet{items: items}), -1
	for i, item := range items {
		if p.freeIn(item).overlaps(pending) {
			continue
		}
		vars, connected, small := p.produces(item), false, true
		t, isTable := item.(*table)
		if isTable {
			small = false
		}
		for _, condition := range conditions {
			read := p.reads(condition)
			connected = connected || read.overlaps(vars) && read.overlaps(joined) && !read.overlaps(pending.minus(vars))
			small = small || read.within(vars) && slices.ContainsFunc(t.vars, func(v *variable) bool { return read.has(v) && v.slot.Type != value.TypeTime })
		}
		score := 0
		if connected || p.freeIn(item).overlaps(joined) {
			score += 2
		}
		if small {
			score++
		}
		if score > bestScore {
			best, bestScore = i, score
		}
	}
	return best
}

func (p *planner) outerJoin(j *outerJoin, need varSet, conditions []*pg.Node) *operator {
	var leftOwn, rightOwn []*pg.Node
	on := p.pushSubexpressions(j.right, p.pushSubexpressions(j.left, j.on))
	p.pushArguments(j.left, j.right.items)
	if !j.full {
		leftOwn, conditions = p.split(conditions, p.produces(j.left))
		rightOwn, on = p.split(on, p.produces(j.right))
	}
	conditions = p.pushSubexpressions(&joinSet{items: []source{j}}, conditions)
	need = need.union(p.reads(conditions...))
	left := p.joinSet(j.left, need.union(p.reads(on...)).union(p.freeIn(j.right)), leftOwn, nil)
	step := joinStep{left: left, leftVars: p.produces(j.left), right: j.right, own: rightOwn, on: on, need: need, keepLeft: true, keepRight: j.full}
	return p.filter(p.join(step), conditions)
}

// joinStep joins the rows so far with one more source.
type joinStep struct {
	left     *operator
	leftVars varSet
	right    source
	// own are conditions on the right alone, and on are the join's.
	own, on []*pg.Node
	need    varSet // after the join
	filters []*keyFilter
	// keepLeft and keepRight keep the rows of that side that match nothing.
	keepLeft, keepRight bool
}

// bound is a condition of a join that has the form inner op outer, where inner reads only the right side and outer does not read it.
type bound struct {
	inner, outer *pg.Node
	op           string
}

var mirroredOperators = map[string]string{"=": "=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

// boundsIn returns the bounds that a condition implies. It also reports whether
// the condition is nothing but an equality that a hash table can test.
func (p *planner) boundsIn(condition *pg.Node, right varSet) (bounds []bound, hashed bool) {
	add := func(a *pg.Node, op string, b *pg.Node) {
		if !p.reads(a).overlaps(right) {
			a, op, b = b, mirroredOperators[op], a
		}
		if read := p.reads(a); read.empty() || !read.within(right) || p.reads(b).overlaps(right) || p.reads(b).empty() {
			return
		}
		if bind.ComparesAsFloats(p.typed(a), p.typed(b)) {
			a, b = widenedNode(a, sql.Float), widenedNode(b, sql.Float)
		}
		a, b = p.besideUUID(a, p.typed(b)), p.besideUUID(b, p.typed(a))
		if !keysAgree(p.typed(a), p.typed(b)) || op != "=" && isStructured(p.typed(a)) {
			return
		}
		// Beside a time, a string may be one too. The cast takes all such strings and
		// some more, so it finds candidates, and the condition itself decides.
		aIsTime, bIsTime := p.typed(a).Type == value.TypeTime, p.typed(b).Type == value.TypeTime
		if aIsTime != bIsTime {
			a, b = castNode(a, "timestamptz"), castNode(b, "timestamptz")
		}
		// Likewise, numbers with the same float64 are candidates.
		rounds := op == "=" && mayRound(p.typed(a), p.typed(b))
		if rounds {
			a, b = widenedNode(a, sql.Float), widenedNode(b, sql.Float)
		}
		bounds, hashed = append(bounds, bound{a, b, op}), op == "=" && aIsTime == bIsTime && !rounds
	}
	switch e := condition.GetAExpr(); {
	case e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && e.Lexpr != nil && mirroredOperators[parse.LastName(e.Name)] != "":
		add(e.Lexpr, parse.LastName(e.Name), e.Rexpr)
	case e.GetKind() == pg.A_Expr_Kind_AEXPR_BETWEEN:
		add(e.Lexpr, ">=", e.Rexpr.GetList().Items[0])
		add(e.Lexpr, "<=", e.Rexpr.GetList().Items[1])
	}
	return bounds, hashed
}

func (p *planner) join(step joinStep) *operator {
	var bounds []bound
	var residual []*pg.Node
	for _, condition := range step.on {
		found, hashed := p.boundsIn(condition, p.produces(step.right))
		bounds = append(bounds, found...)
		if !hashed {
			residual = append(residual, condition)
		}
	}
	free := p.freeIn(step.right)
	var filters []*keyFilter
	if !p.repeated && free.empty() && !step.keepRight {
		filters = newKeyFilters(bounds)
	}
	need := step.need.union(p.reads(step.on...))
	wasRepeated := p.repeated
	p.repeated = !free.empty() // Otherwise it runs once, however often the join does.
	input := p.source(step.right, need, step.own, slices.Concat(filters, step.filters))
	p.repeated = wasRepeated

	left := p.gatherKeys(step.left, need.union(free).intersect(step.leftVars), filters)
	right := p.newIndex(input, step.need.union(p.reads(residual...)).intersect(p.produces(step.right)), free, bounds)
	j := &join{execution: p.execution, joinStep: step, index: right, passes: p.compileConditions(residual), rightVars: p.produces(step.right)}
	j.left = left
	return p.operator(func() string { return j.describe(p) }, j.rows, left, input)
}
