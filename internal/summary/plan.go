package summary

import (
	"crypto/sha256"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A query node keeps a busy dataset's tables current as views, over all of its shards and up to the newest second. This file gives those their plans.

// A table that is kept so is given up once one range of times has over mostKeptClasses.
const mostKeptClasses = 1 << 18

// keptTable is an engine.TableOrder.
type keptTable struct {
	Spec
	order engine.Tabulation
}

func (k *keptTable) Tabulation() engine.Tabulation { return k.order }

// Plan returns one that makes the table, with cells of a width. Its Fingerprint is the same for the same table of any set.
func (s *Spec) Plan(width int64) (*sql.Plan, error) {
	set := Set{{Keys: s.Keys, Measures: s.Measures, Only: s.Only}}
	orders, err := tabulationsOf(set)
	if err != nil {
		return nil, err
	}
	orders[0].Width, orders[0].MaxClasses = width, mostKeptClasses
	return &sql.Plan{
		Table: &keptTable{*s, orders[0]}, Range: sql.AllTime, Fields: set.Fields(), Limit: sql.NoLimit,
		Fingerprint: sha256.Sum256(fmt.Append([]byte("a table's plan"), width, set.Encode())),
	}, nil
}

// need is what a stored table must have to be added to this one.
func (k *keptTable) need() *Need {
	return &Need{
		keys: k.Keys, only: k.Only, grain: k.order.Width,
		aggs: sql.Map(k.Measures, func(m Measure) aggNeed { return aggNeed{measure: m, byMeasure: true} }),
	}
}

// MatchPlan returns nil unless the results of a table's Plan answer the need. It also guesses how dear they are to read.
func (n *Need) MatchPlan(plan *sql.Plan) (_ Match, cost int64) {
	k := plan.Table.(*keptTable)
	return n.match(&k.Spec, k.order.Width, func(int) bool { return true }), k.size.classes
}

// Distinct leaves out each table that another can stand in for at little more cost.
func (set Set) Distinct() (distinct Set) {
	for i := range set {
		needless := false
		for j := range set {
			standsIn := set[j].covers(&set[i]) && set[j].size.classes <= 4*set[i].size.classes
			needless = needless || standsIn && (j < i || !set[i].covers(&set[j]))
		}
		if !needless {
			distinct = append(distinct, set[i])
		}
	}
	return distinct
}
