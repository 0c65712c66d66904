package engine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// Shared is a plan together with the dictionaries that it runs with. It is
// immutable. Partials of one Shared merge faster than others.
type Shared struct {
	plan *sql.Plan
	// For each of slots there is a dictionary in used, its serial, and in earlier
	// either itself or a forerunner whose numbers some Frozen may still have.
	slots         []int
	used, earlier []*Dictionary
	serials       []uint64
	// key covers the plan and the dictionaries' lineages, and fingerprint their serials too.
	key, fingerprint sql.Fingerprint
	hurry            bool
}

// Share gives a plan a dictionary for each field that is its only key or is
// counted by count(DISTINCT). dictionaryOf may return nil.
func Share(plan *sql.Plan, dictionaryOf func(field string) *Dictionary) *Shared {
	s := &Shared{plan: plan, key: plan.Fingerprint}
	var exprs []*sql.Expr
	if plan.Grouped && len(plan.Keys) == 1 {
		exprs = append(exprs, plan.Keys[0])
	}
	for _, agg := range plan.Aggs {
		if agg.Func == sql.AggCountDistinct {
			exprs = append(exprs, agg.Arg)
		}
	}
	for _, e := range exprs {
		if e.Op != sql.OpSlot || e.IsTime() || slices.Contains(s.slots, e.Slot) {
			continue
		}
		if d := dictionaryOf(e.Name); d != nil {
			s.slots, s.used = append(s.slots, e.Slot), append(s.used, d)
			s.key = digest(s.key, uint64(e.Slot), d.lineage.serial)
		}
	}
	s.seal()
	return s
}

// seal works out what follows from used.
func (s *Shared) seal() {
	s.earlier, s.serials, s.fingerprint = nil, nil, s.key
	for i, d := range s.used {
		s.earlier, s.serials = append(s.earlier, cmp.Or(d.previous.Load(), d)), append(s.serials, d.serial)
		if d.serial != d.lineage.serial {
			s.fingerprint = digest(s.fingerprint, ^uint64(i), d.serial)
		}
	}
}

func digest(f sql.Fingerprint, a, b uint64) sql.Fingerprint {
	text := append(make([]byte, 0, len(f)+16), f[:]...)
	return sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(text, a), b))
}

// Hurried returns s, except that it takes the shortcuts that are meant for large
// results on small ones too, so that small tests reach them.
func (s *Shared) Hurried() *Shared {
	hurried := *s
	hurried.hurry = true
	return &hurried
}

// Fingerprint stands in for the plan's in the key of a cached Frozen. It differs if a
// dictionary has been replaced other than by Renew, since the numbers then mean nothing.
func (s *Shared) Fingerprint() sql.Fingerprint { return s.key }

// Made reports whether p uses the same dictionaries as s.
func (s *Shared) Made(p *Partial) bool { return s.fingerprint == p.shared.fingerprint }

func (s *Shared) dictionaryFor(exprs []*sql.Expr) *Dictionary {
	if len(exprs) != 1 || exprs[0].Op != sql.OpSlot {
		return nil
	}
	if i := slices.Index(s.slots, exprs[0].Slot); i >= 0 {
		return s.used[i]
	}
	return nil
}
