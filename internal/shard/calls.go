package shard

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A call that changes settings, drops, or defines a rule or a dashboard says nothing of the state
// that it is meant for. If a paused node held its first try, that would strike after the repeat,
// and after whatever the caller did next. So a shard remembers when the last call on each target
// arrived, also one that changed nothing, and voids a try from well before that. It also
// remembers calls' idempotency keys, which tell a repeat however soon it comes. For tries without
// a key it remembers the last call of each content, their twin: see logtypes.Outset.
//
// Only the tenants' rates bound this memory. A bound for the whole shard would let one tenant
// fill it, and so leave the others' calls unremembered.

const (
	callKeyWindow = idempotency.CallKeyWindow
	// forgetCallsEvery is for shards that have no datasets, and so no Release.
	forgetCallsEvery = 1024
)

// Call is one try of a request. The zero Call is judged by nothing.
type Call struct {
	logtypes.Date
	// Target names what the call is about.
	Target Key
	// Key, unless zero, is the idempotency key. It is remembered for KeyWindow, with Hash, the SHA-256 of
	// what is asked for. Content is its XXH3, for the keys of earlier builds, which have nothing else.
	Key       Key
	Hash      callHash
	Content   uint64
	KeyWindow time.Duration
	// Independent calls, which are deletes with keys of their own, are overtaken by no other delete.
	Independent bool
	// Seen, unless zero, is a position that the shard had reached while this try was alive: see Date.Precedes.
	Seen logtypes.Position
	// Twins, unless zero, names the calls that ask the same of Target. A try without a key has an Outset too.
	Twins  Key
	Outset logtypes.Outset
	// Sets is what a call with Twins asks for, or zero if an earlier build made it. Waited is
	// how far a wait for calls without a key has moved its Date: see logtypes.Keyless.
	Sets   logtypes.Aspects
	Waited time.Duration
}

func (call *Call) arrived() logtypes.Time { return call.Latest.Add(-call.Waited) }

type callHash = [sha256.Size]byte

// CallOf returns a record's call, or nil.
func CallOf(record Record) *Call {
	switch r := record.(type) {
	case *Configure:
		return &r.Call
	case *Delete:
		return &r.Call
	case *NoteCall:
		return &r.Call
	case *PutRule:
		return &r.Call
	case *PutDashboard:
		return &r.Call
	case *ForgetSource:
		return &r.Call
	}
	return nil
}

// NewCall returns a call on the tenant's thing of some kind and name. key may be empty, and content says what is asked for.
func NewCall(date logtypes.Date, tenant TenantID, kind, name, key, content string) Call {
	if date == (logtypes.Date{}) {
		return Call{}
	}
	target := fmt.Sprintf("%d %s %q", tenant, kind, name)
	call := Call{Date: date, Target: KeyOf(target)}
	if key != "" {
		call.Key, call.Content, call.KeyWindow = KeyOf(target+key), xxh3.HashString(content), callKeyWindow
		call.Hash = sha256.Sum256([]byte(content))
	}
	return call
}

// WithTwins returns a call that is remembered by its content too, and is judged by its outset.
func (call Call) WithTwins(content string, outset logtypes.Outset) Call {
	if call.Earliest != 0 {
		call.Twins, call.Outset = KeyOf(string(call.Target[:])+"twins "+content), outset
	}
	return call
}

// Setting returns a call with twins that says which aspects of its target it sets.
func (call Call) Setting(aspects logtypes.Aspects) Call {
	if call.Twins != (Key{}) {
		call.Sets = aspects | logtypes.Existence
	}
	return call
}

// DropCall is the call of a drop's own delete, in every shard.
func DropCall(date logtypes.Date, id DatasetID) Call {
	call := NewCall(date, id.Tenant, "drop", id.Name, "", "")
	call.Independent = true
	return call
}

// RefusedCall is the call to note when a delete is refused. One with a key
// overtakes only the earlier tries under that key, which stays free for later ones.
func (r *Delete) RefusedCall() Call {
	call := r.Call
	if call.Independent {
		call.Target = KeyOf(string(call.Target[:]) + string(r.Key[:]))
	}
	return call
}

