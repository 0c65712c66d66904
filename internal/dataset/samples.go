package dataset

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Holding says what a dataset's live blocks are of.
type Holding uint8

// A dataset that has any samples HoldsSamples.
const (
	HoldsNothing Holding = iota
	HoldsEvents
	HoldsSamples
)

// Holds asks the dataset's shards until one has samples. It needs cluster version 4.
func (c *Client) Holds(ctx context.Context, id shard.DatasetID) (h Holding, err error) {
	shards := []logtypes.Shard{c.Layout.Home(id)}
	for i := 0; i < len(shards); i++ {
		q := shard.AskSamples{Dataset: id}
		if _, err := shard.Ask(ctx, c.Log, shards[i], &q); err != nil {
			return h, err
		}
		if q.HasSamples {
			return HoldsSamples, nil
		}
		if q.HasBlocks {
			h = HoldsEvents
		}
		if i == 0 {
			shards = c.Layout.ReadSet(id, q.Span)
		}
	}
	return h, nil
}

// A sample and its repeats have the same labels and time, so a delete by those takes all of them or none. A delete by value
// could take the one that counts, and leave a lesser one to count in its place, unless a merge had already dropped that.

// checkRepeats refuses such a delete, even if it is forced.
func (c *Client) checkRepeats(ctx context.Context, id shard.DatasetID, d Deletion, meaning shard.Meaning, condition *sql.Condition) error {
	mayBeValue := func(field string) bool {
		if derived, isDerived := sql.DerivedOf(field); isDerived && !derived.ReadsAnyField() {
			return false // It reads the members of an object, which a value never is.
		}
		_, isLabel := block.LabelOfField(field)
		return field != sql.TimeField && (!isLabel || !slices.Contains(condition.Named, field)) // A search of whole events names no field.
	}
	if d.CountContested == nil || !slices.ContainsFunc(condition.Fields, mayBeValue) {
		return nil
	}
	if holding, err := c.Holds(ctx, id); err != nil || holding != HoldsSamples {
		return err
	}
	contested, err := d.CountContested(ctx, meaning)
	if err != nil {
		failure := apierr.From(err)
		return meaningFault{apierr.New(failure.Code, "a delete of samples by their values is first run as a query, which failed "+
			"(a metric's name or a narrower range of time may avoid that): %s", failure.Message).After(failure.RetryAfter)}
	}
	if contested > 0 {
		return meaningFault{apierr.New(apierr.BadQuery, "%d of the samples that match were also sent with a lesser value, which would then count in their place. "+
			"Nothing was deleted: select those samples, and delete them by their labels and time", contested)}
	}
	return nil
}
