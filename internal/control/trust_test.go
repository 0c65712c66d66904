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
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// never is the lag of a control log that is down.
const never = time.Hour

// A laggard is a node that can be paused, and whose calls to the control log take a while. It knows two tokens.
type laggard struct {
	revoker *View
	*View
	t            *testing.T
	lag          atomic.Int64
	pause        func()
	revoke       func()
	doomed, good string
}

func newLaggard(t *testing.T, coreWait float64) *laggard {
	n, l := &laggard{t: t}, newLog()
	n.revoker = runView(t, l, ignore)
	admin := NewAdmin(n.revoker, 3)
	_, err := admin.PutTenant(t.Context(), "acme", nil)
	wantCode(t, err, "")
	id, doomed, err := admin.CreateToken(t.Context(), acmeAdmin, TokenSpec{Rights: reading})
	wantCode(t, err, "")
	_, good, err := admin.CreateToken(t.Context(), acmeAdmin, TokenSpec{Rights: reading})
	wantCode(t, err, "")
	n.doomed, n.good = doomed, good
	n.revoke = func() { wantCode(t, admin.RevokeToken(t.Context(), acmeAdmin, id, false), "") }

	l.SetHook(func(ctx context.Context, call logtest.Call) error {
		if ctx.Value(n) != nil && !call.Done && !beat.Sleep(ctx, time.Duration(n.lag.Load())) {
			return log.ErrUnavailable
		}
		return nil
	})
	n.View = NewView(unsubscribed{l}, founders, slog.New(slog.DiscardHandler))
	n.Stretch = rpc.Config{CoreWait: func() float64 { return coreWait }}.Stretch
	n.resume()
	time.Sleep(time.Minute)
	return n
}

// unsubscribed delivers nothing unasked, so that only the calls that lag can bring news.
type unsubscribed struct{ log.Log }

func (unsubscribed) Follow(logtypes.Shard, logtypes.Position, func(log.Page, error)) func() {
	return func() {}
}

// ctx marks a call as the laggard's.
func (n *laggard) ctx() context.Context { return context.WithValue(n.t.Context(), n, true) }

func (n *laggard) setLag(lag time.Duration) { n.lag.Store(int64(lag)) }

func (n *laggard) resume() {
	ctx, cancel := context.WithCancel(n.ctx())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx, Watchers{}) })
	n.pause = func() { cancel(); running.Wait() }
	n.t.Cleanup(n.pause)
}

func (n *laggard) want(token string, code apierr.Code, within time.Duration) {
	n.t.Helper()
	began := time.Now()
	_, err := n.Authenticate(n.ctx(), token)
	wantCode(n.t, err, code)
	if took := time.Since(began); took > within {
		n.t.Fatalf("the answer took %v, want at most %v", took, within)
	}
}

func (n *laggard) wantRevokedRefused() {
	n.t.Helper()
	if _, err := n.Authenticate(n.ctx(), n.doomed); err == nil {
		n.t.Fatal("the revoked token was accepted")
	}
}

func TestAPausedNodeAsksTheLogBeforeItAcceptsAToken(t *testing.T) {
	for name, lagBefore := range map[string]time.Duration{"in touch": 0, "in an outage that ends meanwhile": never} {
		t.Run("paused while "+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newLaggard(t, 0)
				n.setLag(lagBefore)
				time.Sleep(time.Minute)
				n.pause()
				n.revoke()
				time.Sleep(5 * time.Second)
				n.setLag(100 * time.Millisecond)
				n.resume()
				n.want(n.doomed, apierr.Unauthorized, 100*time.Millisecond)
				n.want(n.good, "", 0)
			})
		})
	}
}

