package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// A statement is described before its parameters have values, so it is bound with samples. No one sample suits every
// place: a unit, a zone and half of an interval each need another. An expression that refuses its samples is
// therefore bound again with others, and last with NULLs, which nearly everything takes and which keep its type.

// otherSamples are tried in this order.
var otherSamples = map[value.Type][]value.Value{
	tString: {value.String("1"), value.String("UTC"), value.String("i"), value.String("9"), value.String("10.0.0.0/8")},
	tAny:    {sql.Sample(tString), value.String("1"), value.String("UTC"), value.String("i"), value.String("9")}, // for one that has no type yet
	tNumber: {value.Int(2), value.Int(0)},
}

// maxResamples bounds the further tries for one statement.
const maxResamples = 4096

// bindSampled is Bind for a statement that is only described.
func (t *Binder) bindSampled(node *pg.Node) *sql.Expr {
	before := t.refusedSamples
	e, refusal := t.tryBind(node)
	if refusal == nil {
		return e
	}
	if t.refusedSamples == before { // Otherwise a part of this expression has had its tries.
		if e := t.resample(node); e != nil {
			t.refusedSamples = before
			return e
		}
		t.refusedSamples++
	}
	panic(refusal)
}

func (t *Binder) tryBind(node *pg.Node) (e *sql.Expr, refusal *sql.Error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case *sql.Error:
			refusal = failure
		default:
			panic(failure)
		}
	}()
	return t.bind(node), nil
}

// resample binds an expression with other samples for its parameters, or returns nil if none will do.
func (t *Binder) resample(node *pg.Node) *sql.Expr {
	var used []int
	parse.Walk(node, func(m any) {
		if ref, isParam := m.(*pg.ParamRef); isParam && ref.Number >= 1 && int(ref.Number) <= len(t.params) {
			used = append(used, int(ref.Number)-1)
		}
	})
	used = slices.Compact(slices.Sorted(slices.Values(used)))
	first := t.params
	defer func() { t.params = first }()
	t.params = slices.Clone(first)
	// try gives the ith of the used parameters the sample that choose numbers, where 0 is its first.
	try := func(choose func(i int) int) *sql.Expr {
		t.resamples++
		if t.resamples > maxResamples || len(used) == 0 {
			return nil
		}
		for i, param := range used {
			samples := slices.Concat(first[param:param+1], otherSamples[first[param].Type()], []value.Value{value.Null})
			t.params[param] = samples[min(choose(i), len(samples)-1)]
		}
		e, _ := t.tryBind(node)
		return e
	}
	choices := len(otherSamples[tString]) + 2
	const mostMixed = 3 // With more parameters, the last of these stands for all the rest.
	combinations := 1
	for range min(len(used), mostMixed) {
		combinations *= choices
	}
	for n := 1; n < combinations; n++ {
		digit := func(i int) int {
			rest := n
			for range min(i, mostMixed-1) {
				rest /= choices
			}
			return rest % choices
		}
		if e := try(digit); e != nil {
			return e
		}
	}
	return nil
}
