package shard

import (
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// HandoverProgress says how far a giver's keys have been copied, so that whoever goes on
// with a long handover need not begin it again.
//
// It is only a hint, on which no verdict rests. A replica that has applied an Open knows
// that its Cursor is true. One that has since been restored from a snapshot knows
// nothing, and the earlier pages are then merely offered again.
type HandoverProgress struct {
	Change uint64
	// Cursor is the highest of any Open, and At the position of the first that had it.
	Cursor uint64
	At     logtypes.Position
}

func (m *memory) noteProgress(r *Open, at logtypes.Position) {
	old := m.handovers[r.Giver]
	if r.Cursor == 0 && r.Last || old.Change == r.Route.Change && old.Cursor >= r.Cursor {
		return // a single page, or a repeat
	}
	if m.handovers == nil {
		m.handovers = map[logtypes.Shard]HandoverProgress{}
	}
	m.handovers[r.Giver] = HandoverProgress{r.Route.Change, r.Cursor, at}
}

// AskProgress asks a taker how far a giver's keys have been copied.
type AskProgress struct {
	Dataset DatasetID
	Change  uint64
	Giver   logtypes.Shard

	// Progress is zero if the shard knows of none in that change.
	Progress HandoverProgress
	// Awaited is false once this taker has had the last page.
	Awaited bool
}

func (q *AskProgress) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codec.Number(c, &q.Change)
	codec.Number(c, &q.Giver)
}

func (q *AskProgress) answer(m *Machine) {
	open := Open{Adopt: Adopt{Route: Route{Change: q.Change}}, Giver: q.Giver}
	q.Awaited = open.awaited(m.catalog.lookup(q.Dataset))
	if mem := m.memories[q.Dataset]; mem != nil && mem.handovers[q.Giver].Change == q.Change {
		q.Progress = mem.handovers[q.Giver]
	}
}

func (q *AskProgress) reply(c *codec.Codec) {
	codec.Number(c, &q.Progress.Change)
	codec.Number(c, &q.Progress.Cursor)
	codec.Number(c, &q.Progress.At)
	c.Flag(&q.Awaited)
}