// isSuperseded reports whether a delete was held up until a repeat of it had been refused, or
// its dataset had been dropped. Whatever it would find now came after that.
func (m *Machine) isSuperseded(r *Delete) bool {
	overtakenAt := func(target Key) bool { return r.Call.IsOvertaken(m.lastCall(&r.Call, target).arrived) }
	return r.DropVersion == 0 && (overtakenAt(r.RefusedCall().Target) || overtakenAt(DropCall(r.Call.Date, r.Dataset).Target))
}

// mayBeRepeated reports whether a delete without a key may have come before another with its condition, and
// would take events that the other left. It may as well have come just after, so its sender must send it again.
func (m *Machine) mayBeRepeated(r *Delete) bool {
	if r.Call.Earliest == 0 || r.Call.Independent {
		return false
	}
	last := m.lastCall(&r.Call, r.keylessTarget())
	return last.arrived > r.Call.Earliest && last.content != m.growth(r.Dataset)
}

// rememberKeyless follows a delete that has taken effect, and returns the span that it must reach.
func (m *Machine) rememberKeyless(r *Delete, span uint32) uint32 {
	if r.Call.Earliest == 0 || r.Call.Independent {
		return span
	}
	target := r.keylessTarget()
	m.rememberArrival(&r.Call, target)
	last := m.calls[target]
	last.content = m.growth(r.Dataset)
	m.calls[target] = last
	if r.Origin != 0 {
		return span
	}
	// An earlier try may yet reach shards that have left the dataset since. They may
	// join it again, so this one must go there too, and overtake it. Its
	// own copies then go as far, so that span must be remembered for its life too.
	target = spanName(target)
	widest := m.calls[target]
	if widest.until >= m.catalog.Time && widest.content > uint64(span) {
		span = uint32(widest.content)
		if !r.RenewsSpan {
			return span
		}
	}
	if span > 1 {
		m.putCall(target, callMemory{until: max(widest.until, last.until), content: uint64(span)})
	}
	return span
}

func (r *Delete) keylessTarget() Key { return keylessName(r.Call.Target) }

func spanName(keyless Key) Key { return KeyOf(string(keyless[:]) + "span") }

// AskReach asks a home shard how far the copies of the deletes without a key on some target may still go.
type AskReach struct {
	Target Key

	// Span is zero unless one of them is alive, and has copies.
	Span uint32
}

func (q *AskReach) ask(c *codec.Codec)   { c.Raw(q.Target[:]) }
func (q *AskReach) reply(c *codec.Codec) { codec.Number(c, &q.Span) }

func (q *AskReach) answer(m *Machine) {
	if widest := m.calls[spanName(keylessName(q.Target))]; widest.until >= m.catalog.Time {
		q.Span = uint32(widest.content)
	}
}

// growth rises whenever this shard takes events of a dataset, or the dataset may have spread to other shards.
func (m *Machine) growth(id DatasetID) uint64 {
	d := m.catalog.lookup(id)
	return d.RowsIngested + d.Route.Change
}

// NoteCall has a shard remember a call that found nothing to change.
//
// Outcomes: Applied, with First if an earlier try under its key succeeded; NoDataset; KeyConflict; Stale;
// Late, if the last arrival on its target may be misdated.
type NoteCall struct {
	Call Call
	// Missing says that there was nothing to drop or delete. The outcome is then NoDataset.
	Missing bool
	// Confirms, unless zero, has the call count as a change (see logtypes.LastChange.Passed). It found its job
	// done at or after that position, and is Stale if its target has been changed since.
	Confirms logtypes.Position
}

func (*NoteCall) apply(*Catalog) Verdict { return Verdict{} }

func (r *NoteCall) code(c *codec.Codec) {
	r.Call.code(c)
	c.Flag(&r.Missing)
	c.Sections(r.Call.seenSection(), r.Call.hashSection(), r.Call.twinsSection(), r.Call.setsSection(),
		codec.Optional(tagConfirms, r.Confirms != 0, func(c *codec.Codec) { codec.Number(c, &r.Confirms) }))
}

// AskCall asks what became of an earlier try under a call's key.
type AskCall struct {
	Call Call

	// Known is set if the key is remembered.
	Known, Succeeded bool
}

