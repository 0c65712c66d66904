package pgwire

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// schema is a dataset's fields, which are fetched only if a statement's types depend on them.
type schema struct {
	fetch  func() (*query.Description, error)
	fields []query.Field
	types  map[string][]string
	err    error
}

func (c *schema) load() {
	if c.types != nil {
		return
	}
	c.types = map[string][]string{}
	var d *query.Description
	if d, c.err = c.fetch(); c.err == nil {
		c.fields = d.Fields
	}
	for _, f := range c.fields {
		c.types[f.Name] = f.Types
	}
}

func (c *schema) typeOf(field string) value.Type {
	c.load()
	return typeOfField(c.types[field])
}

func typeOfField(types []string) value.Type {
	if len(types) != 1 {
		return value.TypeAny
	}
	return typeNames[types[0]]
}

// outline is what can be known of a statement before it has parameters.
type outline struct {
	parsed  *sql.Statement
	command *command
	schema  *schema
	samples []value.Value
}

// infer gives types to the parameters that the client left open. One beside a field
// that no event has yet stays open, and is looked at again for each run.
func (s *session) infer(ctx context.Context, st *statement) (o outline, err error) {
	if o.parsed, o.command, err = s.recognize(st.text); o.parsed == nil {
		return o, err
	}
	o.schema = &schema{fetch: func() (*query.Description, error) {
		return s.server.cfg.Reads.Describe(ctx, s.tenant, o.parsed.Dataset())
	}}
	for i, p := range o.parsed.InferParams(o.schema.typeOf) {
		switch {
		case o.schema.err != nil:
			return o, o.schema.err
		case st.params[i] != 0:
		case p.Field == "":
			st.params[i] = oidOf(p.Type, false)
		case len(o.schema.types[p.Field]) > 1:
			// Taking 200 for '200', or the reverse, would quietly match other events.
			return o, errorf(untypedParameter, "could not determine data type of parameter $%d, since the field %q has several: write $%[1]d::numeric or $%[1]d::text",
				i+1, p.Field)
		}
		if t := kinds[st.params[i]]; t != value.TypeAny && (t != value.TypeString || p.Type == value.TypeAny) {
			p.Type = t
		}
		o.samples = append(o.samples, sql.Sample(p.Type))
	}
	return o, nil
}

// foresee returns the columns that a statement would have now, without running it.
func (s *session) foresee(ctx context.Context, st *statement) ([]column, error) {
	o, err := s.infer(ctx, st)
	if err != nil {
		return nil, err
	} else if o.command != nil {
		return o.command.columns, nil
	}
	plan, err := o.parsed.Bind(time.Now().UnixNano(), o.samples...)
	if err != nil {
		return nil, err
	}
	var columns []column
	for _, c := range plan.Columns {
		if c.Expr != nil {
			columns = append(columns, column{c.Name, oidOf(c.Expr.TypeOver(o.schema.typeOf), c.Expr.IsCount())})
			continue
		}
		o.schema.load()
		columns = append(columns, column{sql.TimeField, oidOf(value.TypeTime, false)})
		for _, f := range o.schema.fields {
			if f.Name != sql.TimeField {
				columns = append(columns, column{f.Name, oidOf(typeOfField(f.Types), false)})
			}
		}
	}
	return columns, o.schema.err
}
