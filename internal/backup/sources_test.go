package backup

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// The change of width is in the snapshots, and the giver was read before its last batch of the source.
func TestASourceThatWasTakenOverBringsItsLastBatch(t *testing.T) {
	take := &shard.TakeSources{Sources: []*shard.Source{{Segments: []shard.Segment{{Shard: 1, Position: 8, Next: 100}}}}}
	take.Settings, take.Route = shard.DefaultSettings, shard.Route{Change: 1, From: 1, To: 2}
	taker := tailOf(t, 2, take) // The record has two effects.
	giver := &tail{steps: []step{{position: 7, round: 1}, {position: 8, round: 1}, {position: 9, round: 1}}}
	for extend([]*tail{taker, giver}) {
	}
	if giver.held != 2 {
		t.Errorf("the cut has %d of the giver's steps, want the first two", giver.held)
	}
}