func (q *AskCall) reply(c *codec.Codec) {
	c.Flag(&q.Known)
	c.Flag(&q.Succeeded)
}

func (q *AskCall) ask(c *codec.Codec) {
	q.Call.code(c)
	c.Raw(q.Call.Hash[:])
}

func (q *AskCall) answer(m *Machine) {
	v, known := m.recallCall(&q.Call)
	q.Known, q.Succeeded = known, known && v.Outcome == Applied
}

// UnlessRemembered returns a call's refusal, unless that is for the age of a key which the shard still has.
func UnlessRemembered(ctx context.Context, log Inspector, at logtypes.Shard, call Call, refusal error) error {
	if !apierr.Is(refusal, apierr.KeyExpired) {
		return refusal
	}
	q := AskCall{Call: call}
	if _, err := Ask(ctx, log, at, &q); err != nil {
		return apierr.New(apierr.Unavailable, "cannot tell whether the key is remembered: %v", err)
	}
	if q.Known {
		return nil
	}
	return refusal
}

// AskKeyless asks what a change of some target must wait for: see logtypes.Keyless.
type AskKeyless struct {
	Target Key

	Keyless, Passed logtypes.Keyless
	// Last is when the last call of any kind arrived.
	Last logtypes.Time
}

func (q *AskKeyless) ask(c *codec.Codec) { c.Raw(q.Target[:]) }

func (q *AskKeyless) reply(c *codec.Codec) {
	codec.Signed(c, &q.Keyless.Arrived)
	codec.Number(c, &q.Keyless.Sets)
	codec.Signed(c, &q.Passed.Arrived)
	codec.Number(c, &q.Passed.Sets)
	codec.Signed(c, &q.Last)
}

func (q *AskKeyless) answer(m *Machine) {
	q.Keyless, q.Passed, q.Last = m.keylessAt(keylessName(q.Target)), m.keylessAt(passedName(q.Target)), m.calls[q.Target].arrived
}

// WaitToConfirm is for a call that has found its job done. It says how long that must wait, and whether its note Confirms.
// One that has waited already has outlasted all that were answered before it arrived.
func (q *AskKeyless) WaitToConfirm(call *Call) (wait time.Duration, confirm bool) {
	if call.Waited > 0 {
		return 0, true
	}
	return q.Passed.Wait(call.Date, call.Sets.Named(), q.Last), logtypes.LastChange{Passed: q.Passed}.IsUnsafeFor(call.Sets)
}

func passedName(target Key) Key { return KeyOf(string(target[:]) + "passed") }

func keylessName(target Key) Key { return KeyOf(string(target[:]) + "keyless") }

func (m *Machine) keylessAt(name Key) logtypes.Keyless {
	last := m.calls[name]
	return logtypes.Keyless{Arrived: last.arrived, Sets: logtypes.Aspects(last.content)}
}

// callMemory is what is remembered of a target, or of a key.
type callMemory struct {
	until logtypes.Time
	// A target has arrived, and the position that set it unless the stamp had reached it. That of
	// deletes without keys also has, in content, the dataset's growth at the last of them, and a second
	// entry has their widest span there.
	// Twins have the latest arrival among them, and the position of the last.
	// A target's logtypes.Keyless, its logtypes.LastChange and that one's Passed have an entry each, with their Sets in content.
	// A key has content, a hash unless an earlier build made its call, and a position unless that was Missing.
	arrived  logtypes.Time
	content  uint64
	position logtypes.Position
	hash     callHash
}

// judgeCall gives judge's verdict, unless the call is a repeat or comes too late.
func (m *Machine) judgeCall(call *Call, judge func() Verdict) Verdict {
	if v, known := m.recallCall(call); known {
		return v
	}
	if call.IsLate(m.catalog.Time) || !call.Independent && call.IsOvertaken(m.lastCall(call, call.Target).arrived) {
		return void(Late)
	}
	v := judge()
	if v.changedState() {
		m.rememberChange(call, call.Sets)
		m.rememberCall(call, m.catalog.Position)
	} else if change := m.lastChange(call); v.Outcome == Late && change.Covers(call.Outset, call.Sets) {
		return Verdict{First: change.Position}
	}
	return v
}

