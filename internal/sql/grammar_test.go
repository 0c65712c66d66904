package sql_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestTheParserIsKeptFromTextsThatMultiply(t *testing.T) {
	isolate.Run(t, isolate.Limits{Memory: 1 << 30}, func(t *testing.T) {
		const columns = "(a,a,a,a,a,a,a,a,a,a) = "
		wide := "(a" + strings.Repeat(",a", 15_000) + ") = (1" + strings.Repeat(",1", 15_000) + ")"
		conditions := []string{"true; UPDATE t SET " + wide, "a = " + strings.Repeat("- ", 4000) + "1." + strings.Repeat("1", 900_000)}
		for _, opening := range []string{
			"UPDATE t SET ", "UPDATE t SET b = (1), ", "UPDATE t /**/ SET -- \n", "UPDATE set SET ", "UPDATE t set SET ", "UPDATE t SET update = set, ",
			"UPDATE ONLY (t) SET ", "INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET ", "MERGE INTO t USING u ON true WHEN MATCHED THEN UPDATE SET ",
		} {
			inner := "1"
			for range 8 {
				inner = "(WITH x AS (" + opening + columns + inner + ") SELECT 1)"
			}
			conditions = append(conditions, "a = "+inner)
		}
		for _, where := range conditions {
			errs := map[string]error{}
			_, errs["a query"] = parse.Query("SELECT 1 FROM d WHERE " + where)
			_, errs["EXPLAIN"] = parse.Query("EXPLAIN DELETE FROM d WHERE " + where)
			_, errs["a delete"] = planner.NewCondition(context.Background(), sql.CurrentDialect, where, nil)
			_, errs["COPY"] = parse.UtilityOf("COPY d FROM STDIN WHERE " + where)
			_, errs["a rule"] = inspect.UntilNow("SELECT 1 FROM d WHERE " + where)
			for door, err := range errs {
				if err == nil {
					t.Errorf("%s took %.80s", door, where)
				}
			}
		}
		if _, err := parse.Query("; UPDATE t SET " + wide); err == nil {
			t.Error("an UPDATE was taken")
		}
	})
}

func TestUpdateAndSetAreStillFieldNames(t *testing.T) {
	for _, text := range []string{
		"SELECT update, set FROM d WHERE update = 1 AND set IN (1, 2) AND (set) = 2;",
		"SELECT set, (a) FROM d; -- the end",
		"; (SELECT coalesce(update, set), (a) FROM d)",
	} {
		if _, err := parse.Query(text); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestPatternsAreBoundedInGroupsAndClasses(t *testing.T) {
	groups := strings.Repeat("(a*)", 4000)
	for _, expression := range []string{
		"substring(s FROM '" + groups + "')",
		"regexp_replace(s, '" + groups + "', '')",
		"regexp_match(s, '" + groups + "')",
		"s ~* '" + strings.Repeat(`[B-\x{1E943}]`, 100) + "'",
		"s ~* '" + strings.Repeat("[\\--\U0001E943]", 100) + "'",
		"regexp_count(s, '[" + strings.Repeat(`\pL`, 2000) + "]')",
	} {
		if _, err := planAt("SELECT "+expression+" FROM d", 0); err == nil || !strings.Contains(err.Error(), "too many") {
			t.Errorf("%.40s: %.200v", expression, err)
		}
	}
	if _, err := planner.NewCondition(context.Background(), sql.CurrentDialect, "s = substring('aaa' FROM '"+groups+"')", nil); err == nil {
		t.Error("a delete's constant was matched")
	}
	if _, err := planner.Condition(sql.DialectOriginal, "substring(s FROM '"+groups+"') = ''", nil); err != nil {
		t.Errorf("a stored delete is refused: %.200v", err)
	}
	mustBind(t, `SELECT regexp_match(s, '`+strings.Repeat(`(\S+) ([а-я\x{1F600}-\x{1F64F}\pL]*)`, 20)+`', 'i') FROM d`)

	for text, row := range map[string]event{
		"substring(s FROM '" + strings.Repeat("(a*)", 250) + "')": {"s": value.String(strings.Repeat("a", 80_000))},
		"s ~* p": {"s": value.String("a"), "p": value.String(strings.Repeat(`[B-\x{1E943}]`, 100))},
	} {
		plan := mustBind(t, "SELECT "+text+" FROM d")
		var w sql.Warnings
		sql.NewMeter(context.Background()).Eval(plan.Keys[0], rowOf(plan.Fields, row), &w)
		if w&sql.TooLarge == 0 {
			t.Errorf("%.40s was matched", text)
		}
	}
}

func TestBoundingByNowGoesThroughAStatementOnce(t *testing.T) {
	list := "SELECT 1 FROM d WHERE n IN (0" + strings.Repeat(", 1", 500) + ")"
	nested, names := list, "SELECT 1"
	for i := range 100 {
		nested = fmt.Sprintf("WITH a%d AS (%s) SELECT 1", i, nested)
		names += fmt.Sprintf(", %s%d", strings.Repeat("x", 2000), i)
	}
	allocated := func(text string) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if _, err := inspect.UntilNow(text); err != nil {
			t.Fatal(err)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if flat, deep := allocated(list), allocated(nested); deep > 6*flat {
		t.Errorf("a list takes %d bytes, and %d inside a hundred WITHs", flat, deep)
	}
	if bytes := allocated(names); bytes > 50*uint64(len(names)) {
		t.Errorf("%d bytes of long names take %d", len(names), bytes)
	}
}
