package words

import "testing"

func TestASearchFindsWhatAPersonSees(t *testing.T) {
	for _, c := range []struct {
		text       string
		has, lacks Term
	}{
		{`[{"stack":"failed\nCaused by: x"}]`, "caused by", "ncaused"},
		{`["M\u00fcnchen"]`, "münchen", "u00fcnchen"},
		{`{"body":"{\"a\":\"x\\tretry\"}"}`, "retry", "tretry"},
		{"\x1b[1;31mERROR\x1b[0m: disk", "error: disk", "31merror"},
		{`["\u001b[31mERROR"]`, "error", "31merror"},
		{`["C:\\new"]`, `c:\new`, "ew"},
		{`[INFO] "C:\new\table"`, "table", "able"},
	} {
		if !c.has.Matcher().Match(c.text) || c.lacks.Matcher().Match(c.text) {
			t.Errorf("%q should have %s, and not %s", c.text, c.has, c.lacks)
		}
	}
}
