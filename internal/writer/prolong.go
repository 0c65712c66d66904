package writer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// mostProlonged is the age, in key windows, past which a request that keeps failing no longer holds up a dataset's keys.
const mostProlonged = 24

// mostHoldersAsked bounds the claims without a receipt that ProlongClaims looks past.
const mostHoldersAsked = 16

// ProlongKey is for a request that has failed, and has a batch for each of a tenant's datasets. It keeps those that know
// its key from forgetting it before the next try. Keys are forgotten in order, so all of theirs stall.
func (c *Client) ProlongKey(ctx context.Context, ids []shard.DatasetID, key shard.Key) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leastSilence) // its sender may have given up this try
	defer cancel()
	var all sync.WaitGroup
	for _, id := range ids { // at once, or the silent would use up the others' time
		all.Go(func() {
			if receipt, known, _ := c.Receipt(ctx, id, key); known {
				c.prolong(ctx, id, receipt, receipt.Kept)
			}
		})
	}
	all.Wait()
}

// ProlongClaims is ProlongKey for a batch whose events others may have saved. It goes by the first of those to have a receipt.
func (c *Client) ProlongClaims(ctx context.Context, id shard.DatasetID, claims *Claims) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leastSilence)
	defer cancel()
	rivals, _ := c.askClaims(ctx, id, slices.AppendSeq(withoutZeros(claims.Events, claims.aliases), maps.Keys(claims.Saved)))
	slices.SortFunc(rivals, func(a, b shard.HeldEvents) int { return cmp.Compare(a.At, b.At) })
	for _, rival := range rivals[:min(len(rivals), mostHoldersAsked)] {
		if receipt, known, _ := c.Receipt(ctx, id, rival.Key); known {
			c.prolong(ctx, id, receipt, min(receipt.Kept, rival.Blob.Era.Start())) // a handover renews the receipt, but not the claim
			return
		}
	}
}

// sentStall is the last that prolong has appended to a shard.
type sentStall struct {
	at     time.Time
	lasted time.Duration
}

func (s sentStall) addsLittleTo(last sentStall, little time.Duration) bool {
	return s.at.Sub(last.at) < little && s.lasted-last.lasted < little
}

// prolong leaves what fails to the next try. It must not need the receipt's Shard, which the dataset may have left.
// A shard gets few Stalls however many tries fail, so each also covers the time for which the one before it stood.
func (c *Client) prolong(ctx context.Context, id shard.DatasetID, receipt shard.Receipt, agingSince logtypes.Time) {
	age, standsFor := time.Since(agingSince.Std()), c.KeyWindow/32
	if age < c.KeyWindow/4 || time.Since(receipt.Kept.Std())/mostProlonged > c.KeyWindow {
		return
	}
	s, err := c.Metadata(ctx, id)
	if err != nil {
		return
	}
	if room := shard.Capacity(ctx, c.Log, c.Layout.Owner(id, receipt.Key, s.Route.To), id.Tenant, shard.StockKeys); room.Node.All > room.NodeBound/2 {
		return // or one failing sender could have the others refused
	}
	_ = ForEach(c.Layout.ReadSet(id, max(s.Span, 1)), func(_ int, to logtypes.Shard) error {
		next, sent := sentStall{time.Now(), min(age, c.KeyWindow/2+standsFor)}, &c.knowledge(id).stalls
		if last, ok := sent.Load(to); ok && next.addsLittleTo(last.(sentStall), standsFor) {
			return nil
		}
		_, err := c.Append(ctx, to, &shard.Stall{Datasets: []shard.DatasetID{id}, Lasted: next.lasted})
		if err == nil {
			sent.Store(to, next)
		}
		return err
	})
}