func TestANodeThatKeepsStallingDoesNotTakeTheLogForDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newLaggard(t, 0)
		n.setLag(never)
		n.revoke()
		for round := range 30 {
			n.pause()
			time.Sleep(2 * time.Second)
			n.resume()
			brief, cancel := context.WithTimeout(n.ctx(), time.Second)
			_, err := n.Authenticate(brief, n.doomed)
			cancel()
			if round >= 2 {
				wantCode(t, err, apierr.Unavailable)
			}
		}
	})
}

func TestAStarvedNodeWaitsLongerForTheLog(t *testing.T) {
	for _, lag := range []time.Duration{2 * time.Second, 5500 * time.Millisecond} {
		for phase := time.Duration(0); phase < 8*time.Second; phase += 500 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				n := newLaggard(t, 100)
				n.setLag(lag)
				time.Sleep(time.Minute + phase)
				n.revoke()
				time.Sleep(5 * time.Second)
				n.wantRevokedRefused()
			})
		}
	}
}

func TestKnownTokensStayGoodWhileTheControlLogIsDown(t *testing.T) {
	noneWaits := func(n *laggard) {
		for range 600 {
			n.want(n.good, "", 0)
			time.Sleep(100 * time.Millisecond)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		n := newLaggard(t, 0)
		n.setLag(never)
		noneWaits(n)
		n.pause()
		time.Sleep(time.Minute)
		n.resume()
		n.want(n.good, "", syncTimeout)
		noneWaits(n)
	})
	synctest.Test(t, func(t *testing.T) {
		starved := newLaggard(t, 100)
		starved.setLag(never)
		time.Sleep(16 * time.Second)
		noneWaits(starved)
	})
}

func TestARevocationReachesANodeWhoseEveryAnswerComesTooLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newLaggard(t, 100)
		n.setLag(7 * time.Second)
		time.Sleep(time.Minute)
		n.revoke()
		time.Sleep(5 * time.Second)
		n.wantRevokedRefused()
	})
}

func TestLateAnswersDelayGoodTokensAndLetNoRevokedOneIn(t *testing.T) {
	for _, coreWait := range []float64{0, 20, 100} {
		for _, lag := range []time.Duration{1600 * time.Millisecond, 3500 * time.Millisecond, 7 * time.Second, 20 * time.Second, 55 * time.Second} {
			for phase := time.Duration(0); phase < lag; phase += lag/3 + 1 {
				synctest.Test(t, func(t *testing.T) {
					n := newLaggard(t, coreWait)
					n.setLag(lag)
					time.Sleep(2*time.Minute + phase)
					n.revoke()
					time.Sleep(5 * time.Second)
					n.wantRevokedRefused()
					if lag <= 7*time.Second {
						n.want(n.good, "", 2*lag)
					}
				})
			}
		}
	}
}

func TestTokensStayGoodWhenASlowLogGoesDown(t *testing.T) {
	const lag = 7 * time.Second
	synctest.Test(t, func(t *testing.T) {
		n := newLaggard(t, 0)
		n.setLag(lag)
		time.Sleep(time.Minute)
		n.setLag(never)
		time.Sleep(3*lag + trustFor)
		n.want(n.good, "", 0)
	})
}

// The question that was open throughout the first outage is answered late, which says nothing of the second.
// It may come before the first prompt answer, or after.
func TestAnOutageSoonAfterAnotherDelaysNoRequest(t *testing.T) {
	for _, afterTheEnd := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			n := newLaggard(t, 0)
			for left := 30 * time.Second; left >= 0; left -= 100 * time.Millisecond {
				n.setLag(left + afterTheEnd)
				time.Sleep(100 * time.Millisecond)
			}
			n.setLag(0)
			time.Sleep(afterTheEnd + 100*time.Millisecond)
			n.setLag(never)
			for range 30 {
				n.want(n.good, "", 0)
				time.Sleep(time.Second)
			}
		})
	}
}

