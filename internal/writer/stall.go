package writer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// leastSilence outlasts an election.
const leastSilence = 2 * time.Second

// ReportStalls keeps a dataset's keys from ageing in the shards while another of its shards is silent: see shard.Stall.
// The home looks to the whole read set, and the others to the home. It must be called about once a tick.
func (c *Client) ReportStalls(ctx context.Context, shards []logtypes.Shard) {
	silence := max(idempotency.TickFor(c.KeyWindow)/2, leastSilence)
	answers, needed := spreads{}, map[logtypes.Shard]bool{}
	for _, s := range shards {
		needed[s] = true
	}
	answers.ask(ctx, c.Log, needed, silence)
	for _, s := range shards {
		for _, d := range answers[s].Datasets {
			for _, other := range c.Layout.ReadSet(d.Dataset, max(d.Span, 1)) {
				needed[other] = true
			}
		}
	}
	answers.ask(ctx, c.Log, needed, silence)

	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	_ = ForEach(shards, func(_ int, to logtypes.Shard) error {
		record := shard.Stall{Lasted: 6 * silence} // this round and the last, of three steps each
		for _, d := range answers[to].Datasets {
			home := c.Layout.Home(d.Dataset)
			if slices.ContainsFunc(c.Layout.ReadSet(d.Dataset, max(d.Span, 1)), answers.isSilent) || to != home && answers[home].IsStalled(d.Dataset) {
				record.Datasets = append(record.Datasets, d.Dataset)
			}
		}
		if record.Datasets != nil {
			_, _ = c.Append(ctx, to, &record)
		}
		return nil
	})
}

type spreadAnswer struct {
	shard.AskSpread
	silent bool
}

type spreads map[logtypes.Shard]*spreadAnswer

func (all spreads) isSilent(s logtypes.Shard) bool { return all[s].silent }

// ask adds the shards that have not been asked. It asks them all at once, or the silent would use up the others' time.
func (all spreads) ask(ctx context.Context, log shard.Inspector, shards map[logtypes.Shard]bool, within time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	var asking sync.WaitGroup
	for s := range shards {
		if all[s] != nil {
			continue
		}
		answer := &spreadAnswer{silent: true}
		all[s] = answer
		asking.Go(func() {
			var q shard.AskSpread
			if _, err := shard.Ask(ctx, log, s, &q); err == nil {
				*answer = spreadAnswer{AskSpread: q}
			}
		})
	}
	asking.Wait()
}
