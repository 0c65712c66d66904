package ingest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// This file is the stage between parsing a batch and encoding its block. It leaves out the events that are saved already,
// lists those that must be claimed, and gives each row its mark: the event's id if it has one, and otherwise the batch's mark.
// A batch without a key, or with a UUIDv7 or a source, passes through it untouched. Those can never count twice without marks.

// idBytes is what an event's id and its alias take.
const idBytes = 2 * len(shard.EventID{})

// needsMarks reports whether only a key that the cluster will forget tells the batch from its repeat.
func (b *batch) needsMarks() bool { return b.Keyed && b.KeyTime == 0 && !b.replaces }

// markOfKey is the mark of a batch whose key is a hash of its request. It is the same for each selection of the request's events.
func markOfKey(key shard.Key) block.Mark { return block.Mark(key) }

func slicingOf(r *Request) *writer.Slicing {
	if r.SliceKeys == nil {
		return nil
	}
	slicing := &writer.Slicing{Selection: r.InSlices}
	for _, key := range r.SliceKeys {
		slicing.Marks = append(slicing.Marks, markOfKey(shard.KeyOf(key)))
	}
	return slicing
}

// mark is stored: to change it would count a batch twice if it came before and after the upgrade.
func (b *batch) mark() block.Mark {
	if b.keyIsHash {
		return markOfKey(b.Key)
	}
	text := append(binary.LittleEndian.AppendUint64(b.Key[:len(b.Key):len(b.Key)], b.Content), b.Tail[:]...)
	sum := sha256.Sum256(text)
	return block.Mark(sum[:])
}

// marker does that for the batches of one block.
type marker struct {
	seen map[shard.EventID]bool
	// leftOut has the rows that are saved already, or are in the block twice. It is nil if there are none.
	leftOut []bool
}

// note follows the parsing of each batch, whose events are the builder's last rows.
func (m *marker) note(b *batch, events *block.Builder) {
	b.Mark = shard.BatchMark{}
	var ids, aliases []shard.EventID // by row of the batch
	if !b.identity.isZero() || b.rowIDs != nil {
		ids, aliases = b.identifyRows(events)
	}
	if b.rowIDs != nil {
		b.held.Adjust(b.rows * idBytes)
		b.rowIDs, b.rowAliases = ids, aliases
		return
	}
	if ids != nil {
		m.leaveOutRepeats(b, events, ids, aliases)
	}
	if b.needsMarks() {
		m.addMarks(b, events, ids)
	}
}

func (m *marker) leaveOutRepeats(b *batch, events *block.Builder, ids, aliases []shard.EventID) {
	if m.seen == nil {
		m.seen = make(map[shard.EventID]bool, b.rows)
	}
	if b.claims.Events == nil {
		b.held.Adjust(b.rows * idBytes)
	}
	b.claims.Reset(b.rows)
	b.leftOut, b.leftOutRows = 0, nil
	first := events.Rows() - b.rows
	for i, id := range ids {
		switch at := events.Time(first + i); {
		case m.seen[id] || b.claims.Saved[id] || b.lost != nil && !b.lost[id]:
			m.leftOut = append(m.leftOut, make([]bool, events.Rows()-len(m.leftOut))...)
			m.leftOut[first+i] = true
			b.leftOut++
			b.leftOutRows = append(append(b.leftOutRows, make([]byte, i-len(b.leftOutRows))...), 1)
		case id != shard.EventID{}:
			m.seen[id] = true
			b.claims.Add(id, aliases[i], at, at == b.arrival)
		}
	}
}

func (m *marker) addMarks(b *batch, events *block.Builder, ids []shard.EventID) {
	first, own, allHaveIDs := events.Rows()-b.rows, b.mark(), true
	for row := first; row < events.Rows(); row++ {
		if row < len(m.leftOut) && m.leftOut[row] {
			continue
		}
		if ids != nil && ids[row-first] != (shard.EventID{}) {
			events.AddMark(row, ids[row-first])
			continue
		}
		events.AddMark(row, own)
		allHaveIDs = false
		if at := events.Time(row); at != b.arrival && (!b.Mark.Timed || at > b.Mark.Time) {
			b.Mark.Timed, b.Mark.Time = true, at
		}
	}
	// The time by which a repeat is doubted depends on the request alone, as its mark does. Nodes of version 4 go by the selection.
	if b.Mark.Timed && b.version >= version.V5 && b.leftOutTime != 0 {
		b.Mark.Time = max(b.Mark.Time, b.leftOutTime)
	}
	b.Mark.Conclusive = b.Mark.Timed || allHaveIDs
}

// describe adds to a block what its writer must know of its batches' ids and marks.
func (m *marker) describe(out *writer.Block, batches []*batch) {
	for i, b := range batches {
		out.Claims = append(out.Claims, &b.claims)
		if len(b.claims.Events) > 0 {
			out.Version = min(cmp.Or(out.Version, b.version), b.version)
		}
		if !b.needsMarks() {
			continue
		}
		if out.Marks == nil {
			out.Marks, out.Slicings = make([]block.Mark, len(batches)), make([]*writer.Slicing, len(batches))
		}
		out.Marks[i], out.Slicings[i] = b.mark(), b.slicing
	}
}
