package sql_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// outline says all that a statement comes to.
func outline(s *parse.Statement) string {
	plan, err := planner.Plan(s, nil, testNow)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(plan.Dataset, plan.Range, plan.Fingerprint, plan.Filter, plan.Columns, plan.Having, plan.OrderBy, plan.Limit)
}

// checkForm reports whether a text's form could be used.
func checkForm(t *testing.T, text string) bool {
	form := parse.TemplateOf(text)
	parsed := form.Parse()
	if parsed == nil {
		return false
	}
	direct, err := parse.Query(text)
	if err != nil {
		t.Fatalf("%s: its form parses, but: %v", text, err)
	}
	if got, want := outline(form.Fill(parsed)), outline(direct); got != want {
		t.Errorf("%s: by its form %s, but directly %s", text, got, want)
	}
	return true
}

var formTexts = map[string]bool{
	"SELECT count(*) FROM d WHERE time >= '2027-01-04T08:00:00.5Z' AND time <'2027-01-04 09:00+01'":   true,
	"SELECT date_bin('1m', time, '1970-01-01'), timestamp '2027-01-04' FROM d WHERE a = '2027-01-04'": true,
	"SELECT 1 FROM d WHERE time BETWEEN '2027-01-04' AND '2027-13-45'":                                true,
	"SELECT a FROM d ORDER BY '2027-01-04'":                                                           true,
	"SELECT U&'2027-0041-0042' UESCAPE '-', E'2027-01-04'":                                            true,
	"SELECT 1 -- since '2027-01-04'":                                                                  false,
	`SELECT 1 AS "on '2027-01-04'"`:                                                                   false,
	"SELECT $$ '2027-01-04' $$":                                                                       false,
	"SELECT '2027-01-04'' and on'":                                                                    false,
	"SELECT '2027-01-04'\n' 09:00'":                                                                   false,
	"SELECT 'on '\n'2027-01-04'":                                                                      false,
	"SELECT 'a '2027-01-04' b'":                                                                       false,
}

func TestAFormMeansWhatItsTextDoes(t *testing.T) {
	for text, usable := range formTexts {
		if checkForm(t, text) != usable {
			t.Errorf("%s: want usable to be %v", text, usable)
		}
	}
}

func TestOneParseServesOtherTimes(t *testing.T) {
	const first = "SELECT count(*) FROM d WHERE time >= '2027-01-04T08:00:00Z' AND time < '2027-01-04T09:00:00Z'"
	second := strings.ReplaceAll(first, ":00Z", ":30.25Z")
	if parse.TemplateOf(first).Text != parse.TemplateOf(second).Text {
		t.Fatal("the forms differ")
	}
	direct, _ := parse.Query(second)
	if got := outline(parse.TemplateOf(second).Fill(parse.TemplateOf(first).Parse())); got != outline(direct) {
		t.Errorf("got %s, want %s", got, outline(direct))
	}
}

func FuzzForm(f *testing.F) {
	for text := range formTexts {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) { checkForm(t, text) })
}

// ST2. A node that has seen a template before must ask for the same types as one that has not.
func TestAPaddedNumberIsNotTakenForATime(t *testing.T) {
	const text = "SELECT coalesce(n, '    -12345') FROM d"
	form := parse.TemplateOf(text)
	direct, _ := parse.Query(text)
	if got, want := form.Fill(form.Parse()).DecidingFields(), direct.DecidingFields(); len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("its form asks about %q, and its text about %q", got, want)
	}
}
