package shelf

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const lastTime = 40

func someRange(rng *rand.Rand, within sql.Range) sql.Range {
	a, b := within.Min+rng.Int64N(within.Max-within.Min+1), within.Min+rng.Int64N(within.Max-within.Min+1)
	return sql.Range{Min: min(a, b), Max: max(a, b)}
}

func TestEachInstantOfEachBlockIsInOnePieceOrGap(t *testing.T) {
	rng, all, used := rand.New(rand.NewPCG(1, 2)), sql.Range{Min: 1, Max: lastTime}, 0
	for range 5000 {
		d := &shard.Dataset{Expiry: shard.Expiry{Position: 5, Before: order.Time(rng.IntN(lastTime / 2))}}
		var blocks []*shard.Block
		for id := range shard.BlockID(6) {
			times := someRange(rng, all)
			b := &shard.Block{ID: id, Stamp: order.Position(rng.IntN(10))}
			b.MinTime, b.MaxTime, b.Rows = order.Time(times.Min), order.Time(times.Max), 1000
			if blocks = append(blocks, b); rng.IntN(8) > 0 {
				d.Blocks = append(d.Blocks, b)
			}
		}
		var pieces []*Piece
		for range rng.IntN(12) {
			p := &Piece{}
			for _, b := range blocks {
				if rng.IntN(4) == 0 {
					p.Members = append(p.Members, Member{ID: b.ID, Within: someRange(rng, Times(b))})
				}
			}
			pieces = append(pieces, p)
		}
		window := someRange(rng, all)
		c := NewCover(pieces, sql.Fingerprint{}, d, window)

		var held [6][lastTime + 1]int
		hold := func(id shard.BlockID, r sql.Range) {
			for at := r.Min; at <= r.Max; at++ {
				held[id][at]++
			}
		}
		for _, p := range c.Pieces {
			for _, m := range p.Members {
				hold(m.ID, m.Within)
				used++
			}
		}
		for g := range c.Gaps() {
			slices := g.Slices(100, rng.Int64N(4), rng.Int64N(4))
			for _, s := range slices {
				hold(g.Block.ID, s.Within)
			}
			if len(slices) > 0 {
				g.Within.Max = slices[0].Within.Min - 1
			}
			hold(g.Block.ID, g.Within)
		}
		for _, b := range blocks {
			for at, got := range held[b.ID] {
				at := int64(at)
				expired := b.Stamp < 5 && at < int64(d.Expiry.Before)
				if want := d.Block(b.ID) != nil && Times(b).Contains(at) && window.Contains(at) && !expired; got > 1 || got == 1 != want {
					t.Fatalf("time %d of block %+v is held %d times in %v", at, b, got, window)
				}
			}
		}
	}
	if used < 1000 {
		t.Errorf("only %d members were used", used)
	}
}

func TestAnHeirMustHaveJustTheMembersRows(t *testing.T) {
	a, b := Member{ID: 1, Whole: true, Through: 10, Rows: 100, Hidden: 3}, Member{ID: 2, Whole: true, Rows: 97}
	slice := b
	slice.Whole = false
	for why, c := range map[string]struct {
		rows    uint32
		stamp   order.Position
		inputs  int
		members []Member
		want    bool
	}{
		"erased":                            {97, 10, 1, []Member{a}, true},
		"a slice of a sole input":           {97, 10, 1, []Member{slice}, true},
		"merged":                            {194, 10, 2, []Member{a, b}, true},
		"a later delete took one more":      {96, 12, 1, []Member{a}, false},
		"expiry took three others":          {97, 9, 1, []Member{a}, false},
		"an input is missing":               {97, 10, 2, []Member{b}, false},
		"an input is there twice":           {194, 10, 2, []Member{b, b}, false},
		"only a slice of one of the inputs": {194, 10, 2, []Member{a, slice}, false},
	} {
		heir := Heir{Block: &shard.Block{ID: 3, Upload: shard.Upload{Rows: c.rows}}, Stamp: c.stamp, Inputs: c.inputs}
		if _, ok := heir.Inherit(c.members...); ok != c.want {
			t.Errorf("%s: %v", why, ok)
		}
	}
}
