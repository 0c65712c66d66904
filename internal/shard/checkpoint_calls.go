package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A salvage brings back the effects of calls, so it must bring their keys too. Otherwise the repeat of a replacement
// or a delete would take the batches that followed it, whose own repeats would then be called duplicates.

// maxCheckpointCalls bounds those that a checkpoint's trailer has, for all datasets together.
const maxCheckpointCalls = 1024

// recentCalls are a dataset's latest, oldest first.
type recentCalls struct {
	// keys are those of replacements and changes of settings, and deletes is as in memory.
	keys    []idempotency.Succeeded
	deletes []Receipt
	// after is the position of the last that was left out. It is stored as part of recentKeys.after.
	after logtypes.Position
}

func (r recentCalls) count() int { return len(r.keys) + len(r.deletes) }

// recentCalls leaves out the datasets that have none. Only its audit trail tells which keys are a dataset's.
func (m *Machine) recentCalls(through logtypes.Position) map[DatasetID]recentCalls {
	all, successes := map[DatasetID]recentCalls{}, m.calls.Successes()
	var positions []logtypes.Position
	for id := range m.catalog.datasets {
		var calls recentCalls
		trail := cmp.Or(m.audits[id], &auditTrail{})
		for _, e := range slices.Concat(trail.deletes, trail.others) {
			if key, ok := successes[e.Position]; ok && e.Position <= through {
				calls.keys, positions = append(calls.keys, key), append(positions, e.Position)
			}
		}
		for r := range cmp.Or(m.memories[id], &memory{}).deletes.All() {
			if r.Position <= through {
				calls.deletes, positions = append(calls.deletes, r), append(positions, r.Position)
			}
		}
		if calls.count() > 0 {
			all[id] = calls
		}
	}
	if len(positions) > maxCheckpointCalls {
		slices.Sort(positions)
		for id, calls := range all {
			all[id] = calls.above(positions[len(positions)-maxCheckpointCalls-1])
		}
	}
	return all
}

func (r recentCalls) above(last logtypes.Position) recentCalls {
	leavesOut := func(at logtypes.Position) bool {
		if at <= last {
			r.after = max(r.after, at)
		}
		return at <= last
	}
	r.keys = slices.DeleteFunc(r.keys, func(key idempotency.Succeeded) bool { return leavesOut(key.First) })
	r.deletes = slices.DeleteFunc(r.deletes, func(d Receipt) bool { return leavesOut(d.Position) })
	return r
}

// adoptCalls remembers the calls that followed a position, for a whole window from now.
func (m *Machine) adoptCalls(id DatasetID, calls recentCalls, kept logtypes.Position) {
	for _, key := range calls.keys {
		if key.First > kept {
			m.recallKey(key)
		}
	}
	mem := m.memory(id)
	for _, receipt := range calls.deletes {
		if receipt.Position <= kept {
			continue
		}
		if m.catalog.isHome(id) {
			receipt.Key = salvagedKey(receipt.Key)
		}
		receipt.Kept, mem.deleteWindow = max(receipt.Kept, m.catalog.Time), max(mem.deleteWindow, m.catalog.KeyWindow, minDeleteWindow)
		mem.deletes.Add(receipt)
	}
}

func (m *Machine) recallKey(key idempotency.Succeeded) {
	call := Call{Key: key.Key, Content: key.Content, Hash: key.Hash, KeyWindow: idempotency.CallKeyWindow}
	m.calls.RecordKey(m.now(), &call, m.catalog.Time, key.First)
}

// salvagedKey is what the home remembers a salvaged delete under. Its repeat needs a new origin
// all the same, since other shards may lack it, and take no copy from one that was lost.
func salvagedKey(key Key) Key { return KeyOf("\x00salvaged " + string(key[:])) }

// wasSalvaged reports whether the home has got a delete's effect back from a checkpoint.
func (m *memory) wasSalvaged(r *Delete) bool {
	key, content := r.identity()
	v, known := m.recallDelete(salvagedKey(key), content)
	return r.Origin == 0 && r.DropVersion == 0 && known && v.Outcome == Applied
}

func (r *recentCalls) code(c *codec.Codec) {
	codec.List(c, &r.keys, codeSucceeded)
	codec.List(c, &r.deletes, idempotency.CodeReceipt)
}

func codeSucceeded(c *codec.Codec, key *idempotency.Succeeded) {
	c.Raw(key.Key[:])
	codec.Number(c, &key.Content)
	c.Raw(key.Hash[:])
	codec.Number(c, &key.First)
}
