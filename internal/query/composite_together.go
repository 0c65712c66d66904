package query

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// maxScansAtOnce bounds those of one statement.
const maxScansAtOnce = 8

// ScanTogether makes scans at the same time, as far as that keeps each shard at one position.
// Two first reads of a shard would each take a snapshot, and the statement would have to start
// again. So the scans go in rounds, and in each round only one may read a shard that is not held yet.
func (c *composite) ScanTogether(scans []relational.Scan) ([]*relational.Table, error) {
	results := make([]*relational.Table, len(scans))
	// A partial answer's scans must each know which shards the one before gave up.
	if c.restarted || c.request.AllowPartial {
		return results, nil
	}
	pending := make([]int, len(scans))
	for i := range pending {
		pending[i] = i
	}
	err := c.wait(func() error {
		for len(pending) > 0 {
			var round []int
			round, pending = c.nextRound(scans, pending)
			err := c.scanRound(scans, round, results)
			if err != nil {
				return err
			}
		}
		return nil
	})
	return results, err
}

// nextRound goes by the shards that each dataset had when it was last read. A wrong guess costs a restart at worst.
func (c *composite) nextRound(scans []relational.Scan, pending []int) (round, later []int) {
	firstReads := map[logtypes.Shard]bool{}
	for _, i := range pending {
		id := shard.DatasetID{Tenant: c.tenant.ID, Name: scans[i].Dataset}
		span, _ := c.node.spans.Get(id)
		shards := c.node.layout.ReadSet(id, max(span, 1))
		if len(round) == maxScansAtOnce || slices.ContainsFunc(shards, func(s logtypes.Shard) bool { return firstReads[s] }) {
			later = append(later, i)
			continue
		}
		round = append(round, i)
		for _, s := range shards {
			_, isHeld := c.answer.Positions[s]
			firstReads[s] = !isHeld
		}
	}
	return round, later
}

// scanRound leaves out the result of a scan that was too large. Alone it may fit, and it may not be needed.
func (c *composite) scanRound(scans []relational.Scan, round []int, results []*relational.Table) error {
	scan := func(ctx context.Context, i int) (err error) {
		results[i], err = c.scan(ctx, scans[i])
		if isTooLarge(err) || errors.Is(err, budget.ErrBusy) {
			return nil
		}
		return err
	}
	if len(round) == 1 {
		return scan(c.ctx, round[0])
	}
	group, ctx := errgroup.WithContext(c.ctx)
	for _, i := range round {
		group.Go(func() error { return guard.Run(func() error { return scan(ctx, i) }) })
	}
	return group.Wait()
}
