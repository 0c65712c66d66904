package engine

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// A keyGroup numbers the combinations of some keys, which a table then takes as one. Each key looks only at the rows that have it, and
// no key meets all of the table's classes. So fields that different kinds of event have cost together about as much as one.
type keyGroup struct {
	members []groupMember
	// combinations has what each code stands for. Code zero has no value of any key.
	combinations []combination
}

type groupMember struct {
	*keyCoder
	// table pairs the combination of the earlier members with this one's code. combined has the group's code for each of its classes.
	table    pairTable
	combined []uint32
}

// A combination is an earlier one, and a value of a later member.
type combination struct{ earlier, member, code uint32 }

const maxCombinations = 1 << 22

func newKeyGroup(coders []*keyCoder) *keyGroup {
	g := &keyGroup{combinations: make([]combination, 1), members: make([]groupMember, len(coders))}
	for i, c := range coders {
		g.members[i].keyCoder = c
	}
	return g
}

func (g *keyGroup) overflows() bool {
	return len(g.combinations) > maxCombinations || slices.ContainsFunc(g.members, func(m groupMember) bool { return m.overflows() })
}

func (g *keyGroup) size() int {
	const perCombination = 24
	total := perCombination * len(g.combinations)
	for i := range g.members {
		total += g.members[i].size() + g.members[i].table.size()
	}
	return total
}

// number sets the rows' codes, and reports whether the scan may go on.
func (g *keyGroup) number(s *vector.Scanner, all vector.Selection, codes *vector.PerRow) bool {
	clear(codes[:])
	classes := sparePerRow.Get()
	defer sparePerRow.Put(classes)
	taken := s.Taken
	for i := range g.members {
		m := &g.members[i]
		s.Taken = taken
		rows, ok := rowsWith(s, m.slot, all)
		if !ok || len(rows) > 0 && !m.number(s, rows) {
			return false
		}
		if len(rows) == 0 {
			continue
		}
		var greatest uint32
		for _, r := range rows {
			greatest = max(greatest, codes[r%vector.ChunkRows])
		}
		m.table.pair(classes, rows, codes, int(greatest)+1, m.keyCoder)
		for _, pair := range m.table.pairs[len(m.combined):] {
			m.combined = append(m.combined, uint32(len(g.combinations)))
			g.combinations = append(g.combinations, combination{uint32(pair >> 32), uint32(i), uint32(pair)})
		}
		combined := m.combined
		for _, r := range rows {
			codes[r%vector.ChunkRows] = combined[classes[r%vector.ChunkRows]]
		}
	}
	return true
}

// eachValue calls visit with each member's code in a combination, for those that have a value.
func (g *keyGroup) eachValue(code uint32, visit func(member int, code uint32)) {
	for ; code != 0; code = g.combinations[code].earlier {
		visit(int(g.combinations[code].member), g.combinations[code].code)
	}
}
