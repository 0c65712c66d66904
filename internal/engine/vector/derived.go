package vector

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/words"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// derivedField is where the fields that a sql.Derived reads are in the current block.
type derivedField struct {
	sql.Derived
	indexes []int
	// Once loaded, each of indexes has a column, and a name without the object's prefix.
	columns []*block.Column
	names   []string
	members []sql.Member // scratch
	// rows is all that a DerivedMatch loads: those for which it is true.
	rows RowSet
}

// findDerived returns nil if name is that of a field, or if the block has nothing to derive it from.
func findDerived(b *Block, name string) *derivedField {
	derived, isDerived := sql.DerivedOf(name)
	if !isDerived {
		return nil
	}
	indexes := b.AppendFieldColumns(nil, name)
	if len(indexes) == 0 {
		return nil
	}
	return &derivedField{Derived: derived, indexes: indexes}
}

// AppendFieldColumns appends the columns that are read for one of a plan's Fields.
func (b *Block) AppendFieldColumns(dst []int, name string) []int {
	h := b.Header
	first, end := h.Find(name)
	derived, isDerived := sql.DerivedOf(name)
	switch {
	case derived.Kind == sql.DerivedMatch:
		if columns, known := b.Hits[words.Term(derived.Argument)]; known {
			return append(dst, columns...)
		}
		first, end = 0, h.NumColumns()
	case derived.Kind == sql.DerivedEvent:
		first, end = h.FindPrefix("")
	case isDerived:
		first, end = h.FindPrefix(derived.Argument + ".")
	}
	for i := first; i < end; i++ {
		if derived.Kind != sql.DerivedMatch || h.MayMatch(i, words.Term(derived.Argument)) {
			dst = append(dst, i)
		}
	}
	return dst
}

func (d *derivedField) load(s *Scanner) bool {
	if d.Kind == sql.DerivedMatch {
		d.rows = s.findTerm(words.Term(d.Argument), d.indexes)
		return s.Err == nil
	}
	prefix := len(d.Argument) + 1
	if d.Kind == sql.DerivedEvent {
		prefix = 0
	}
	for _, i := range d.indexes {
		d.columns = append(d.columns, s.Column(i))
		d.names = append(d.names, s.Header.Info(i).Name[prefix:])
	}
	return s.Err == nil
}

func (d *derivedField) valueAt(s *Scanner, row int) value.Value {
	if d.rows.Has(row) {
		return value.Bool(true)
	}
	d.members = d.members[:0]
	bytes := 0
	for i, c := range d.columns {
		at, present := c.Index(row)
		if !present {
			continue
		}
		if d.Kind == sql.DerivedHasMembers {
			return value.Bool(true)
		}
		v := ValueAt(c, at)
		d.members, bytes = append(d.members, sql.Member{Name: d.names[i], Value: v}), bytes+v.Size()
	}
	const workPerColumn, workPerByte = 4, 8
	if !s.Meter.Spend(workPerColumn*len(d.columns) + workPerByte*bytes) {
		s.Err = cmp.Or(s.Err, s.Meter.Err())
		return value.Null
	}
	return d.ObjectOf(d.members, &s.Warnings)
}
