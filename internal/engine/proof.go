package engine

import (
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
)

// UnprovenError is the error of Finish when what was left out of pruned partials may
// have changed the answer. The partial can still be encoded.
type UnprovenError struct {
	// Next is what to ask for instead. Since the query then starts again, nothing
	// has to be kept for it. At most the third try is not pruned.
	Next Ask
}

func (*UnprovenError) Error() string { return "too much was left out of the partial results" }

// proveAnswer returns an *UnprovenError if what the replies to the ask left out may matter.
func (g *groups) proveAnswer(asked *Ask) error {
	d := g.env.Unproven
	g.env.Unproven = (agg.Unproven{})
	switch {
	case !d.Hopeless && len(d.Groups) == 0:
		return nil
	case d.Hopeless || len(asked.Whole) > 0:
		return &UnprovenError{}
	}
	next := Ask{Pruned: true, Share: asked.Share}
	for group := range d.Groups {
		var key []byte
		if g.keyed() {
			key = append(key, g.table.Key(group)...)
		}
		next.Whole = append(next.Whole, key)
	}
	return &UnprovenError{next}
}

// named returns the groups that have the keys.
func (g *groups) named(keys [][]byte) map[uint32]bool {
	if len(keys) == 0 {
		return nil
	}
	if !g.keyed() {
		return map[uint32]bool{0: true}
	}
	found, t := map[uint32]bool{}, &g.table
	for i := range keys {
		id := [1]uint32{dict.NotFound}
		if number, ok := t.Dictionary.Find(keys[i]); !ok {
			t.Own.Reserve(1)
			t.Own.Index()
			t.Own.Find(keys[i:i+1], id[:])
		} else {
			g.openPage(number / topk.PageWidth)
			if int(number) < len(t.Stubs) {
				id[0] = t.Stubs[number] - 1
			}
		}
		if id[0] != dict.NotFound {
			found[id[0]] = true
		}
	}
	return found
}
