package control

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
	"github.com/lanternwatch/shardlog/internal/log"
)

// strandedLog has subscriptions that bring nothing, as at a sequencer that the log has left. If lost, no call is answered either.
type strandedLog struct {
	log.Log
	lost atomic.Bool
}

func (*strandedLog) Follow(logtypes.Shard, logtypes.Position, func(log.Page, error)) func() {
	return func() {}
}

func (l *strandedLog) Read(ctx context.Context, shard logtypes.Shard, after logtypes.Position, maxBytes int) (log.Page, error) {
	if l.lost.Load() {
		<-ctx.Done()
		return log.Page{}, log.ErrUnavailable
	}
	return l.Log.Read(ctx, shard, after, maxBytes)
}

func start(t *testing.T, v *View, watchers Watchers) {
	var running sync.WaitGroup
	running.Go(func() { v.Run(t.Context(), watchers) })
	t.Cleanup(running.Wait)
	synctest.Wait()
}

func TestARevocationReachesAViewWhoseSubscriptionIsSilent(t *testing.T) {
	for _, way := range []string{"the log", "a reread cluster file", "a peer"} {
		t.Run(way, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, l := t.Context(), newLog()
				current := runView(t, l, ignore)
				admin := NewAdmin(current, 3)
				_, err := admin.PutTenant(ctx, "acme", nil)
				wantCode(t, err, "")
				id, token, err := admin.CreateToken(ctx, acmeAdmin, TokenSpec{Rights: reading})
				wantCode(t, err, "")

				stranded := &strandedLog{Log: l}
				stranded.lost.Store(way != "the log")
				v, watchers := NewView(stranded, founders, slog.New(slog.DiscardHandler)), Watchers{}
				switch way {
				case "a reread cluster file":
					watchers.OutOfTouch = []func(){func() { stranded.lost.Store(false) }}
				case "a peer":
					v.BorrowFrom(false, func(context.Context, logtypes.Position) []Copy {
						c, _ := current.Copy()
						return []Copy{c}
					})
				}
				start(t, v, watchers)
				time.Sleep(time.Minute)
				if _, good, _ := v.grant(t.Context(), cluster.HashToken(token)); !good || v.Age() > 5*time.Second != (way == "a peer") {
					t.Fatalf("before the revocation the token is good: %v, and the view's age is %v", good, v.Age())
				}
				wantCode(t, admin.RevokeToken(ctx, acmeAdmin, id, false), "")
				time.Sleep(5 * time.Second)
				if _, good, _ := v.grant(t.Context(), cluster.HashToken(token)); good {
					t.Error("the token is still good")
				}
			})
		})
	}
}

func TestTheFileDecidesTheAddressOfANodeThatJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, added := newLog(), logNode("d")
		wantCode(t, NewAdmin(runView(t, l, ignore), 3).AddMember(t.Context(), added), "")
		moved := added
		moved.RPC, moved.HTTP = "e:1", "e:2"
		v := NewView(l, founders, slog.New(slog.DiscardHandler))
		v.TakeAddressesFrom(func() []cluster.Member { return []cluster.Member{moved} })
		start(t, v, Watchers{})
		if got := v.Members()[len(founders)]; got.Member != moved {
			t.Errorf("the member is %+v", got)
		}
		wantCode(t, NewAdmin(v, 3).AddMember(t.Context(), added), apierr.Conflict)
		wantCode(t, NewAdmin(v, 3).AddMember(t.Context(), moved), "")
	})
}
