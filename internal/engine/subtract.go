package engine

import (
	"bytes"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Counted returns a plan, unless that is nil, for results that are to be kept and so may have rows subtracted.
// Its extremes and distinct counts cost more to make, but no more to merge into those of a plain plan.
func Counted(plan *sql.Plan) *sql.Plan {
	gains := func(a *sql.Agg) bool {
		f := a.Func
		if f == sql.AggState {
			f = a.Of
		}
		return f == sql.AggMin || f == sql.AggMax || f == sql.AggCountDistinct || f == sql.AggApproxCountDistinct
	}
	if plan == nil || !slices.ContainsFunc(plan.Aggs, gains) {
		return plan
	}
	counted := *plan
	counted.Counted = true
	return &counted
}

// Subtract returns what f would be had some of its rows been hidden, at about the
// cost of copying it. gone is a partial of s that was given just those rows. If
// ok is false there is no telling, and the others must be scanned again. That is
// so if one of the rows raised a warning, or may be alone in holding a minimum, a
// maximum or a distinct value.
//
// A Counted plan mostly knows the last, and otherwise deletes may settle it: a value that one of them matches is in no row that is
// left. So give only those that hide their matches in every block that f stands
// for. within must cover the times of f's rows.
func (s *Shared) Subtract(f Encoded, gone *Partial, deletes []*sql.Condition, within sql.Range) (rest Encoded, ok bool) {
	if gone.Empty() {
		return f, true
	}
	g, grouped := gone.state.(*groups)
	if !grouped || gone.env.Err != nil || gone.warnings != 0 || gone.shared.fingerprint != s.fingerprint {
		return Encoded{}, false
	}
	g.openAll()
	if gone.env.Err != nil { // It has stopped halfway, and the rest of the rows would stay in.
		return Encoded{}, false
	}
	if f.pageIndex != nil {
		return s.subtractPaged(f, g, func(decoded Encoded) (Encoded, bool) { return s.Subtract(decoded, gone, deletes, within) })
	}
	c := &agg.Cut{Input: agg.Input{Reader: *wire.NewReader(f.data)}, Deletes: deletes, Within: within}
	version := c.Byte()
	c.Counted = version&countedMark != 0
	if version&^countedMark != formatVersion || !bytes.Equal(c.Raw(fingerprintBytes), gone.fingerprint(true)) {
		return Encoded{}, false
	}
	c.Uvarint() // The warnings stay.
	c.Out = append(make([]byte, 0, len(f.data)+8), f.data[:len(f.data)-c.Len()]...)
	if !g.subtractFrom(c) || c.Done() != nil {
		return Encoded{}, false
	}
	return Encoded{data: c.Out}, true
}

func (g *groups) subtractFrom(c *agg.Cut) bool {
	var keys []byte
	c.Groups, c.Losses = 1, []agg.Loss{{}}
	if g.keyed() {
		c.Groups, c.Losses = c.Count(1), c.Losses[:0]
		keys = c.Peek()
		g.table.Match(c, c.Groups, func(place int, ref uint32) { c.Losses = append(c.Losses, agg.Loss{Group: place, Gone: ref}) })
	}
	counts, next, left := c.Reader, 0, c.Groups
	for i := range c.Losses {
		l := &c.Losses[i]
		for ; next < l.Group; next++ {
			counts.Uvarint()
		}
		has := counts.Uvarint()
		next++
		if has < g.rows.Counts[l.Gone] {
			return false
		}
		l.All = has == g.rows.Counts[l.Gone]
		left -= vector.OneIf(l.All)
	}
	switch {
	case len(c.Losses) != g.len() || c.Err() != nil:
		return false
	case g.keyed():
		c.Out = wire.AppendUvarint(c.Out, left)
		if after := c.Reader; left == c.Groups {
			c.Out = append(c.Out, keys[:len(keys)-c.Len()]...)
		} else {
			c.Reader = *wire.NewReader(keys)
			skip := func(r *wire.Reader) { r.Bytes() }
			c.States(skip, func(uint32) bool { c.Copy(func() { c.Bytes() }); return true })
			c.Reader = after
		}
	case left == 0: // The one group stays, with nothing in it.
		c.Rest()
		c.Out = g.partial.shared.NewPartial(nil).state.append(c.Out, agg.Encoding{Shared: true, Counted: c.Counted})
		return true
	}
	for _, a := range g.encoded {
		if !a.SubtractFrom(c) {
			return false
		}
	}
	return true
}