func changeName(target Key) Key { return KeyOf(string(target[:]) + "change") }

func (m *Machine) lastChange(call *Call) logtypes.LastChange {
	last := m.lastCall(call, changeName(call.Target))
	return logtypes.LastChange{At: last.arrived, Position: last.position, Sets: logtypes.Aspects(last.content), Passed: m.keylessAt(passedName(call.Target))}
}

// rememberChange comes before rememberCall.
func (m *Machine) rememberChange(call *Call, sets logtypes.Aspects) {
	if call.Sets == 0 {
		return
	}
	c := m.lastChange(call).Then(call.Date, m.catalog.Position, sets, m.keylessAt(keylessName(call.Target)))
	m.putCall(changeName(call.Target), callMemory{until: c.At.Add(call.Life), arrived: c.At, position: c.Position, content: uint64(c.Sets)})
	delete(m.calls, passedName(call.Target))
	if c.Passed.Sets != 0 {
		m.putCall(passedName(call.Target), callMemory{until: c.At.Add(call.Life), arrived: c.Passed.Arrived, content: uint64(c.Passed.Sets)})
	}
}

// yieldsToTwin is for a record that would take effect. One that is stale must be told so
// instead, since its sender will look again, and may find that a twin has done its job.
func (m *Machine) yieldsToTwin(call *Call) bool {
	other := m.lastChange(call).Other(m.lastCall(call, call.Target).arrived, call.Waited)
	return call.Outset.Yields(m.calls[call.Twins].position, m.lastCall(call, call.Twins).arrived, other)
}

// lastCall returns what is remembered of a target, unless the call proves that to be misdated.
func (m *Machine) lastCall(call *Call, target Key) callMemory {
	last := m.calls[target]
	if call.Seen != 0 && last.position <= call.Seen && call.Precedes(last.arrived) {
		return callMemory{}
	}
	return last
}

func (m *Machine) recallCall(call *Call) (v Verdict, known bool) {
	first, known := m.calls[call.Key]
	switch {
	case !known:
		return Verdict{}, false
	case first.content != call.Content || first.hash != callHash{} && first.hash != call.Hash:
		return Verdict{Outcome: KeyConflict, Conflicts: []Conflict{{Clash: Reused}}}, true
	case first.position == 0:
		return void(NoDataset), true
	}
	return Verdict{First: first.position}, true
}

func (m *Machine) noteCall(r *NoteCall) Verdict {
	v, known := m.recallCall(&r.Call)
	if known {
		return v
	}
	if r.Call.Precedes(m.lastCall(&r.Call, r.Call.Target).arrived) {
		return void(Late) // this arrival would be lost along with that one
	}
	if r.Confirms != 0 {
		if m.lastChange(&r.Call).Position > r.Confirms {
			return void(Stale)
		}
		sets := r.Call.Sets
		if r.Missing {
			sets = 0 // it has found nothing, so no call can count as made just before it
		}
		m.rememberChange(&r.Call, sets)
	}
	position := m.catalog.Position
	if r.Missing {
		position, v = 0, void(NoDataset)
	}
	m.rememberCall(&r.Call, position)
	return v
}

func (m *Machine) rememberCall(call *Call, position logtypes.Position) {
	if call.Earliest == 0 {
		return
	}
	m.rememberArrival(call, call.Target)
	if call.Twins != (Key{}) {
		// A try that waits lives that much longer.
		arrived := max(call.arrived(), m.lastCall(call, call.Twins).arrived)
		m.putCall(call.Twins, callMemory{until: arrived.Add(call.Life + logtypes.RepeatAfter), arrived: arrived, position: m.catalog.Position})
	}
	if call.Sets != 0 && call.Outset.Earliest != 0 {
		k := m.keylessAt(keylessName(call.Target)).With(call.Date, call.Outset, call.Sets)
		m.putCall(keylessName(call.Target), callMemory{until: k.Arrived.Add(call.Life), arrived: k.Arrived, content: uint64(k.Sets)})
	}
	if call.Key != (Key{}) {
		until := call.WindowStart(m.catalog.Time).Add(call.KeyWindow)
		m.putCall(call.Key, callMemory{until: until, content: call.Content, hash: call.Hash, position: position})
	}
}

