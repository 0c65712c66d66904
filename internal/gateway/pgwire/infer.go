package pgwire

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// schema is a dataset's fields, which are fetched only if a statement's types depend on them.
type schema struct {
	fetch  func() (*query.Description, error)
	fields []query.Field
	types  map[string][]string
	// derived has those of the fields that a plain * leaves out.
	derived map[string]string
	err     error
}

func (c *schema) load() {
	if c.types != nil {
		return
	}
	c.types = map[string][]string{}
	var d *query.Description
	d, c.err = c.fetch()
	if c.err == nil {
		c.fields, c.derived = d.Fields, dataset.DefinitionsOf(d.Definitions).Derived
	}
	for _, f := range c.fields {
		c.types[f.Name] = f.Types
	}
}

func (c *schema) typeOf(field string) value.Type {
	c.load()
	return typeOfField(c.types[field])
}

// resolve decides on qualified names as the query node will.
func (c *schema) resolve(parsed *parse.Statement) *parse.Statement {
	qualified := parsed.QualifiedNames()
	if len(qualified) == 0 {
		return parsed
	}
	c.load()
	known := dataset.Fields{}
	for name, types := range c.types {
		only := map[value.Type]shard.Types{value.TypeNumber: shard.Number, value.TypeBool: shard.Boolean}[typeOfField(types)]
		known[name] = cmp.Or(only, shard.String) // Nothing else about its types matters.
	}
	resolved, _ := known.Resolve(qualified)
	return parsed.Resolve(resolved)
}

func typeOfField(types []string) value.Type {
	if len(types) != 1 {
		return value.TypeAny
	}
	return typeNames[types[0]]
}

// outline is what can be known of a statement before it has parameters.
type outline struct {
	parsed  *parse.Statement
	command *command
	schema  *schema
	samples []value.Value
	// columns is set for a composite statement, which the query node has outlined.
	columns []column
}

// infer gives types to the parameters that the client left open. One beside a field
// that has no type yet, or several, stays open and acts as a quoted literal.
func (s *session) infer(ctx context.Context, st *statement) (o outline, err error) {
	o.parsed, o.command, err = s.recognize(ctx, st.text)
	if o.parsed == nil {
		return o, err
	}
	if relational.Needed(o.parsed) {
		o.columns, err = s.outlineComposite(ctx, st)
		return o, err
	}
	o.schema = &schema{fetch: func() (*query.Description, error) {
		return s.server.cfg.Reads.Describe(ctx, s.tenant, o.parsed.Dataset)
	}}
	o.parsed = o.schema.resolve(o.parsed)
	for i, p := range bind.InferParams(o.parsed, o.schema.typeOf) {
		switch {
		case o.schema.err != nil:
			return o, o.schema.err
		case st.params[i] == 0 && !st.inferred && p.Field == "":
			st.params[i], st.quoted[i] = oidOfParam(p), p.Quoted
		}
		if t := kinds[st.params[i]]; t != value.TypeAny && (t != value.TypeString || p.Type == value.TypeAny) {
			p.Type = t
		}
		p.Array = p.Array || elementTypes[st.params[i]] != 0
		o.samples = append(o.samples, p.Sample())
	}
	st.inferred = true
	return o, nil
}

// outlineComposite is infer for a statement that only the query node can plan. It returns the columns.
func (s *session) outlineComposite(ctx context.Context, st *statement) ([]column, error) {
	given := make([]sql.Param, len(st.params))
	for i, t := range st.params {
		if element, isArray := elementTypes[t]; isArray {
			given[i] = sql.Param{Type: kinds[element], Array: true}
		} else if kinds[t] != value.TypeString { // Drivers send times and intervals as text too.
			given[i].Type = kinds[t]
		}
	}
	outline, err := s.server.cfg.Reads.Outline(ctx, s.tenant, s.request(st.text, nil), given)
	if err != nil {
		return nil, err
	}
	for i, p := range outline.Params {
		switch {
		case st.params[i] != 0 || st.inferred || p.Field != "":
		case p.Array && slices.Contains(outline.OIDParams, i+1): // A driver that asks about other arrays with this one knows only this.
			st.params[i] = pgtype.OIDArrayOID
		default:
			st.params[i], st.quoted[i] = oidOfParam(p), p.Quoted
		}
	}
	st.inferred = true
	return compositeColumns(outline.Columns), nil
}

func compositeColumns(described []relational.Column) []column {
	columns := make([]column, len(described))
	for i, c := range described {
		columns[i] = newColumn(c.Name, c.Type, c.Count, c.Declared)
		columns[i].narrowElements(c.Elements)
		columns[i].typedByRows = c.OwnElements && (columns[i].hasOpenElements() || c.Type == value.TypeAny)
		if c.OIDs {
			columns[i].oid = pgtype.OIDArrayOID
		}
	}
	return columns
}

func oidOfParam(p sql.Param) oid {
	t := cmp.Or(declaredOIDs[p.WallClock], declaredOIDs[p.JSON], oidOf(p.Type, false))
	if p.Double {
		t = pgtype.Float8OID
	}
	if p.UUID {
		t = pgtype.UUIDOID
	}
	if p.Array {
		return arrayOf(t)
	}
	return t
}

