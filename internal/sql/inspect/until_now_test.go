package inspect

import (
	"strings"
	"testing"
)

func TestNoDatasetEscapesTheBoundByHavingTheNameOfAWithQuery(t *testing.T) {
	for _, text := range []string{
		"WITH a AS (SELECT n FROM d), d AS (SELECT n FROM a) SELECT count(*) FROM d",
		"SELECT count(*) FROM d WHERE n IN (WITH d AS (SELECT 1 AS n) SELECT n FROM d)",
		"(WITH d AS (SELECT 1 AS n) SELECT n FROM d) UNION ALL SELECT n FROM d",
		"WITH d AS (SELECT 1 AS n) SELECT count(*) FROM public.d",
	} {
		if got, err := UntilNow(text); err == nil && !strings.Contains(got, "now()") {
			t.Errorf("%s reads all events", got)
		}
	}
	const sound = "WITH a AS (SELECT n FROM d), b AS (SELECT n FROM a) SELECT n FROM a UNION SELECT (SELECT max(n) FROM b)"
	if got, err := UntilNow(sound); strings.Count(got, "now()") != 1 {
		t.Errorf("got %s, %v", got, err)
	}
}

// NQ3. The alias gives the name "time" to another column, so the bound must apply before it.
func TestTheBoundComesBeforeColumnsAreRenamed(t *testing.T) {
	got, err := UntilNow("SELECT count(*) FROM d x(a, time)")
	if alias := strings.Index(got, " x("); alias < 0 || strings.Contains(got[alias:], "now()") || !strings.Contains(got, "now()") {
		t.Errorf("got %s, %v", got, err)
	}
}
