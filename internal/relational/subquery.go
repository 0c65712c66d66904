package relational

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// isMembership reports whether the subquery is IN, or its negation <> ALL.
func (sub *subquery) isMembership() bool {
	return sub.kind == pg.SubLinkType_ANY_SUBLINK && sub.operator == "=" || sub.kind == pg.SubLinkType_ALL_SUBLINK && sub.operator == "<>"
}

// maxRememberedBytes bounds the results that a correlated subquery keeps for outer values that may come again.
const maxRememberedBytes = 4 << 20

// subplan runs a subquery, once for each value of the outer variables that it reads.
type subplan struct {
	*planner
	sub     *subquery
	op      *operator
	columns []*variable
	free    []*variable
	// singleton is the array of the current row's value, for ARRAY(...).
	singleton *expression
	// rounds is set if mayRound holds for a column and what is tested against it.
	rounds bool

	results map[string]*subresult // by the values of free
	memory  reservation
	key     []byte
}

// subresult is what a subquery returned. Those of ANY and ALL have each row once.
type subresult struct {
	rows  [][]value.Value
	keys  map[string]bool
	types []typeSet // of each column
	// floats has the float64 of each number, if the subplan rounds.
	floats map[float64]bool
}

func (p *planner) subplanOf(sub *subquery) *subplan {
	if sub.planned != nil {
		return sub.planned
	}
	s := &subplan{planner: p, sub: sub, results: map[string]*subresult{}, memory: reservation{x: p.execution}}
	p.forgetters = append(p.forgetters, func() {
		s.memory.release()
		s.results, s.key = map[string]*subresult{}, nil
	})
	if sub.kind != pg.SubLinkType_EXISTS_SUBLINK {
		s.columns = sub.query.outputs()
	}
	for id := range p.freeIn(sub.query).ids() {
		s.free = append(s.free, p.variables[id])
	}
	if sub.kind == pg.SubLinkType_ARRAY_SUBLINK {
		s.singleton = p.compile(arrayNode([]*pg.Node{s.columns[0].node}))
	}
	pending, repeated := p.pendingSubplans, p.repeated
	p.pendingSubplans, p.repeated = nil, false
	input := p.query(sub.query, s.columns)
	s.op = p.operator(named("Subquery"), input.rows, input)
	p.pendingSubplans, p.repeated, sub.planned = append(pending, s.op), repeated, s
	return s
}

// result returns the subquery's result for the current outer row.
func (s *subplan) result() *subresult {
	s.key = s.exactKeyOf(s.key, s.free)
	if known := s.results[string(s.key)]; known != nil {
		return known
	}
	if s.memory.bytes > maxRememberedBytes {
		s.memory.release()
		clear(s.results)
	}
	s.memory.grow(len(s.key) + 2*mapEntryBytes)
	r := &subresult{types: make([]typeSet, len(s.columns))}
	key := string(s.key)
	s.run(r)
	s.results[key] = r
	return r
}

func (s *subplan) run(r *subresult) {
	var key []byte
	for count := range s.op.rows {
		switch s.sub.kind {
		case pg.SubLinkType_EXISTS_SUBLINK:
			s.keep(r)
			return
		case pg.SubLinkType_EXPR_SUBLINK:
			if count > 1 || r.rows != nil {
				refuse("a subquery that is used as a value returned more than one row")
			}
			s.keep(r)
		case pg.SubLinkType_ARRAY_SUBLINK:
			for range count {
				s.countRow()
				s.keep(r)
			}
		default:
			key = s.keyOf(key, s.columns)
			if r.keys[string(key)] {
				continue
			}
			if r.keys == nil {
				r.keys, r.floats = map[string]bool{}, map[float64]bool{}
			}
			for _, column := range s.columns {
				if v := s.registers[column.id]; s.rounds && v.IsNumber() {
					s.memory.grow(mapEntryBytes)
					r.floats[v.Float()] = true
				}
			}
			s.memory.grow(len(key) + mapEntryBytes)
			r.keys[string(key)] = true
			s.keep(r)
		}
	}
}

