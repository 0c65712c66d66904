package dataset

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// The fields that are known decide what some conditions mean. A rollback takes those that a delete's first try went by along
// with its record, and later events bring others. So its repeat by positions must mean the same whichever were known.

// maxTypeQuestions bounds the fields whose types are tried in turn.
const maxTypeQuestions = 64

func errFirstMeaning(advice string) error {
	return apierr.New(apierr.Conflict, "what this condition means depends on the fields that the dataset had at the delete, which the rollback has taken. "+
		"Nothing was deleted. Send the positions with a condition that says what it took: %s", advice)
}

var errFirstTypes = errFirstMeaning("cast the quoted constants beside its fields, as in coalesce(priority, '10'::numeric)")

// checkFirstMeaning is for a condition that was read with some qualified names resolved.
func (c *Client) checkFirstMeaning(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, where string, qualified, resolved map[string]string,
	condition *sql.Condition) error {
	var questions []string
	for _, name := range slices.Sorted(maps.Keys(qualified)) {
		if sql.AsksType(name) {
			questions = append(questions, name)
			continue
		}
		// If the first try read the short name, that was for want of the whole one. No surviving event then has either, unless the short one is known.
		known, short := Fields{}, qualified[name]
		if err := c.askFields(ctx, shards, shard.AskFields{Dataset: id, Names: []string{short}}, known); err != nil {
			return err
		}
		if resolved[name] != "" || known.Has(short) || known.mayBeUnlisted(short) {
			return errFirstMeaning("write " + parse.QuoteName(short) + " or " + parse.QuoteName(name) + ", and not " + name)
		}
	}
	if len(questions) > maxTypeQuestions {
		return errFirstTypes
	}
	return c.Planning(ctx, id.Tenant, func() error {
		// A reading that can't be bound was not the first try's.
		differs := func(asked []string, answer string) bool {
			other, err := planner.NewCondition(ctx, sql.CurrentDialect, where, withAnswer(resolved, asked, answer))
			return err == nil && !other.SameAs(condition)
		}
		for _, answer := range [...]string{"", "number", "boolean"} {
			if len(questions) > 0 && differs(questions, answer) || slices.ContainsFunc(questions, func(q string) bool { return differs([]string{q}, answer) }) {
				return errFirstTypes
			}
		}
		return ctx.Err()
	})
}

// withAnswer returns a copy of resolved in which some questions have one answer, or none.
func withAnswer(resolved map[string]string, questions []string, answer string) map[string]string {
	other := map[string]string{}
	maps.Copy(other, resolved)
	for _, q := range questions {
		other[q] = answer
		if answer == "" {
			delete(other, q)
		}
	}
	return other
}
