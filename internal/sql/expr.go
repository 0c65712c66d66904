package sql

import "github.com/lanternwatch/shardlog/internal/value"

// Op is what an Expr does. The common operators have an Op of their own so that
// a scan can run them column-wise; Eval can run them all.
type Op uint8

// The operators. Those from OpNot on give NULL if any argument is NULL, unless
// their comment says otherwise.
const (
	OpConst Op = iota // Value
	OpSlot            // row[Slot]

	OpAnd      // two or more Args, each of TypeBool
	OpOr       // likewise
	OpCase     // Args are when, then, when, then, ..., else; each when is of TypeBool
	OpCoalesce // the first of Args that is not NULL
	OpIsNull   // never NULL
	OpIn       // Args[0] IN Args[1:], all of which are constants

	OpNot // of TypeBool

	// If just one side of a comparison is constant, it is Args[1].
	OpEq
	OpNe
	OpLt
	OpLe
	OpGt
	OpGe

	OpAdd
	OpSub
	OpMul
	OpDiv
	OpMod

	OpCall // any other function, operator or cast, with up to three Args; some accept NULL
)

// Expr is a node of an expression. It is immutable and safe for concurrent use.
// It is a pure function of its row: now() and parameters are constants by now.
type Expr struct {
	Op   Op
	Args []*Expr
	// Type is the type of every value but NULL that the expression can give, or
	// TypeAny if that depends on the event.
	Type value.Type

	Value value.Value // OpConst
	Slot  int         // OpSlot
	Name  string      // OpSlot in a scan: the field. OpCall: the function.

	// Slots lists the slots that the whole expression reads, in ascending order.
	Slots []int
	// Warn is raised when this node turns an unsuitable value into NULL.
	Warn Warnings
}

// IsTime reports whether e is just the event's time.
func (e *Expr) IsTime() bool { return e.Op == OpSlot && e.Name == TimeField }

// Eval computes e over row, and adds any warnings to w. It reads only the
// elements of row that Slots lists. Over events it never gives a Big.
func (e *Expr) Eval(row []value.Value, w *Warnings) value.Value { return value.Null }

// Apply computes an operator from OpNot on, given its arguments' values. Pass
// NULL for those that it does not have.
func (e *Expr) Apply(a, b, c value.Value, w *Warnings) value.Value { return value.Null }

// Grid cuts time into buckets that start at Origin plus a multiple of Width.
// Both are nanoseconds, and 0 <= Origin < Width.
type Grid struct{ Width, Origin int64 }

// Floor returns the start of the bucket that holds t.
func (g Grid) Floor(t int64) int64 {
	r := (t%g.Width - g.Origin) % g.Width
	if r < 0 {
		r += g.Width
	}
	return t - r
}

// Grid reports whether e reads only the event's time and has one value in each
// bucket of a grid, so that it need be evaluated only once per bucket, at any
// time in it. Neighbouring buckets may have the same value: the grid of
// date_trunc('month', time) is days.
func (e *Expr) Grid() (Grid, bool) { return Grid{}, false }

// String returns e in a canonical form that resembles SQL. Expressions over the
// same slots with the same String compute the same.
func (e *Expr) String() string { return e.Name }
