package block

import (
	"math/rand/v2"
	"testing"
)

func TestPickGivesExactlyTheRowsAskedFor(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 9))
		all := randomRows(r, seed, randomSize(r))
		b := mustBuild(t, all, Effort(seed%2))
		var rows []uint32
		var want []Row
		for i, share := 0, r.Float64()*r.Float64(); i < len(all); i++ {
			if r.Float64() < share || len(rows) == 0 && i == len(all)-1 {
				rows, want = append(rows, uint32(i)), append(want, all[i])
			}
		}
		p, err := b.NewPicker(rows)
		if err != nil {
			t.Fatal(err)
		}
		for i := range b.NumColumns() {
			c, err := b.Column(i)
			if err != nil {
				t.Fatal(err)
			}
			p.Take(i, c)
		}
		got, err := p.Block()
		if err != nil {
			t.Fatal(err)
		}
		wantRows(t, []*Block{got}, want)
	}
}
