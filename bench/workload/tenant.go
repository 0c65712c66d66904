// Package workload defines the standard load: its tenants, their events and their queries.
//
// It does no I/O and reads no clock. Every value of every event is a function of
// the run's seed and the event's place in its batch. So a Batch is a few words,
// from which an Encoder makes the request body and an oracle any single column.
package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// The size of one group of tenants, and the queries that it makes.
const (
	GroupRate          = 1e6 // events a second
	GroupTenants       = 75
	groupPanelRate     = 50
	groupFirstTimeRate = 1.25
)

// Dataset is the name of each tenant's one dataset.
const Dataset = "events"

// A Tenant is one tenant of a run. It does not change, and is safe for concurrent use.
type Tenant struct {
	Name          string
	Rank          int     // by size in the whole run, from 1
	Rate          float64 // events a second
	PanelRate     float64 // dashboard panels a second
	FirstTimeRate float64 // queries a second that were never seen before
	// ExtraFields is how many fields each event has beyond the standard ones. Set it before any batch is made.
	ExtraFields int

	seed     uint64
	names    []string // by Field.index, if it is varied
	services [serviceCount]service
	feeds    [Producers][servicesPerFeed]uint8 // the services behind each producer
	owner    []int8                            // by Field.index: the service that has the attribute, or -1
}

type service struct {
	shapes     [3]uint8
	attributes [attributesEach]*Field
}

// Tenants returns the tenants of a run at rate events a second, largest first.
// Each whole million is a group; the rest is a group with fewer tenants.
func Tenants(seed uint64, rate float64) []*Tenant {
	var all []*Tenant
	for left := rate; left >= 1; left -= GroupRate {
		share := min(1, left/GroupRate)
		sizes := groupSizes(share)
		var total, roots float64
		for _, size := range sizes {
			total += size
			roots += math.Sqrt(size)
		}
		for _, size := range sizes {
			interest := share * math.Sqrt(size) / roots
			all = append(all, &Tenant{
				Rate:          share * GroupRate * size / total,
				PanelRate:     groupPanelRate * interest,
				FirstTimeRate: groupFirstTimeRate * interest,
			})
		}
	}
	slices.SortStableFunc(all, func(a, b *Tenant) int { return cmp.Compare(b.Rate, a.Rate) })
	for i, t := range all {
		t.Rank, t.seed = i+1, mix(mix(seed)+uint64(i))
		t.Name = fmt.Sprintf("t%x_%d", seed, t.Rank)
		t.design()
	}
	return all
}

// Whale returns one tenant that sends all of rate. Like any other, it asks by the square root of its size.
func Whale(seed uint64, rate float64) *Tenant {
	t := Tenants(seed, GroupRate)[0]
	t.resize(rate)
	return t
}

func (t *Tenant) resize(rate float64) {
	interest := math.Sqrt(rate / t.Rate)
	t.Rate, t.PanelRate, t.FirstTimeRate = rate, t.PanelRate*interest, t.FirstTimeRate*interest
}

// groupSizes thins out the Zipf sizes 1, 1/2, ... 1/75 evenly, until about share of their sum is left.
func groupSizes(share float64) []float64 {
	var sizes []float64
	owed := 0.0
	for rank := 1.0; rank <= GroupTenants; rank++ {
		owed += share / rank
		if owed >= 0.75/rank {
			sizes = append(sizes, 1/rank)
			owed -= 1 / rank
		}
	}
	if len(sizes) == 0 {
		return []float64{1}
	}
	return sizes
}

// Slice returns part i of n of the tenants, with about equal rates in each part.
func Slice(tenants []*Tenant, i, n int) []*Tenant {
	var part []*Tenant
	rates := make([]float64, n)
	for _, t := range tenants {
		lightest := slices.Index(rates, slices.Min(rates))
		rates[lightest] += t.Rate
		if lightest == i {
			part = append(part, t)
		}
	}
	return part
}

// Rand returns a source of randomness that is the tenant's own for each purpose.
func (t *Tenant) Rand(purpose string) *rand.Rand {
	stream := uint64(0)
	for _, c := range []byte(purpose) {
		stream = mix(stream + uint64(c))
	}
	return rand.New(rand.NewPCG(t.seed, stream))
}

// design gives each service its shapes and attributes, and each producer its services.
func (t *Tenant) design() {
	rng := t.Rand("design")
	t.owner = slices.Repeat([]int8{-1}, len(fields))
	for s := range t.services {
		svc := &t.services[s]
		for i, shape := range rng.Perm(len(shapes))[:len(svc.shapes)] {
			svc.shapes[i] = uint8(shape)
		}
		for i := range svc.attributes {
			f := attributes[rng.IntN(len(attributes))]
			for t.owner[f.index] >= 0 || f.optional != (i >= attributesEach-2) {
				f = attributes[rng.IntN(len(attributes))]
			}
			svc.attributes[i], t.owner[f.index] = f, int8(s)
		}
	}
	for p := range t.feeds {
		t.feeds[p] = [servicesPerFeed]uint8{uint8(Service.pick.of(rng.Uint64())), uint8(2 * p), uint8(2*p + 1)}
	}
}
