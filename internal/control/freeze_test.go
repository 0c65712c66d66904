package control

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/place"
)

func TestALargeControlStateCanBeEncodedWhileItChanges(t *testing.T) {
	m, pos := NewMachine(), logtypes.Position(0)
	apply := func(r record) {
		pos++
		r.Version, r.Request, r.After, r.MembersSeen = formatVersion, fmt.Sprint(pos), pos-1, m.MembersVersion
		r.Audit, r.Call.Key = noteOf(r), fmt.Sprint("key", pos)
		if _, err := m.Apply(pos, logtypes.Time(pos)*logtypes.Time(time.Second), encode(r)); err != nil {
			t.Fatal(err)
		}
	}
	changeEverything := func(name string) {
		apply(record{Op: opPutTenant, Tenant: name})
		apply(record{Op: opDropTenant, Tenant: name})
		apply(record{Op: opPutTenant, Tenant: name})
		apply(record{Op: opAddToken, Tenant: name, TokenID: name, TokenHash: cluster.HashToken(name)})
		apply(record{Op: opSetMember, Member: Member{cluster.Member{Name: name}, Active}})
		apply(record{Op: opSetBusy, Host: name, Percent: 50})
		apply(record{Op: opSetLoads, Loads: place.Loads{logtypes.Shard(pos): 1}})
	}
	freezer, freezes := log.Machine(m).(log.Freezer)
	inspector, inspectsLater := log.Machine(m).(log.SlowInspector)
	if !freezes || !inspectsLater {
		t.Fatal("the log would encode the control state under its lock")
	}
	if inspector.InspectLater(nil) != nil {
		t.Error("an empty state is answered in the background")
	}
	for i := 0; freezer.SnapshotBytes() < 5<<18; i++ {
		changeEverything(fmt.Sprint("early", i))
	}
	for round := range 2 { // the second answer must not be the first again
		want, frozen, answer := m.Snapshot(nil), freezer.Freeze(), inspector.InspectLater(nil)
		if estimate := freezer.SnapshotBytes(); estimate < len(want)/2 || estimate > 2*len(want) {
			t.Errorf("%d bytes are estimated at %d", len(want), estimate)
		}
		changeEverything(fmt.Sprint("late", round))
		if !bytes.Equal(frozen(nil), want) {
			t.Error("the frozen state has changed")
		}
		if got, err := unpack(answer()); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the answer is not the state as of the question: %v", err)
		}
	}
}
