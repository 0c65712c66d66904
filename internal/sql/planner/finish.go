package planner

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

func cutKey(p *sql.Plan) *sql.Expr {
	if len(p.OrderBy) == 0 || p.Limit == sql.NoLimit && p.Offset == 0 {
		return nil
	}
	first := p.OrderBy[0].Expr
	if _, isKey := first.Source.(*sql.Expr); !isKey || !first.MayHoldArray() {
		return nil
	}
	return first
}

// finish splits the plan's expressions into the scan part and the result part.
func (p *planner) finish() *sql.Plan {
	out := p.out // a copy, so that the plan does not keep the planner alive
	p.PlanOrdering(&out)
	var results []**sql.Expr
	if out.Having != nil {
		results = append(results, &out.Having)
	}
	for i := range out.Columns {
		if out.Columns[i].Expr != nil {
			if out.Distinct {
				out.BadKey = cmp.Or(out.BadKey, p.QuotientRefusal(out.Columns[i].Expr))
				out.Columns[i].Expr = p.BeforeGrouping(out.Columns[i].Expr)
			}
			results = append(results, &out.Columns[i].Expr)
		}
	}
	for i := range out.OrderBy {
		results = append(results, &out.OrderBy[i].Expr)
	}

	// An expression may be counted here as a key, a column and a sort key.
	weight, over := 0, map[*sql.Expr]*sql.Expr{}
	for i, key := range out.Keys {
		weight += key.Weight
		if !key.IsConst() {
			over[key] = &sql.Expr{Op: sql.OpSlot, Type: key.Type, Declared: key.Declared, Slot: i, Source: key, ByBytes: key.ByBytes}
		}
	}
	if out.Grouped {
		p.NoMembersOfKeys(out.Keys, out.Named, over)
		for i, key := range out.Keys {
			out.BadKey = cmp.Or(out.BadKey, p.QuotientRefusal(key))
			out.Keys[i] = p.Canonical(key)
			if out.Keys[i] != key && (out.Keys[i].Fn != functions.CanonicalNumber || functions.MayHavePlaces(key)) {
				// Of the equal values in a group, the least is shown.
				shown := key
				if !sql.MayBeNumber(key) {
					shown = p.DeclareAs(key, sql.Undeclared)
				}
				least := *p.OverRows(p.Aggregated(sql.AggMin, shown, nil), &out, over)
				least.Declared = key.Declared
				over[key] = &least
			}
		}
	}
	for _, e := range results {
		weight += (*e).Weight
		if weight > 3*bind.MaxWeight {
			p.Fail("the query's expressions are too large")
		}
		*e = p.OverRows(*e, &out, over)
	}
	out.Keys = sql.Map(out.Keys, p.Shown)
	for _, agg := range out.Aggs {
		p.ShowAggregate(agg)
	}

	if slices.ContainsFunc(out.Columns, func(c sql.Column) bool { return c.Expr != nil && c.Expr.Declared.HasReals() }) {
		p.WarnOfText(sql.RealWarning)
	}
	out.CutKey, out.InnerStarts = cutKey(&out), p.InnerStarts(out.Aggs)
	out.Filter = p.WarningOfObjects(&out)
	_, out.Unlimited = sql.Options(p.Statement.Resolved).CheckedDialect()
	out.TextWarnings, out.ZoneUses, out.Bytes = p.TextWarnings, p.ZoneUses, p.Spent

	var l bind.Layout
	for _, probe := range out.Ordering.Probes { // They come first, so that each has a bit of its own.
		l.Place(probe)
	}
	l.Place(out.Filter)
	for _, key := range out.Keys {
		l.Place(key)
	}
	for _, agg := range out.Aggs {
		l.Place(agg.Arg)
		l.Place(agg.Filter)
		l.Place(agg.Weight)
		agg.Warn = l.Warning(agg)
	}
	inScan := l
	for _, e := range results {
		l.Place(*e)
	}
	out.Fields, out.Sites, out.Fingerprint = l.Fields, l.Sites, fingerprint(&out, inScan.Identity)
	if p.ReadsZones { // Another build may have other rules, and must not take this one's saved results.
		out.Fingerprint = sha256.Sum256(append(out.Fingerprint[:], zone.Digest()...))
	}
	out.AssertWellFormed()
	return &out
}

func fingerprint(p *sql.Plan, identity []byte) sql.Fingerprint {
	text := fmt.Appendf(make([]byte, 0, 512), "dialect %d grouped %t star %t nodes %x\n", sql.CurrentDialect, p.Grouped, p.Star, sha256.Sum256(identity))
	if p.Unlimited {
		text = fmt.Appendln(text, "unlimited")
	}
	if p.Filter != nil {
		text = fmt.Appendln(text, "where", p.Filter)
	}
	for _, key := range p.Keys {
		text = fmt.Appendln(text, "key", key)
	}
	for _, agg := range p.Aggs {
		text = fmt.Appendln(text, "aggregate", agg)
		if agg.Func == sql.AggState {
			text = fmt.Appendln(text, agg.Func)
		}
		if agg.Weight != nil {
			text = fmt.Appendln(text, "weight", agg.Weight)
		}
	}
	if !p.Grouped {
		text = fmt.Appendln(text, "rows", p.Distinct, p.Offset, p.Limit)
		for _, c := range p.Columns {
			if c.Expr == nil {
				text = fmt.Appendln(text, "star")
			} else {
				text = fmt.Appendln(text, "column", c.Expr)
			}
		}
		if p.Ordering.SeesAll {
			text = fmt.Appendln(text, "sees all")
		}
		for _, key := range p.OrderBy {
			text = fmt.Appendln(text, "order", key.Expr, key.Desc, key.NullsFirst)
		}
	}
	return sha256.Sum256(text)
}
