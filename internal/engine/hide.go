package engine

import (
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Hide returns b.Hidden plus the rows that match any of the conditions. It does
// not change b.Hidden, and returns that very set if no other row matches.
func Hide(ctx context.Context, b Block, conditions ...*sql.Condition) (RowSet, error) {
	if b.Rows != (block.Span{}) {
		return nil, errors.New("rows can be hidden only in a whole block")
	}
	copied := false
	for _, c := range conditions {
		if !c.Range.Overlaps(b.Header.MinTime, b.Header.MaxTime) {
			continue
		}
		s := vector.NewScanner(ctx, b, c.Fields, c.Range)
		s.Meter.Reset(ctx, true)
		s.EachChunk(vector.CompileFilter(c.Filter), false, func(rows vector.Selection) bool {
			if !copied {
				hidden := make(RowSet, (b.Header.Rows+63)/64)
				copy(hidden, b.Hidden)
				b.Hidden, copied = hidden, true
			}
			for _, r := range rows {
				row := s.Base + int(r)
				b.Hidden[row>>6] |= 1 << (row & 63)
			}
			return true
		})
		// In the original dialect a value past a limit counts as NULL, on every node
		// alike. No later one accepts a condition that can meet a limit.
		err := s.Err
		if err == nil && c.Dialect != sql.DialectOriginal && s.Warnings&sql.TooLarge != 0 {
			err = errors.New("a delete's condition met a limit, so the rows that it matches are not known")
		}
		s.Release()
		if err != nil {
			return nil, err
		}
	}
	return b.Hidden, nil
}
