package engine

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// A layout numbers the states of a family's measures: one for each group of each class that has had rows in it.
// Strata are a block's own, and classes last for the whole scan.
type layout struct {
	members []*member
	classes []*class
	states  int
	// These are by stratum, for the latest block. With sparse, the rows of strata that nobody wants are left out.
	classOf [maxStrata]*class
	tables  [maxStrata][]uint32
	wanted  [maxStrata]uint8
	sparse  bool
}

// A class is the rows that were taken for the same members.
type class struct {
	// members has a bit for each, by its index.
	members []byte
	// stateOf is, by group, one more than its state, or zero. groups and states list those pairs.
	stateOf        []uint32
	groups, states []uint32
}

func (c *class) has(m *member) bool {
	return m.index/8 < len(c.members) && c.members[m.index/8]>>(m.index%8)&1 != 0
}

func newLayout(members []*member) *layout { return &layout{members: members} }

func (l *layout) size() (bytes int) {
	for _, c := range l.classes {
		bytes += 4 * len(c.stateOf)
	}
	return bytes + 8*l.states
}

// bind starts on a block, of which the family takes so many rows.
func (l *layout) bind(strata []stratum, groups, rows int) {
	wanted := 0
	for i, b := range strata {
		var members []byte
		for _, m := range l.members {
			if m.taken && slices.Contains(b.passes, m.filter) {
				members = agg.Extend(members, m.index/8+1)
				members[m.index/8] |= 1 << (m.index % 8)
			}
		}
		at := slices.IndexFunc(l.classes, func(c *class) bool { return slices.Equal(c.members, members) })
		if at < 0 {
			at, l.classes = len(l.classes), append(l.classes, &class{members: members})
		}
		c := l.classes[at]
		c.stateOf = agg.Extend(c.stateOf, groups)
		l.classOf[i], l.tables[i], l.wanted[i] = c, c.stateOf, uint8(vector.OneIf(members != nil))
		wanted += b.count * int(l.wanted[i])
	}
	l.sparse = !isMost(wanted, rows)
}

// number sets the state of each row that it returns.
func (l *layout) number(s *vector.Scanner, rows vector.Selection, stratumOf *[vector.ChunkRows]uint8, groupOf, stateOf *vector.PerRow) vector.Selection {
	if l.sparse {
		kept, n := s.Buffer(), uint(0)
		for _, r := range rows {
			kept[n%vector.ChunkRows] = r
			n += uint(l.wanted[stratumOf[r%vector.ChunkRows]])
		}
		rows = kept[:n]
	}
	for rest := rows; len(rest) > 0; {
		rest = lookUpStates(&l.tables, rest, stratumOf, groupOf, stateOf)
		if len(rest) > 0 {
			c, group := l.classOf[stratumOf[rest[0]]], groupOf[rest[0]]
			c.groups, c.states = append(c.groups, group), append(c.states, uint32(l.states))
			l.states++
			c.stateOf[group] = uint32(l.states)
		}
	}
	return rows
}

// lookUpStates stops at the first row that has no state yet, and returns the rows from there on.
//
//go:noinline
func lookUpStates(tables *[maxStrata][]uint32, rows vector.Selection, stratumOf *[vector.ChunkRows]uint8, groupOf, stateOf *vector.PerRow) vector.Selection {
	for i, r := range rows {
		r %= vector.ChunkRows
		state := tables[stratumOf[r]][groupOf[r]]
		if state == 0 {
			return rows[i:]
		}
		stateOf[r] = state - 1
	}
	return nil
}
