package scan

import (
	"maps"
	"strings"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Compactors cluster a dataset's blocks by a field that its queries compare with strings, so those are counted.
const (
	filteredBytes, bytesPerDataset = 16 << 20, 1 << 10
	// All counts are halved when one reaches mostUses, or when there are more than mostFiltered.
	mostUses, mostFiltered = 1024, 16
)

type fieldUses struct {
	mu     sync.Mutex
	counts map[string]int
}

// Filtered returns how often plans have lately compared each of a dataset's fields with strings.
func (s *Scanner) Filtered(id shard.DatasetID) map[string]int {
	uses, ok := s.filtered.Get(id)
	if !ok {
		return nil
	}
	uses.mu.Lock()
	defer uses.mu.Unlock()
	return maps.Clone(uses.counts)
}

func (s *Scanner) noteFiltered(id shard.DatasetID, e *sql.Expr) {
	switch {
	case e == nil:
	case e.Op == sql.OpAnd:
		for _, arg := range e.Args {
			s.noteFiltered(id, arg)
		}
	case e.Op == sql.OpByType:
		s.noteFiltered(id, e.For(value.TypeString))
	case (e.Op == sql.OpEq || e.Op == sql.OpIn) && len(e.Args) > 1 && e.Args[0].Op == sql.OpSlot && e.Args[1].Op == sql.OpConst && e.Args[1].Value.Kind() == value.KindString:
		uses, ok := s.filtered.Get(id)
		if !ok {
			uses = &fieldUses{counts: map[string]int{}}
			s.filtered.Put(id, uses, bytesPerDataset)
		}
		uses.add(e.Args[0].Name)
	}
}

func (u *fieldUses) add(field string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.counts[strings.Clone(field)]++ // The name may be part of a long statement.
	for u.counts[field] >= mostUses || len(u.counts) > mostFiltered {
		for name, n := range u.counts {
			u.counts[name] = n / 2
		}
		maps.DeleteFunc(u.counts, func(_ string, n int) bool { return n == 0 })
	}
}
