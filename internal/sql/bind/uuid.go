package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

func isUUID(e *sql.Expr) bool { return e.Declared.Kind == sql.UUID }

// asUUID casts e to uuid.
func (b *builder) asUUID(e *sql.Expr) *sql.Expr {
	b.expectTypes(e, sql.TypesOf(tString))
	uuid := b.call("to_uuid", functions.ToUUID, e)
	if e.IsConst() && !uuid.IsConst() && !b.sampling {
		b.Fail("%s is not a valid uuid", sql.Abbreviate(e.String()))
	}
	if b.textual {
		return uuid
	}
	return b.DeclareAs(uuid, sql.UUID)
}

// besideUUID reads what has no type of its own, a quoted literal or a field, as a uuid if other is one.
func (b *builder) besideUUID(e, other *sql.Expr) *sql.Expr {
	if isUUID(other) && (e.Quoted && !b.staysText(e) || e.Type == tAny && !e.IsConst()) {
		return b.asUUID(e)
	}
	return e
}

// staysText reports whether e is a literal that is no uuid, and yet may meet one. Stored derived fields have
// such, as in coalesce(id::uuid, 'anonymous'), and every query that reads one would be refused with it.
func (b *builder) staysText(e *sql.Expr) bool {
	return b.inDerived && e.Quoted && functions.ToUUID.Eval(e.Value, value.Null, value.Null).IsNull()
}

// uuidsAlike is besideUUID for alternative results.
func (b *builder) uuidsAlike(results []*sql.Expr) []*sql.Expr {
	i := slices.IndexFunc(results, isUUID)
	if i < 0 || slices.ContainsFunc(results, b.staysText) {
		return results
	}
	return sql.Map(results, func(e *sql.Expr) *sql.Expr { return b.besideUUID(e, results[i]) })
}
