package control

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/fence"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// claimedStore keeps claims as a blob node does.
type claimedStore struct {
	blob.Store
	mu     sync.Mutex
	claims blob.Claims
	full   bool
}

func (s *claimedStore) Claims(context.Context) (blob.Claims, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.claims, nil
}

func (s *claimedStore) AddClaim(_ context.Context, c blob.Claim, _ blob.Claims) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.full {
		return blob.ErrFull
	}
	s.claims = s.claims.Merge(blob.Claims{c}, blob.KeptClaims)
	return nil
}

// owner is a cluster with one process that collects.
type owner struct {
	*testing.T
	*fence.Fence
	log   *logtest.Log
	admin *Admin
	store *claimedStore
	stop  func()
}

func newOwner(t *testing.T) *owner {
	o := &owner{T: t, log: newLog(), store: new(claimedStore)}
	o.admin = NewAdmin(runView(t, o.log, ignore), 3)
	wantCode(t, o.admin.RaiseClusterVersion(t.Context(), version.V3), "")
	wantCode(t, o.admin.view.Sync(t.Context()), "")
	return o.start()
}

func (o *owner) start() *owner {
	f := fence.New(fence.Config{Store: o.store, Log: o.admin.Owner(), Period: fence.ClaimEvery, Now: time.Now})
	ctx, cancel := context.WithCancel(o.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = f.Run(ctx) })
	o.Fence, o.stop = f, func() { cancel(); running.Wait() }
	o.Cleanup(o.stop)
	time.Sleep(time.Second)
	return o
}

// clone returns a stopped cluster on copies of the disks as they are now.
func (o *owner) clone() *owner {
	snapshot, _, err := ReadSnapshot(o.Context(), o.log)
	wantCode(o.T, err, "")
	l := logtest.New(func(logtypes.Shard) log.Machine {
		m := NewMachine()
		wantCode(o.T, m.Restore(snapshot), "")
		return m
	})
	return &owner{T: o.T, log: l, admin: NewAdmin(runView(o.T, l, ignore), 3), store: o.store}
}

func (o *owner) gets(want error) {
	o.Helper()
	if del, put := o.MayDelete(o.Context()), o.MayPut(o.Context()); !errors.Is(del, want) || !errors.Is(put, want) {
		o.Fatalf("a delete got %v, and a put %v; want %v", del, put, want)
	}
}

