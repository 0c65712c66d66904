package bind

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// ItemsOf returns the expressions whose values an array's elements are, so that their type can be told
// from the fields' before it is computed. It returns none if any is unknown, as in an event's own array.
// filledFrom gives what a RowCompiler's slot is like, and may be nil for a plan's expressions.
func ItemsOf(array *sql.Expr, filledFrom func(slot int) []*sql.Expr) []*sql.Expr {
	f := itemFinder{filledFrom: filledFrom, seen: map[*sql.Expr]bool{}}
	if array.Declared.Kind != sql.Array || !f.inArray(array) {
		return nil
	}
	return f.items
}

// ItemsBehind returns the expressions whose values e passes on. It looks into an array as ItemsOf does.
func ItemsBehind(e *sql.Expr, filledFrom func(slot int) []*sql.Expr) []*sql.Expr {
	f := itemFinder{filledFrom: filledFrom, seen: map[*sql.Expr]bool{}}
	f.add(e)
	return f.items
}

// MayHaveOwnElement reports whether e, or an array e, may pass on an element of an array for which ItemsOf finds none.
func MayHaveOwnElement(e *sql.Expr, filledFrom func(slot int) []*sql.Expr) bool {
	f := itemFinder{filledFrom: filledFrom, seen: map[*sql.Expr]bool{}, throughSlots: true}
	if e.Declared.Kind != sql.Array {
		f.add(e)
	} else if !f.inArray(e) {
		return true
	}
	return slices.ContainsFunc(f.items, isOpenElement)
}

// computedBy returns what gives its values to a plan's slot or an aggregate that has no type, or else nil.
func computedBy(e *sql.Expr) *sql.Expr {
	if e.Type != tAny {
		return nil
	}
	switch source := e.Source.(type) {
	case *sql.Expr:
		return source
	case *sql.Agg:
		return source.Arg
	}
	if e.Op == sql.OpAggregate {
		return e.Agg.Arg
	}
	return nil
}

func isOpenElement(e *sql.Expr) bool {
	return e.Type == tAny && len(e.Args) > 0 && e.IsCall("array_element"+e.Args[0].Declared.Suffix())
}

// The methods of itemFinder report whether they have found all items.
type itemFinder struct {
	filledFrom func(slot int) []*sql.Expr
	seen       map[*sql.Expr]bool
	items      []*sql.Expr
	// throughSlots has a slot stand for what fills it.
	throughSlots bool
}

// add follows a value that has no type as sql.Expr.TypeOver does, and through arrays too.
func (f *itemFinder) add(e *sql.Expr) bool {
	if e.Type != tAny {
		f.items = append(f.items, e)
		return true
	} else if f.seen[e] {
		return true
	}
	f.seen[e] = true
	var from []*sql.Expr
	switch _, isSlot := e.Source.(slotName); {
	case e.Op == sql.OpCall && e.Fn.PassesOn != nil:
		return f.add(e.Fn.PassesOn)
	case computedBy(e) != nil:
		return f.add(computedBy(e))
	case isSlot && f.throughSlots:
		from = f.filledFrom(e.Slot)
	case isOpenElement(e) && f.inArray(e.Args[0]):
		return true
	case e.Op != sql.OpCall || !e.Fn.ResultVaries:
		from = e.Args
	}
	if len(from) == 0 {
		f.items = append(f.items, e)
	}
	for i, arg := range from {
		if isCondition := e.Op == sql.OpCase && i%2 == 0 && i < len(from)-1; !isCondition {
			f.add(arg)
		}
	}
	return true
}

func (f *itemFinder) inArrays(arrays []*sql.Expr) bool {
	return len(arrays) > 0 && !slices.ContainsFunc(arrays, func(e *sql.Expr) bool { return !f.inArray(e) })
}

func (f *itemFinder) inArray(e *sql.Expr) bool {
	if f.seen[e] || e.IsNull() {
		return true
	}
	f.seen[e] = true
	if e.IsConst() {
		for text := range jsontext.Elements(e.Value.Str()) {
			v := e.Declared.ElementValue(text)
			f.add(&sql.Expr{Op: sql.OpConst, Type: v.Type(), Value: v})
		}
		return true
	}
	if e.Declared.ElementType != tAny {
		return f.add(&sql.Expr{Op: sql.OpSlot, Type: e.Declared.ElementType})
	}
	switch source := e.Source.(type) {
	case *sql.Expr:
		return f.inArray(source)
	case *sql.Agg:
		return f.inArray(source.Arg)
	case slotName:
		return f.inArrays(f.filledFrom(e.Slot))
	}
	switch e.Op {
	case sql.OpAggregate:
		return f.inArray(e.Agg.Arg)
	case sql.OpCoalesce:
		return f.inArrays(e.Args)
	case sql.OpCase:
		for i := 1; i < len(e.Args); i += 2 {
			if !f.inArray(e.Args[i]) {
				return false
			}
		}
		return f.inArray(e.Args[len(e.Args)-1])
	case sql.OpCall:
		return f.inCall(e)
	}
	return false
}

func (f *itemFinder) inCall(e *sql.Expr) bool {
	if e.Fn.PassesOn != nil {
		return f.inArray(e.Fn.PassesOn)
	}
	if e.Fn.Caveat != nil {
		return f.inArray(e.Args[0])
	}
	switch strings.TrimSuffix(strings.TrimSuffix(e.Name, e.Declared.Suffix()), "_untyped") {
	case "collected_array", "array_slice", "array_remove", "array_replace_quoted", "reduced_json":
		return f.inArray(e.Args[0])
	case "array_cat", "json_concat":
		if i := slices.IndexFunc(e.Args, takesOthersType); i >= 0 && strings.Contains(e.Name, "_untyped") {
			return f.inArray(e.Args[1-i])
		}
		return f.inArrays(e.Args)
	case "array_replace":
		return f.inArray(e.Args[0]) && f.inElement(e.Args[2])
	case "entry":
		return f.inElement(e.Args[1])
	case "json_singleton":
		return f.inElement(e.Args[0])
	}
	return false
}

// takesOthersType reports whether an array literal's elements all read as numbers or booleans, if the array beside it has such.
func takesOthersType(literal *sql.Expr) bool {
	if !literal.IsConst() {
		return false
	}
	for text := range jsontext.Elements(literal.Value.Str()) {
		if v := literal.Declared.ElementValue(text); !v.IsNull() && !ReadsAsOtherType(v.Str()) {
			return false
		}
	}
	return true
}

// inElement undoes orJSONNull and elementJSON.
func (f *itemFinder) inElement(e *sql.Expr) bool {
	switch {
	case e.IsConst():
		v := sql.Declared{}.ElementValue(e.Value.Str())
		return f.add(&sql.Expr{Op: sql.OpConst, Type: v.Type(), Value: v})
	case e.Op == sql.OpCoalesce:
		return f.inElement(e.Args[0])
	case e.IsCall("to_json"):
		return f.add(e.Args[0])
	case e.Type != tString:
		return f.add(e)
	}
	return e.Op == sql.OpCall && len(e.Args) > 0 && f.inElement(e.Args[0]) // A float goes by way of its text.
}
