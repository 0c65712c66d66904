package writer

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

func TestAHelperLeavesALaterFenceAlone(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s, _ := newClient(4)
		widen(t.Context(), s, 2)
		ctx, p := withPace(t.Context())
		defer p.stop()
		f := fence{Client: s, id: id, pace: p}
		must(0, f.raise(ctx))
		for _, seen := range []uint64{f.version - 1, f.version} {
			must(0, s.LiftFence(ctx, id, seen))
			if stands := must(s.Metadata(ctx, id)).IsFenced(s.Layout); stands != (seen < f.version) {
				t.Errorf("a helper saw version %d, and the fence of %d stands: %v", seen, f.version, stands)
			}
		}
	})
}
