package vector

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

func TestAllScansShareOneBoundOnTheirTables(t *testing.T) {
	const limit, table = 1 << 20, 1 << 17
	defer func(usual func() int64) { slabLimit = usual }(slabLimit)
	slabLimit = func() int64 { return limit }
	arenas := make([]memoArena, 48)
	for range 2 {
		words := 0
		for range 60 {
			for i := range arenas {
				words += len(arenas[i].take(table))
			}
		}
		if words == 0 || words > limit {
			t.Errorf("the scans hold %d words", words)
		}
		for i := range arenas {
			if arenas[i].take(100) == nil && arenas[i].words == 0 {
				t.Error("a small table was refused")
			}
			arenas[i].reset()
			if cap(arenas[i].slab) > freeWords {
				t.Error("an idle scanner keeps a large slab")
			}
		}
	}
}

// oneRow passes just that row, in a buffer of its own.
type oneRow uint16

func (oneRow) Bind(*Scanner) Outlook { return Outlook{} }

func (r oneRow) Keep(s *Scanner, _ Selection) Selection { return append(s.Buffer()[:0], uint16(r)) }

func TestALongJunctionReusesItsBuffers(t *testing.T) {
	s, j := &Scanner{Block: Block{Header: new(block.Header)}}, &junction{any: true}
	s.Meter.Reset(t.Context(), false)
	for i := range 1000 {
		j.needed = append(j.needed, oneRow(2*i))
	}
	passed := j.Keep(s, AllRows)
	if len(passed) != 1000 || len(s.selections) > 2*manyBuffers {
		t.Fatalf("%d rows passed, in %d buffers", len(passed), len(s.selections))
	}
	for i, r := range passed {
		if int(r) != 2*i {
			t.Fatalf("row %d passed", r)
		}
	}
}
