package replay

import (
	"fmt"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// Condition parses a stored delete with the meaning that it had when it was accepted.
func Condition(d shard.Predicate) (*sql.Condition, error) {
	c, err := planner.Condition(sql.Dialect(d.Meaning.Dialect), d.Where, d.Meaning.Resolved)
	if err != nil {
		// Not %w: this must not pass for a mistake in whatever query met the delete.
		return nil, fmt.Errorf("the delete at position %d cannot be applied: %v", d.Position, err)
	}
	return c, nil
}

// Criterion is Condition, made ready for a search.
func Criterion(d shard.Predicate) (*engine.Criterion, error) {
	c, err := Condition(d)
	if err != nil {
		return nil, err
	}
	return engine.NewCriterion(c), nil
}
