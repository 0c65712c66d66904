package alert

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// dropGrace is how long a dropped tenant's targets have to take their last changes, before all is purged.
	dropGrace, hurriedDropGrace = 2 * time.Minute, 30 * time.Second
	// dropWorkers is how many of its rules are deleted at once.
	dropWorkers = 32
)

// purge forgets a dropped tenant. Its rules are deleted first, so that their targets are left with nothing open.
func (d *directory) purge(tenant shard.TenantID) {
	if _, busy := d.purging.LoadOrStore(tenant, true); busy {
		return
	}
	defer d.purging.Delete(tenant)
	limit := dropGrace
	if d.evaluator.cfg.Hurry {
		limit = hurriedDropGrace
	}
	grace, cancel := context.WithTimeout(d.ctx, limit)
	defer cancel()
	for !d.windDown(grace, tenant) && beat.Sleep(grace, pollEvery) {
	}
	_, _ = d.evaluator.append(d.ctx, d.shard, &rules.PurgeTenant{Tenant: tenant}) // or else after the next poll
}

// windDown deletes those of a tenant's rules that have targets, and reports whether none was left to delete or to deliver.
func (d *directory) windDown(ctx context.Context, tenant shard.TenantID) bool {
	e, done := d.evaluator, true
	var deletes errgroup.Group
	deletes.SetLimit(dropWorkers)
	err := (&Store{Log: e.cfg.Log, Layout: e.cfg.Layout}).eachRule(ctx, tenant, func(rule *rules.Rule) {
		if rule.Deleted() || len(rule.Targets) == 0 {
			done = done && !slices.ContainsFunc(rule.Targets, func(t rules.Target) bool { return rule.Undelivered(t) > 0 })
			return
		}
		done = false
		deletes.Go(func() error {
			_, err := e.append(ctx, d.shard, &rules.PutRule{Rule: rule.ID, TenantName: rule.TenantName, Seen: rule.Defined, WithStarts: true})
			return err
		})
	})
	return deletes.Wait() == nil && err == nil && done
}
