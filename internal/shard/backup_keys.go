package shard

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// AskOlderKeys asks for a page of the receipts that an abridged snapshot lacks, or with no Most for the
// horizon alone. It is of cluster version 3.
type AskOlderKeys struct {
	Dataset DatasetID
	// Before is the number of the oldest receipt that the asker has. Most bounds the page.
	Before, Most uint64

	Receipts []Receipt
	// First numbers the oldest that the shard has now. Horizon and Keyless are as in Open.
	First            uint64
	Horizon, Keyless logtypes.Time
}

func (q *AskOlderKeys) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Number(c, &q.Before)
	codec.Number(c, &q.Most)
}

func (q *AskOlderKeys) answer(m *Machine) {
	if mem := m.memories[q.Dataset]; mem != nil {
		q.First, _ = mem.batches.Numbers()
		q.Receipts, q.Horizon, q.Keyless = mem.batches.Before(q.Before, q.Most), mem.horizon, mem.keyless
	}
}

func (q *AskOlderKeys) reply(c *codec.Codec) {
	codec.List(c, &q.Receipts, idempotency.CodeReceipt)
	codec.Number(c, &q.First)
	codec.Signed(c, &q.Horizon)
	codec.Signed(c, &q.Keyless)
}

// Unabridge gives a state from [AskSnapshot] the receipts that it lacks, so many at a time. A receipt keeps its number,
// so the log may go on meanwhile. A dataset stays as it is if that fails, or if its receipts have been numbered anew.
func (m *Machine) Unabridge(ctx context.Context, log Inspector, page uint64) error {
	for id, mem := range m.memories {
		var pages [][]Receipt
		for before, end := mem.batches.Numbers(); mem.keyless != 0; {
			q := AskOlderKeys{Dataset: id, Before: before, Most: page}
			if _, err := Ask(ctx, log, m.catalog.shard, &q); err != nil {
				return err
			}
			if len(q.Receipts) > 0 {
				pages, before = append(pages, q.Receipts), before-uint64(len(q.Receipts))
				continue
			}
			if before <= q.First && q.First < end && q.Keyless != mem.keyless { // Any others have had their window, as the horizon says.
				slices.Reverse(pages)
				mem.batches, mem.horizon, mem.keyless = mem.batches.WithOlder(slices.Concat(pages...)), q.Horizon, q.Keyless
			}
			break
		}
	}
	return nil
}
