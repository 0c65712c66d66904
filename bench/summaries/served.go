package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// describeServed prints the share of a large tenant's new panels that some tables answer, by kind of panel.
func describeServed(tenant *workload.Tenant, set summary.Set) error {
	const dashboards = 400
	asked, served := map[string]int{}, map[string]int{}
	rng := tenant.Rand("served")
	for range dashboards {
		for _, panel := range tenant.NewDashboard(rng).Panels {
			q := panel.At(start).Approximate()
			q.Tenant = tenant
			statement, err := parse.Query(q.SQL())
			if err != nil {
				return err
			}
			plan, err := planner.Plan(statement, nil, start.UnixNano())
			if err != nil {
				return err
			}
			need, err := summary.NeedOf(plan)
			for _, kind := range []string{q.Kind, "all"} {
				asked[kind]++
				if err == nil && need.MayUse(set) {
					served[kind]++
				}
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(asked)) {
		fmt.Printf("%3d%% served of %4d new panels: %s\n", 100*served[kind]/asked[kind], asked[kind], kind)
	}
	return nil
}
