package query

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// A source is what a tenant's statement is read from: its text, or else a fragment.
type source struct {
	tenant   TenantID
	text     string
	fragment parse.Fragment
	options  sql.Options
}

func (r *Request) source(tenant TenantID) source { return source{tenant, r.SQL, r.fragment, r.options} }

type statementKey struct {
	tenant     TenantID
	template   string
	isFragment bool
	options    string
	// datasets is set only for the plan of a composite statement.
	datasets string
}

func (s source) template() (parse.Template, statementKey) {
	if s.fragment.Code != "" {
		return s.fragment.Template(), statementKey{tenant: s.tenant, template: s.fragment.Code, isFragment: true, options: keyOfOptions(s.options)}
	}
	template := parse.TemplateOf(s.text)
	return template, statementKey{tenant: s.tenant, template: template.Text, options: keyOfOptions(s.options)}
}

func keyOfOptions(options sql.Options) (key string) {
	if len(options) == 0 {
		return ""
	}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		key += name + "\x00" + options[name]
	}
	return key
}

// keptStatement is what is kept for a template. Both are nil if it has come only once.
type keptStatement struct {
	sliding *planner.Sliding
	// parsed is nil for as long as sliding serves every query. Parse trees are what the collector would spend most on.
	parsed *parse.Statement
}

// maxSlidingBytes leaves a larger plan to be made for each query, which is charged for it.
const maxSlidingBytes = freePlanningBytes / 2

// statementBytesPerChar is about what a parsed statement takes for its text.
const statementBytesPerChar = 40

// plan plans the query of a request from its coordinator.
func (n *Node) plan(ctx context.Context, req *leaf.Request) (*sql.Plan, error) {
	from := source{req.Dataset.Tenant, req.SQL, req.Fragment, sql.OptionsIn(req.Resolved)}
	if sliding, template := n.sliding(from); sliding != nil && !parse.HasDefinitions(req.Resolved) {
		if plan := sliding.At(req.Now, template); plan != nil {
			return plan, nil
		}
	}
	statement, err := n.parse(ctx, from)
	if err != nil {
		return nil, err
	}
	return n.bind(ctx, req.Dataset.Tenant, statement.Resolve(req.Resolved), req.Now, req.Params)
}

// keptPlanFor returns the plan of a query if that takes no planning, and otherwise nil.
func (n *Node) keptPlanFor(ctx context.Context, tenant TenantID, req Request) (*sql.Plan, error) {
	sliding, template := n.sliding(req.source(tenant))
	if sliding == nil || req.checked != nil || relational.OtherZone(req.Session) != "" {
		return nil, nil
	}
	now, err := n.nowFor(ctx, req)
	if err != nil {
		return nil, err
	}
	return sliding.At(now.UnixNano(), template), nil
}

func (n *Node) sliding(from source) (*planner.Sliding, parse.Template) {
	template, key := from.template()
	kept, _ := n.statements.Get(key)
	return kept.sliding, template
}

// parse parses a text, unless its template keeps coming. One that is seen for the first
// time is only noted, so that one-off queries do not push out the alert rules,
// which return once a minute.
func (n *Node) parse(ctx context.Context, from source) (statement *parse.Statement, err error) {
	err = n.metered(ctx, from.tenant, from.text, func(m *sql.Meter) error {
		statement, err = n.parseOrRecall(from, m)
		return err
	})
	return statement, err
}

// boundByNow is inspect.UntilNow, at the tenant's cost.
func (n *Node) boundByNow(ctx context.Context, tenant TenantID, text string) (bounded string, warnings []string, err error) {
	err = n.metered(ctx, tenant, text, func(*sql.Meter) error {
		bounded, err = inspect.UntilNow(text)
		warnings = inspect.UntilNowWarnings(text)
		return err
	})
	return bounded, warnings, err
}

func (n *Node) parseOrRecall(from source, m *sql.Meter) (_ *parse.Statement, err error) {
	template, key := from.template()
	kept, seen := n.statements.Get(key)
	if kept.parsed != nil {
		return template.Fill(kept.parsed), nil
	}
	if !seen {
		n.statements.Put(key, kept, len(key.template)+64)
	}
	bytes := len(key.template) * statementBytesPerChar
	if key.isFragment {
		kept.parsed, err = from.fragment.Decode(m)
		bytes = len(key.template) * parse.TreeBytesPerCodeByte
	} else if seen {
		kept.parsed = template.Parse()
	}
	switch {
	case err != nil:
		return nil, err
	case kept.parsed == nil:
		return parse.Query(from.text)
	}
	statement := template.Fill(kept.parsed)
	if !seen {
		return statement, nil
	}
	if kept.sliding == nil && !relational.Needed(statement) {
		if sliding := planner.NewSliding(statement.Resolve(from.options), m); sliding != nil && sliding.Bytes() <= maxSlidingBytes {
			kept = keptStatement{sliding: sliding}
		}
	}
	if kept.sliding != nil {
		bytes += kept.sliding.Bytes()
	}
	n.statements.Put(key, kept, bytes)
	return statement, nil
}
