package idempotency

import (
	"maps"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// ForgetCallsEvery is how many entries may be added between two sweeps.
const ForgetCallsEvery = 1024

// Calls is a shard's memory of calls: keys, and the histories of targets. The control log stores the same as JSON.
//
// Only the tenants' rates bound it. A bound for the whole shard would let one tenant
// fill it, and so leave the others' calls unremembered.
type Calls struct{ entries map[Key]entry }

// entry is the one stored form of all that Calls keeps. Only the name that it is under tells
// what it is, so each kind is read and written by one pair of methods, and no entry leaves this file.
type entry struct {
	// until is when every try that the entry could void is late. For a key, which has no arrived, it is the end of its window.
	until, arrived logtypes.Time
	value          uint64
	position       logtypes.Position
	hash           CallHash
}

// These end the names of a target's further entries. They are stored.
const keylessPart, changePart, concurrentPart, reachPart = "keyless", "change", "passed", "span"

// Now is the record that a log is applying.
type Now struct {
	Position logtypes.Position
	Stamp    logtypes.Time
	Service  *Service
}

// Len returns the number of entries.
func (t *Calls) Len() int { return len(t.entries) }

// get returns an entry, unless the call proves it to be misdated: see Date.EndsBefore.
func (t *Calls) get(c *Call, name Key) entry {
	e := t.entries[name]
	if c.Seen != 0 && e.position <= c.Seen && c.EndsBefore(e.arrived) {
		return entry{}
	}
	return e
}

func (t *Calls) put(now Now, name Key, e entry) {
	if _, known := t.entries[name]; !known && (len(t.entries)+1)%ForgetCallsEvery == 0 {
		t.Forget(now)
	}
	if t.entries == nil {
		t.entries = map[Key]entry{}
	}
	t.entries[name] = e
}

// Forget drops what has aged out.
func (t *Calls) Forget(now Now) {
	maps.DeleteFunc(t.entries, func(_ Key, e entry) bool { return now.Ends(e.until, e.arrived == 0) })
}

// Rewind is for a log whose stamps are taken back to now. A call that wrong clocks dated would overtake all until then.
func (t *Calls) Rewind(now logtypes.Time) {
	for name, e := range t.entries {
		if e.arrived > now {
			e.until, e.arrived = e.until-(e.arrived-now), now
			t.entries[name] = e
		}
	}
}

// Ends reports whether something that is needed until a time may go. A key's window counts only service.
func (now Now) Ends(until logtypes.Time, isKey bool) bool {
	return until < now.Stamp && (!isKey || until.Add(-CallKeyWindow) < now.Service.Horizon(now.Stamp, CallKeyWindow))
}

// Recalled is what is known of a call's key.
type Recalled struct {
	// Reused is set if the key is Known, with other content.
	Known, Reused bool
	// First is where the first try succeeded, or zero if that found its target missing.
	First logtypes.Position
}

// Recall looks a call's key up.
func (t *Calls) Recall(c *Call) Recalled {
	e, known := t.entries[c.Key]
	return Recalled{known, known && (e.value != c.Content || e.hash != CallHash{} && e.hash != c.Hash), e.position}
}

// RecordKey remembers a call's key for its window, which starts at from.
func (t *Calls) RecordKey(now Now, c *Call, from logtypes.Time, first logtypes.Position) {
	t.put(now, c.Key, entry{until: from.Add(c.KeyWindow), value: c.Content, hash: c.Hash, position: first})
}

// LastArrival returns History.Last of any target.
func (t *Calls) LastArrival(c *Call, target Key) logtypes.Time { return t.get(c, target).arrived }

// History returns that of the call's target.
func (t *Calls) History(c *Call) History {
	keyless := func(part string) Keyless {
		e := t.entries[c.Target.with(part)]
		return Keyless{e.arrived, Aspects(e.value)}
	}
	change := t.get(c, c.Target.with(changePart))
	return History{
		Last: t.LastArrival(c, c.Target), IdenticalAt: t.entries[c.Identical].position, IdenticalArrived: t.LastArrival(c, c.Identical),
		Keyless: keyless(keylessPart), Change: Change{change.arrived, change.position, Aspects(change.value), keyless(concurrentPart)},
	}
}

// RecordChange comes before Record, for a call that has set some aspects.
func (t *Calls) RecordChange(now Now, c *Call, sets Aspects) {
	if c.Sets == 0 {
		return
	}
	next := c.NextChange(t.History(c), now.Position, sets)
	until := next.At.Add(c.Life)
	t.put(now, c.Target.with(changePart), entry{until: until, arrived: next.At, position: next.Position, value: uint64(next.Sets)})
	delete(t.entries, c.Target.with(concurrentPart))
	if k := next.Concurrent; k.Sets != 0 {
		t.put(now, c.Target.with(concurrentPart), entry{until: until, arrived: k.Arrived, value: uint64(k.Sets)})
	}
}

// Record remembers a call that is answered. first is as in Recalled.
func (t *Calls) Record(now Now, c *Call, first logtypes.Position) {
	if c.Earliest == 0 {
		return
	}
	// Each put may sweep, so the history is read again after it.
	t.recordArrival(now, c, c.Target)
	if c.Identical != (Key{}) {
		arrived, until := c.NextIdentical(t.History(c))
		t.put(now, c.Identical, entry{until: until, arrived: arrived, position: now.Position})
	}
	if c.Sets != 0 { // which spares a delete's every copy the history's hashes
		if k, joined := c.NextKeyless(t.History(c)); joined {
			t.put(now, c.Target.with(keylessPart), entry{until: k.Arrived.Add(c.Life), arrived: k.Arrived, value: uint64(k.Sets)})
		}
	}
	if c.Key != (Key{}) {
		t.RecordKey(now, c, c.WindowStart(now.Stamp), first)
	}
}

func (t *Calls) recordArrival(now Now, c *Call, name Key) {
	if c.Arrived() <= t.LastArrival(c, name) {
		return
	}
	e := entry{until: c.Latest.Add(c.Life), arrived: c.Arrived()}
	if e.arrived > now.Stamp { // only then can it be misdated
		e.position = now.Position
	}
	t.put(now, name, e)
}

// RecordRefusal voids the tries of a request that had arrived by d.Latest.
func (t *Calls) RecordRefusal(now Now, request Key, d Date) {
	if last := t.entries[request].arrived; d.Latest > last || d.EndsBefore(last) {
		t.put(now, request, entry{until: d.Latest.Add(d.Life), arrived: d.Latest})
	}
}

// WasRefused reports whether RecordRefusal has voided the try of that date.
func (t *Calls) WasRefused(request Key, d Date) bool {
	refused := t.entries[request].arrived
	return d.Earliest != 0 && d.Earliest <= refused && !d.EndsBefore(refused)
}

// RecordKeylessDelete follows a delete without a key, with a count that rises whenever its dataset takes events.
func (t *Calls) RecordKeylessDelete(now Now, c *Call, growth uint64) {
	name := c.Target.with(keylessPart)
	t.recordArrival(now, c, name)
	e := t.entries[name]
	e.value = growth
	t.entries[name] = e
}

// MayPrecedeKeylessDelete reports whether a delete without a key may have arrived before an identical one, and would
// take events that the other left. It may as well have come just after, so its sender must send it again.
func (t *Calls) MayPrecedeKeylessDelete(c *Call, growth uint64) bool {
	last := t.get(c, c.Target.with(keylessPart))
	return last.arrived > c.Earliest && last.value != growth
}

// Reach returns how many shards the copies of the live deletes without a key on a target may still go to, or zero.
func (t *Calls) Reach(now Now, target Key) uint32 {
	if widest := t.entries[target.with(keylessPart).with(reachPart)]; widest.until >= now.Stamp {
		return uint32(widest.value)
	}
	return 0
}

// RecordReach follows RecordKeylessDelete.
func (t *Calls) RecordReach(now Now, target Key, span uint32) {
	keyless := target.with(keylessPart)
	name := keyless.with(reachPart)
	t.put(now, name, entry{until: max(t.entries[name].until, t.entries[keyless].until), value: uint64(span)})
}

// Sections is the stored form. Hashes came later, and so have a section of their own, with the higher tag.
func (t *Calls) Sections(entriesTag, hashesTag codec.Tag) []codec.Section {
	hashes := map[Key]CallHash{}
	for name, e := range t.entries {
		if e.hash != (CallHash{}) {
			hashes[name] = e.hash
		}
	}
	return []codec.Section{codec.Optional(entriesTag, len(t.entries) > 0, func(c *codec.Codec) {
		codec.Table(c, &t.entries, Key.Compare, func(c *codec.Codec, name *Key, e *entry) {
			c.Raw(name[:])
			codec.Signed(c, &e.until)
			codec.Signed(c, &e.arrived)
			codec.Number(c, &e.value)
			codec.Number(c, &e.position)
		})
	}), codec.Optional(hashesTag, len(hashes) > 0, func(c *codec.Codec) {
		codec.Table(c, &hashes, Key.Compare, func(c *codec.Codec, name *Key, hash *CallHash) {
			c.Raw(name[:])
			c.Raw(hash[:])
			e, known := t.entries[*name]
			c.Require(known)
			if c.Decoding() && known {
				e.hash = *hash
				t.entries[*name] = e
			}
		})
	})}
}

// Succeeded is the key of a call that was made at a position.
type Succeeded struct {
	Key     Key
	Content uint64
	Hash    CallHash
	First   logtypes.Position
}

// Successes returns the remembered keys of calls that succeeded, by position.
func (t *Calls) Successes() map[logtypes.Position]Succeeded {
	all := map[logtypes.Position]Succeeded{}
	for name, e := range t.entries {
		if e.hash != (CallHash{}) && e.position != 0 {
			all[e.position] = Succeeded{name, e.value, e.hash, e.position}
		}
	}
	return all
}
