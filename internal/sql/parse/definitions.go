package parse

import (
	"maps"
	"strings"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// A dataset's definitions reach the planner among a statement's Resolved, under keys that no name in SQL can be.
// So every node plans by the coordinator's reading of them, and a plan holds only ordinary expressions: whatever
// is kept under a plan's fingerprint can never be taken for the result of another definition.
const (
	definitionPrefix = "\x00define "
	derivedPrefix    = definitionPrefix + "field "
	weightKey        = definitionPrefix + "weight"
)

// Definitions are the names that a dataset gives to expressions, and the field that says how many times each event counts.
type Definitions struct {
	Derived map[string]string
	Weight  string
}

// With returns a copy of a statement's Resolved that has them too.
func (d Definitions) With(resolved map[string]string) map[string]string {
	with := make(map[string]string, len(resolved)+len(d.Derived)+1)
	maps.Copy(with, resolved)
	for name, text := range d.Derived {
		with[derivedPrefix+name] = text
	}
	if d.Weight != "" {
		with[weightKey] = d.Weight
	}
	return with
}

// HasDefinitions reports whether a Resolved has any.
func HasDefinitions(resolved map[string]string) bool {
	for key := range resolved {
		if strings.HasPrefix(key, definitionPrefix) {
			return true
		}
	}
	return false
}

// Derived returns the expression that a name stands for, if it is that of a derived field.
func (s *Statement) Derived(name string) (text string, is bool) {
	if len(s.Resolved) == 0 {
		return "", false
	}
	text, is = s.Resolved[derivedPrefix+name]
	return text, is
}

// Weight returns the field that has each event's weight, or nothing.
func (s *Statement) Weight() string { return s.Resolved[weightKey] }

// Expression parses a derived field's, as the WHERE of a statement over its dataset. Its dotted names are fields as they stand.
func Expression(text, dataset string) (*Statement, error) {
	s, err := Condition(text, nil)
	if err != nil {
		return nil, sql.Errorf("it must be one expression: %v", err)
	}
	if s.needsTypes {
		return nil, sql.Errorf("a quoted literal in it could be of several types: write it as in 0 or '0'::text")
	}
	s.Dataset = dataset
	return s, nil
}
