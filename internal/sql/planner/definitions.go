package planner

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// DerivedField checks one of a dataset's, and returns its expression and the events' fields that that names. The meter may be nil.
func DerivedField(d parse.Definitions, name string, m *sql.Meter) (e *sql.Expr, fields []string, err error) {
	defer bind.Catch(&err)
	b := bind.NewBinder(&parse.Statement{Dataset: "dataset", Resolved: d.With(nil)}, m, 0, nil)
	e = b.DerivedColumn(name)
	// Joins and clients take a field to be of one of the types that events have.
	if e.IsStructured() || e.Type == value.TypeTime || e.Type == value.TypeInterval {
		b.Fail("it must give a number, text or a boolean, as a field does: cast it")
	}
	if b.Folds.Now {
		b.Fail("it must depend only on the event, and not on now()")
	}
	return e, b.NamedFields(), nil
}
