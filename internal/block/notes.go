package block

import "sync/atomic"

// notes is a number for each string of a column, on behalf of one owner.
type notes struct {
	owner   uint64
	numbers []atomic.Uint32
}

// HasNotes reports whether c has room for Notes. Packed ids that never repeat
// have none, since the notes would add half to their size.
func (c *Column) HasNotes() bool { return c.Kind == String && !(c.Direct && c.Dict.Packed()) }

// Notes returns a number for each of Dict's strings, zero at first, for readers
// to keep what they have worked out about it. These and Hashes are the only parts of
// a column that change. Only the notes of the highest owner so far are kept.
func (c *Column) Notes(owner uint64) []atomic.Uint32 {
	if c.noted != nil {
		return c.noted.Notes(owner)[c.firstNote:][:c.Dict.Len()]
	}
	return c.notesIn(&c.notes, owner)
}

// NewNotes returns a place for the notes of a dictionary with so many strings, and the most bytes that it will take.
func NewNotes(entries int) (kept *Column, bytes int) {
	return &Column{noteCapacity: entries}, 2 * 4 * entries
}

// KeepNotesIn has a column that nobody has yet use what NewNotes returned. The notes so outlast it, for the next that is decoded from the same bytes.
func (c *Column) KeepNotesIn(kept *Column) { c.noted = kept }

// Hashes is a second set of Notes, which has no owner: it is for a hash that every reader works out alike.
func (c *Column) Hashes() []atomic.Uint32 {
	if c.noted != nil {
		return c.noted.Hashes()[c.firstNote:][:c.Dict.Len()]
	}
	return c.notesIn(&c.hashes, 0)
}

func (c *Column) notesIn(kept *atomic.Pointer[notes], owner uint64) []atomic.Uint32 {
	for {
		old := kept.Load()
		if old != nil && old.owner == owner {
			return old.numbers
		}
		n := &notes{owner, make([]atomic.Uint32, max(c.Dict.Len(), c.noteCapacity))}
		if old != nil && old.owner > owner || kept.CompareAndSwap(old, n) {
			return n.numbers
		}
	}
}

// notesSize counts notes and hashes before they are made, so that a column's size never changes.
func (c *Column) notesSize() int {
	if !c.HasNotes() || c.Dict.numberer != nil {
		return 0
	}
	return 2 * 4 * c.Dict.Len()
}
