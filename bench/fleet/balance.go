package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/shard"
)

type balanceCommand struct {
	Rate           float64   `default:"40e6" help:"Events a second of the standard load."`
	Nodes          []int     `default:"8,16,32,64,128,256,1500" help:"Query nodes, or compactors."`
	PartitionRates []float64 `default:"200000,100000,25000" help:"Values of --partition-rate."`
}

// Run places the load as a cluster would, by hashing and then with the moves that it would plan.
func (b *balanceCommand) Run() error {
	const tries = 9
	fmt.Printf("The busiest node's events over the mean, and the share of events moved (medians of %d sets of names)\n", tries)
	fmt.Println("partition rate  nodes  hashed  evened   moved")
	for _, partitionRate := range b.PartitionRates {
		loads := b.loads(partitionRate)
		for _, nodes := range b.Nodes {
			var hashed, evened, moved []float64
			for try := range tries {
				members := make([]place.Node, nodes)
				for i := range members {
					name := fmt.Sprint(try, "-", i)
					members[i] = place.Node{Name: name, Host: name}
				}
				table := place.NewTable(members)
				hashed = append(hashed, busiest(table, loads)*float64(nodes)/b.Rate)
				table = converge(table, loads)
				evened = append(evened, busiest(table, loads)*float64(nodes)/b.Rate)
				var share float64
				for s := range table.Overrides() {
					share += float64(loads[s]) / b.Rate
				}
				moved = append(moved, share)
			}
			median := func(v []float64) float64 { return slices.Sorted(slices.Values(v))[tries/2] }
			fmt.Printf("%14.0f %6d %7.2f %7.2f %6.0f%%\n", partitionRate, nodes, median(hashed), median(evened), 100*median(moved))
		}
	}
	return nil
}

// loads makes each dataset as wide as autoscaling would.
func (b *balanceCommand) loads(partitionRate float64) place.Loads {
	const headroom = 1.5
	layout, loads := shard.Layout{Shards: 16384}, place.Loads{}
	for _, t := range workload.Tenants(1, b.Rate) {
		width := uint32(1)
		for t.Rate > partitionRate && t.Rate*headroom > float64(width)*partitionRate {
			width *= 2
		}
		for _, s := range layout.ReadSet(shard.DatasetID{Tenant: shard.TenantID(t.Rank), Name: workload.Dataset}, width) {
			loads[s] += place.Load(t.Rate / float64(width))
		}
	}
	return loads
}

func busiest(table *place.Table, loads place.Loads) float64 {
	byNode := map[*place.Node]float64{}
	for s, load := range loads {
		byNode[table.Rank(s)[0]] += float64(load)
	}
	return slices.Max(slices.Collect(maps.Values(byNode)))
}

func converge(table *place.Table, loads place.Loads) *place.Table {
	for overrides := (place.Overrides{}); ; table = table.WithOverrides(overrides) {
		moves := table.Even(place.Strain{Loads: loads})
		if len(moves) == 0 {
			return table
		}
		for s, m := range moves {
			overrides[s] = place.Override{First: m.Next}
		}
	}
}
