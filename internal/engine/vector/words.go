package vector

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// AnyColumn is the Column of a Needle whose Text is a words.Term, which any string may match.
const AnyColumn = -1

// TermNeedle returns what a search for a term needs.
func TermNeedle(search *sql.Expr, term words.Term) Needle {
	needle := Needle{Column: AnyColumn, Text: string(term)}
	if _, inAnyField := sql.DerivedOf(search.Args[0].Name); !inAnyField && search.Args[0].Op == sql.OpSlot {
		needle.Field = search.Args[0].Name
	}
	return needle
}

// findTerm returns the rows in which any of the columns matches a term. Each
// distinct string is tested once, and a column without a match costs nothing more.
func (s *Scanner) findTerm(term words.Term, indexes []int) RowSet {
	const workPerString, workPerByte = 16, 2
	rows, matcher := make(RowSet, (s.Rows.Len()+63)/64), term.Matcher()
	var matches []bool
	for _, index := range indexes {
		c := s.Column(index)
		if c == nil {
			return nil
		}
		// A few of a block's rows come with its whole dictionary, of which they use little.
		used := c.Direct || c.Count >= c.Dict.Len()
		matches = slices.Grow(matches[:0], c.Dict.Len())[:c.Dict.Len()]
		for i := range matches {
			matches[i] = used
		}
		for i := 0; i < c.Count && !used; i++ {
			matches[c.Codes.At(i)] = true
		}
		for i, wanted := range matches {
			if !wanted {
				continue
			}
			text := c.Dict.At(i)
			if !s.Meter.Spend(workPerString + workPerByte*len(text)) {
				s.Err = cmp.Or(s.Err, s.Meter.Err())
				return nil
			}
			matches[i] = matcher.Match(text)
		}
		if slices.Contains(matches, true) {
			markRows(rows, s.Rows.Len(), c, matches)
		}
	}
	return rows
}

// markRows adds those of n rows whose strings are the entries that match.
func markRows(rows RowSet, n int, c *block.Column, matches []bool) {
	for row := range n {
		entry, present := c.Index(row)
		if present && !c.Direct {
			entry = int(c.Codes.At(entry))
		}
		if present && matches[entry] {
			rows[row>>6] |= 1 << (row & 63)
		}
	}
}

// searching is the predicate of one term of search(), which never warns.
type searching struct {
	evaluated
	term words.Term
}

func (p *searching) Bind(s *Scanner) Outlook {
	if p.want && slices.Contains(s.Absent, TermNeedle(p.expr, p.term)) {
		return decided(false)
	}
	return p.evaluated.Bind(s)
}

func (p *searching) Keep(s *Scanner, rows Selection) Selection {
	arg := p.expr.Args[0]
	_, inAnyField := sql.DerivedOf(arg.Name)
	if !inAnyField {
		return p.evaluated.Keep(s, rows)
	}
	if !s.Load(arg.Slots) {
		return nil
	}
	// bind has decided any block without strings.
	found := s.Fields[arg.Slot].derived.rows
	out, n := s.Buffer(), 0
	for _, r := range rows {
		out[n%ChunkRows] = r
		n += OneIf(found.Has(s.Base+int(r)) == p.want)
	}
	return out[:n]
}
