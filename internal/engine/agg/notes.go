package agg

import (
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// A column keeps a note for each of its strings, such as its number in a dictionary or its hash. So
// that is worked out once for all queries and views, and a row costs one lookup. Zero means unknown.

// A noteMaker sets the notes of a batch of entries, which it may overwrite. It may leave some zero.
type noteMaker func(scratch *vector.KeyBatch, strings *block.Strings, entries, notes []uint32)

// readOrWriteNotes sets noteOf for the rows, and returns those for which it is still zero: the ones
// that have no string in c, or a long one. work, unless it is nil, gives the missing notes.
func readOrWriteNotes(s *vector.Scanner, c *block.Column, notes []atomic.Uint32, rows vector.Selection, noteOf *vector.PerRow, work noteMaker) vector.Selection {
	if c.Present != nil {
		clear(noteOf[rows[0] : rows[len(rows)-1]+1])
	}
	unknown := readNotes(s, notes, s.Locate(c, rows), rows, noteOf)
	if len(unknown) == 0 || work == nil {
		return unknown
	}
	l := s.Locate(c, unknown)
	if len(l.Rows) == 0 {
		return unknown
	}
	writeNotes(s, notes, l, work)
	return readNotes(s, notes, l, unknown, noteOf)
}

// readNotes sets noteOf for the located rows, and returns those of all the rows for which it is still zero.
func readNotes(s *vector.Scanner, notes []atomic.Uint32, l vector.Located, rows vector.Selection, noteOf *vector.PerRow) vector.Selection {
	if s.LookUpNotes(notes, l, noteOf) && len(l.Rows) == len(rows) {
		return nil
	}
	unknown, n := s.Buffer(), 0
	for _, r := range rows {
		unknown[n%vector.ChunkRows] = r
		n += vector.OneIf(noteOf[r%vector.ChunkRows] == 0)
	}
	return unknown[:n]
}

// writeNotes fills in the notes of the located rows' strings. The notes themselves tell which have been seen, so this needs no memo.
func writeNotes(s *vector.Scanner, notes []atomic.Uint32, l vector.Located, work noteMaker) {
	var batch [vector.BatchKeys]uint32
	for codes := s.NarrowCodes(l); len(codes) > 0; {
		n := 0
		for ; len(codes) > 0 && n < len(batch); codes = codes[1:] {
			batch[n] = codes[0]
			n += vector.OneIf(notes[codes[0]].Load() == 0)
		}
		entries, made := s.Present[:n], s.Present[n:][:n]
		copy(entries, batch[:n])
		work(&s.Keys, &l.Column.Dict, entries, made)
		for i, note := range made {
			if note != 0 {
				notes[batch[i]].Store(note)
			}
		}
	}
}
