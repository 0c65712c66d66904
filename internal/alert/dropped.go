package alert

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// dropGrace is how long a dropped tenant's targets have to take their last changes, before all but their ends is purged.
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
	if d.keepEnds(tenant) != nil {
		return // the next poll tries again
	}
	_, _ = d.evaluator.append(d.ctx, d.shard, &rules.PurgeTenant{Tenant: tenant}) // or else after the next poll
}

// keepEnds purges all of a dropped tenant but the ends that its targets are owed. It returns once they have had the time
// that any deleted rule's would. A resolve that PagerDuty has not taken by then goes too, since the tenant's keys must be erased.
func (d *directory) keepEnds(tenant shard.TenantID) error {
	e := d.evaluator
	store := &Store{Log: e.cfg.Log, Layout: e.cfg.Layout}
	var failure error
	err := store.eachRule(d.ctx, tenant, func(rule *rules.Rule) { failure = cmp.Or(failure, d.giveUpBacklogs(rule)) })
	err = cmp.Or(err, failure)
	if err == nil {
		_, err = e.append(d.ctx, d.shard, &rules.PurgeTenant{Tenant: tenant, KeepsEnds: true})
	}
	for isOwed := true; err == nil && isOwed; {
		isOwed = false
		err = store.eachRule(d.ctx, tenant, func(rule *rules.Rule) {
			isOwed = isOwed || e.clock.now() < rule.DefinedAt.Add(dropGrace+endsOwedFor)
		})
		if isOwed && !beat.Sleep(d.ctx, pollIdleEvery) {
			return d.ctx.Err()
		}
	}
	return err
}

// giveUpBacklogs takes a rule's targets past the changes that they have not taken, so that they are owed only the ends.
func (d *directory) giveUpBacklogs(rule *rules.Rule) error {
	e := d.evaluator
	store := &Store{Log: e.cfg.Log, Layout: e.cfg.Layout}
	for _, target := range rule.Targets {
		for after := target.Delivered; after < rule.Owed(target); {
			q := rules.AskRule{ID: rule.ID, After: after, Limit: changesPerRead}
			if _, err := store.ask(d.ctx, rule.ID.Tenant, &q); err != nil || len(q.Changes) == 0 {
				return err
			}
			after = q.Changes[len(q.Changes)-1].Last()
			var unresolved []rules.DedupKey
			if target.Type == notify.PagerDuty {
				isOthers := func(m notify.Message) bool { return !m.IsFor(target) }
				unresolved = notify.ResolveKeys(slices.DeleteFunc(notify.Messages(q.Rule, q.Changes), isOthers))
			}
			if _, err := e.append(d.ctx, d.shard, e.delivered(rule.ID, target.Address, after, unresolved)); err != nil {
				return err
			}
		}
	}
	return nil
}

// currentNamesake returns the rule that an Alertmanager would take for this one. That is another only if the rule's tenant
// was dropped, and a new one has its name and such a rule. The old rule's ends must not close that one's alerts.
func (e *Evaluator) currentNamesake(ctx context.Context, rule *rules.Rule) (*rules.Rule, error) {
	tenant, exists := e.cfg.View.Tenant(rule.TenantName)
	if !exists || tenant.ID == rule.ID.Tenant {
		return rule, nil
	}
	q := rules.AskRule{ID: rules.ID{Tenant: tenant.ID, Name: rule.ID.Name}}
	_, err := shard.AskRules(ctx, e.cfg.Log, e.cfg.Layout.Directory(tenant.ID), &q)
	return cmp.Or(q.Rule, rule), err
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
