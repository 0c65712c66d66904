package shard

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// RE1. Each tenant in turn takes all that it may.
func TestGreedyTenantsLeaveRoomForSmallOnes(t *testing.T) {
	const bound, step, tenants = 512 << 20, 16 << 10, 200
	for _, quota := range []int64{bound / 10, bound, 3 * bound} {
		var s Share
		for i := range tenants {
			for s.Own, s.Others = 0, s.All; s.Own < quota && s.admits(step, bound); {
				s.Own, s.All, s.Largest = s.Own+step, s.All+step, max(s.Largest, s.Own+step)
			}
			if i == 0 && s.Own < quota || i == 1 && s.Own < min(quota, bound/10) || i < 100 && s.Own < 2*fewBytes {
				t.Fatalf("under quotas of %d MiB, tenant %d got %d KiB", quota>>20, i, s.Own>>10)
			}
		}
		if s.All > max(quota, bound)+bound/4+tenants*fewBytes {
			t.Errorf("under quotas of %d MiB, the tenants have %d MiB", quota>>20, s.All>>20)
		}
	}
}

func TestALedgerFollowsItsMachines(t *testing.T) {
	ledger, layout := NewLedger(1<<20), Layout{Shards: 1}
	held := func() int64 { return ledger.share(1, StockDashboards).Own }
	m, plain := ledger.NewMachine(layout, 0), NewMachine(layout, 0)
	for _, m := range []*Machine{m, plain} {
		if _, err := m.Apply(1, 1, Encode(&RuleRecord{Change: &rules.PutDashboard{Tenant: 1, Name: "d", Document: strings.Repeat("x", 1000)}})); err != nil {
			t.Fatal(err)
		}
	}
	once, snapshot := held(), m.Snapshot(nil)
	if once < 1000 || string(snapshot) != string(plain.Snapshot(nil)) {
		t.Fatalf("the ledger has %d bytes, or has changed the state", once)
	}
	successor := ledger.NewMachine(layout, 0)
	if err := successor.Restore(snapshot); err != nil || held() != once {
		t.Fatalf("a restored shard counts as %d bytes, not %d: %v", held(), once, err)
	}
	ledger.remove(m.entry)
	if held() != once {
		t.Fatal("a machine that was replaced took its successor's bytes with it")
	}
	runtime.KeepAlive(successor)
	for held() != 0 { // the shard has left this node
		runtime.GC()
		time.Sleep(time.Millisecond)
	}
}

// RE1. A snapshot needs five times a shard's text.
func TestALoneTenantsDefinitionsAreHeldToTheNodesBudget(t *testing.T) {
	const budget, size = 16 << 20, 16 << 10
	m := NewLedger(budget).NewMachine(Layout{Shards: 1}, 0)
	check := func(of Stock, adding int64) error {
		q := &AskCapacity{Tenant: 1, Stock: of}
		q.answer(m)
		return q.CheckNode(adding)
	}
	kept := 0
	for ; check(StockDashboards, size) == nil; kept++ {
		if 5*kept*size > budget*5/8 {
			t.Fatalf("%d KiB of dashboards were let in", kept*size>>10)
		}
		put := &rules.PutDashboard{Tenant: 1, Name: fmt.Sprint("d", kept), Document: strings.Repeat("x", size)}
		if _, err := m.Apply(logtypes.Position(kept+1), 1, Encode(&RuleRecord{Change: put})); err != nil {
			t.Fatal(err)
		}
	}
	if 5*kept*size < budget*7/16 {
		t.Errorf("refused after %d KiB", kept*size>>10)
	}
	if err := check(StockRules, budget/8); !errors.Is(err, ErrNoCapacity) {
		t.Errorf("as many rules again: %v", err)
	}
	for _, of := range []Stock{StockKeys, StockFields, StockDeletes, StockRules} {
		if err := check(of, size); err != nil {
			t.Errorf("its dashboards keep out a few %v: %v", of, err)
		}
	}
}

func TestALoneTenantsKeysAreHeldToTheNodesBudget(t *testing.T) {
	const budget = 512 << 20
	q := AskCapacity{Stock: StockKeys, Node: Share{All: budget, Largest: budget, Own: budget}, NodeBound: NewLedger(budget).bound}
	if q.CheckNode(KeyBytes) == nil {
		t.Fatal("a tenant whose keys take the whole budget may add more")
	}
}

// RE1.
func TestASequencerHasNoMoreRoomThanItsFullestPeer(t *testing.T) {
	const adding = 1 << 20
	ledger := NewLedger(4 << 30)
	m := ledger.NewMachine(Layout{Shards: 1}, 0)
	for _, c := range []struct {
		peers []int64
		fits  bool
	}{{[]int64{2 * adding}, true}, {[]int64{ledger.Spare(), NewLedger(adding).Spare()}, false}, {[]int64{-1}, false}, {nil, true}} {
		ledger.NotePeers(c.peers)
		q := AskCapacity{Tenant: 1, Stock: StockKeys}
		q.answer(m)
		if err := q.CheckNode(adding); (err == nil) != c.fits {
			t.Errorf("beside peers with %v to spare, got %v", c.peers, err)
		}
	}
}

func TestKeysThatAreSpreadOverManyShardsWeighLess(t *testing.T) {
	const budget = 64 << 20
	for shards, want := range map[logtypes.Shard]int64{1: budget, spreadKeys: budget, 4 * spreadKeys: budget * 5 / 8} {
		ledger := NewLedger(budget)
		for s := range shards {
			ledger.set(&ledgerEntry{shard: s}, map[TenantID]stocks{1: {StockKeys: budget / int64(shards)}}, time.Time{}, claimLoad{})
		}
		if got := ledger.share(1, StockKeys); got.All != want || got.Own != want {
			t.Errorf("in %d shards they weigh %+v, want %d", shards, got, want)
		}
	}
}
