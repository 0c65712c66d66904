package sql

import (
	"context"
	"slices"
)

// Condition is a delete's WHERE. It matches an event whose time is in Range
// and for which Filter is nil or true. It is immutable.
type Condition struct {
	Range  Range
	Filter *Expr
	Fields []string // what Filter's slots hold

	// Bytes is about the memory that it takes.
	Bytes int

	Dialect Dialect
	// Named are all the fields that the text names, TimeField aside, even those
	// that were simplified away. They are sorted.
	Named []string
	// Uses says which types the text expects of those fields.
	Uses []FieldUse
	// ComparedQuotient, if set, is a quotient by an integer literal that is compared, and that its writer may have expected to truncate.
	ComparedQuotient *Expr
	// MayLoseDigits is set if some values would make a number overflow, or make it depend on
	// a result that is not computed here (withQueryCaveat). A query with the same condition is refused when it meets one.
	MayLoseDigits bool
}

// Covered returns the times at which every event matches, if there are any.
func (c *Condition) Covered() (Range, bool) {
	if c.Filter != nil || c.Range.Empty() {
		return NoTime, false
	}
	return c.Range, true
}

// CheckCost returns an error unless c can be evaluated exactly, at a bounded cost
// for each byte that it reads. A new delete must pass. A stored one is not asked again.
func (c *Condition) CheckCost() (err error) {
	defer catch(&err)
	new(builder).checkCost(c.Filter)
	return nil
}

// ParseCondition parses the condition of a delete in dialect d. A name that is a
// key of resolved, such as requests.status, reads the field that it maps to.
//
// Once a condition has been accepted, every later version must accept it under
// the same dialect and names, and match the same events.
func (d Dialect) ParseCondition(text string, resolved map[string]string) (*Condition, error) {
	return d.parseCondition(text, resolved, nil)
}

// Every node that reads below a delete parses it again, and keeps the result. So a new
// one may take no more work and memory than its length explains.
const (
	conditionWork, conditionWorkPerChar   = 1 << 25, 4096
	conditionBytes, conditionBytesPerChar = 512 << 10, 320
)

// ParseNewCondition is ParseCondition for a delete that can still be refused.
func ParseNewCondition(ctx context.Context, text string, resolved map[string]string) (*Condition, error) {
	room := int64(conditionBytes + conditionBytesPerChar*len(text))
	m := NewPlanningMeter(ctx, func(bytes int64) error {
		room -= bytes
		if room < 0 {
			return errorf("the condition's constants and patterns expand too far: give their values instead, or split the delete")
		}
		return nil
	})
	m.limit, m.unbounded = int64(conditionWork+conditionWorkPerChar*len(text)), true
	return CurrentDialect.parseCondition(text, resolved, m)
}

func (d Dialect) parseCondition(text string, resolved map[string]string, m *Meter) (condition *Condition, err error) {
	if d > CurrentDialect {
		return nil, ErrUnknownDialect
	}
	s, err := parse("SELECT WHERE\n" + text)
	if err != nil {
		return nil, err
	}
	if s.hexNames { // No dialect has them, so an earlier build could not read the delete.
		return nil, errorf("expected a name after the dot")
	}
	tree := s.tree
	if tree.GroupClause != nil || tree.HavingClause != nil || tree.SortClause != nil || tree.LimitCount != nil || tree.LimitOffset != nil {
		return nil, errorf("a delete takes a condition and nothing after it")
	}
	s.isCondition, s.resolved = true, resolved

	defer catch(&err)
	t := translator{statement: s, builder: builder{original: d == DialectOriginal, earlier: d < DialectStrict,
		beforeDecimal: d < DialectDecimal, floating: d < DialectNumeric, inDelete: true, meter: m}}
	times, filter := t.where(tree.WhereClause)
	if filter != nil && d == DialectDecimal {
		filter = t.keepDigits(filter, map[*Expr]keptDigits{}).expr
	}
	var scan layout
	scan.place(filter)
	return &Condition{Range: times, Filter: filter, Fields: slices.Clip(scan.fields), ComparedQuotient: t.comparedQuotient,
		Bytes: t.spent, Dialect: d, Named: t.namedFields(), Uses: t.uses, MayLoseDigits: filter != nil && (t.hasGaps || mayOverflow(filter))}, nil
}