func (s *subplan) keep(r *subresult) {
	row := make([]value.Value, len(s.columns))
	s.memory.grow(2 * rowOverhead)
	for i, v := range s.columns {
		row[i] = s.registers[v.id]
		r.types[i] |= typeOf(row[i])
		s.memory.grow(row[i].Size())
	}
	r.rows = append(r.rows, row)
}

// scalar returns the value of a subquery that is not ANY or ALL.
func (s *subplan) scalar(column int) value.Value {
	switch r := s.result(); {
	case s.sub.kind == pg.SubLinkType_EXISTS_SUBLINK:
		return value.Bool(r.rows != nil)
	case s.sub.kind == pg.SubLinkType_ARRAY_SUBLINK:
		return s.array(r)
	case r.rows == nil:
		return value.Null
	default:
		return r.rows[0][column]
	}
}

// valueSet returns the values of a subquery's one column.
func (s *subplan) valueSet() *valueSet {
	values := &valueSet{}
	for _, row := range s.result().rows {
		values.add(row[0], &s.memory)
	}
	return values
}

// subqueriesIn returns, for each subquery in an expression, a function that puts its value in its register.
func (p *planner) subqueriesIn(node *pg.Node) (runs []func()) {
	p.rewrite(node, func(n *pg.Node) *pg.Node {
		plan := n.GetSubPlan()
		if plan == nil {
			return nil
		}
		v := p.variableOf(n)
		s, args := p.subplanOf(v.subquery), p.compileAll(plan.Args)
		evaluate := func() value.Value { return s.scalar(v.column) }
		if plan.Testexpr != nil {
			evaluate = s.quantified(plan.Testexpr.GetList().Items)
		}
		runs = append(runs, func() {
			p.assign(s.sub.params, args)
			p.registers[v.id] = evaluate()
		})
		return n
	})
	return runs
}

// quantified compiles tests op ANY (subquery), or ALL.
func (s *subplan) quantified(tests []*pg.Node) func() value.Value {
	comparison := s.sub.comparison(tests)
	compare, left := s.compile(comparison), s.compileAll(tests)
	decisive := s.sub.kind == pg.SubLinkType_ANY_SUBLINK
	// Keys tell equality only between values as they are. A quoted literal, or a string beside a time, may be read as something else.
	hashed := s.sub.isMembership()
	for i, test := range tests {
		hashed = hashed && !s.reads(test).empty() && (left[i].compiled.Type == value.TypeTime) == (s.columns[i].slot.Type == value.TypeTime)
		hashed = hashed && keysAgree(left[i].compiled, s.columns[i].slot)
		s.rounds = s.rounds || mayRound(left[i].compiled, s.columns[i].slot)
	}
	mismatch := s.warnOfTypes(func() string { return s.describe(comparison) })
	var key []byte
	s.forgetters = append(s.forgetters, func() { key = nil })
	return func() value.Value {
		r := s.result()
		if hashed && r.rows != nil {
			key = key[:0]
			var own, others typeSet // the types of the tests, and those of the columns that differ from them
			isNear := false
			for i, e := range left {
				v := e.eval()
				isNear = isNear || s.rounds && v.IsNumber() && r.floats[v.Float()]
				key, own, others = s.appendKey(key, e.compiled, v), own|typeOf(v), others|r.types[i]&^typeOf(v)
			}
			s.work(len(key))
			switch {
			case own&nullType == 0 && r.keys[string(key)]:
				return value.Bool(decisive)
			case isNear: // Only comparing can tell.
			case own&nullType == 0 && others == 0:
				return value.Bool(!decisive)
			case len(left) == 1:
				if own != nullType && others != nullType {
					mismatch()
				}
				return value.Null
			}
		}
		result := value.Bool(!decisive)
		for _, row := range r.rows {
			s.setRow(s.columns, row)
			switch v := compare.eval(); {
			case v.IsNull():
				result = v
			case v.Bool() == decisive:
				return v
			}
		}
		return result
	}
}
