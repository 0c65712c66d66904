package relational

import "slices"

// Every operator already takes a row together with how often it occurs, and scans count by weights. So all
// that weights need here is to tell the events that are aggregated from those that are listed, which appear once.

// markWeighted finds the mentions of weighted datasets whose rows reach an aggregate.
func (b *binder) markWeighted(statement *query) {
	if b.Weighted == nil {
		return
	}
	b.mark(statement, false)
	for _, v := range b.variables {
		if v.subquery != nil && v.column == 0 {
			b.mark(v.subquery.query, false)
		}
	}
}

func (b *binder) mark(s source, aggregated bool) {
	b.spend(1)
	switch s := s.(type) {
	case *table:
		s.weighted = aggregated && slices.Contains(b.Weighted, s.dataset)
	case *query:
		b.mark(s.from, aggregated || s.grouped)
	case *joinSet:
		for _, item := range s.items {
			b.mark(item, aggregated)
		}
	case *outerJoin:
		b.mark(s.left, aggregated)
		b.mark(s.right, aggregated)
	case *setOperation:
		b.mark(s.left, aggregated)
		b.mark(s.right, aggregated)
	case *recursion:
		b.mark(&s.setOperation, aggregated)
	}
}
