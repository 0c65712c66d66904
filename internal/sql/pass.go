package sql

import (
	"crypto/sha256"
	"maps"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// HashRange is the 32-bit hashes from From up to but not including To.
type HashRange struct{ From, To uint64 }

// AllHashes holds every hash.
var AllHashes = HashRange{0, 1 << 32}

// Width is how many hashes r holds.
func (r HashRange) Width() uint64 { return r.To - r.From }

// Window is the values from Low to High inclusive. If Low is NULL there are none.
type Window struct{ Low, High value.Value }

// Pass is a part of a grouped plan whose state would not fit in memory at once.
// Package query/passes chooses the parts, and puts their results together.
type Pass struct {
	// Seed is that of all hashes. It is random, so that no choice of keys can defeat them.
	Seed uint64
	// Keys selects the groups, by the hash of their keys.
	Keys HashRange

	// MaxGroups is zero if the pass computes its groups whole. Otherwise it computes
	// only what the fields below say, and fails if it meets more groups than this.
	MaxGroups int
	// Aggs lists the aggregates to compute, by their places in the plan.
	Aggs []int
	// Values selects what each count(DISTINCT) counts, by the hash of the value.
	Values HashRange
	// An exact percentile gives a histogram in place of its result. If Windows is nil, that
	// is one bucket of all values. Otherwise Windows has, by a group's encoded keys, a
	// window for each of Aggs, and the histogram cuts that into so many Buckets.
	Windows map[string][]Window
	Buckets int
}

// IsWhole reports whether the pass computes all of the aggregates of its groups.
func (p *Pass) IsWhole() bool { return p.MaxGroups == 0 }

// For returns the plan of a pass, or false if the pass does not fit this plan. Its
// columns are the keys and then the aggregates. If the pass is whole, its rows are
// those of its groups that could be in the answer. Otherwise they are all of them.
func (p *Plan) For(pass *Pass) (*Plan, bool) {
	part := *p
	part.Pass, part.Distinct, part.Offset, part.Limit = pass, false, 0, NoLimit
	part.Fingerprint = sha256.Sum256(pass.Append(slices.Clone(p.Fingerprint[:])))
	if pass.IsWhole() && !p.Distinct && p.Limit != NoLimit && p.Limit <= math.MaxInt64-p.Offset {
		part.Limit = p.Offset + p.Limit
	}
	if !pass.IsWhole() {
		part.Having, part.OrderBy, part.Aggs = nil, nil, nil
		for _, i := range pass.Aggs {
			if i >= len(p.Aggs) {
				return nil, false
			}
			part.Aggs = append(part.Aggs, p.Aggs[i])
		}
	}
	part.CutKey = nil
	part.Columns = make([]Column, len(part.Keys)+len(part.Aggs))
	for i := range part.Columns {
		part.Columns[i].Expr = &Expr{Op: OpSlot, Slot: i, Slots: []int{i}}
	}
	return &part, p.Grouped
}

// Append encodes the pass, always in the same way.
func (p *Pass) Append(dst []byte) []byte {
	for _, n := range []uint64{p.Seed, p.Keys.From, p.Keys.To, p.Values.From, p.Values.To, uint64(p.MaxGroups), uint64(p.Buckets)} {
		dst = wire.AppendUvarint(dst, n)
	}
	dst = wire.AppendUvarint(dst, len(p.Aggs))
	for _, i := range p.Aggs {
		dst = wire.AppendUvarint(dst, i)
	}
	dst = wire.AppendUvarint(dst, len(p.Windows))
	for _, key := range slices.Sorted(maps.Keys(p.Windows)) {
		dst = wire.AppendString(dst, key)
		for _, w := range p.Windows[key] {
			dst = wire.AppendBytes(dst, value.AppendBinary(nil, w.Low))
			dst = wire.AppendBytes(dst, value.AppendBinary(nil, w.High))
		}
	}
	return dst
}

// MaxBuckets bounds Pass.Buckets.
const MaxBuckets = 1 << 16

// ReadPass reads what Append wrote.
func ReadPass(r *wire.Reader) *Pass {
	p := &Pass{Seed: r.Uvarint(), Keys: HashRange{r.Uvarint(), r.Uvarint()}, Values: HashRange{r.Uvarint(), r.Uvarint()},
		MaxGroups: int(r.Uvarint32()), Buckets: int(r.Uvarint32())}
	for range r.Count(1) {
		p.Aggs = append(p.Aggs, int(r.Uvarint32()))
	}
	readValue := func() value.Value {
		v, _, err := value.Decode(r.Bytes())
		if err != nil {
			r.Fail()
		}
		return v
	}
	for range r.Count(1) {
		if p.Windows == nil {
			p.Windows = map[string][]Window{}
		}
		key := r.Text()
		for range p.Aggs {
			p.Windows[key] = append(p.Windows[key], Window{readValue(), readValue()})
		}
	}
	if p.Buckets > MaxBuckets || p.Windows != nil && p.Buckets < 2 {
		r.Fail()
	}
	return p
}