// decodeParam reads the value of a statement's parameter i.
func (s *session) decodeParam(st *statement, i int, format int16, data []byte) (value.Value, error) {
	if elementTypes[st.params[i]] != 0 && data != nil {
		array, err := s.decodeArray(st.params[i], format, data, st.quoted[i])
		if errors.Is(err, errBadArray) && st.quoted[i] && json.Valid(data) { // as a quoted literal may be
			return s.decode(0, format, data)
		}
		return array, err
	}
	if st.declared[i] && st.params[i] == pgtype.NumericOID && data != nil {
		return s.numericText(format, data)
	}
	if !st.quoted[i] {
		return s.decode(st.params[i], format, data)
	}
	if format == pgtype.TextFormatCode {
		return s.decode(0, format, data)
	}
	v, err := s.decode(st.params[i], format, data)
	if err != nil || v.IsNull() {
		return v, err
	}
	return value.String(v.String()), nil
}

// castNames has the types that a value does not tell. Without a cast, a date would be taken
// for a timestamptz, a float8 of 60 for an integer that makes / truncate, and a jsonb for a string.
var castNames = map[oid]string{
	pgtype.DateOID: "date", pgtype.TimestampOID: "timestamp", pgtype.TimeOID: "time",
	pgtype.Float4OID: "float4", pgtype.Float8OID: "float8", pgtype.NumericOID: "numeric",
	pgtype.JSONOID: "json", pgtype.JSONBOID: "jsonb", pgtype.UUIDOID: "uuid", pgtype.BPCharOID: "bpchar",
}

// plainElementNames has the other types of elements. The array itself needs a cast, or it would be a string.
var plainElementNames = map[oid]string{
	pgtype.BoolOID: "bool", pgtype.Int2OID: "int8", pgtype.Int4OID: "int8", pgtype.Int8OID: "int8",
	pgtype.TextOID: "text", pgtype.VarcharOID: "text", pgtype.NameOID: "text",
	pgtype.TimestamptzOID: "timestamptz", pgtype.IntervalOID: "interval",
}

// castDeclared writes the types that the client declared into the statement's text.
func (st *statement) castDeclared() (err error) {
	types := make([]string, len(st.params))
	for i, t := range st.params {
		types[i] = castNames[t]
		if element := cmp.Or(castNames[elementTypes[t]], plainElementNames[elementTypes[t]]); element != "" {
			types[i] = element + "[]"
		}
	}
	cast, err := withTypes(st.text, types)
	st.text = cmp.Or(cast, st.text)
	return err
}

// withCasts returns the statement's text with the casts that castDeclared can't know of, or "" if
// there is none. One is on each parameter that the client declared to be text, and whose value could
// otherwise be taken for a number or a boolean. The other is on those inferred to be a time without a zone, or a float8.
func (st *statement) withCasts(params []value.Value) (string, error) {
	types := make([]string, len(params))
	for i, v := range params {
		switch t := st.params[i]; {
		case !st.declared[i] && (t == pgtype.DateOID || t == pgtype.TimestampOID || t == pgtype.TimeOID || t == pgtype.Float8OID):
			types[i] = castNames[t]
		case st.declared[i] && castNames[t] == "" && v.Kind() == value.KindString && bind.ReadsAsOtherType(v.Str()):
			types[i] = "text"
		}
	}
	return withTypes(st.text, types)
}

// withTypes is parse.CastParams, but returns "" if there is nothing to cast.
func withTypes(text string, types []string) (string, error) {
	if !slices.ContainsFunc(types, func(name string) bool { return name != "" }) {
		return "", nil
	}
	return parse.CastParams(text, types)
}

// planWithSamples plans a statement for its columns' sake. One that is refused may hold by its dataset's derived fields.
func (s *session) planWithSamples(ctx context.Context, o outline) (*sql.Plan, error) {
	sampled, now := *o.parsed, time.Now().UnixNano()
	sampled.Sampled = true
	plan, err := s.bindSQL(ctx, &sampled, now, o.samples)
	if _, isBad := errors.AsType[*sql.Error](err); !isBad || sampled.Dataset == "" {
		return plan, err
	}
	o.schema.load()
	if len(o.schema.derived) == 0 {
		return nil, err
	}
	return s.bindSQL(ctx, sampled.Resolve(parse.Definitions{Derived: o.schema.derived}.With(sampled.Resolved)), now, o.samples)
}

// foresee returns the columns that a statement would have now, without running it.
func (s *session) foresee(ctx context.Context, st *statement) ([]column, error) {
	o, err := s.infer(ctx, st)
	if err != nil {
		return nil, err
	} else if o.command != nil {
		return o.command.columns, nil
	} else if o.columns != nil {
		return o.columns, nil
	}
	plan, err := s.planWithSamples(ctx, o)
	if err != nil {
		return nil, err
	}
	var columns []column
	for _, c := range plan.Columns {
		if c.Expr != nil {
			t := cmp.Or(c.Expr.Type, bind.TypeOverFields(bind.ItemsBehind(c.Expr, nil), o.schema.typeOf))
			next := newColumn(c.Name, t, c.Expr.IsCount(), c.Expr.Declared)
			items := bind.ItemsOf(c.Expr, nil)
			next.narrowElements(bind.TypeOverFields(items, o.schema.typeOf))
			next.typedByRows = (next.hasOpenElements() || t == value.TypeAny) && bind.MayHaveOwnElement(c.Expr, nil)
			columns = append(columns, next)
			continue
		}
		o.schema.load()
		if err := plan.CheckStars(len(o.schema.fields)); err != nil {
			return nil, err
		}
		columns = append(columns, column{name: sql.TimeField, oid: oidOf(value.TypeTime, false)})
		for _, f := range o.schema.fields {
			if f.Name != sql.TimeField && o.schema.derived[f.Name] == "" {
				columns = append(columns, column{name: f.Name, oid: oidOf(typeOfField(f.Types), false)})
			}
		}
	}
	return columns, o.schema.err
}
