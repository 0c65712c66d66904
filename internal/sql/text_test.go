package sql

import (
	"slices"
	"testing"
)

// RP4.
func TestAScanCanNameAnyField(t *testing.T) {
	for _, name := range []string{"", "a\x00b", "\xff", `x'61'`, `"`} {
		s, err := Parse("SELECT t." + QuoteField(name) + ", 1 FROM d t")
		if err != nil {
			t.Fatalf("%q: %v", name, err)
		}
		if plan, err := s.Bind(0); err != nil || !slices.Equal(plan.Named, []string{name}) {
			t.Errorf("%q: got %+v, %v", name, plan, err)
		}
	}
	if _, err := CurrentDialect.ParseCondition("a.x'61' = 1", nil); err == nil {
		t.Error("a delete took a name that earlier builds can't read")
	}
}
