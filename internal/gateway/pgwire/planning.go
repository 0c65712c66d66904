package pgwire

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// A session reads SQL before it asks for an answer. That is the tenant's work too.

func (s *session) metered(ctx context.Context, text string, work func(*sql.Meter) error) error {
	if s.server.cfg.Plan == nil {
		return work(nil)
	}
	return s.server.cfg.Plan(ctx, s.tenant, text, work)
}

func (s *session) splitSQL(ctx context.Context, script string) (texts []string, err error) {
	err = s.metered(ctx, script, func(*sql.Meter) error {
		texts, err = parse.Split(script)
		return err
	})
	return texts, err
}

func (s *session) parseSQL(ctx context.Context, text string) (statement *parse.Statement, err error) {
	err = s.metered(ctx, text, func(*sql.Meter) error {
		statement, err = parse.Query(text)
		return err
	})
	return statement, err
}

func (s *session) bindSQL(ctx context.Context, statement *parse.Statement, now int64, params []value.Value) (plan *sql.Plan, err error) {
	err = s.metered(ctx, "", func(m *sql.Meter) error {
		plan, err = planner.Plan(statement, m, now, params...)
		return err
	})
	return plan, err
}
