package state

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
)

// fieldsHad says which fields some kept rows have.
type fieldsHad struct {
	// generation is the flow's when they were read. See flow.since.
	generation int
	// leftOut has the fields that they lack all the same: free text, or those that no panel needs of its edge.
	leftOut []string
}

// fieldsNeeded are the stored fields that a view or a delete reads, and the first generation that has them all.
type fieldsNeeded struct {
	generation int
	fields     []string
}

func (h fieldsHad) meet(n fieldsNeeded) bool {
	return h.generation >= n.generation && !slices.ContainsFunc(n.fields, h.leaveOut)
}

// leaveOut reports whether a field is left out, or any member of it if it is an object's prefix.
func (h fieldsHad) leaveOut(field string) bool {
	return slices.ContainsFunc(h.leftOut, func(name string) bool { return isOrHas(field, name) })
}

// isOrHas reports whether a field is the named one, or an object's prefix of which that is a member.
func isOrHas(field, name string) bool {
	return name == field || strings.HasSuffix(field, ".") && strings.HasPrefix(name, field)
}

// freeText returns the fields that each take about as much memory as all of the usual ones together. They
// are the first to go when room is short, and too slow to decode for a backfill.
func (t *rowTable) freeText() (fields []string) {
	for i := 0; t.table != nil && i < t.table.NumColumns(); i++ {
		if info := t.table.Info(i); info.TextBytes > t.len()*meta.KeptRowBytes/2 {
			fields = append(fields, strings.Clone(info.Name))
		}
	}
	return fields
}

// withoutText is for a finished table.
func (t *rowTable) withoutText() *rowTable {
	text := t.freeText()
	if text == nil {
		return t
	}
	next := *t
	next.leftOut, next.textBytes = slices.Concat(t.leftOut, text), 0
	next.setTable(t.table.Without(text))
	return &next
}

// typical returns the table of a recent segment that has many rows, or an empty one.
func (f *flow) typical() *rowTable {
	const recent = 3
	best := new(rowTable)
	for _, s := range f.segments[max(len(f.segments)-recent, 0):] {
		if s.len() > best.len() {
			best = s.rowTable
		}
	}
	return best
}

func (f *flow) fieldsOf(h fieldsHad) []string {
	if h.leftOut == nil {
		return f.fields
	}
	return slices.DeleteFunc(slices.Clone(f.fields), h.leaveOut)
}
