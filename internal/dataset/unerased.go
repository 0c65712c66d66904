package dataset

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Unerased returns the deletes whose rows may still be on the disks, oldest first.
// They have only their Time and Where.
func (c *Client) Unerased(ctx context.Context, id shard.DatasetID) ([]shard.Predicate, error) {
	s, err := c.Metadata(ctx, id)
	if err != nil {
		return nil, err
	}
	if !s.Exists {
		return nil, writer.NotFound(id)
	}
	var deletes []shard.Predicate
	var origins []logtypes.Position
	// Deletes from earlier builds have no origin, so their text must tell them apart.
	texts := map[string]bool{}
	// Shards mostly have the same deletes. The first few are asked on their own, so that the rest send little.
	shards := c.Layout.ReadSet(id, s.Span)
	for atOnce := 1; len(shards) > 0; atOnce = min(2*atOnce, writer.FanOut) {
		questions := make([]shard.AskUnerased, min(atOnce, len(shards)))
		err := writer.ForEach(shards[:len(questions)], func(i int, at logtypes.Shard) error {
			questions[i] = shard.AskUnerased{Dataset: id, Except: origins}
			_, err := shard.Ask(ctx, c.Log, at, &questions[i])
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, q := range questions {
			for _, d := range q.Deletes {
				i, seen := slices.BinarySearch(origins, d.Origin)
				switch {
				case seen || d.Origin == 0 && texts[d.Where]:
					continue
				case d.Origin == 0:
					texts[d.Where] = true
				default:
					origins = slices.Insert(origins, i, d.Origin)
				}
				deletes = append(deletes, d)
			}
		}
		shards = shards[len(questions):]
	}
	slices.SortStableFunc(deletes, func(a, b shard.Predicate) int { return cmp.Compare(a.Time, b.Time) })
	return deletes, nil
}
