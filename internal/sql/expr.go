package sql

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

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
	// OpByType compares Args[0], whose type depends on the event, with the constants
	// Args[1:], some of which are quoted literals that take that type. For gives the
	// plain comparison that it comes to for each type. Name is the operator.
	OpByType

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

	OpAggregate // only while planning
)

// Expr is a node of an expression. It is immutable and safe for concurrent use.
// It is a pure function of its row: now() and parameters are constants by now.
type Expr struct {
	Op   Op
	Args []*Expr
	// Type is the type of every value but NULL that the expression can give, or
	// TypeAny if that depends on the event.
	Type value.Type
	// Declared refines Type with what PostgreSQL would know of it.
	Declared Declared

	Value value.Value // OpConst
	Slot  int         // OpSlot
	Name  string      // OpSlot in a scan: the field. OpCall: the function. Arithmetic: InDoubles or nothing. OpConst: see numberLiteral.

	// Slots lists the slots that the whole expression reads, in ascending order.
	Slots []int
	// Warn is raised when this node turns an unsuitable value into NULL.
	Warn Warnings
	// Lenient is set within try(), where such a value becomes NULL without a warning.
	Lenient bool

	Fn         *Function   // OpCall
	InSet      *ValueSet   // OpIn
	Readings   *Readings   // OpByType
	Agg        *Agg        // OpAggregate
	Source     WarningSite // OpSlot in the result part: the key or aggregate that fills it
	Aggregated bool        // an aggregate lies below
	Legacy     legacyNotes
	// IntegerCast is for a RowCompiler. It says that a slot is filled from integerCasts.
	IntegerCast bool
	// ClockSpan likewise says that it is filled from intervals without days or months.
	ClockSpan bool
	// Quotient is for a RowCompiler too. It is what quotientIn found in that which fills a slot.
	Quotient *Expr

	// The rest matter only while planning.

	// Redeclares, if set, differs from this node only in Declared.
	Redeclares *Expr

	ID       int  // unique within a builder
	Depth    int  // of the tree
	Weight   int  // cost of the tree, counting shared nodes each time
	Temporal bool // may give a time or an interval
	Quoted   bool // a string constant that is a quoted literal, and so may yet take another type
	OfField  bool // a string constant that is a field's time or array, and so keeps its Collation
	Dotted   bool // may give JSON that was made from a whole row: see bind/event.go
	ByBytes  bool // may give the strings of a field that has BytesOption
	Clamped  bool // a constant time beyond int64, held at its limit: good only for comparing
}

// IsTime reports whether e is just the event's time.
func (e *Expr) IsTime() bool { return e.Op == OpSlot && e.Name == TimeField }

// IsShownTime reports whether e is the event's time, cut to microseconds.
func (e *Expr) IsShownTime() bool { return e.IsCall(ToMicrosecond) && e.Args[0].IsTime() }

// Field returns the field whose values e passes on unchanged, as a key, min, max
// or percentile_disc of that field does, or "" if there is none.
func (e *Expr) Field() string {
	switch source := e.Source.(type) {
	case *Expr:
		return source.Field()
	case *Agg:
		if source.Func == AggMin || source.Func == AggMax || source.Func == AggPercentileDisc || source.Func == AggMode {
			return source.Arg.Field()
		}
	}
	if e.Op != OpSlot {
		return ""
	}
	return e.Name
}

func (e *Expr) IsConst() bool { return e.Op == OpConst }

func (e *Expr) IsNull() bool { return e.Op == OpConst && e.Value.IsNull() }

func (e *Expr) IsCall(name string) bool { return e.Op == OpCall && e.Name == name }

// AppendIdentity appends all that decides what a node makes of its arguments. Both a statement's
// nodes and kept results are shared by it, so no two expressions can be apart in one and alike in the other.
func (e *Expr) AppendIdentity(key []byte) []byte {
	key = append(key, byte(e.Op), byte(e.Type), byte(e.Declared.Kind), byte(e.Declared.Scale), byte(e.Declared.ElementType), byte(e.Declared.ElementKind))
	for _, part := range [...]value.Value{e.Value, value.String(e.Name), value.Bool(e.Clamped), value.Bool(e.Quoted)} {
		key = value.AppendBinary(key, part)
	}
	if e.OfField {
		key = value.AppendBinary(key, value.Bool(true))
	}
	if e.ByBytes {
		key = value.AppendBinary(key, value.Null)
	}
	if e.Dotted && e.IsConst() {
		key = value.AppendBinary(key, value.Int(0))
	}
	if e.Lenient {
		key = value.AppendBinary(key, value.Bool(false))
	}
	if e.Fn != nil && e.Fn.Captures != "" {
		key = value.AppendBinary(key, value.String(e.Fn.Captures))
	}
	return key
}

// String returns e in a canonical form that resembles SQL. It leaves out declared types.
func (e *Expr) String() string {
	var out strings.Builder
	e.write(&out)
	return out.String()
}

var Symbols = [...]string{OpAnd: "AND", OpOr: "OR", OpIn: "IN", OpEq: "=", OpNe: "<>", OpLt: "<", OpLe: "<=", OpGt: ">", OpGe: ">=",
	OpAdd: "+", OpSub: "-", OpMul: "*", OpDiv: "/", OpMod: "%"}

var prefixes = [...]string{OpCase: "case", OpCoalesce: "coalesce", OpIsNull: "isnull", OpNot: "NOT "}

func (e *Expr) write(out *strings.Builder) {
	list := func(open string, args []*Expr, separator string) {
		out.WriteString(open)
		for i, arg := range args {
			if i > 0 {
				out.WriteString(separator)
			}
			arg.write(out)
		}
		out.WriteByte(')')
	}
	switch e.Op {
	case OpConst:
		if e.IsAmbiguous() {
			out.WriteString("untyped ")
		}
		out.WriteString(Literal(e.Value))
	case OpSlot:
		derived, isDerived := DerivedOf(e.Name)
		if e.Source != nil {
			out.WriteString(e.Source.String())
		} else if isDerived {
			out.WriteString(derived.String())
		} else {
			out.WriteString(`"` + strings.ReplaceAll(e.Name, `"`, `""`) + `"`)
		}
	case OpAggregate:
		out.WriteString(e.Agg.String())
	case OpIn:
		out.WriteByte('(')
		e.Args[0].write(out)
		list(" IN (", e.Args[1:], ", ")
		out.WriteByte(')')
	case OpByType:
		out.WriteByte('(')
		e.Args[0].write(out)
		list(" "+e.Name+" (", e.Args[1:], ", ")
		out.WriteByte(')')
	case OpCall:
		list(e.Name+"(", e.Args, ", ")
	case OpCase, OpCoalesce, OpIsNull, OpNot:
		list(prefixes[e.Op]+"(", e.Args, ", ")
	default:
		list("(", e.Args, " "+Symbols[e.Op]+" ")
		if e.Name == InDoubles {
			out.WriteString("::" + InDoubles)
		}
	}
}

func Literal(v value.Value) string {
	switch v.Kind() {
	case value.KindString:
		return "'" + strings.ReplaceAll(v.Str(), "'", "''") + "'"
	case value.KindTime:
		return "timestamp '" + v.String() + "'"
	case value.KindInterval:
		return "interval '" + v.String() + "'"
	}
	if v.IsNumeric() {
		return v.Decimal().String()
	}
	return v.String()
}

// Map returns what f makes of each element, in order.
func Map[From, To any](list []From, f func(From) To) []To {
	mapped := make([]To, len(list))
	for i, element := range list {
		mapped[i] = f(element)
	}
	return mapped
}
