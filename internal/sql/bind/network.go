package bind

import (
	"net/netip"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// There is no type for addresses. But a cast to inet or cidr is understood as an
// operand of the operators that compare networks: client_ip::inet <<= '10.0.0.0/8'.

var networkTests = map[string]func(a, b netip.Prefix) bool{
	"<<=": within,
	"<<":  func(a, b netip.Prefix) bool { return within(a, b) && a.Bits() > b.Bits() },
	">>=": func(a, b netip.Prefix) bool { return within(b, a) },
	">>":  func(a, b netip.Prefix) bool { return within(b, a) && b.Bits() > a.Bits() },
	"&&":  netip.Prefix.Overlaps,
	"=":   func(a, b netip.Prefix) bool { return a == b },
	"<>":  func(a, b netip.Prefix) bool { return a != b },
}

func within(inner, outer netip.Prefix) bool {
	return inner.Bits() >= outer.Bits() && outer.Contains(inner.Addr())
}

// parseNetwork reads an address, with or without the length of its prefix.
func parseNetwork(text string) (netip.Prefix, bool) {
	if strings.Contains(text, "/") {
		network, err := netip.ParsePrefix(text)
		return network, err == nil
	}
	address, err := netip.ParseAddr(text)
	return netip.PrefixFrom(address, address.BitLen()), err == nil && address.Zone() == ""
}

// IsNetworkCast reports whether a node is a cast to inet or cidr, which is not a value by itself.
func IsNetworkCast(node *pg.Node) bool {
	typeName := node.GetTypeCast().GetTypeName()
	if len(typeName.GetNames()) == 0 || typeName.ArrayBounds != nil {
		return false
	}
	name := parse.LastName(typeName.Names)
	return name == "inet" || name == "cidr"
}

// networkComparison returns nil unless n compares networks.
func (t *Binder) networkComparison(symbol string, n *pg.A_Expr) *sql.Expr {
	test := networkTests[symbol]
	if test == nil || n.Kind != pg.A_Expr_Kind_AEXPR_OP || !IsNetworkCast(n.Lexpr) && !IsNetworkCast(n.Rexpr) {
		return nil
	}
	operand := func(node *pg.Node) *sql.Expr {
		if IsNetworkCast(node) {
			node = node.GetTypeCast().Arg
		}
		e := t.Bind(node)
		_, isValid := parseNetwork(e.Value.Str())
		if isText(e) && !isValid {
			t.Fail("%s is not a valid address or network", sql.Abbreviate(e.String()))
		}
		return e
	}
	f := &sql.Function{Params: functions.TwoStrings, Result: tBool, Eval: func(left, right, _ value.Value) value.Value {
		a, aIsValid := parseNetwork(left.Str())
		b, bIsValid := parseNetwork(right.Str())
		if !aIsValid || !bIsValid {
			return value.Null
		}
		return value.Bool(test(a, b))
	}}
	return t.call("network"+symbol, f, operand(n.Lexpr), operand(n.Rexpr))
}
