package bind

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/legacy"
)

// asText casts e to text.
func (b *builder) asText(e *sql.Expr) *sql.Expr {
	switch d := e.DeclaredType(); {
	case e.IsJSON():
		return b.DeclareAs(b.beforeWritingJSON(e, rewrittenText), sql.Undeclared)
	case d.Kind == sql.Array:
		return b.arrayAsText(e)
	case d.Kind == sql.UUID: // A node of its own, so that e is still in it if that is a grouping key.
		return b.call("to_string", functions.Casts[tString], e)
	case e.Type == tString:
		return b.notOfField(e)
	case b.original:
	case d.Kind == sql.Date:
		return b.call("date_to_text", functions.DateToText, e)
	case d.Kind == sql.Timestamp:
		return b.call("timestamp_to_text", functions.TimestampToText, e)
	case d.Kind == sql.Float:
		return b.call("float_to_text", functions.FloatToText, e)
	case d.Kind == sql.Real:
		return b.call("real_to_text", functions.RealToText, e)
	case d.Kind == sql.Numeric && b.floating:
		return b.call("numeric_to_text", legacy.FloatingToText, e, b.constant(value.Int(int64(max(0, d.Scale)))))
	}
	e = b.warnOfWholes(e, functions.PlacesOfWholes)
	return b.callOnText("to_string", functions.Casts[tString], e)
}

// asOutput is asText for an argument of concat or format.
func (b *builder) asOutput(e *sql.Expr) *sql.Expr {
	if !b.original && (e.Type == tBool || e.Type == tAny && e.DeclaredType().Kind == sql.Undeclared) {
		return b.callOnText("to_output", functions.ToOutput, e)
	}
	return b.forConcatenating(e)
}

// forConcatenating casts e to text, unless || would write it that way by itself.
func (b *builder) forConcatenating(e *sql.Expr) *sql.Expr {
	if b.original || e.DeclaredType().Kind == sql.Undeclared {
		return e
	}
	return b.asText(e)
}

// concatenation is left || right.
func (b *builder) concatenation(left, right *sql.Expr) *sql.Expr {
	switch {
	case b.isSilent(): // Its search for doubts has these caveats.
	case left.MayHoldArray() && (right.MayHoldArray() || IsArrayLiteral(right)):
		left = b.withCaveat(left, functions.JoinedArrays, right)
	case right.MayHoldArray() && IsArrayLiteral(left):
		right = b.withCaveat(right, functions.JoinedArrays, left)
	}
	return b.callOnText("concat", functions.Concatenate, b.forConcatenating(left), b.forConcatenating(right))
}
