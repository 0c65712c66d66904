package operator

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/control/controltest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

// notingShards remembers the list that was required, and what that was when they were reconciled.
type notingShards struct {
	Reconciler
	Shards
	required, resumedWith logtypes.Position
}

func (s *notingShards) RequireList(_ context.Context, version logtypes.Position) error {
	s.required = max(s.required, version)
	return nil
}

func (s *notingShards) RequiredList(context.Context) (logtypes.Position, error) {
	return s.required, nil
}

type silentShards struct{ Shards }

func (silentShards) RequireList(ctx context.Context, version logtypes.Position) error {
	return silentShard{}.RequireList(ctx, version)
}

func (s *notingShards) Reconcile(context.Context) error {
	s.resumedWith = s.required
	return nil
}

// afterARemoval runs a test on a node that has just started, and reads the control log only after a second.
// The blob node a was removed at the given version, and no shard knows.
func afterARemoval(t *testing.T, test func(*testing.T, *Operator, *notingShards, logtypes.Position)) {
	synctest.Test(t, func(t *testing.T) {
		file := &cluster.File{Replicas: 1}
		for _, name := range []string{"a", "b"} {
			file.Nodes = append(file.Nodes, cluster.Node{Member: cluster.Member{Name: name, Host: name, Role: cluster.Blob}})
		}
		logs := controltest.Log{Log: logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() }), AtV3: new(atomic.Bool)}
		logs.AtV3.Store(true) // Only such tenants can have an earlier one's id.
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		start := func(after time.Duration) *control.View {
			view := control.NewView(logs, file.Founders(), slog.New(slog.DiscardHandler))
			running.Go(func() {
				time.Sleep(after)
				view.Run(ctx, control.Watchers{})
			})
			return view
		}
		earlier := start(0)
		if err := control.NewAdmin(earlier, 1).Retire(ctx, "a", control.Removed); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		view, shards := start(time.Second), &notingShards{}
		o := &Operator{Config: Config{Cluster: file, View: view, Shards: shards, Reconciler: shards}, admin: control.NewAdmin(view, 1)}
		test(t, o, shards, earlier.MemberList().Version)
	})
}

func TestANodeThatHasJustStartedRestoresALostRequireList(t *testing.T) {
	afterARemoval(t, func(t *testing.T, o *Operator, shards *notingShards, removedAt logtypes.Position) {
		if err := o.reconcile(t.Context()); err != nil || shards.resumedWith == 0 || shards.resumedWith != removedAt {
			t.Errorf("the shards resumed with list %d required, after a removal at %d: %v", shards.resumedWith, removedAt, err)
		}
	})
}

func TestAPlainRemovalFinishesAForcedOneThatFailedHalfway(t *testing.T) {
	afterARemoval(t, func(t *testing.T, o *Operator, shards *notingShards, removedAt logtypes.Position) {
		o.Shards = silentShards{}
		if err := o.RemoveNode(t.Context(), "a", false); !apierr.Is(err, apierr.Unavailable) {
			t.Errorf("while a shard can't be told, got %v", err)
		}
		o.Shards = shards
		if err := o.RemoveNode(t.Context(), "a", false); err != nil || shards.required != removedAt {
			t.Errorf("list %d is required, after a removal at %d: %v", shards.required, removedAt, err)
		}
	})
}
