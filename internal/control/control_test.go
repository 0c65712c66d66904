package control

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/quota"
)

func logNode(name string) cluster.Member {
	return cluster.Member{Name: name, Role: cluster.Log, Host: name, RPC: name + ":1", HTTP: name + ":2"}
}

var founders = []cluster.Member{logNode("a"), logNode("b"), logNode("c")}

func newLog() *logtest.Log {
	return logtest.New(func(logtypes.Shard) log.Machine { return NewMachine() })
}

func runView(t *testing.T, l log.Log, onMembers func([]Member)) *View {
	v := NewView(l, founders, slog.New(slog.DiscardHandler))
	var running sync.WaitGroup
	running.Go(func() { v.Run(t.Context(), Watchers{Members: []func([]Member){onMembers}}) })
	t.Cleanup(running.Wait)
	return v
}

func ignore([]Member) {}

func wantCode(t *testing.T, err error, code apierr.Code) {
	t.Helper()
	if code == "" && err != nil || code != "" && !apierr.Is(err, code) {
		t.Fatalf("got %v, want %q", err, code)
	}
}

func TestTokenLife(t *testing.T) {
	ctx, l := t.Context(), newLog()
	admin, other := NewAdmin(runView(t, l, ignore), 3), runView(t, l, ignore)
	_, _, err := admin.CreateToken(ctx, acmeAdmin, TokenSpec{Rights: reading})
	wantCode(t, err, apierr.NotFound)
	tenant, err := admin.PutTenant(ctx, "acme", quota.Change{quota.EventsPerSecond: 7})
	wantCode(t, err, "")
	id, token, err := admin.CreateToken(ctx, acmeAdmin, TokenSpec{Rights: reading})
	wantCode(t, err, "")

	grant, err := other.Authenticate(ctx, token)
	if err != nil || grant.Tenant != tenant || tenant.Limits.Get(quota.EventsPerSecond) != 7 {
		t.Fatalf("a new token gave %+v, %v on another node", grant, err)
	}
	if again, _ := admin.PutTenant(ctx, "acme", quota.Change{}); again != tenant {
		t.Fatalf("a repeat changed %+v to %+v", tenant, again)
	}
	packed, _, _ := l.Inspect(ctx, logtypes.Control, nil)
	if snapshot, _ := unpack(packed); !bytes.Contains(snapshot, []byte(id)) || bytes.Contains(snapshot, []byte(token[4:])) {
		t.Fatal("the token is stored in the clear")
	}

	l.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
	_, err = other.Authenticate(ctx, token)
	wantCode(t, err, "")
	_, err = other.Authenticate(ctx, "unseen")
	wantCode(t, err, apierr.Unavailable)
	l.SetHook(nil)

	wantCode(t, admin.RevokeToken(ctx, acmeAdmin, id, false), "")
	wantCode(t, other.Sync(ctx), "")
	_, err = other.Authenticate(ctx, token)
	wantCode(t, err, apierr.Unauthorized)
}

func TestLateRepeatsChangeNothing(t *testing.T) {
	ctx, l := t.Context(), newLog()
	view := runView(t, l, ignore)
	admin := NewAdmin(view, 3)
	tenant, _ := admin.PutTenant(ctx, "acme", quota.Change{})
	_, token, _ := admin.CreateToken(ctx, acmeAdmin, TokenSpec{Rights: reading})
	wantCode(t, admin.DropTenant(ctx, "acme"), "")
	namesake, _ := admin.PutTenant(ctx, "acme", quota.Change{})
	history, err := l.Read(ctx, logtypes.Control, 0, 1<<20)
	wantCode(t, err, "")

	repeatAll := func() {
		t.Helper()
		for _, e := range history.Entries {
			_, err := l.Append(ctx, logtypes.Control, e.Record)
			wantCode(t, err, "")
			wantCode(t, view.Sync(ctx), "")
			_, err = view.Authenticate(ctx, token)
			wantCode(t, err, apierr.Unauthorized)
			if now, _ := view.Tenant("acme"); now != namesake {
				t.Fatalf("a repeat of %s made the tenant %+v", e.Record, now)
			}
		}
	}
	repeatAll()
	for i := range 3 * keptRecords {
		_, err := admin.PutTenant(ctx, fmt.Sprint("t", i%10), quota.Change{})
		wantCode(t, err, "")
	}
	repeatAll()

	if n := l.Len(logtypes.Control); n > 2*keptRecords+2*len(history.Entries) {
		t.Errorf("the log keeps %d records", n)
	}
	late := runView(t, l, ignore)
	wantCode(t, late.Sync(ctx), "")
	if !late.Dropped(tenant.ID) || late.Dropped(namesake.ID) || late.Dropped(1000) {
		t.Error("a view that began after trimming is wrong about which tenants were dropped")
	}
}

