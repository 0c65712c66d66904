package operator

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// One shard requires a version that the control log gave out before it came back on old disks.
func TestRepeatingAForcedRemovalEndsTheRefusalsAfterTheControlLogWentBack(t *testing.T) {
	afterARemoval(t, func(t *testing.T, o *Operator, _ *notingShards, _ logtypes.Position) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ctx, layout, forgotten := t.Context(), shard.Layout{Shards: 2}, logtypes.StartOfHistory(9)+7
		shards := dataset.New(writer.New(writer.Config{Log: logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }), Layout: layout}))
		o.Shards, o.Nodes = shards, NewNodes(nil)
		_, err := shards.Append(ctx, 1, &shard.RequireList{Version: forgotten})
		must(err)
		var era shard.Era
		judge := func(to logtypes.Shard, version logtypes.Position) shard.Outcome {
			t.Helper()
			era++
			result, err := shards.Append(ctx, to, &shard.Checkpoint{At: 1, Blob: shard.BlobID{Era: era, Unique: [12]byte{1, 2, 3}}, ListVersion: version})
			must(err)
			return result.Outcome
		}

		err = o.RemoveNode(t.Context(), "a", false)
		must(err)
		renumbered := o.View.MemberList().Version
		for to := range logtypes.Shard(2) {
			if current, old := judge(to, renumbered), judge(to, forgotten); current == shard.OldList || old != shard.OldList {
				t.Errorf("shard %d judges the current list %v, and the forgotten one %v", to, current, old)
			}
		}

		must(o.admin.AddMember(ctx, cluster.Member{Name: "q", Host: "b", Role: cluster.Query, RPC: "127.0.0.1:1", HTTP: "127.0.0.1:2"}))
		must(o.View.Sync(ctx))
		if next := o.View.MemberList().Version; next <= renumbered {
			t.Errorf("the version went from %d to %d", renumbered, next)
		}
	})
}

// CK3. A recovery had a shard require a version that the control log has forgotten, and there is no removal to repeat.
func TestConfirmingTheMembersEndsTheRefusalsAfterTheControlLogWentBack(t *testing.T) {
	afterARemoval(t, func(t *testing.T, o *Operator, _ *notingShards, _ logtypes.Position) {
		ctx, layout, forgotten := t.Context(), shard.Layout{Shards: 2}, logtypes.StartOfHistory(9)+7
		shards := dataset.New(writer.New(writer.Config{Log: logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }), Layout: layout}))
		o.Shards, o.Reconciler = shards, &rollback.Cluster{Log: shards.Log, Layout: layout}
		expect := func(confirmed confirmations, behind bool) {
			t.Helper()
			if left, err := o.reviewRecovery(ctx, confirmed); err != nil || left.MembersBehind != behind {
				t.Fatalf("with %+v, got %+v, %v", confirmed, left, err)
			}
		}
		expect(confirmations{}, false)
		if _, err := shards.Append(ctx, 1, &shard.RequireList{Version: forgotten}); err != nil {
			t.Fatal(err)
		}
		expect(confirmations{}, true)
		expect(confirmations{Retention: true}, true)
		expect(confirmations{Members: true}, false)
		expect(confirmations{}, false)
		if version := o.View.MemberList().Version; version <= forgotten {
			t.Errorf("the members' version is %d, and a shard requires %d", version, forgotten)
		}
	})
}
