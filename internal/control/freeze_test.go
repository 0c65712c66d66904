package control

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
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

// CAP2.
func TestTheEstimateOfASnapshotCountsTokensGroupsAndTheirAuditEntries(t *testing.T) {
	m, pos := NewMachine(), logtypes.Position(0)
	apply := func(r record, datasets int) {
		rights := access.Rights{Scopes: access.Scopes}
		for i := range datasets {
			rights.Datasets = append(rights.Datasets, fmt.Sprintf("d%060d", i))
		}
		r.setRights(rights)
		pos++
		r.Version, r.Request, r.After, r.Tenant = formatVersion, fmt.Sprintf("%026d", pos), pos-1, "acme"
		r.Audit = noteOf(r)
		if v, err := m.Apply(pos, 1<<60+logtypes.Time(pos), encode(r)); err != nil || !bytes.Equal(v, encode(verdict{})) {
			t.Fatalf("%s, %v", v, err)
		}
	}
	check := func(when string) {
		t.Helper()
		snapshot, estimate := m.Snapshot(nil), m.SnapshotBytes()
		if size := len(snapshot); estimate < size-size/16 || estimate > size+size/16 {
			t.Errorf("%s, a snapshot of %d bytes is estimated at %d", when, size, estimate)
		}
		if restored := NewMachine(); restored.Restore(snapshot) != nil || restored.SnapshotBytes() != estimate {
			t.Errorf("%s, the estimate of %d is %d after a restart", when, estimate, restored.SnapshotBytes())
		}
	}
	apply(record{Op: opPutTenant}, 0)
	for _, datasets := range []int{maxDatasetsPerToken / 2, maxDatasetsPerToken} {
		for i := range maxGroupsPerTenant {
			apply(record{Op: opPutGroup, Group: fmt.Sprint("g", i)}, datasets)
		}
		check("with groups")
	}
	for i := range 200 {
		id := fmt.Sprintf("%016d", i)
		apply(record{Op: opAddToken, TokenID: id, TokenHash: cluster.HashToken(id), TokenName: strings.Repeat("n", maxNameBytes)}, maxDatasetsPerToken)
	}
	check("with tokens")
	for i := range 50 {
		apply(record{Op: opRevokeToken, TokenID: fmt.Sprintf("%016d", i)}, 0)
		apply(record{Op: opDropGroup, Group: fmt.Sprint("g", i)}, 0)
	}
	check("once some have ended")
	apply(record{Op: opDropTenant}, 0)
	check("once their tenant is dropped")
}
