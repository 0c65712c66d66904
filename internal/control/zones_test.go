package control

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestZonesAreGivenToWholeHosts(t *testing.T) {
	ctx, view := t.Context(), runView(t, newLog(), ignore)
	admin := NewAdmin(view, 3)
	expect := func(want string) MemberList {
		t.Helper()
		wantCode(t, view.Sync(ctx), "")
		if got := hostZones(view.Members()).String(); got != want {
			t.Fatalf("the zones are %s, and not %s", got, want)
		}
		return view.MemberList()
	}
	add := func(name, host, zone string) error {
		m := logNode(name)
		m.Host, m.Zone = host, zone
		return admin.AddMember(ctx, m)
	}
	all := cluster.Zones{"a": "x", "b": "y", "c": "z"}
	wantCode(t, admin.SetZones(ctx, cluster.Zones{"a": "x"}), apierr.BadRequest)
	wantCode(t, admin.SetZones(ctx, all.With(cluster.Zones{"a": "x y"})), apierr.BadRequest)
	wantCode(t, admin.SetZones(ctx, all.With(cluster.Zones{"d": "x"})), apierr.NotFound)
	wantCode(t, admin.SetZones(ctx, all), "")
	first := expect("x (a), y (b), z (c)")
	wantCode(t, admin.SetZones(ctx, all), "")
	if again := expect("x (a), y (b), z (c)"); first.Version == 0 || again.Version != first.Version {
		t.Fatalf("the members' version was %d, and after a repeat %d", first.Version, again.Version)
	}

	wantCode(t, add("d", "d", ""), apierr.BadRequest)
	wantCode(t, add("d", "d", "x"), "")
	wantCode(t, add("b2", "b", "x"), apierr.Conflict)
	wantCode(t, add("b2", "b", ""), "")
	wantCode(t, admin.Retire(ctx, "a", Draining), "")
	wantCode(t, add("a", "a", ""), "") // as the cluster file has it
	expect("x (a, d), y (b), z (c)")

	wantCode(t, admin.SetZones(ctx, cluster.Zones{"d": "y"}), "")
	expect("x (a), y (b, d), z (c)")
	wantCode(t, admin.Retire(ctx, "d", Removed), "")
	wantCode(t, add("d2", "d", "z"), "")
	expect("x (a), y (b), z (c, d)")
}
