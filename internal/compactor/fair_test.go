package compactor

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func jobOf(tenant shard.TenantID, start logtypes.Time) job {
	return job{Job: plan.Job{Inputs: []*shard.Block{{ID: 1}}}, dataset: shard.DatasetID{Tenant: tenant, Name: "d"}, start: start}
}

func TestTenantsTakeTurns(t *testing.T) {
	jobs := []job{jobOf(1, 1), jobOf(1, 2), jobOf(1, 3), jobOf(2, 9), jobOf(2, 8), jobOf(3, 0)}
	sortRoundRobin(jobs, map[shard.TenantID]int{3: 2})
	var starts []logtypes.Time
	for _, j := range jobs {
		starts = append(starts, j.start)
	}
	if !slices.Equal(starts, []logtypes.Time{1, 8, 2, 9, 0, 3}) {
		t.Errorf("the order is %v", starts)
	}
}

func TestABlockThatKeepsFailingIsReportedUntilItIsGone(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n := &Node{failures: map[blockKey]*failure{}}
		for range 10 {
			if err := n.Problem(); err != nil && n.failures[blockKey{0, 1}].tries < stuckTries {
				t.Fatal(err)
			}
			n.noteOutcome(jobOf(7, 0), errors.New("damaged"))
			time.Sleep(restAfterFailure)
		}
		if err := n.Problem(); err == nil || !strings.Contains(err.Error(), "7/d") {
			t.Fatalf("the problem is %v", err)
		}
		n.forgetFailures(0, func(shard.DatasetID, shard.BlockID) bool { return false })
		if err := n.Problem(); err != nil {
			t.Error(err)
		}
	})
}

func TestACostlySearchStopsAndItsTenantGoesToTheSlowQueue(t *testing.T) {
	n := &Node{logger: slog.New(slog.DiscardHandler), slow: slowQueue{tenants: map[shard.TenantID]*slowTenant{}}}
	exceeded := func() error {
		n.markSlow(shard.DatasetID{Tenant: 7})
		return errCostly
	}
	err := withCPULimit(t.Context(), time.Millisecond, exceeded, func(ctx context.Context) error {
		for began := threadTime(); ctx.Err() == nil && threadTime()-began < time.Second; {
		}
		return ctx.Err()
	})
	if !errors.Is(err, errCostly) || !n.isSlow(7) || n.isSlow(8) {
		t.Fatalf("the search ended with %v, and its tenant is slow: %v", err, n.isSlow(7))
	}
	if !n.slow.take(7) || n.slow.take(7) {
		t.Error("the slow queue must run one job at a time")
	}
}
