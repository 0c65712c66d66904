package sql

// Dialect is one version of what SQL means.
//
// A delete is stored as text, and is evaluated again by every node that reads
// the blocks below it. If an upgrade changed what that text matches, deleted
// events would come back or others would vanish. So a delete's record names the
// dialect that accepted it, and a released dialect never changes. Queries always
// use CurrentDialect. The tables under testdata/dialects pin each one.
type Dialect uint8

// The dialects. Their numbers are stored in shard logs.
const (
	// DialectOriginal is that of the deletes whose records name no dialect. A
	// quoted literal beside a field is only a string, / never truncates, the . of
	// a pattern stops at a newline, a field is never a time, and a value past a
	// limit on work or size counts as NULL.
	DialectOriginal Dialect = 0
	// DialectExact gives a quoted literal the type of the value beside it, and
	// accepts only the deletes that it can evaluate exactly.
	DialectExact Dialect = 1
	// DialectStrict refuses what DialectExact only warned of, and repairs its differences from
	// PostgreSQL: builder.earlier marks each.
	DialectStrict Dialect = 2
	// DialectDecimal keeps all the digits of a delete's arithmetic, and rounds an integer that meets
	// a double precision, as PostgreSQL does: builder.beforeDecimal marks each difference.
	DialectDecimal Dialect = 3
	// DialectNumeric has PostgreSQL's numeric where the others had float64, and never
	// rounds an integer: builder.floating marks each difference.
	DialectNumeric Dialect = 4
	// DialectTyped reads a quoted literal as a uuid beside one, and as a time beside a field's
	// string that holds one. It keeps integers past uint64 exact: builder.textual marks each difference.
	DialectTyped Dialect = 5
	// DialectObjects has IS NULL and typeof see a field that is an object, rounds a float in to_timestamp to a
	// microsecond, and spares the events in doubt unless a delete is forced. It compares lookalikes by bytes in greatest
	// and least, and gives array_replace's quoted literal the elements' type. builder.beforeObjects marks each difference.
	DialectObjects Dialect = 6

	// CurrentDialect is that of queries, and of new deletes from cluster version 4.
	CurrentDialect = DialectObjects
)
