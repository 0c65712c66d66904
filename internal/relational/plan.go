package relational

import (
	"fmt"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// planner turns bound queries into operators.
type planner struct {
	*binder
	// repeated is set while planning what may run more than once with different outer values.
	repeated bool
	// pendingSubplans belong to the expressions of the operator that is being made.
	pendingSubplans []*operator

	scans     int
	mayReplan bool // see largeSubquery

	// independent write the scans whose fragments depend on no other's result.
	independent []func() Scan

	// The rest is for Kept. Whatever an operator keeps from one run of it to the next, one of forgetters must drop.
	forgetters    []func()
	planningBytes int64
}

// query plans a SELECT, of which the caller needs only some columns.
func (p *planner) query(q *query, wanted []*variable) *operator {
	if q.distinct {
		wanted = q.outputs()
	}
	columns := slices.Clone(wanted)
	for _, key := range q.order {
		if !slices.Contains(columns, key.of) {
			columns = append(columns, key.of)
		}
	}
	if !p.repeated && !p.freeIn(q).empty() {
		p.repeated = true
		defer func() { p.repeated = false }()
	}
	if scan := p.pushQuery(q, columns); scan != nil {
		return scan
	}

	op := p.pushFirstRows(q, columns)
	if op == nil {
		op = p.selectList(q, columns)
	}
	if q.distinct {
		op = p.distinct(op, columns)
	}
	if q.order != nil {
		op = p.sort(op, q, setOf(columns...))
	}
	if q.distinctOn != nil {
		op = p.distinct(op, q.distinctOn)
	}
	if q.limit != nil || q.offset != nil {
		op = p.limit(op, q)
	}
	return op
}

func (p *planner) selectList(q *query, columns []*variable) *operator {
	if !q.grouped {
		for _, v := range columns {
			v.def = p.pushSubexpressions(q.from, []*pg.Node{v.def})[0]
		}
		for _, v := range q.windows {
			v.def = p.pushOperands(q.from, v.def)
		}
		p.pushArguments(q.from, sources(q.expansions))
	}
	return p.compute(p.beforeSelectList(q, p.reads(definitions(columns)...)), columns)
}

// beforeSelectList plans everything up to the set-returning functions of the
// select list. It goes backwards first, to learn what each step must provide.
func (p *planner) beforeSelectList(q *query, need varSet) *operator {
	for _, expansion := range q.expansions {
		need = need.union(p.freeIn(expansion))
	}
	windows := slices.DeleteFunc(slices.Clone(q.windows), func(v *variable) bool { return !need.has(v) })
	need = need.union(p.reads(definitions(windows)...))

	var op *operator
	available := p.produces(q.from)
	if q.grouped {
		op, available = p.group(q, need.union(p.reads(q.having...))), setOf(slices.Concat(q.keys, q.aggregates, q.groupings)...)
		op = p.filter(op, q.having)
	} else {
		op = p.joinSet(q.from, need, nil, nil)
	}
	op = p.windows(op, windows, need.intersect(available))
	for _, expansion := range q.expansions {
		op = p.each(op, p.function(expansion))
	}
	return op
}

// compute sets variables from their definitions.
func (p *planner) compute(input *operator, vars []*variable) *operator {
	exprs := p.compileAll(definitions(vars))
	return p.operator(nil, func(yield func(int64) bool) {
		for count := range input.rows {
			p.assign(vars, exprs)
			if !yield(count) {
				return
			}
		}
	}, input)
}

func (p *planner) assign(vars []*variable, exprs []*expression) {
	for i, v := range vars {
		p.registers[v.id] = exprs[i].eval()
	}
}

func (p *planner) filter(input *operator, conditions []*pg.Node) *operator {
	if len(conditions) == 0 {
		return input
	}
	passes := p.compileConditions(conditions)
	return p.operator(func() string { return "Filter: " + p.describeAll(conditions, " AND ") }, func(yield func(int64) bool) {
		for count := range input.rows {
			if passes() && !yield(count) {
				return
			}
		}
	}, input)
}

// each runs inner for each row of outer.
func (p *planner) each(outer, inner *operator) *operator {
	return p.operator(named("Expand"), func(yield func(int64) bool) {
		for count := range outer.rows {
			for innerCount := range inner.rows {
				if !yield(times(count, innerCount)) {
					return
				}
			}
		}
	}, outer, inner)
}

// distinct keeps the first row for each value of the variables.
func (p *planner) distinct(input *operator, by []*variable) *operator {
	return p.operator(func() string { return "Distinct: " + names(by) }, func(yield func(int64) bool) {
		seen := p.newKeyTable()
		defer seen.release()
		for range input.rows {
			if _, added := seen.numberRow(by); added && !yield(1) {
				return
			}
		}
	}, input)
}

func names(vars []*variable) string {
	return strings.Join(sql.Map(vars, func(v *variable) string { return v.name }), ", ")
}

func describeOrder(keys []sortKey) string {
	return strings.Join(sql.Map(keys, func(key sortKey) string { return key.of.name + key.String() }), ", ")
}

func (p *planner) sort(input *operator, q *query, keep varSet) *operator {
	keys := q.order
	return p.operator(func() string { return "Sort: " + describeOrder(keys) }, func(yield func(int64) bool) {
		rows := p.newBuffer(keep)
		defer rows.release()
		for count := range input.rows {
			rows.add(count)
		}
		order := rows.order(keys)
		if q.limit != nil || q.offset != nil {
			rows.warnOfRanks(order, keys)
		}
		for _, i := range order {
			p.yield()
			if !yield(rows.restore(i)) {
				return
			}
		}
	}, input)
}

// rowCount compiles LIMIT or OFFSET.
func (p *planner) rowCount(clause string, node *pg.Node, absent int64) func() int64 {
	if node == nil {
		return func() int64 { return absent }
	}
	e := p.compile(node)
	return func() int64 {
		n := e.eval()
		if n.IsNull() {
			return absent
		}
		if n.Int() < 0 {
			refuse("%s must not be negative", clause)
		}
		return n.Int()
	}
}

func (p *planner) limit(input *operator, q *query) *operator {
	offset, limit := p.rowCount("OFFSET", q.offset, 0), p.rowCount("LIMIT", q.limit, math.MaxInt64)
	return p.operator(named("Limit"), func(yield func(int64) bool) {
		skip, left := offset(), limit()
		if left == 0 {
			return
		}
		last := make([]value.Value, len(q.writtenOrder))
		for count := range input.rows {
			skipped := min(skip, count)
			skip, count = skip-skipped, count-skipped
			if count == 0 {
				continue
			}
			if q.withTies {
				for i, key := range q.writtenOrder {
					v := p.registers[key.of.id]
					p.work(v.Size())
					if left <= 0 && key.compareValues(v, last[i]) != 0 {
						return
					}
					last[i] = v
				}
			} else {
				count = min(count, left)
			}
			left = max(left-count, 0)
			if !yield(count) || left == 0 && !q.withTies {
				return
			}
		}
	}, input)
}

func (p *planner) values(s *valuesSource) *operator {
	rows := sql.Map(s.rows, p.compileAll)
	return p.operator(func() string { return "Values: " + names(s.vars) }, func(yield func(int64) bool) {
		for _, row := range rows {
			p.assign(s.vars, row)
			if !yield(1) {
				return
			}
		}
	})
}

func (x *execution) setRow(vars []*variable, row []value.Value) {
	x.countRow()
	x.work(len(vars))
	for i, v := range vars {
		x.registers[v.id] = row[i]
	}
}

func (p *planner) setOperation(s *setOperation, need varSet) *operator {
	union := s.op == pg.SetOperation_SETOP_UNION
	var vars []*variable
	var columns [2][]*variable
	for i, v := range s.vars {
		if need.has(v) || !union || !s.all {
			vars = append(vars, v)
			columns[0], columns[1] = append(columns[0], s.left.columns[i].out), append(columns[1], s.right.columns[i].out)
		}
	}
	sides := []*operator{p.query(s.left, columns[0]), p.query(s.right, columns[1])}
	// each yields one side's rows under the operation's own variables.
	each := func(side int, yield func(int64) bool) bool {
		for count := range sides[side].rows {
			for i, v := range vars {
				p.registers[v.id] = p.registers[columns[side][i].id]
			}
			p.yield()
			if !yield(count) {
				return false
			}
		}
		return true
	}
	label := named(fmt.Sprintf("%s%s", strings.TrimPrefix(s.op.String(), "SETOP_"), map[bool]string{true: " ALL"}[s.all]))
	if union {
		op := p.operator(label, func(yield func(int64) bool) { _ = each(0, yield) && each(1, yield) }, sides...)
		if s.all {
			return op
		}
		return p.distinct(op, vars)
	}
	return p.operator(label, func(yield func(int64) bool) {
		keys, rows := p.newKeyTable(), p.newBuffer(setOf(vars...))
		defer keys.release()
		defer rows.release()
		var counts [][2]int64 // of each distinct row, on each side
		forms := make([][2]sql.NumberForms, len(vars))
		for side := range sides {
			each(side, func(count int64) bool {
				for i, v := range vars {
					forms[i][side] = forms[i][side].With(p.registers[v.id])
					p.warnings |= forms[i][0].Against(forms[i][1])
				}
				n, added := keys.numberRow(vars)
				if added {
					rows.add(1)
					counts = append(counts, [2]int64{})
				}
				counts[n][side] = plus(counts[n][side], count)
				return true
			})
		}
		for n, c := range counts {
			rows.restore(n)
			if count := s.occurrences(c[0], c[1]); count > 0 && !yield(count) {
				return
			}
		}
	}, sides...)
}

// occurrences gives how often INTERSECT or EXCEPT has a row, from how often each side has it.
func (s *setOperation) occurrences(left, right int64) int64 {
	if !s.all {
		left, right = min(left, 1), min(right, 1)
	}
	if s.op == pg.SetOperation_SETOP_INTERSECT {
		return min(left, right)
	}
	return left - right
}