func TestMembers(t *testing.T) {
	ctx, told := t.Context(), make(chan []Member, 10)
	admin := NewAdmin(runView(t, newLog(), func(m []Member) { told <- m }), 3)
	wantTold := func(first Status) {
		t.Helper()
		select {
		case m := <-told:
			if len(m) != 4 || m[0].Status != first || m[3] != (Member{logNode("d"), Active}) {
				t.Fatalf("told %+v", m)
			}
		case <-time.After(time.Minute):
			t.Fatal("not told")
		}
	}
	wantCode(t, admin.Retire(ctx, "a", Draining), apierr.Conflict)
	wantCode(t, admin.Retire(ctx, "z", Draining), apierr.NotFound)
	wantCode(t, admin.AddMember(ctx, logNode("d")), "")
	wantTold(Active)
	wantCode(t, admin.Retire(ctx, "a", Draining), "")
	wantTold(Draining)
	wantCode(t, admin.Retire(ctx, "b", Removed), apierr.Conflict)
	wantCode(t, admin.Retire(ctx, "a", Removed), "")
	wantTold(Removed)
	wantCode(t, admin.Retire(ctx, "a", Removed), "")
	wantCode(t, admin.AddMember(ctx, logNode("a")), apierr.Conflict)
	// Two operators each saw a spare node; the second decided on an old list.
	wantCode(t, admin.submit(ctx, record{Op: opSetMember, Member: Member{logNode("b"), Removed}}), apierr.Unavailable)
}

func FuzzMachine(f *testing.F) {
	f.Add(encode(record{Version: 1, Request: "r", Op: opPutTenant, Tenant: "a"}))
	f.Add(encode(record{Version: 1, Request: "r", Op: opSetMember, Member: Member{logNode("a"), Active}}))
	f.Add(encode(record{Version: 2, Request: "r", Op: opDropTenant}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, restored := NewMachine(), NewMachine()
		if _, err := m.Apply(1, 1, data); (err == nil) != (m.Check(data) == nil) {
			t.Fatalf("Check disagrees with Apply, which says %v", err)
		}
		wantCode(t, restored.Restore(m.Snapshot(nil)), "")
		if !bytes.Equal(restored.Snapshot(nil), m.Snapshot(nil)) {
			t.Fatal("the snapshot does not restore the state")
		}
	})
}

// One node under two hosts would acknowledge two of a blob's copies.
func TestAnAddressIsOnOneHost(t *testing.T) {
	ctx, admin := t.Context(), NewAdmin(runView(t, newLog(), ignore), 3)
	heir := logNode("d")
	heir.RPC = founders[0].RPC
	wantCode(t, admin.AddMember(ctx, heir), apierr.Conflict)
	wantCode(t, admin.AddMember(ctx, logNode("e")), "")
	wantCode(t, admin.Retire(ctx, "a", Removed), "")
	wantCode(t, admin.AddMember(ctx, heir), "")
}

