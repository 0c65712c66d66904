package engine

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
)

// Digest returns a hash of every group's key and aggregates, and of the warnings. It
// depends only on which events went in, so it tells whether two partials of one grouped
// plan agree, whatever its HAVING and LIMIT would leave out.
func (p *Partial) Digest(ctx context.Context) (uint64, error) {
	g, grouped := p.state.(*groups)
	if !grouped || p.pruned {
		return 0, errors.New("only whole groups have a digest")
	}
	g.openAll()
	warnings := p.warnings
	var sum uint64
	var text []byte
	for group := uint32(0); int(group) < g.len() && p.env.Err == nil; group++ {
		text = text[:0]
		if g.keyed() {
			text = append(text, g.table.Key(group)...)
		}
		for _, a := range g.aggregates {
			v, err := agg.Comparable(a.Aggregator).Result(group, &warnings)
			text = value.AppendBinary(text, v)
			if err != nil {
				text = append(text, err.Error()...)
			}
		}
		sum += xxh3.Hash(text)
		p.env.Fail(ctx.Err())
	}
	return sum ^ uint64(warnings), p.env.Err
}
