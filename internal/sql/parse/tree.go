package parse

import (
	"fmt"
	"reflect"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Walk visits every part of a tree, the innermost first: each *pg.Node, and what it holds, such as a *pg.FuncCall.
func Walk(part any, visit func(any)) {
	EachChild(part, func(child any) { Walk(child, visit) })
	visit(part)
}

// EachChild goes by the order of a part's fields. Protobuf's own reflection is far slower, and its order varies by build.
func EachChild(part any, visit func(any)) {
	fields := reflect.Indirect(reflect.ValueOf(part))
	for i := 0; fields.IsValid() && i < fields.NumField(); i++ {
		switch f := fields.Field(i); {
		case f.Kind() == reflect.Pointer && !f.IsNil():
			visit(f.Interface())
		case f.Kind() == reflect.Interface: // a oneof, whose wrapper is no part
			EachChild(f.Interface(), visit)
		case f.Kind() == reflect.Slice:
			for j := range f.Len() {
				visit(f.Index(j).Interface())
			}
		}
	}
}

// KindName names a node's kind, for a message.
func KindName(node *pg.Node) string {
	return strings.TrimPrefix(fmt.Sprintf("%T", node.GetNode()), "*pg_query.Node_")
}