func (m *Machine) rememberArrival(call *Call, target Key) {
	if call.arrived() <= m.lastCall(call, target).arrived {
		return
	}
	// Every try that this call overtakes is late by the time that it is forgotten.
	last := callMemory{until: call.Latest.Add(call.Life), arrived: call.arrived()}
	if last.arrived > m.catalog.Time {
		last.position = m.catalog.Position
	}
	m.putCall(target, last)
}

func (m *Machine) putCall(key Key, call callMemory) {
	if _, known := m.calls[key]; !known && (len(m.calls)+1)%forgetCallsEvery == 0 {
		m.forgetCalls()
	}
	put(&m.calls, key, call)
}

func (m *Machine) forgetCalls() {
	served := m.horizon(callKeyWindow).Add(callKeyWindow)
	maps.DeleteFunc(m.calls, func(_ Key, call callMemory) bool {
		// An arrival is needed only while the tries that it overtakes are alive, which goes by the stamp.
		return call.until < served || call.until < m.catalog.Time && call.arrived != 0
	})
}

func codeDate(c *codec.Codec, d *logtypes.Date) {
	codec.Signed(c, &d.Earliest)
	codec.Signed(c, &d.Latest)
	codec.Signed(c, &d.Life)
}

func (call *Call) code(c *codec.Codec) {
	codeDate(c, &call.Date)
	c.Raw(call.Target[:])
	c.Raw(call.Key[:])
	codec.Number(c, &call.Content)
	codec.Signed(c, &call.KeyWindow)
	c.Flag(&call.Independent)
}

func (call *Call) section() codec.Section {
	return codec.Optional(tagCall, call.Earliest != 0, call.code)
}

func (call *Call) seenSection() codec.Section {
	return codec.Optional(tagSeen, call.Seen != 0, func(c *codec.Codec) { codec.Number(c, &call.Seen) })
}

func (call *Call) twinsSection() codec.Section {
	return codec.Optional(tagTwins, call.Twins != Key{}, func(c *codec.Codec) {
		c.Raw(call.Twins[:])
		codec.Number(c, &call.Outset.Reached)
		codec.Signed(c, &call.Outset.Earliest)
		c.Flag(&call.Outset.HeldUp)
	})

}

func (call *Call) setsSection() codec.Section {
	return codec.Optional(tagSets, call.Sets != 0, func(c *codec.Codec) {
		codec.Number(c, &call.Sets)
		codec.Signed(c, &call.Waited)
		c.Require(call.Sets != 0)
	})

}

func (m *Machine) callsSection() codec.Section {
	return codec.Optional(tagCall, len(m.calls) > 0, func(c *codec.Codec) {
		codec.Table(c, &m.calls, func(a, b Key) int { return bytes.Compare(a[:], b[:]) }, func(c *codec.Codec, key *Key, call *callMemory) {
			c.Raw(key[:])
			codec.Signed(c, &call.until)
			codec.Signed(c, &call.arrived)
			codec.Number(c, &call.content)
			codec.Number(c, &call.position)
		})
	})

}

func (call *Call) hashSection() codec.Section {
	return codec.Optional(tagWholeHash, call.Hash != callHash{}, func(c *codec.Codec) { c.Raw(call.Hash[:]) })
}

// callHashesSection completes the entries that callsSection, whose tag is lower, has.
func (m *Machine) callHashesSection() codec.Section {
	var hashes map[Key]callHash
	for key, call := range m.calls {
		if call.hash != (callHash{}) {
			put(&hashes, key, call.hash)
		}
	}
	return codec.Optional(tagWholeHash, len(hashes) > 0, func(c *codec.Codec) {
		codec.Table(c, &hashes, func(a, b Key) int { return bytes.Compare(a[:], b[:]) }, func(c *codec.Codec, key *Key, hash *callHash) {
			c.Raw(key[:])
			c.Raw(hash[:])
			call, known := m.calls[*key]
			c.Require(known)
			if c.Decoding() && known {
				call.hash = *hash
				m.calls[*key] = call
			}
		})
	})

}
