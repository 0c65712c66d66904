package query

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

type statementKey struct {
	tenant TenantID
	text   string
	// datasets is set only for the plan of a composite statement.
	datasets string
}

// keptStatement is what is kept for a form of text. Both are nil if it has come only once.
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
	if sliding, form := n.sliding(req.Dataset.Tenant, req.SQL); sliding != nil {
		if plan := sliding.At(req.Now, form); plan != nil {
			return plan, nil
		}
	}
	statement, err := n.parse(ctx, req.Dataset.Tenant, req.SQL)
	if err != nil {
		return nil, err
	}
	return n.bind(ctx, req.Dataset.Tenant, statement.Resolve(req.Resolved), req.Now, req.Params)
}

// keptPlanFor returns the plan of a client's query if that takes no planning, and otherwise nil.
func (n *Node) keptPlanFor(ctx context.Context, tenant TenantID, req Request) (*sql.Plan, error) {
	sliding, form := n.sliding(tenant, req.SQL)
	if sliding == nil || req.checked != nil || relational.OtherZone(req.Session) != "" {
		return nil, nil
	}
	now, err := n.nowFor(ctx, req)
	if err != nil {
		return nil, err
	}
	return sliding.At(now.UnixNano(), form), nil
}

func (n *Node) sliding(tenant TenantID, text string) (*planner.Sliding, parse.Form) {
	form := parse.FormOf(text)
	kept, _ := n.statements.Get(statementKey{tenant: tenant, text: form.Text})
	return kept.sliding, form
}

// parse parses a text, unless its form keeps coming. One that is seen for the first
// time is only noted, so that one-off queries do not push out the alert rules,
// which return once a minute.
func (n *Node) parse(ctx context.Context, tenant TenantID, text string) (statement *parse.Statement, err error) {
	err = n.metered(ctx, tenant, text, func(m *sql.Meter) error {
		statement, err = n.parseOrRecall(tenant, text, m)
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

func (n *Node) parseOrRecall(tenant TenantID, text string, m *sql.Meter) (*parse.Statement, error) {
	form := parse.FormOf(text)
	key := statementKey{tenant: tenant, text: form.Text}
	kept, seen := n.statements.Get(key)
	if kept.parsed != nil {
		return form.Fill(kept.parsed), nil
	}
	if !seen {
		n.statements.Put(key, kept, len(key.text)+64)
		return parse.Query(text)
	}
	kept.parsed = form.Parse()
	if kept.parsed == nil {
		return parse.Query(text)
	}
	statement, bytes := form.Fill(kept.parsed), len(key.text)*statementBytesPerChar
	if kept.sliding == nil && !relational.Needed(statement) {
		if sliding := planner.NewSliding(statement, m); sliding != nil && sliding.Bytes() <= maxSlidingBytes {
			kept = keptStatement{sliding: sliding}
		}
	}
	if kept.sliding != nil {
		bytes += kept.sliding.Bytes()
	}
	n.statements.Put(key, kept, bytes)
	return statement, nil
}
