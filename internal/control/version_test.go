package control

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/log"
)

// recordVersion runs RecordVersion for a while, and returns what it has raised the log to.
func (n leapingNode) recordVersion(t *testing.T) (raised []version.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	n.RecordVersion(ctx, time.Second, func(_ context.Context, to version.Cluster) { raised = append(raised, to) })
	return raised
}

// RES8.
func TestAnAcceptedLossDoesNotUndoAFinalizedUpgrade(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, n := newLeapingCluster(t, version.V4)
		n.view.mu.Lock()
		n.view.Floor = func() version.Cluster { return version.V5 }
		n.view.mu.Unlock()
		if raised := n.recordVersion(t); raised != nil || n.view.ClusterVersion() != version.V4 {
			t.Fatalf("an upgrade that has reached only one folder is active, and the log was raised to %v", raised)
		}
		before := n.view.Position()
		wantCode(t, cmp.Or(n.RaiseClusterVersion(t.Context(), version.V5), n.view.Sync(t.Context())), "")
		c.rollBack(n, before)
		if active := n.view.ClusterVersion(); active != version.V5 {
			t.Errorf("the version has fallen to %d", active)
		}
		if raised := n.recordVersion(t); raised != nil {
			t.Error("the log was raised before it had taken the blob store over, and read the purges")
		}
		wantCode(t, cmp.Or(n.FinishLostDrops(t.Context(), noPurges), n.Owner().TakeOver(t.Context(), 0)), "")
		n.recordVersion(t)
		if active := c.start().view.ClusterVersion(); active != version.V5 {
			t.Errorf("a node with a new folder is at version %d", active)
		}
	})
}

// OPE1.
func TestAVersionThatAFullStopHasSkippedIsRecorded(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, n := newLeapingCluster(t, version.V3)
		c.writesV3.Store(false)
		raised := n.recordVersion(t)
		if _, recorded := c.start().view.versions(); recorded != version.Spoken(0).Oldest || !slices.Equal(raised, []version.Cluster{recorded}) {
			t.Errorf("the log has version %d, and was raised to %v", recorded, raised)
		}
	})
}

// OPE4.
func TestAVersionIsNotTakenFromTheStateOfAClusterThatThisBuildCannotJoin(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		_, n := newLeapingCluster(t, version.V3)
		lent, err := n.view.Copy()
		wantCode(t, err, "")
		v := NewView(refusingLog{}, founders, slog.New(slog.DiscardHandler))
		v.FoundedAt = version.V3
		v.BorrowFrom(true, func(context.Context, logtypes.Position) []Copy { return []Copy{lent} })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		v.Run(ctx, Watchers{Version: []func(version.Cluster){func(told version.Cluster) { t.Errorf("its folder would get version %d", told) }}})
		wantCode(t, v.Ready(), "")
	})
}

type refusingLog struct{ log.Log }

func (refusingLog) Inspect(context.Context, logtypes.Shard, []byte) ([]byte, logtypes.Position, error) {
	return nil, 0, log.ErrUnavailable
}

func (refusingLog) Read(context.Context, logtypes.Shard, logtypes.Position, int) (log.Page, error) {
	return log.Page{}, log.ErrUnavailable
}
