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
