package dataset

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// RCV7.
func TestShardsThatJoinATailedDatasetArePinned(t *testing.T) {
	for want := range 2 {
		simtime.Test(t, func(t *testing.T) {
			s := newStory(t)
			s.do("batch", 1)
			if want == 1 {
				must(s.Append(t.Context(), s.Layout.Home(id), &shard.Pin{Reader: shard.TailPinPrefix + "a"}))
			}
			s.widen(4)
			for _, at := range s.Layout.ReadSet(id, s.Layout.Span(4)) {
				if pins := s.catalog(t.Context(), at).Pins; len(pins) != want {
					t.Errorf("shard %d has the pins %v, and should have %d", at, pins, want)
				}
			}
		})
	}
}
