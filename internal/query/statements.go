package query

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/sql"
)

type statementKey struct {
	tenant TenantID
	text   string
}

// statementBytesPerChar is about what a parsed statement takes for its text.
const statementBytesPerChar = 40

// plan plans the query of a request from its coordinator.
func (n *Node) plan(ctx context.Context, req *leaf.Request) (*sql.Plan, error) {
	statement, err := n.parse(ctx, req.Dataset.Tenant, req.SQL)
	if err != nil {
		return nil, err
	}
	return n.bind(ctx, req.Dataset.Tenant, statement.Resolve(req.Resolved), req.Now, req.Params)
}

// parse parses a text, unless its form keeps coming. One that is seen for the first
// time is only noted, so that one-off queries do not push out the alert rules,
// which return once a minute.
func (n *Node) parse(ctx context.Context, tenant TenantID, text string) (statement *sql.Statement, err error) {
	err = n.metered(ctx, tenant, text, func(*sql.Meter) error {
		statement, err = n.parseOrRecall(tenant, text)
		return err
	})
	return statement, err
}

// boundByNow is sql.UntilNow, at the tenant's cost.
func (n *Node) boundByNow(ctx context.Context, tenant TenantID, text string) (bounded string, warnings []string, err error) {
	err = n.metered(ctx, tenant, text, func(*sql.Meter) error {
		bounded, err = sql.UntilNow(text)
		warnings = sql.UntilNowWarnings(text)
		return err
	})
	return bounded, warnings, err
}

func (n *Node) parseOrRecall(tenant TenantID, text string) (*sql.Statement, error) {
	form := sql.FormOf(text)
	key := statementKey{tenant, form.Text}
	parsed, seen := n.statements.Get(key)
	if !seen {
		n.statements.Put(key, nil, len(key.text)+64)
	} else if parsed == nil {
		parsed = form.Parse()
		if parsed != nil {
			n.statements.Put(key, parsed, len(key.text)*statementBytesPerChar)
		}
	}
	if parsed != nil {
		return form.Fill(parsed), nil
	}
	return sql.Parse(text)
}
