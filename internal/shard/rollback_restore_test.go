package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A backup takes each shard's snapshot at its own moment. This writes to a dataset while it is
// created, grows, shrinks and is dropped, and restores every pair of moments of its two shards.
func TestEveryPairOfSnapshotsRestoresSoundly(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, second := h.layout.Home(id), h.layout.Partition(id, 1)
	moments := map[logtypes.Shard][][]byte{}
	for _, s := range []logtypes.Shard{home, second} {
		moments[s] = append(moments[s], NewMachine(h.layout, s).Snapshot(nil))
	}
	add := func(s logtypes.Shard, r Record) {
		h.add(s, Applied, r)
		moments[s] = append(moments[s], h.machines[s].Snapshot(nil))
	}
	batch := func(partition byte, blob byte) *Data {
		key := Key{0: partition & 1, 15: partition}
		return &Data{Dataset: id, Batches: []Batch{{Key: key, Keyed: true, Content: 1}}, Block: h.upload(blob, -time.Minute, 0), KeyWindow: time.Hour}
	}
	var saved []Receipt
	write := func(s logtypes.Shard, n byte) {
		r := batch(n, n)
		add(s, r)
		saved = append(saved, Receipt{Key: r.Batches[0].Key, Shard: s, Position: h.last})
	}
	resize := func(version uint64, width Width, giver, taker logtypes.Shard) {
		settings := Settings{Version: version, Requested: width}
		add(home, &Configure{Dataset: id, Settings: settings, Width: width})
		adopt := Adopt{Dataset: id, Settings: settings, Route: h.machines[home].catalog.Dataset(id).Route}
		add(second, &adopt)
		handover := AskHandover{Dataset: id, Change: adopt.Route.Change}
		handover.answer(h.machines[giver])
		add(taker, &Open{Adopt: adopt, Giver: giver, Receipts: handover.Receipts, Horizon: handover.Horizon, Last: true})
		add(home, &Converge{Dataset: id, Version: version})
	}
	write(home, 1)
	write(home, 2)
	resize(1, 2, home, second)
	write(second, 3)
	write(home, 4)
	resize(2, 1, second, home)
	write(home, 5)
	resize(3, 2, home, second)
	write(second, 7)
	resize(4, 1, second, home)
	drop := Delete{Dataset: id, Where: "true", Covers: Always, Key: KeyOf("drop"), KeyWindow: time.Hour}
	add(home, &drop)
	drop.Origin = h.last
	add(second, &drop)
	add(home, &Drop{Dataset: id, Version: 4})

	for i, ofHome := range moments[home] {
		for j, ofSecond := range moments[second] {
			pair := fmt.Sprintf("home at moment %d, second at %d", i, j)
			var machines []*Machine
			for s := range logtypes.Shard(h.layout.Shards) {
				machines = append(machines, NewMachine(h.layout, s))
			}
			if machines[home].Restore(ofHome) != nil || machines[second].Restore(ofSecond) != nil {
				t.Fatal(pair)
			}
			cut := map[logtypes.Shard]logtypes.Position{home: machines[home].catalog.Position, second: machines[second].catalog.Position}
			position := RestoreCluster(machines, 1, time.Hour)
			apply := func(s logtypes.Shard, r Record) Verdict {
				// Through a snapshot, as the new cluster's replicas get it.
				if err := machines[s].Restore(machines[s].Snapshot(nil)); err != nil {
					t.Fatal(err)
				}
				position++
				encoded, _ := machines[s].Apply(position, h.now, Encode(r))
				v, _ := DecodeVerdict(encoded)
				return v
			}

			metadata := machines[home].catalog.Dataset(id).Metadata
			if len(machines[second].LiveBlocks()) > 0 && (!metadata.Exists || metadata.Span < 2) || metadata.Converging() || metadata.Route.Changing() {
				t.Errorf("%s: the metadata is %+v", pair, metadata)
			}
			if metadata.Exists && !machines[h.layout.Directory(7)].catalog.Dataset(id).Listed {
				t.Errorf("%s: the dataset is not listed", pair)
			}
			for n, first := range saved {
				resend := batch(first.Key[15], byte(100+n))
				resend.Clearance = Clearance{Epoch: 1, Named: true}
				owner := h.layout.Owner(id, first.Key, metadata.Route.To)
				v, held := apply(owner, resend), first.Position <= cut[first.Shard]
				if held && !slices.Equal(v.Conflicts, []Conflict{{0, Duplicate, first.Shard, first.Position}}) || !held && v.Outcome != Applied {
					t.Errorf("%s: batch %d is held: %v, and a resend is %+v", pair, n, held, v)
				}
				if other := home + second - owner; apply(other, resend).Outcome != WrongShard {
					t.Errorf("%s: two shards take the key of batch %d", pair, n)
				}
			}
			// The next change of settings reaches both shards.
			metadata.Settings.Version++
			metadata.Settings.Retention = time.Hour
			configured := apply(home, &Configure{Dataset: id, Settings: metadata.Settings, Width: 4})
			apply(second, &Adopt{Dataset: id, Settings: metadata.Settings, Route: machines[home].catalog.Dataset(id).Route})
			if d := machines[second].catalog.Dataset(id); configured.Outcome != Applied || d.Settings != metadata.Settings || d.Route.To != 4 {
				t.Errorf("%s: after a change the second shard has %+v", pair, d.Metadata)
			}
		}
	}
}

// A backup has no deletion vectors. A block that still named one would never be searched for again.
func TestARestoredBlockHasNoVector(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(1, 0, 0), KeyWindow: window})
	h.add(home, Applied, &Delete{Dataset: id, Where: "n = 1", Key: KeyOf("k"), KeyWindow: window, Meaning: Meaning{Dialect: 1}})
	h.add(home, Applied, &Searched{Dataset: id, Through: h.last, Blob: h.upload(2, 0, 0).Blob, Blocks: []SearchedBlock{
		{ID: 1, Changed: true, Rows: 1, Length: 9, Latest: h.last},
	}})
	machines := make([]*Machine, h.layout.Shards)
	for s := range machines {
		machines[s] = NewMachine(h.layout, logtypes.Shard(s))
	}
	machines[home] = h.machines[home]
	RestoreCluster(machines, 1, time.Hour)
	d := machines[home].catalog.Dataset(id)
	if b := d.Blocks[0]; b.Vector != nil || d.FirstUnsearched(b) == nil {
		t.Errorf("the block has the vector %+v", b.Vector)
	}
}
