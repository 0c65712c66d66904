package shard

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A retry needs more than the shard that has its key: the home for its route and its claims, a taker during a
// change of width, the whole read set for a delete. So a dataset's keys age only while all of its shards serve.

// Stall takes some time out of the service by which the datasets' keys age here, since another
// of their shards is silent. In a home, that goes for the keys of calls too. It is of cluster version 3.
//
// Outcomes: Applied.
type Stall struct {
	Datasets []DatasetID
	// Lasted ends at the record's stamp. Time that an earlier Stall has taken is not taken again.
	Lasted time.Duration
}

func (*Stall) apply(*Catalog) Verdict { return Verdict{} }

func (r *Stall) code(c *codec.Codec) {
	codec.List(c, &r.Datasets, func(c *codec.Codec, id *DatasetID) { id.code(c) })
	codec.Signed(c, &r.Lasted)
	c.Require(r.Lasted > 0)
}

func (m *Machine) stall(r *Stall) {
	c := m.catalog
	for _, id := range r.Datasets {
		if !m.service.Started() || !c.Has(id) {
			continue
		}
		m.memory(id).stalled.take(&m.service, c.Time, r.Lasted)
		if c.isHome(id) {
			m.stalledCalls.take(&m.service, c.Time, r.Lasted)
		}
	}
}

// stalledService is the shard's service less some stalls. It is zero unless a key can be older than the last of them.
type stalledService struct {
	service idempotency.Service
	// until is the stamp by which the next Stall comes, if the silence lasts.
	until logtypes.Time
}

func (s *stalledService) or(whole *idempotency.Service) *idempotency.Service {
	if s.until == 0 {
		return whole
	}
	return &s.service
}

func (s *stalledService) take(whole *idempotency.Service, now logtypes.Time, lasted time.Duration) {
	s.service = s.or(whole).BrokenOff(now.Add(-lasted))
	s.until = max(s.until, now.Add(lasted))
}

func (s *stalledService) note(now, witnessed logtypes.Time, window time.Duration) {
	if s.until == 0 {
		return
	}
	s.service.Note(now, witnessed, window)
	if s.service.Horizon(now, idempotency.LongestWindow(window)) > s.until {
		*s = stalledService{}
	}
}

func (s *stalledService) rewind(now logtypes.Time) {
	s.service.Rewind(now)
	s.until = min(s.until, now)
}

func (s *stalledService) section() codec.Section {
	return codec.Optional(tagStalled, s.until != 0, func(c *codec.Codec) {
		codeService(c, &s.service)
		codec.Signed(c, &s.until)
	})
}

// AskSpread asks for the datasets that lie on other shards too, and whose keys or tombstones wait on this one. It is of cluster version 3.
type AskSpread struct{ Datasets []Spread }

// Spread is one such dataset.
type Spread struct {
	Dataset DatasetID
	// Span is zero, but in the home.
	Span uint32
	// Stalled is set if its last Stall here is recent.
	Stalled bool
}

func (*AskSpread) ask(*codec.Codec) {}

func (q *AskSpread) answer(m *Machine) {
	c := m.catalog
	for id, d := range c.datasets {
		s, hasKeys := Spread{Dataset: id}, d.isProtecting()
		if mem := m.memories[id]; mem != nil {
			s.Stalled, hasKeys = c.Time < mem.stalled.until, hasKeys || m.hasKeys(mem)
		}
		if c.isHome(id) {
			s.Span, hasKeys = d.Span, d.Span > 1 && (hasKeys || d.awaitsOthers())
		}
		if hasKeys {
			q.Datasets = append(q.Datasets, s)
		}
	}
	slices.SortFunc(q.Datasets, func(a, b Spread) int { return a.Dataset.compare(b.Dataset) })
}

// IsStalled looks a dataset up in the answer.
func (q *AskSpread) IsStalled(id DatasetID) bool {
	i, found := slices.BinarySearchFunc(q.Datasets, id, func(s Spread, id DatasetID) int { return s.Dataset.compare(id) })
	return found && q.Datasets[i].Stalled
}

func (q *AskSpread) reply(c *codec.Codec) {
	codec.List(c, &q.Datasets, func(c *codec.Codec, s *Spread) {
		s.Dataset.code(c)
		codec.Number(c, &s.Span)
		c.Flag(&s.Stalled)
	})
}

// awaitsOthers reports whether the home has begun a change that the other shards must finish.
func (d *Dataset) awaitsOthers() bool {
	return d.Exists && d.Span > 1 && (d.Converging() || d.Settings.Dropping)
}
