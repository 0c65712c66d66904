package sql

// TimeField is the name of the field that every event has.
const TimeField = "time"

// NoLimit is the Limit of a plan that returns all of its rows.
const NoLimit = -1

// Plan is a query ready to run. It is immutable and safe for concurrent use.
//
// It has two parts. The scan part (Filter, Keys, Aggs) is evaluated over
// events, with slot i holding the field Fields[i]. The result part (Having,
// Columns, OrderBy) is evaluated over the rows that the scan gives, whose slots
// are the values of Keys followed by the values of Aggs.
type Plan struct {
	// Dataset is empty for a SELECT without FROM, which scans one event that
	// has no fields.
	Dataset string
	Now     int64 // nanoseconds since the Unix epoch

	// An event is selected if its time is in Range and Filter is nil or true.
	Range  Range
	Filter *Expr
	// InnerStarts are the lower bounds on time within the aggregates. See WindowStart.
	InnerStarts []int64
	// Fields are the fields that the scan part reads. TimeField is among them
	// only if it is needed for more than Range. Some may be Derived.
	Fields []string
	// Named are all the fields that the text names, TimeField aside, even those
	// that were simplified away. Warn about any that the dataset lacks. A
	// DerivedHasMembers among them stands for a field or else any of its members.
	Named []string
	// GroupedAliases are the last of Named, which has them only so that the query can be refused if the dataset has such
	// a field. GROUP BY has taken each for a column of the select list, where PostgreSQL prefers a field.
	GroupedAliases []string
	// Deciding are the fields whose known types decide how the statement's QualifiedNames are resolved.
	Deciding []string
	// Defined says that the dataset's definitions went into the plan, and Weighted that its weight did.
	Defined, Weighted bool

	// If Grouped, the scan gives one row for each distinct value of Keys, and
	// exactly one row if there are no Keys. Otherwise it gives a row for each
	// event, and Aggs is empty.
	Grouped bool
	Keys    []*Expr
	Aggs    []*Agg
	// Counted has extremes and distinct counts keep what it takes to subtract rows from them. It changes no result, and no Fingerprint.
	Counted bool
	// BadKey, if set, refuses a statement that a client wrote. A scan for a composite statement
	// may group by anything, just to count equal rows.
	BadKey error
	// Star says that a column is *, so each row also needs all of its event's
	// fields. Such a plan is never Grouped.
	Star bool

	Having  *Expr // nil keeps all rows
	Columns []Column
	// Distinct drops repeated rows of Columns, before Offset and Limit. A plain
	// SELECT DISTINCT without * is planned as Grouped instead.
	Distinct bool
	OrderBy  []SortKey
	Offset   int64
	Limit    int64 // or NoLimit

	// CutKey is the first sort key, if that is a slot with a field's values and rows may be left out by it. See ChosenNumbers.
	CutKey *Expr

	Ordering Ordering
	// Unlimited lifts the bounds on what an evaluation holds, for a query that checks a delete.
	Unlimited bool

	// Fingerprint is equal for two plans only if their scans compute the same
	// from the same events. It leaves out Dataset and Range, so that a sliding
	// window shares cached results. For a plan that is not Grouped it covers the
	// result part too, since the scan may keep only the top rows.
	Fingerprint Fingerprint

	// Bytes is about the memory that the plan's expressions, constants and patterns take.
	Bytes int

	// Pass is set if this is only a part of a query's plan. See For.
	Pass *Pass

	Sites        []WarningSite // what each bit of Warnings stands for
	TextWarnings []string      // about how the statement is written, whatever the events
	ZoneUses     []ZoneUse
}

// Fingerprint identifies a scan. It is a cryptographic hash.
type Fingerprint [32]byte

// Column is one item of the select list. Expr is nil for *, which stands for
// TimeField and then the other fields in the order of their names.
type Column struct {
	Name string
	Expr *Expr
}

// SortKey is one item of ORDER BY. NullsFirst is where NULLs go in the final
// order, whatever Desc says.
type SortKey struct {
	Expr       *Expr
	Desc       bool
	NullsFirst bool
}

// maxStarColumns bounds the columns that come of a select list with more than one *.
const maxStarColumns = 20_000

// CheckStars returns an error if the plan would have too many columns when each * stands for so many.
func (p *Plan) CheckStars(fields int) error {
	stars := 0
	for _, c := range p.Columns {
		if c.Expr == nil {
			stars++
		}
	}
	if stars > 1 && stars*fields > maxStarColumns {
		return Errorf("with * more than once, a result may have at most %d columns", maxStarColumns)
	}
	return nil
}
