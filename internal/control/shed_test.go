package control

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
)

func TestNoCallOnAGroupStrikesAfterItsRepeatWasRefused(t *testing.T) {
	for _, key := range []string{"", "k"} {
		simtime.Test(t, func(t *testing.T) {
			ctx, a, refusal := t.Context(), datingAdmin(t, newLog(), 0), apierr.New(apierr.OverLimit, "too many")
			_, err := a.PutTenant(ctx, "acme", nil)
			wantCode(t, err, "")
			wantCode(t, a.PutGroup(clocktest.Arrive(ctx, "made"), acmeAdmin, "old", reading), "")
			time.Sleep(time.Minute)

			held := clocktest.Arrive(ctx, key)
			for _, name := range []string{"new", "old"} {
				wantCode(t, a.ShedGroupCall(clocktest.Arrive(ctx, key), acmeAdmin, name, refusal), apierr.OverLimit)
			}
			wantCode(t, a.PutGroup(held, acmeAdmin, "new", reading), apierr.Unavailable)
			wantCode(t, a.DropGroup(held, acmeAdmin, "old"), apierr.Unavailable)
			wantCode(t, a.ShedGroupCall(clocktest.Arrive(ctx, "made"), acmeAdmin, "old", refusal), "")
			if groups := a.view.Groups("acme"); len(groups) != 1 || groups["old"].Scopes == nil {
				t.Errorf("the groups are %v", groups)
			}
			wantCode(t, a.DropGroup(clocktest.Arrive(ctx, key), acmeAdmin, "old"), "")
		})
	}
}
