package control

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// K3.
func TestWitnessedTimeLeavesOutWhatNoNodeSawUntilItIsConfirmed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLog()
		boot := func(clocksAhead time.Duration) (v *View, powerOff func()) {
			ctx, cancel := context.WithCancel(t.Context())
			wall := func() time.Time { return time.Now().Add(clocksAhead) }
			l.SetClock(wall)
			v = NewView(l, founders, slog.New(slog.DiscardHandler))
			var running sync.WaitGroup
			running.Go(func() { v.Run(ctx, Watchers{}) })
			running.Go(func() {
				NewAdmin(v, 3).RecordTime(ctx, WitnessEvery, func(context.Context) (logtypes.Time, error) { return logtypes.TimeOf(wall()), nil })
			})
			time.Sleep(10 * time.Minute)
			return v, func() { cancel(); running.Wait() }
		}
		wantTrail := func(v *View, least time.Duration) {
			t.Helper()
			if trail := time.Since(v.Witness.Now().Std()); trail < least || trail > least+4*WitnessEvery {
				t.Errorf("the witnessed time trails by %v, want %v", trail, least)
			}
		}
		v, powerOff := boot(0)
		wantTrail(v, 0)
		powerOff()
		time.Sleep(time.Hour)
		v, powerOff = boot(0)
		wantTrail(v, time.Hour)
		wantCode(t, datingAdmin(t, l, 0).ConfirmTime(t.Context()), "")
		wantCode(t, v.Sync(t.Context()), "")
		wantTrail(v, 0)
		powerOff()
		v, powerOff = boot(365 * 24 * time.Hour)
		wantTrail(v, 0)
		powerOff()
	})
}

// NT1.
func TestAnAdminsKeyAgesOnlyWhileCallsAreTaken(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), datingAdmin(t, newLog(), 0)
		wantCode(t, a.recordTime(ctx, 0, a.view.Clock.Now), "")
		ms := time.Now().UnixMilli()
		key := uuid.MustParse(fmt.Sprintf("%012x70008000000000000000", ms)).String()
		putAndDrop := func(want apierr.Code, tenantsLeft int) {
			t.Helper()
			_, err := a.PutTenant(ctx, "acme", nil)
			wantCode(t, err, "")
			wantCode(t, a.DropTenant(clocktest.Arrive(ctx, key), "acme"), want)
			wantCode(t, a.view.Sync(ctx), "")
			if len(a.view.Tenants()) != tenantsLeft {
				t.Errorf("the tenants are %v", a.view.Tenants())
			}
		}
		putAndDrop("", 0)
		time.Sleep(3 * time.Hour)
		var running sync.WaitGroup
		running.Go(func() { a.SendHeartbeats(ctx) })
		t.Cleanup(running.Wait)
		time.Sleep(time.Hour)
		putAndDrop("", 1)
		time.Sleep(10 * time.Minute)
		putAndDrop(apierr.KeyExpired, 1)
	})
}

func TestStoredTime(t *testing.T) {
	m := NewMachine()
	for i, op := range []op{opFirstTime, opHeartbeat, opHeartbeat, opWitness, opConfirmTime, opFirstTime} {
		at := logtypes.Time(1.8e18).Add(time.Duration(i) * time.Minute)
		if _, err := m.Apply(logtypes.Position(i+1), at, fmt.Appendf(nil, `{"version":1,"request":"%d","op":%q,"time":%d}`, i, op, at)); err != nil {
			t.Fatal(err)
		}
	}
	fixture.Lines(t, "time.snapshot", []string{string(m.Snapshot(nil))})

	// A cluster that is restored from it takes its own first time, and counts service from there, also if that is earlier.
	m, err := ForNewCluster(m.Snapshot(nil))
	wantCode(t, err, "")
	at, served := logtypes.Time(1.7e18), m.Service.Total
	for _, op := range []op{opFirstTime, opHeartbeat, opHeartbeat} {
		at = at.Add(time.Minute)
		m.keepTime(at, record{Op: op, Time: at})
	}
	if m.Witnessed != at || m.Service.Total != served+time.Minute {
		t.Errorf("the restored cluster has the time %d, and the service %+v", m.Witnessed, m.Service)
	}
}
