package shard

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// Keys age only while the shard serves: see idempotency.Service. Batches show that it does.
// Upkeep's records don't, since they go on while the ingest nodes or the blob store are down.

// Heartbeat stands in for a batch in an idle shard. It is from an ingest node that has just put a blob.
//
// Outcomes: Applied, OldList.
type Heartbeat struct {
	// All are as in Data.
	Witnessed   logtypes.Time
	KeyWindow   time.Duration
	ListVersion logtypes.Position
}

func (*Heartbeat) apply(*Catalog) Verdict { return Verdict{} }

func (r *Heartbeat) code(c *codec.Codec) {
	codec.Signed(c, &r.Witnessed)
	codec.Signed(c, &r.KeyWindow)
	codec.Number(c, &r.ListVersion)
	c.Require(r.KeyWindow > 0)
}

// countService comes before any record is judged.
func (m *Machine) countService(record Record) {
	var witnessed logtypes.Time
	var window time.Duration
	switch r := record.(type) {
	case *Data:
		witnessed, window = r.Witnessed, r.KeyWindow
	case *Heartbeat:
		witnessed, window = r.Witnessed, r.KeyWindow
	case *AbortKey:
		witnessed = r.Witnessed
	case *Release:
		witnessed = r.Witnessed
	}
	if witnessed == 0 {
		return
	}
	// Whichever of them comes first after an upgrade must not forget keys by the stop that it took.
	m.service.Start(m.catalog.Released)
	if window > 0 && !m.AwaitsReconciliation() && !m.wasPutByAnOldList(record) {
		m.noteService(witnessed, window)
	}
}

func (m *Machine) noteService(witnessed logtypes.Time, window time.Duration) {
	now, lastTick := m.catalog.Time, m.service.Stamp
	m.service.Note(now, witnessed, window)
	if m.service.Stamp == lastTick {
		return
	}
	m.stalledCalls.note(now, witnessed, window)
	for _, mem := range m.memories {
		mem.stalled.note(now, witnessed, window)
	}
}

// horizon returns the stamp since which the shard has served a dataset for a window.
func (m *Machine) horizon(mem *memory, window time.Duration) logtypes.Time {
	return mem.stalled.or(&m.service).Horizon(m.catalog.Time, window)
}

// awaitsService reports whether anything in the state ends only after more service.
func (m *Machine) awaitsService() bool {
	for _, mem := range m.memories {
		if m.hasKeys(mem) {
			return true
		}
	}
	for _, d := range m.catalog.datasets {
		if d.awaitsOthers() || d.isProtecting() {
			return true
		}
	}
	return m.guard.Active || m.calls.Len() > 0
}

func (m *Machine) hasKeys(mem *memory) bool {
	return mem.batches.Len() > 0 || mem.claims.weight() > 0 || mem.deletes.Len() > 0 && mem.deleteWindow > 0 || m.mayLackReceipt(mem, 0, m.catalog.KeyWindow)
}

// AskService asks whether a shard needs heartbeats.
type AskService struct {
	Awaited bool
	// LastTick is a stamp.
	LastTick logtypes.Time
}

func (*AskService) ask(*codec.Codec)    {}
func (q *AskService) answer(m *Machine) { q.Awaited, q.LastTick = m.awaitsService(), m.service.Stamp }

func (q *AskService) reply(c *codec.Codec) {
	c.Flag(&q.Awaited)
	codec.Signed(c, &q.LastTick)
}

func witnessedSection(t *logtypes.Time) codec.Section {
	return codec.Optional(tagWitnessed, *t != 0, func(c *codec.Codec) { codec.Signed(c, t) })
}

func (m *Machine) serviceSection() codec.Section {
	return codec.Optional(tagService, m.service.Started(), func(c *codec.Codec) { codeService(c, &m.service) })
}

func codeService(c *codec.Codec, s *idempotency.Service) {
	codec.Signed(c, &s.Total)
	codec.Signed(c, &s.Stamp)
	codec.Signed(c, &s.Witnessed)
	codec.List(c, &s.Periods, func(c *codec.Codec, p *idempotency.Period) {
		codec.Signed(c, &p.From)
		codec.Signed(c, &p.To)
	})
}
