package engine

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// MergeBand is Merge for a partial of one of the Bands of p's plan.
func (p *Partial) MergeBand(band *Partial) error {
	plan, shared := band.plan, band.shared
	defer func() { band.plan, band.shared = plan, shared }()
	band.plan, band.shared = p.plan, Share(p.plan, func(field string) *Dictionary {
		return shared.dictionaries.For(&sql.Expr{Op: sql.OpSlot, Slot: slices.Index(plan.Fields, field)})
	})
	return p.Merge(band)
}