func TestMovesPlannedOnOldOverridesAreVoid(t *testing.T) {
	ctx, l := t.Context(), newLog()
	admin := NewAdmin(runView(t, l, ignore), 3)
	wantCode(t, admin.SetLoads(ctx, place.Loads{1: 10, 2: 20}), "")
	wantCode(t, admin.SetLoads(ctx, place.Loads{1: 0, 3: 30}), "")
	wantCode(t, admin.MoveShards(ctx, 0, Moves{cluster.Query: {1: {First: "a"}, 2: {First: "a", Next: "b"}}}), "")
	wantCode(t, admin.MoveShards(ctx, 0, Moves{cluster.Query: {3: {First: "c"}}}), apierr.Conflict)
	wantCode(t, admin.view.Sync(ctx), "")
	before := admin.view.Placement()
	wantCode(t, admin.MoveShards(ctx, before.Version, Moves{cluster.Query: {1: {}}}), "")

	fromSnapshot := runView(t, l, ignore)
	for _, v := range []*View{admin.view, fromSnapshot} {
		wantCode(t, v.Sync(ctx), "")
		if p := v.Placement(); fmt.Sprint(p.Loads, p.overrides) != "map[2:20 3:30] map[query:map[2:{a b}]]" {
			t.Errorf("got %v and %v", p.Loads, p.overrides)
		}
	}
	if len(before.overrides[cluster.Query]) != 2 {
		t.Error("a placement changed after it was handed out")
	}
}

// A node must be able to tell the founders that it assumes from the founders that it has read.
func TestListsAreToldOnceReadAndAtEachVersion(t *testing.T) {
	told := make(chan MemberList, 10)
	view := NewView(newLog(), founders, slog.New(slog.DiscardHandler))
	if view.MemberList().Read {
		t.Fatal("the founders pass for a list that was read")
	}
	var running sync.WaitGroup
	running.Go(func() { view.Run(t.Context(), Watchers{Lists: []func(MemberList){func(l MemberList) { told <- l }}}) })
	t.Cleanup(running.Wait)
	if first := <-told; !first.Read || first.Version != 0 || len(first.Members) != len(founders) {
		t.Fatalf("first told %+v", first)
	}
	wantCode(t, NewAdmin(view, 3).AddMember(t.Context(), logNode("d")), "")
	if next := <-told; !next.Read || next.Version == 0 || len(next.Members) != len(founders)+1 {
		t.Fatalf("then told %+v", next)
	}
}

func TestARemovalIsVoidIfTheDrainWasCancelled(t *testing.T) {
	ctx, admin := t.Context(), NewAdmin(runView(t, newLog(), ignore), 3)
	wantCode(t, admin.AddMember(ctx, logNode("d")), "")
	wantCode(t, admin.Retire(ctx, "a", Draining), "")
	wantCode(t, admin.view.Sync(ctx), "")
	drained := admin.view.MemberList().Version
	wantCode(t, admin.AddMember(ctx, logNode("a")), "")
	wantCode(t, admin.RemoveAsOf(ctx, "a", drained), apierr.Unavailable)
	wantCode(t, admin.RemoveAsOf(ctx, "a", admin.view.MemberList().Version), "")
}

func TestAListIsCurrentOnlyWhileTheLogConfirmsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog()
		if NewView(l, founders, slog.New(slog.DiscardHandler)).IsCurrent(0) {
			t.Error("the founders are current before they are read")
		}
		view := runView(t, l, ignore)
		wantCode(t, NewAdmin(view, 3).AddMember(t.Context(), logNode("d")), "")
		time.Sleep(time.Minute)
		version := view.MemberList().Version
		if view.IsCurrent(0) || !view.IsCurrent(version) {
			t.Errorf("current: the old list %v, and the new one %v", view.IsCurrent(0), view.IsCurrent(version))
		}
		l.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
		time.Sleep(ListLease + time.Millisecond)
		if view.IsCurrent(version) {
			t.Error("current, though nothing has confirmed it")
		}
	})
}

// A storage node may have a list from the records that were lost, and refuses any with a lower version.
func TestTheListOfMembersIsNewerThanAnyThatWasLost(t *testing.T) {
	var machine log.Machine = NewMachine()
	resumed := logtypes.StartOfHistory(1)
	machine.(log.Reconciler).NoteLoss(10, resumed)
	if got := machine.(*Machine).MembersVersion; got != resumed {
		t.Errorf("the version is %d", got)
	}
}
