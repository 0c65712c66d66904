package planner

import (
	"context"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Condition parses the condition of a delete in dialect d. A name that is a
// key of resolved, such as requests.status, reads the field that it maps to.
//
// Once a condition has been accepted, every later version must accept it under
// the same dialect and names, and match the same events.
func Condition(d sql.Dialect, text string, resolved map[string]string) (*sql.Condition, error) {
	return parseCondition(d, text, resolved, func() *sql.Meter { return nil })
}

// Every node that reads below a delete parses it again, and keeps the result. So a new
// one may take no more work and memory than its length explains.
const (
	conditionWork, conditionWorkPerChar   = 1 << 25, 4096
	conditionBytes, conditionBytesPerChar = 512 << 10, 320
)

// NewCondition is Condition for a delete that can still be refused.
func NewCondition(ctx context.Context, d sql.Dialect, text string, resolved map[string]string) (*sql.Condition, error) {
	return parseCondition(d, text, resolved, func() *sql.Meter { return conditionMeter(ctx, text) })
}

func conditionMeter(ctx context.Context, text string) *sql.Meter {
	capacity := int64(conditionBytes + conditionBytesPerChar*len(text))
	m := sql.NewPlanningMeter(ctx, func(bytes int64) error {
		capacity -= bytes
		if capacity < 0 {
			return sql.Errorf("the condition's constants and patterns expand too far: give their values instead, or split the delete")
		}
		return nil
	})
	m.ForDelete(int64(conditionWork + conditionWorkPerChar*len(text)))
	return m
}

// Doubts says what could make a new delete's condition match an event that PostgreSQL would keep.
func Doubts(ctx context.Context, d sql.Dialect, text string, resolved map[string]string, types sql.FieldTypes) (sql.Doubts, error) {
	s, err := parse.Condition(text, resolved)
	if err != nil {
		return sql.Doubts{}, err
	}
	// NewCondition has bounded its memory.
	return bind.Doubts(d, s, sql.NewPlanningMeter(ctx, func(int64) error { return nil }), types)
}

func parseCondition(d sql.Dialect, text string, resolved map[string]string, newMeter func() *sql.Meter) (*sql.Condition, error) {
	if d > sql.CurrentDialect {
		return nil, ErrUnknownDialect
	}
	s, err := parse.Condition(text, resolved)
	if err != nil {
		return nil, err
	}
	condition, err := bind.Condition(d, s, newMeter())
	if err != nil || d < sql.DialectTyped {
		return condition, err
	}
	if err := bind.Guard(condition, s, newMeter()); err != nil {
		return nil, err
	}
	return condition, nil
}

// ErrUnknownDialect is returned for a delete that a later version accepted. The
// blocks below that delete can't be read without it.
var ErrUnknownDialect = fmt.Errorf("a delete is written in an SQL dialect later than %d: upgrade this node", sql.CurrentDialect)
