package meta

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// AppendStored appends the stored fields that the fields of a plan or a condition are read from.
func AppendStored(stored, fields []string) []string {
	for _, name := range fields {
		if derived, isDerived := sql.DerivedOf(name); isDerived {
			name = derived.Argument + "."
		}
		stored = append(stored, name)
	}
	return stored
}

// SearchesEvents reports whether any of the fields is a search of the whole event, which reads every string.
func SearchesEvents(fields []string) bool {
	return slices.ContainsFunc(fields, func(field string) bool {
		derived, _ := sql.DerivedOf(field)
		return derived.ReadsAnyField()
	})
}
