package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/backup"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/launch"
	"github.com/lanternwatch/shardlog/internal/node"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/harness"
)

// BAK3. Only the control log loses a tenant's drop. The recovery is cut off as soon as the loss is accepted, no retention
// node runs, and the dropped tenant's senders keep trying throughout.
func TestADroppedTenantsTokenNeverWorksAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--log=9", "--shards=1", "--query=1")
	l.send(10, time.Now)
	voters, shardsVoters := l.votersOf(logtypes.Control), l.votersOf(0)
	if len(slices.DeleteFunc(shardsVoters, func(n *harness.Node) bool { return !slices.Contains(voters, n) })) > 1 {
		t.Fatal("the shard would lose its majority too: choose other sizes")
	}
	survivor, gone := voters[0], voters[1:]
	gone[0].Kill() // so that the survivor is part of every majority, and has the tenant
	leaver, err := client.New(client.Config{URLs: []string{l.URL}, Token: l.Tenant("leaver"), RetryFor: 200 * time.Millisecond})
	l.ok(err)
	send := func(ctx context.Context) error {
		_, err := leaver.Send(ctx, name, client.Batch{Body: []byte("{}")})
		return err
	}
	harness.Eventually(t, "the tenant has an event", func() error { return send(t.Context()) })
	gone[0].Start()
	gone[0].AwaitReady()
	survivor.Kill()
	l.ok(l.Admin().DropTenant(t.Context(), "leaver"))
	l.awaitAPurge()
	l.powerCut(func() {}, gone[0].Name, gone[1].Name, "retention-1")

	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	var tries atomic.Int64
	for range 4 {
		senders.Go(func() {
			for ; ctx.Err() == nil; tries.Add(1) {
				if send(ctx) == nil {
					t.Error("the dropped tenant has saved a batch")
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	harness.Eventually(t, "the loss of the control log alone is accepted", func() error {
		plan, err := l.Admin().Recover(ctx, client.Recovery{})
		if err != nil || len(plan.Waiting) != 1 || !plan.Waiting[0].Control || len(plan.Waiting[0].Shards) > 0 || plan.Loss == "" {
			if err == nil && len(plan.Waiting) > 1 {
				_, err = l.Admin().Recover(ctx, client.Recovery{Vouch: true})
			}
			return fmt.Errorf("the plan is %+v: %v", plan.Waiting, err)
		}
		_, err = l.Admin().Recover(ctx, client.Recovery{AcceptLoss: plan.Loss})
		return err
	})
	harness.Eventually(t, "the token is known to be void", func() error {
		if refusal, ok := errors.AsType[*client.Error](send(ctx)); !ok || refusal.Code != "unauthorized" {
			return fmt.Errorf("a batch gets %v after %d tries", refusal, tries.Load())
		}
		return nil
	})
	audit, err := l.Admin().Audit(ctx, "")
	if !l.ok(err) || !slices.ContainsFunc(audit.Entries, func(e client.AuditEntry) bool { return e.Detail == "finished by a recovery" }) {
		t.Errorf("the drop was not lost and finished: %+v", audit.Entries)
	}
	l.send(10, time.Now)
	l.check()
}

func (l *ledger) awaitAPurge() {
	path, quiet := filepath.Join(l.Dir, launch.TopologyName), slog.New(slog.DiscardHandler)
	l.ok(node.WithServices(l.Context(), path, quiet, func(ctx context.Context, services backup.Source) error {
		shards := rollback.Cluster{Log: services.Log, Layout: shard.Layout{Shards: uint32(services.File.Shards)}}
		harness.Eventually(l.T, "a shard has purged a tenant", func() error {
			purged, err := shards.PurgedTenants(ctx, nil)
			return errors.Join(err, above(float64(len(purged)), 0))
		})
		return nil
	}))
}
