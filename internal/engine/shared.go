package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Shared is a plan together with the dictionaries that it runs with. It is
// immutable. Partials of one Shared merge faster than others.
type Shared struct {
	plan         *sql.Plan
	dictionaries dict.BySlot
	// fingerprint covers the plan and the dictionaries.
	fingerprint sql.Fingerprint
	hurry       bool
	found       finding
}

// Share gives a plan a dictionary for each field that is its only key or is
// counted by count(DISTINCT). dictionaryOf may return nil.
func Share(plan *sql.Plan, dictionaryOf func(field string) *Dictionary) *Shared {
	s := &Shared{plan: plan, fingerprint: plan.Fingerprint}
	var exprs []*sql.Expr
	if plan.Grouped && len(plan.Keys) == 1 {
		exprs = append(exprs, plan.Keys[0])
	}
	for _, call := range plan.Aggs {
		if call.Func == sql.AggCountDistinct {
			exprs = append(exprs, call.Arg)
		}
	}
	for _, e := range exprs {
		if e.Op != sql.OpSlot || e.IsTime() || s.dictionaries.For(e) != nil {
			continue
		}
		if d := dictionaryOf(e.Name); d != nil {
			s.dictionaries.Add(e.Slot, d)
			s.fingerprint = digest(s.fingerprint, uint64(e.Slot), d.Serial)
		}
	}
	return s
}

// For returns s's dictionaries with another plan, which must have the same Fingerprint.
func (s *Shared) For(plan *sql.Plan) *Shared {
	other := *s
	other.plan = plan
	return &other
}

// Convert returns a result in s's dictionaries. scratch is an empty partial of the Shared
// that made it, and is left empty.
func (s *Shared) Convert(f Encoded, scratch *Partial) (Encoded, error) {
	converted := s.NewPartial(scratch.env.Budget)
	defer converted.Release()
	defer scratch.Reset()
	// Errors are passed on from one call to the next.
	_ = scratch.MergeEncoded(f)
	_ = converted.Merge(scratch)
	return converted.Encode()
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

// Fingerprint is equal for two only if each can merge what the other has encoded.
func (s *Shared) Fingerprint() sql.Fingerprint { return s.fingerprint }

// Made reports whether p uses the same dictionaries as s.
func (s *Shared) Made(p *Partial) bool { return s.fingerprint == p.shared.fingerprint }

// Shared returns the partial's plan with its dictionaries.
func (p *Partial) Shared() *Shared { return p.shared }

// KeyValues counts the values that the node has seen of the plan's only key, or is zero if that is not known.
func (s *Shared) KeyValues() int {
	if d := s.dictionaries.For(s.plan.Keys...); d != nil {
		return d.Len()
	}
	return 0
}

// Numbering returns what to put in an Ask for a partial of s to merge the replies.
func (s *Shared) Numbering() (ids []dict.DictionaryID) {
	for i, call := range s.plan.Aggs {
		if d := s.countedBy(call); d != nil {
			ids = append(ids, make([]dict.DictionaryID, i-len(ids))...)
			ids = append(ids, d.ID)
		}
	}
	return ids
}

// WantsNumbering reports whether replies to the plan gain from an Ask's Numbering.
func WantsNumbering(plan *sql.Plan) bool {
	return slices.ContainsFunc(plan.Aggs, func(call *sql.Agg) bool {
		return call.Func == sql.AggCountDistinct && call.Arg.Op == sql.OpSlot && !call.Arg.IsTime()
	})
}

// countedBy returns the dictionary of a count(DISTINCT), or nil.
func (s *Shared) countedBy(call *sql.Agg) *Dictionary {
	if call.Func != sql.AggCountDistinct {
		return nil
	}
	return s.dictionaries.For(call.Arg)
}