func revokeAsAnswersTurnLate(t *testing.T, lag time.Duration) {
	for phase := time.Duration(0); phase < confirmEvery; phase += confirmEvery / 4 {
		synctest.Test(t, func(t *testing.T) {
			n := newLaggard(t, 0)
			time.Sleep(phase)
			n.setLag(lag)
			n.revoke()
			time.Sleep(5 * time.Second)
			n.wantRevokedRefused()
		})
	}
}

func TestARevocationReachesANodeWhoseAnswersHaveJustTurnedLate(t *testing.T) {
	revokeAsAnswersTurnLate(t, 3500*time.Millisecond)
}

// RQ1. Until its first late answer comes, the node sees just what the one in TestKnownTokensStayGoodWhileTheControlLogIsDown
// does. So it can't be made to refuse. But unless the call names it, it must refuse at once, and not only 5 s later.
func TestARevocationReachesANodeOrNamesIt(t *testing.T) {
	for lag, named := range map[time.Duration]bool{0: false, time.Second: false, 7 * time.Second: true, never: true} {
		for phase := time.Duration(0); phase < confirmEvery; phase += confirmEvery / 4 {
			synctest.Test(t, func(t *testing.T) {
				n := newLaggard(t, 0)
				node := logNode("q")
				node.Role = cluster.Query
				wantCode(t, NewAdmin(n.revoker, 3).AddMember(t.Context(), node), "")
				time.Sleep(phase)
				synctest.Wait() // for a call that began at this instant, and would bring the revocation with no lag
				n.setLag(lag)
				n.revoke()
				names, err := n.revoker.Unconfirmed(t.Context(), func(context.Context, cluster.Member) (logtypes.Position, error) { return n.Position(), nil })
				wantCode(t, err, "")
				if len(names) == 0 {
					n.wantRevokedRefused()
				}
				if named != (len(names) > 0) {
					t.Errorf("at a lag of %v the call names %q", lag, names)
				}
			})
		}
	}
}

func TestAStarvedNodeDelaysKnownTokensUntilItCanTellAnOutage(t *testing.T) {
	for since := time.Duration(0); since < 20*time.Second; since += time.Second {
		synctest.Test(t, func(t *testing.T) {
			starved := newLaggard(t, 100)
			starved.setLag(never)
			time.Sleep(since)
			starved.want(starved.good, "", awaitTrustFor)
			starved.want("unknown", apierr.Unavailable, syncTimeout)
		})
	}
}

// RQ1. No monotonic time passes while a machine is suspended.
func TestANodeThatHasSleptAsksTheLogBeforeItAcceptsAToken(t *testing.T) {
	for _, lagBefore := range []time.Duration{0, never} {
		synctest.Test(t, func(t *testing.T) {
			n := newLaggard(t, 0)
			n.setLag(lagBefore)
			time.Sleep(time.Minute)
			n.pause()
			n.revoke()
			time.Sleep(time.Millisecond)
			woke := time.Now()
			n.since = func(t time.Time) time.Duration {
				if t.Before(woke) {
					return time.Since(t) + time.Hour
				}
				return time.Since(t)
			}
			n.setLag(100 * time.Millisecond)
			n.resume()
			n.want(n.doomed, apierr.Unauthorized, 100*time.Millisecond)
			n.want(n.good, "", 0)
		})
	}
}

func TestANodeThatIsCutOffRefusesARevokedToken(t *testing.T) {
	isolate.ExpectFailure(t, "RQ1", isolate.Limits{}, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			n := newLaggard(t, 0)
			n.setLag(never)
			n.revoke()
			time.Sleep(time.Minute)
			n.wantRevokedRefused()
		})
	})
}

func TestAStarvedNodeDelaysNoRequestWhileTheControlLogIsDown(t *testing.T) {
	isolate.ExpectFailure(t, "KN46", isolate.Limits{}, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			starved := newLaggard(t, 100)
			starved.setLag(never)
			for range 20 {
				time.Sleep(time.Second)
				starved.want(starved.good, "", time.Second)
			}
		})
	})
}
