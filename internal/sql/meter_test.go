package sql_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// countdown is a context that ends at its nth pause.
type countdown struct {
	context.Context
	pauses int
}

func (c *countdown) Pause() error {
	c.pauses--
	if c.pauses <= 0 {
		return context.Canceled
	}
	return nil
}

func nested(call, inner, rest string, depth int) string {
	return strings.Repeat(call+"(", depth) + inner + strings.Repeat(rest+")", depth)
}

func filterOf(t *testing.T, where string) *sql.Expr {
	t.Helper()
	statement, err := parse.Query("SELECT count(*) FROM d WHERE " + where)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := planner.Plan(statement, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	return plan.Filter
}

func TestOneRowCanBeCancelled(t *testing.T) {
	long := value.String(strings.Repeat("ab", 1<<19))
	for _, where := range []string{
		nested("translate", "s", ", 'ab', 'ba'", 200) + " = 'x'",
		"s ~ '(a|b)*c(a|b){5}'",
		"s ~ '(a|b)*[cd](a|b){900}'",
		"s IN ('a', 'b')" + strings.Repeat(" OR s < 'a'", 50),
	} {
		filter := filterOf(t, where)
		row := []value.Value{long, long}
		var plain, metered, cancelled sql.Warnings
		whole := sql.NewMeter(context.Background())
		if !strings.HasPrefix(where, "translate") { // which takes seconds
			want := filter.Eval(row, &plain)
			if got := whole.Eval(filter, row, &metered); got != want || metered != plain || whole.Err() != nil {
				t.Errorf("%.40s is %v under a meter, and otherwise %v", where, got, want)
			}
		}
		ctx := &countdown{context.Background(), 5}
		m := sql.NewMeter(ctx)
		m.Eval(filter, row, &cancelled)
		if !errors.Is(m.Err(), context.Canceled) || ctx.pauses != 0 || cancelled&sql.TooLarge == 0 {
			t.Errorf("%.40s ended with %v and the warnings %x, at %d pauses to go", where, m.Err(), cancelled, ctx.pauses)
		}
	}
}

func TestOneRowCannotPileUpStrings(t *testing.T) {
	filter := filterOf(t, strings.Repeat("replace(upper(s), 'x', ", 100)+"'y'"+strings.Repeat(")", 100)+" = ''")
	long := value.String(strings.Repeat("a", 1<<20))
	var w sql.Warnings
	sql.NewMeter(context.Background()).Eval(filter, []value.Value{long, long}, &w)
	if w&sql.TooLarge == 0 {
		t.Error("a hundred copies were held at once")
	}
}

func TestPlanningIsCharged(t *testing.T) {
	costly := "length(" + nested("reverse", "repeat('ab', 500000)", "", 200) + ") = n"
	statement, err := parse.Query("SELECT count(*) FROM d WHERE " + costly)
	if err != nil {
		t.Fatal(err)
	}
	free := func(int64) error { return nil }
	if _, err := planner.Plan(statement, sql.NewPlanningMeter(&countdown{context.Background(), 3}, free), 0); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled planning: %v", err)
	}
	full := errors.New("no memory")
	if _, err := planner.Plan(statement, sql.NewPlanningMeter(context.Background(), func(int64) error { return full }), 0); err != full {
		t.Errorf("planning without memory: %v", err)
	}
	if _, err := planner.NewCondition(context.Background(), sql.CurrentDialect, costly, nil); err == nil {
		t.Error("a delete with costly constants was accepted")
	}
	for _, ordinary := range []string{
		"id IN (1" + strings.Repeat(",1", 8000) + ")",
		"s ~ '" + strings.Repeat(`user\d+@example\.com|`, 700) + "x'",
		"s ~ '[a-f0-9]{1000}'",
	} {
		if _, err := planner.NewCondition(context.Background(), sql.CurrentDialect, ordinary, nil); err != nil {
			t.Errorf("%.30s: %v", ordinary, err)
		}
	}
}

func TestOnlyPatternsThatReadAheadHaveFewMatches(t *testing.T) {
	long := value.String(strings.Repeat("ab ", 1<<14))
	for pattern, refused := range map[string]bool{`\s+`: false, `(a)(b*)`: false, `a|b{1,3}`: false, `a(?:.*c)?`: true, `a.*c|a`: true, `a(.*c)*`: true} {
		var w sql.Warnings
		filterOf(t, "regexp_count(s, '"+pattern+"') > 0").Eval([]value.Value{long, long}, &w)
		if (w&sql.TooLarge != 0) != refused {
			t.Errorf("%s raises %x", pattern, w)
		}
	}
}
