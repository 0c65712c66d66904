package replay

import (
	"fmt"
	"maps"

	"github.com/lanternwatch/shardlog/internal/base/memo"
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

// Criteria keeps the deletes that were parsed lately, since every shard of a dataset has the same ones. It is safe for concurrent use.
type Criteria struct {
	kept *memo.Map[criterionKey, []reading]
}

type criterionKey struct {
	tenant  shard.TenantID
	where   string
	dialect uint8
}

// A reading is one meaning of a text.
type reading struct {
	resolved  map[string]string
	criterion *engine.Criterion
}

// NewCriteria returns one that keeps about so many bytes.
func NewCriteria(bytes int) *Criteria { return &Criteria{memo.New[criterionKey, []reading](bytes)} }

// Of is Criterion for a tenant's delete.
func (c *Criteria) Of(tenant shard.TenantID, d shard.Predicate) (*engine.Criterion, error) {
	key := criterionKey{tenant, d.Where, d.Meaning.Dialect}
	readings, _ := c.kept.Get(key)
	bytes := len(d.Where)
	for _, r := range readings {
		if maps.Equal(r.resolved, d.Meaning.Resolved) {
			return r.criterion, nil
		}
		bytes += r.criterion.Bytes()
	}
	parsed, err := Criterion(d)
	if err == nil {
		c.kept.Put(key, append([]reading{{d.Meaning.Resolved, parsed}}, readings...), bytes+parsed.Bytes())
	}
	return parsed, err
}
