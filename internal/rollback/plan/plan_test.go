package plan

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Whole histories of calls across rollbacks are in the tests of package writer.

var (
	layout       = shard.Layout{Shards: 2}
	id           = shard.DatasetID{Tenant: 1, Name: "d"}
	home, second = layout.Home(id), layout.Partition(id, 1)
)

// spread has blocks in both shards.
func spread(inHome, inSecond shard.Settings) *Dataset {
	route, parts := shard.Route{Change: 1, From: 2, To: 2}, make([][]shard.Part, layout.Shards)
	parts[home] = []shard.Part{{Dataset: id, HasBlocks: true, Metadata: shard.Metadata{Settings: inHome, Route: route, Exists: true, Span: 2}}}
	parts[second] = []shard.Part{{Dataset: id, HasBlocks: true, Metadata: shard.Metadata{Settings: inSecond, Route: route}}}
	return Datasets(layout, parts)[0]
}

func TestALossKeepsAChangeThatTheHomeLacksAndARestoreUndoesIt(t *testing.T) {
	d := spread(shard.Settings{Version: 1, Retention: time.Hour}, shard.Settings{Version: 2, Retention: 2 * time.Hour})
	for _, tc := range []struct{ got, want shard.Settings }{
		{d.AfterLoss(true).Settings, shard.Settings{Version: 2 + versionSkip, Retention: 2 * time.Hour, RetentionHeld: true}},
		{d.AfterLoss(false).Settings, shard.Settings{Version: 2 + versionSkip, Retention: 2 * time.Hour}},
		{d.AfterRestore().Settings, shard.Settings{Version: 2, Retention: time.Hour, RetentionHeld: true}},
	} {
		if tc.got != tc.want {
			t.Errorf("got %+v, want %+v", tc.got, tc.want)
		}
	}
}

func TestADropThatAShardMissedTakesItsSourcesButNotItsReceipts(t *testing.T) {
	d, ofHome := spread(shard.Settings{Version: 4, LastDrop: 2}, shard.Settings{Version: 1}), shard.Key{}
	steps := d.Steps(d.AfterRestore(), []Keys{{Shard: home}, {
		Shard:    second,
		Receipts: []shard.Receipt{{Key: ofHome, Shard: second, Position: 5}, {Key: shard.Key{2}, Shard: second, Position: 6}},
		Sources:  []*shard.Source{{Key: ofHome, Segments: []shard.Segment{{Shard: second, Position: 5}}}},
	}}, func(s logtypes.Shard) []shard.Loss { return []shard.Loss{{Shard: s, Kept: 5, Resumed: 100}} })
	if s := steps[second]; !s.Clear || len(s.Forget) != 1 {
		t.Errorf("the second shard's step is %+v", s)
	}
	if s := steps[home]; s.Clear || len(s.Sources.Put) > 0 || len(s.Receipts) != 1 || s.Receipts[0].Key != ofHome {
		t.Errorf("the home's step is %+v", s)
	}
}
