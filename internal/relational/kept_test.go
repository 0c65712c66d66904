package relational

import (
	"fmt"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// rerun runs texts of one form, each with a kept plan and without, and fails the test if that makes any
// difference. Each run has another now(), another $1 and other rows. It returns how often the plan was reused.
func rerun(t *testing.T, texts ...string) (reused int) {
	parsed, kept := parse.TemplateOf(texts[0]).Parse(), new(Kept)
	for i, text := range texts {
		outcome := func(statement *parse.Statement, kept *Kept) string {
			r, now := &recorder{number: int64(i)}, int64(i+1)*value.Day
			table, err := Run(t.Context(), Request{Statement: statement, Now: now, Params: []value.Value{value.Time(now)},
				Source: r, Memory: r, MaxRows: 1000, Kept: kept})
			var ranges []sql.Range
			for _, plan := range r.plans {
				ranges = append(ranges, plan.Range)
			}
			return fmt.Sprint(table, err, r.scans, ranges)
		}
		fresh, err := parse.Query(text)
		if err != nil {
			t.Fatal(err)
		}
		before := kept.plan.Load()
		got, want := outcome(parse.TemplateOf(text).Fill(parsed), kept), outcome(fresh, nil)
		if got != want {
			t.Errorf("%s, run %d:\n got %s\nwant %s", text, i, got, want)
		}
		if before != nil && before == kept.plan.Load() {
			reused++
		}
	}
	return reused
}

func TestAPlanIsKeptUnlessItHoldsWhatChanges(t *testing.T) {
	const ranks = "SELECT rank() OVER (ORDER BY count(*))"
	for text, keeps := range map[string]bool{
		ranks + " FROM d WHERE time > now() GROUP BY k":                                                                  true,
		ranks + " FROM d WHERE time BETWEEN '2027-01-0?' AND '2027-02-0?' GROUP BY k":                                    true,
		ranks + " FROM d WHERE time > $1 GROUP BY k":                                                                     true,
		ranks + ", now() - interval '1 hour' FROM d GROUP BY k":                                                          true,
		ranks + ", now() > now() - interval '1000 years' FROM d GROUP BY k":                                              false,
		ranks + ", 'today'::date FROM d GROUP BY k":                                                                      false,
		ranks + ", '2027-01-0?'::date FROM d GROUP BY k":                                                                 false,
		ranks + ", $1 FROM d GROUP BY k":                                                                                 false,
		ranks + ", max(CASE WHEN now() > '1970-01-03' THEN 1 ELSE true END) FROM d":                                      false,
		"SELECT count(*) FROM d WHERE x > (SELECT max(x) FROM d)":                                                        true,
		"SELECT count(*) FROM d WHERE k IN (SELECT max(x) FROM d)":                                                       true,
		"SELECT a.x, b.y FROM d a LEFT JOIN d b ON a.k = b.k":                                                            true,
		"SELECT g.g, count(d.x) FROM generate_series(now(), now(), '1 hour') g LEFT JOIN d d ON d.time = g.g GROUP BY 1": true,
		"SELECT *, rank() OVER () FROM d":                                                                                false,
	} {
		var texts []string
		for day := range 4 {
			texts = append(texts, strings.ReplaceAll(text, "?", strconv.Itoa(day+1)))
		}
		if reused := rerun(t, texts...); keeps != (reused == len(texts)-1) || !keeps && reused > 0 {
			t.Errorf("%s: the plan was reused %d times", text, reused)
		}
	}
}

func TestTimesThatWereEqualMayCeaseToBe(t *testing.T) {
	const text = "SELECT count(*) FILTER (WHERE time > '%s'), count(*) FILTER (WHERE time > %s'%s'), rank() OVER () FROM d"
	for _, prefix := range []string{"", "E"} { // A form has no blank for E'...'.
		rerun(t, fmt.Sprintf(text, "2027-01-01", prefix, "2027-01-01"), fmt.Sprintf(text, "2027-01-02", prefix, "2027-01-01"),
			fmt.Sprintf(text, "2027-13-01", prefix, "2027-01-01"), fmt.Sprintf(text, "2027-01-01", prefix, "2027-01-01"))
	}
}

func TestKeepingAPlanChangesNoRealStatement(t *testing.T) {
	year, reused := regexp.MustCompile(`([ (,=<>]')2026-`), 0
	for _, text := range realStatements(t) {
		reused += rerun(t, text, text, year.ReplaceAllString(text, "${1}2025-"), year.ReplaceAllString(text, "${1}2024-"))
	}
	if reused < 300 {
		t.Errorf("plans were reused only %d times", reused)
	}
}

// Once a run has put its plan back, the plan is the next run's. The race detector sees any later touch.
func TestRunsThatShareAKeptPlanKeepTheirWarnings(t *testing.T) {
	statement, err := parse.Query("SELECT ('x' || n)::int FROM (SELECT count(*) AS n FROM d) s")
	if err != nil {
		t.Fatal(err)
	}
	kept := new(Kept)
	var runs sync.WaitGroup
	for range 4 {
		runs.Go(func() {
			for range 200 {
				r := new(recorder)
				table, err := Run(t.Context(), Request{Statement: statement, Source: r, Memory: r, MaxRows: 1, Kept: kept})
				if err != nil || len(table.Warnings) != 1 {
					t.Errorf("got %v and %v, want one warning", table, err)
					return
				}
				runtime.Gosched()
			}
		})
	}
	runs.Wait()
	if kept.plan.Load() == nil {
		t.Error("no plan was kept")
	}
}
