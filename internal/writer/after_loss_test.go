package writer

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestAGapIsKnownAfterALossOverManyChangesOfWidth(t *testing.T) {
	var source *shard.Source
	simtime.Test(t, func(t *testing.T) {
		s, ctx, moving := newStory(t), t.Context(), 0
		for s.Layout.Owner(id, sourceKey(moving), 4) == s.Layout.Home(id) {
			moving++
		}
		sendNext(ctx, s.Client, moving)
		before := s.now()
		for move := range 19 {
			s.widen([]shard.Width{4, 1}[move%2])
			sendNext(ctx, s.Client, moving)
		}
		s.lose(s.but(s.now(), 0, before))
		source = must(ReadSource(ctx, s.logs, s.Layout, id, sourceKey(moving)))
	})
	if source.First != 19 {
		t.Fatalf("offset 18 is lost, and all from %d on are said to be saved", source.First)
	}
	isolate.ExpectFailure(t, "KN19", isolate.Limits{}, func(t *testing.T) {
		if source.Gap() != (shard.Gap{From: 2, To: 3}) {
			t.Errorf("offset 2 is lost, and senders are told of %v", source.Gap())
		}
	})
}

func TestANewKeyIsTakenAfterASalvageThatLacksKeys(t *testing.T) {
	c, logs := newClient(1)
	loseAMerge(t, c, logs, 3, false)
	_, refused := send(t.Context(), c, "new")
	isolate.ExpectFailure(t, "KN35", isolate.Limits{}, func(t *testing.T) {
		if refused {
			t.Error("it is refused")
		}
	})
}
