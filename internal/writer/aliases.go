package writer

import (
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Before cluster version 5, an event's id depended on how it was spelt. So a stored row may have another mark than
// its repeat would get. A lookup seeks both, and a row with the alias counts as one with the id.
type aliases struct {
	aliasOf, idOf map[block.Mark]block.Mark
}

// addAlias does nothing for an alias that is zero.
func (a *aliases) addAlias(id, alias shard.EventID) {
	if alias != (shard.EventID{}) {
		lazymap.Put(&a.aliasOf, id, alias)
		a.countAs(id, alias)
	}
}

// countAs has a row with one mark count as a row with another.
func (a *aliases) countAs(id, mark block.Mark) { lazymap.Put(&a.idOf, mark, id) }

// addAliasesOf takes those of some of a block's batches.
func (a *aliases) addAliasesOf(b *Block, batches []uint32) {
	for _, i := range batches {
		for j, id := range b.Claims[i].Events {
			a.addAlias(id, b.Claims[i].aliases[j])
		}
	}
}

// seekAliases adds those of the marks that are sought.
func (s *markSearch) seekAliases() {
	for _, m := range s.timed {
		if alias, has := s.aliasOf[m.mark]; has {
			s.timed = append(s.timed, timedMark{m.time, alias})
		}
	}
	for _, m := range s.timeless {
		if alias, has := s.aliasOf[m]; has {
			s.timeless = append(s.timeless, alias)
		}
	}
}
