package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// A value may first come late in a block, or only in rows that are not selected.
func TestGroupsOfFewValuesAgreeWithReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 12))
	for _, values := range []int{2, 31, 33, 64, 65} {
		events := make([]block.Row, 4*vector.ChunkRows+rng.IntN(100))
		for i := range events {
			k := rng.IntN(min(values, 1+i*values/(2*vector.ChunkRows)))
			events[i] = block.Row{Time: epoch + int64(i), Fields: map[string]any{"k": k, "s": fmt.Sprint("s", k), "n": rng.IntN(100)}}
		}
		blocks := []Block{blockOf(t, events...)}
		for _, text := range []string{
			"SELECT k, count(*), sum(n) FROM e GROUP BY k",
			"SELECT s, count(*), max(n) FILTER (WHERE n < 50) FROM e WHERE n > 60 GROUP BY s",
			"SELECT s, count(*), count(DISTINCT k) FROM e WHERE k <> 1 GROUP BY s",
		} {
			ref := reference{plan: planOf(t, text)}
			want := ref.answer(events, nil)
			got, err := run(t, rng, ref.plan, blocks, Shape{}, map[string]*Dictionary{})
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			compareAnswers(t, text, &ref, got, want)
		}
	}
}

// Each chunk has a few numbers that just beat, or just equal, the best of those before it.
func TestExtremesThatCreepAgreeWithReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 12))
	for _, middle := range []int{0, -7000, 1 << 40, 1 << 60} {
		events := make([]block.Row, 4*vector.ChunkRows)
		for i := range events {
			n := rng.IntN(1000) - 500
			if rng.IntN(50) == 0 {
				n = (2*rng.IntN(2) - 1) * (600 + i/vector.ChunkRows)
			}
			events[i] = block.Row{Time: epoch + int64(i), Fields: map[string]any{"k": rng.IntN(3), "n": middle + n}}
			if rng.IntN(4) > 0 {
				events[i].Fields["x"] = float64(middle%10000+n) / 1000
			}
		}
		for _, text := range []string{
			"SELECT min(n), max(n), min(x), max(x) FROM e",
			"SELECT k, min(n), max(n), min(x), max(x) FROM e GROUP BY k",
			"SELECT k, min(n), max(x), count(*) FROM e WHERE k > 0 GROUP BY k",
		} {
			ref := reference{plan: planOf(t, text)}
			p := NewPartial(ref.plan, nil)
			_ = p.Scan(t.Context(), blockOf(t, events...), ref.plan.Range) // Finish passes an error on.
			got, err := p.Finish(t.Context(), Shape{})
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			compareAnswers(t, text, &ref, got, ref.answer(events, nil))
		}
	}
}
