package dataset

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// SHP12.
func TestAReplacementThatARecoveryFinishedSaysThatItsOriginIsLost(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		wantOrigin := func(when, want string) {
			if _, got, err := writer.ListSources(t.Context(), s.Log, s.Layout, id); err != nil || got != want {
				t.Errorf("%s, the origin is %q, want %q: %v", when, got, want, err)
			}
		}
		s.widen(4)
		s.do("batch", 1)
		before := s.now()
		s.refresh(2)
		wantOrigin("after a replacement that has none", "")
		s.lose(s.but(s.now(), 0, before))
		wantOrigin("after the loss", shard.LostOrigin)
		s.refresh(3)
		wantOrigin("after the next replacement", "")
	})
}