func TestOnlyOneClusterOwnsAStore(t *testing.T) {
	for name, test := range map[string]func(*testing.T, *owner){
		"a clone of a running cluster": func(_ *testing.T, o *owner) {
			clone := o.clone()
			time.Sleep(fence.ClaimEvery)
			clone.start().gets(fence.ErrForeign)
			o.stop()
			time.Sleep(time.Hour)
			clone.gets(fence.ErrForeign)
			o.start().gets(nil)
		},
		"a current view of a log that was rolled back": func(t *testing.T, o *owner) {
			clone := o.clone()
			time.Sleep(time.Minute)
			o.stop()
			current, pos, err := o.log.Inspect(t.Context(), logtypes.Control, nil)
			wantCode(t, err, "")
			wantCode(t, clone.admin.view.install(Copy{pos, current}), "")
			clone.start().gets(fence.ErrForeign)
			clone.log.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
			if clone.MayDelete(t.Context()) == nil {
				t.Fatal("it may delete while its log is down")
			}
			o.start().gets(nil)
		},
		"a snapshot from after a loss and before the upgrade": func(t *testing.T, o *owner) {
			l := newLog()
			old := &owner{T: t, log: l, admin: NewAdmin(runView(t, l, ignore), 3), store: o.store}
			wantCode(t, l.Lose(logtypes.Control, 0), "")
			wantCode(t, old.admin.RaiseClusterVersion(t.Context(), version.V3-1), "")
			old.start().gets(fence.ErrForeign)
			o.stop()
			wantCode(t, old.admin.RaiseClusterVersion(t.Context(), version.V3), "")
			time.Sleep(2 * time.Minute)
			old.gets(fence.ErrForeign)
			wantCode(t, old.admin.Owner().OriginalIsGone(t.Context()), "")
			time.Sleep(time.Minute)
			old.gets(nil)
		},
		"a loss that is accepted on a snapshot from before the upgrade": func(t *testing.T, o *owner) {
			l := newLog()
			old := &owner{T: t, log: l, admin: NewAdmin(runView(t, l, ignore), 3), store: o.store}
			wantCode(t, old.admin.RaiseClusterVersion(t.Context(), version.V3-1), "")
			o.stop()
			old.start().gets(fence.ErrForeign)
			wantCode(t, l.Lose(logtypes.Control, old.admin.view.Position()), "")
			time.Sleep(2 * time.Minute)
			old.gets(fence.ErrForeign)
			wantCode(t, old.admin.RaiseClusterVersion(t.Context(), version.V3), "")
			time.Sleep(2 * time.Minute)
			old.gets(fence.ErrForeign)
		},
		"a store that takes no claims": func(t *testing.T, o *owner) {
			for _, full := range []bool{true, false} {
				o.store.mu.Lock()
				o.store.full = full
				o.store.mu.Unlock()
				time.Sleep(time.Minute)
				o.gets(nil)
				if warning := o.Warning(); (warning != "") != full {
					t.Fatalf("full: %v, and the warning is %q", full, warning)
				}
			}
		},
		"more restarts than are remembered": func(_ *testing.T, o *owner) {
			clone := o.clone()
			for range rememberedRuns + blob.KeptClaims {
				o.stop()
				o.start().gets(nil)
			}
			clone.start().gets(fence.ErrForeign)
		},
		"restarts on a full store": func(_ *testing.T, o *owner) {
			for range rememberedRuns + 1 {
				o.stop()
				o.store.full = true
				o.start().gets(nil)
			}
		},
		"a move": func(_ *testing.T, o *owner) {
			o.stop()
			moved := o.clone().start()
			o.start().gets(fence.ErrForeign)
			moved.gets(nil)
		},
		"the operator's word": func(t *testing.T, o *owner) {
			clone := o.clone()
			time.Sleep(time.Minute)
			wantCode(t, clone.start().admin.Owner().OriginalIsGone(t.Context()), "")
			for range 120 {
				time.Sleep(time.Second)
				if clone.MayDelete(t.Context()) == nil {
					t.Fatal("it may delete while the original runs")
				}
			}
			clone.gets(fence.ErrForeign)
			o.gets(nil)
			o.stop()
			wantCode(t, clone.admin.Owner().OriginalIsGone(t.Context()), "")
			time.Sleep(time.Minute)
			clone.gets(nil)
			o.start().gets(fence.ErrForeign)
		},
		"an accepted loss": func(t *testing.T, o *owner) {
			kept := o.admin.view.Position()
			time.Sleep(time.Minute)
			wantCode(t, o.log.Lose(logtypes.Control, kept), "")
			for range 60 {
				time.Sleep(time.Second)
				wantCode(t, o.MayPut(t.Context()), "")
			}
			o.gets(nil)
		},
		"the control log is down": func(t *testing.T, o *owner) {
			clone := o.clone()
			time.Sleep(time.Minute)
			for _, c := range []*owner{o, clone} {
				c.log.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
			}
			o.stop()
			wantCode(t, o.start().MayPut(t.Context()), "")
			if o.MayDelete(t.Context()) == nil || clone.start().MayDelete(t.Context()) == nil {
				t.Fatal("one may delete, though it cannot tell whether its log was rolled back")
			}
			o.log.SetHook(nil)
			o.gets(nil)
		},
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, newOwner(t)) }) })
	}
}

// Until the original starts, this is "a move".
func TestAStoppedOriginalKeepsItsStoreFromACloneThatStartsFirst(t *testing.T) {
	isolate.ExpectFailure(t, "A7", isolate.Limits{}, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			o := newOwner(t)
			o.stop()
			o.clone().start()
			o.start().gets(nil)
		})
	})
}
