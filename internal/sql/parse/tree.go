package parse

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Walk visits every node of a tree, the innermost first.
func Walk(m protoreflect.Message, visit func(protoreflect.Message)) {
	EachChild(m, func(child protoreflect.Message) { Walk(child, visit) })
	visit(m)
}

func EachChild(m protoreflect.Message, visit func(protoreflect.Message)) {
	m.Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if f.Message() != nil && f.IsList() {
			for i := range v.List().Len() {
				visit(v.List().Get(i).Message())
			}
		} else if f.Message() != nil {
			visit(v.Message())
		}
		return true
	})
}

// KindName names a node's kind, for a message.
func KindName(node *pg.Node) string {
	return strings.TrimPrefix(fmt.Sprintf("%T", node.GetNode()), "*pg_query.Node_")
}
