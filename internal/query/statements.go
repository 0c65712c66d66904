package query

import (
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

type statementKey struct {
	tenant TenantID
	text   string
}

// statementBytesPerChar is about what a parsed statement takes for its text.
const statementBytesPerChar = 40

// plan parses a text, unless its form keeps coming. One that is seen for the first
// time is only noted, so that one-off queries do not push out the alert rules,
// which return once a minute.
func (n *Node) plan(tenant TenantID, text string, now int64, params []value.Value) (*sql.Plan, error) {
	form := sql.FormOf(text)
	key := statementKey{tenant, form.Text}
	parsed, seen := n.statements.Get(key)
	if !seen {
		n.statements.Put(key, nil, len(key.text)+64)
	} else if parsed == nil {
		if parsed = form.Parse(); parsed != nil {
			n.statements.Put(key, parsed, len(key.text)*statementBytesPerChar)
		}
	}
	if parsed != nil {
		return form.Fill(parsed).Bind(now, params...)
	}
	statement, err := sql.Parse(text)
	if err != nil {
		return nil, err
	}
	return statement.Bind(now, params...)
}
