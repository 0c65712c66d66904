package engine

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Nodes keep their dictionaries over many queries, so each reply meets
// dictionaries that earlier ones, and others at the same time, have filled.
func TestRepliesFromGrowingDictionaries(t *testing.T) {
	queries := []string{
		"SELECT count(DISTINCT u) FROM e",
		"SELECT g, count(DISTINCT u) FROM e GROUP BY g",
		"SELECT g, count(DISTINCT u) FROM e WHERE n > 20 GROUP BY g",
		"SELECT u, sum(n), count(*) FROM e GROUP BY u",
		"SELECT u, count(DISTINCT u) FROM e WHERE n < 9 GROUP BY u",
		"SELECT g, percentile_disc(0.9) WITHIN GROUP (ORDER BY n * n * n) FROM e GROUP BY g",
	}
	for _, limits := range [][3]int64{{1 << 30, 1 << 30, 1 << 30}, {100_000, 1 << 30, 60_000}} {
		rng := rand.New(rand.NewPCG(1, uint64(limits[0])))
		var dictionaries [3]*Dictionary
		for round := range 5 {
			var blocks [3]Block
			for n := range blocks {
				if round == 0 || round == 3 && n == 1 { // as after a restart
					dictionaries[n] = NewDictionary(limits[n])
				}
				blocks[n] = blockOf(t, userRows(rng, 500*round, 1000+700*round)...)
			}
			var wg sync.WaitGroup
			for _, text := range queries {
				want, err := answer(t, text, nil, Shape{}, blocks[:]...)
				if err != nil {
					t.Fatal(err)
				}
				plan := planOf(t, text)
				wg.Go(func() {
					if got, err := answerOnNodes(t, plan, dictionaries[:], blocks[:]); err != nil || fmt.Sprint(got.Rows) != fmt.Sprint(want.Rows) {
						t.Errorf("round %d, limits %v: %s differs (error: %v)", round, limits, text, err)
					}
				})
			}
			wg.Wait()
		}
	}
}

func userRows(rng *rand.Rand, firstUser, users int) []block.Row {
	rows := make([]block.Row, 20_000)
	for i := range rows {
		fields := map[string]any{"g": rng.IntN(6), "n": rng.IntN(100)}
		if rng.IntN(50) > 0 {
			fields["u"] = fmt.Sprint("user-", firstUser+rng.IntN(users))
		}
		rows[i] = block.Row{Time: epoch + int64(i), Fields: fields}
	}
	return rows
}

func answerOnNodes(t *testing.T, plan *sql.Plan, dictionaries []*Dictionary, blocks []Block) (*Result, error) {
	var total *Partial
	for n, d := range dictionaries {
		p := Share(plan, func(field string) *Dictionary { return map[string]*Dictionary{"u": d}[field] }).NewPartial(nil)
		_ = p.Scan(t.Context(), blocks[n], sql.AllTime) // Errors stay with the partial.
		if n == 0 {
			total = p
			continue
		}
		data, _ := p.Append(nil, Ask{})
		_ = total.MergeBytes(data)
	}
	return total.Finish(t.Context(), Shape{})
}
