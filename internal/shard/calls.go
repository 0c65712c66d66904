package shard

import (
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// NewCall returns a call on the tenant's thing of some kind and name: see idempotency.NewCall.
func NewCall(date idempotency.Date, tenant TenantID, kind, name, key, content string) Call {
	// Each batch and each copy of a delete needs some, so this is "%d %s %q" without package fmt.
	target := append(strconv.AppendUint(make([]byte, 0, 64), uint64(tenant), 10), ' ')
	target = strconv.AppendQuote(append(append(target, kind...), ' '), name)
	return idempotency.NewCall(date, string(target), key, content)
}

// CallOf returns a record's call, or nil.
func CallOf(record Record) *Call {
	switch r := record.(type) {
	case *Configure:
		return &r.Call
	case *Delete:
		return &r.Call
	case *NoteCall:
		return &r.Call
	case *RuleRecord:
		return &r.Call
	case *ForgetSource:
		return &r.Call
	}
	return nil
}

func (m *Machine) now() idempotency.Now {
	return idempotency.Now{Position: m.catalog.Position, Stamp: m.catalog.Time, Service: m.stalledCalls.or(&m.service)}
}

// judgeCall gives judge's verdict, unless the call is a repeat or comes too late.
func (m *Machine) judgeCall(call *Call, judge func() Verdict) Verdict {
	if v, known := m.recallCall(call); known {
		return v
	}
	history := m.calls.History(call)
	if call.IsVoid(history, m.catalog.Time) {
		return void(Late)
	}
	v := judge()
	if v.changedState() {
		m.calls.RecordChange(m.now(), call, call.Sets)
		m.calls.Record(m.now(), call, m.catalog.Position)
	} else if v.Outcome == Late && call.IsAbsorbed(history) {
		return Verdict{First: history.Change.Position}
	}
	return v
}

// yields is for a record that would be applied. One that is stale must be told so
// instead, since its sender will look again, and may find that an identical call has done its job.
func (m *Machine) yields(call *Call) bool { return call.Yields(m.calls.History(call)) }

func (m *Machine) recallCall(call *Call) (v Verdict, known bool) {
	key := m.calls.Recall(call)
	switch {
	case key.Reused:
		return clash(Conflict{Clash: Reused}), true
	case key.Known && key.First == 0:
		return void(NoDataset), true
	}
	return Verdict{First: key.First}, key.Known
}

// NoteCall has a shard remember a call that found nothing to change.
//
// Outcomes: Applied, with First if an earlier try under its key succeeded; NoDataset; KeyConflict; Stale;
// Late, if the last arrival on its target may be misdated.
type NoteCall struct {
	Call Call
	// Missing says that there was nothing to drop or delete. The outcome is then NoDataset.
	Missing bool
	// Confirms, unless zero, has the call count as a change: see Call.MustConfirm. It found its job
	// done at or after that position, and is Stale if its target has been changed since.
	Confirms logtypes.Position
}

func (*NoteCall) apply(*Catalog) Verdict { return Verdict{} }

func (r *NoteCall) code(c *codec.Codec) {
	codeCall(c, &r.Call)
	c.Flag(&r.Missing)
	c.Sections(append(callSections(&r.Call)[1:], codec.Optional(tagConfirms, r.Confirms != 0, func(c *codec.Codec) { codec.Number(c, &r.Confirms) }))...)
}

func (m *Machine) noteCall(r *NoteCall) Verdict {
	if v, known := m.recallCall(&r.Call); known {
		return v
	}
	history := m.calls.History(&r.Call)
	if r.Call.EndsBefore(history.Last) {
		return void(Late) // this arrival would be lost along with that one
	}
	outcome, first, sets := Applied, m.catalog.Position, r.Call.Sets
	if r.Missing {
		outcome, first, sets = NoDataset, 0, 0 // it has found nothing, so it can absorb no call
	}
	if r.Confirms != 0 {
		if history.Change.Position > r.Confirms {
			return void(Stale)
		}
		m.calls.RecordChange(m.now(), &r.Call, sets)
	}
	m.calls.Record(m.now(), &r.Call, first)
	return Verdict{Outcome: outcome}
}

// AskCall asks what a shard remembers that bears on a call.
type AskCall struct {
	Call Call

	// Known is set if that is its key, and Succeeded if an earlier try under the key has.
	Known, Succeeded bool
	// History has only what the waits go by.
	History idempotency.History
	// Reach is as in idempotency.Calls, in a home shard.
	Reach uint32
}

func (q *AskCall) ask(c *codec.Codec) {
	codeCall(c, &q.Call)
	c.Raw(q.Call.Hash[:])
}

func (q *AskCall) answer(m *Machine) {
	v, known := m.recallCall(&q.Call)
	q.Known, q.Succeeded = known, known && v.Outcome == Applied
	q.History, q.Reach = m.calls.History(&q.Call), m.calls.Reach(m.now(), q.Call.Target)
}

func (q *AskCall) reply(c *codec.Codec) {
	c.Flag(&q.Known)
	c.Flag(&q.Succeeded)
	codec.Number(c, &q.Reach)
	codec.Signed(c, &q.History.Last)
	for _, k := range []*idempotency.Keyless{&q.History.Keyless, &q.History.Change.Concurrent} {
		codec.Signed(c, &k.Arrived)
		codec.Number(c, &k.Sets)
	}
}

func codeCall(c *codec.Codec, call *Call) {
	call.Date.Code(c)
	c.Raw(call.Target[:])
	c.Raw(call.Key[:])
	codec.Number(c, &call.Content)
	codec.Signed(c, &call.KeyWindow)
	c.Flag(&call.Independent)
}

func callSection(call *Call) codec.Section {
	return codec.Optional(tagCall, call.Earliest != 0, func(c *codec.Codec) { codeCall(c, call) })
}

func seenSection(call *Call) codec.Section {
	return codec.Optional(tagSeen, call.Seen != 0, func(c *codec.Codec) { codec.Number(c, &call.Seen) })
}

// callSections are in the order of their tags.
func callSections(call *Call) []codec.Section {
	return []codec.Section{
		callSection(call), seenSection(call),
		codec.Optional(tagWholeHash, call.Hash != idempotency.CallHash{}, func(c *codec.Codec) { c.Raw(call.Hash[:]) }),
		codec.Optional(tagIdentical, call.Identical != Key{}, func(c *codec.Codec) {
			c.Raw(call.Identical[:])
			codec.Number(c, &call.Baseline.Reached)
			codec.Signed(c, &call.Baseline.Earliest)
			c.Flag(&call.Baseline.HeldUp)
		}),
		codec.Optional(tagSets, call.Sets != 0, func(c *codec.Codec) {
			codec.Number(c, &call.Sets)
			codec.Signed(c, &call.Waited)
			c.Require(call.Sets != 0)
		}),
	}
}
