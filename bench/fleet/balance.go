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
	PartitionRates []float64 `default:"100000,25000,6000" help:"Values of --partition-rate."`
}

// Run places the load as a cluster would, with each dataset as wide as autoscaling would make it.
func (b *balanceCommand) Run() error {
	const tries, headroom = 9, 1.5
	layout, tenants := shard.Layout{Shards: 16384}, workload.Tenants(1, b.Rate)
	busiest := func(nodes int, partitionRate float64, try int) float64 {
		members := make([]place.Node, nodes)
		for i := range members {
			name := fmt.Sprint(try, "-", i)
			members[i] = place.Node{Name: name, Host: name}
		}
		table, load := place.NewTable(members), map[*place.Node]float64{}
		for _, t := range tenants {
			width := uint32(1)
			for t.Rate > partitionRate && t.Rate*headroom > float64(width)*partitionRate {
				width *= 2
			}
			for _, s := range layout.ReadSet(shard.DatasetID{Tenant: shard.TenantID(t.Rank), Name: workload.Dataset}, width) {
				load[table.Rank(s)[0]] += t.Rate / float64(width)
			}
		}
		return slices.Max(slices.Collect(maps.Values(load))) / (b.Rate / float64(nodes))
	}
	fmt.Printf("The busiest node's events over the mean (median of %d sets of names), by partition rate\nnodes %8.0f\n", tries, b.PartitionRates)
	for _, nodes := range b.Nodes {
		var medians []float64
		for _, partitionRate := range b.PartitionRates {
			ratios := make([]float64, tries)
			for try := range ratios {
				ratios[try] = busiest(nodes, partitionRate, try)
			}
			slices.Sort(ratios)
			medians = append(medians, ratios[tries/2])
		}
		fmt.Printf("%5d %8.2f\n", nodes, medians)
	}
	return nil
}
