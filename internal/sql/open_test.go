package sql_test

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// In PostgreSQL each condition is true of its values, which are those of its fields in turn, unless the event is kept.
func TestOpenDifferences(t *testing.T) {
	for name, c := range map[string]struct {
		where  string
		values []string
		kept   bool
	}{
		// Only an event that is saved after the delete's rehearsal meets the condition with such a value.
		"RG6":          {"written::date = '2027-01-04'", []string{"2027/01/04"}, false},
		"RG6 in doubt": {`word !~ '^\w+$'`, []string{"é"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			bug, _, _ := strings.Cut(name, " ")
			condition, err := planner.Condition(sql.CurrentDialect, c.where, nil)
			if err != nil {
				t.Fatal(err)
			}
			isolate.ExpectFailure(t, bug, isolate.Limits{}, func(t *testing.T) {
				if condition.Filter.Eval(sql.Map(c.values, value.String), new(sql.Warnings)).Bool() == c.kept {
					t.Errorf("%s is %t of %q", c.where, c.kept, c.values)
				}
			})
		})
	}
}

func TestMaxOfMixedTextIsNotBelowAnyOfIt(t *testing.T) {
	clock, other := value.String("2026-03-21 06:00:00"), value.String("2026-03-21 07 h")
	sorted, compared := sql.ByContent.Order(clock, other), sql.ContentOrder.Eval(clock, other, value.Null).Int()
	isolate.ExpectFailure(t, "BRK2", isolate.Limits{}, func(t *testing.T) {
		if int64(sorted) != compared {
			t.Errorf("they sort as %d, and compare as %d", sorted, compared)
		}
	})
}

// A driver that is told of a numeric sends every binary digit of a float, and to_timestamp makes nanoseconds of them.
func TestSecondsAreADoubleWhereverTheyAreFirstMet(t *testing.T) {
	parsed, err := parse.Query("SELECT count(*) FROM d WHERE seconds >= $1 AND time >= to_timestamp($1)")
	if err != nil {
		t.Fatal(err)
	}
	isolate.ExpectFailure(t, "PRQ2", isolate.Limits{}, func(t *testing.T) {
		if p := bind.InferParams(parsed, func(string) value.Type { return value.TypeNumber })[0]; !p.Double {
			t.Errorf("the parameter is %+v", p)
		}
	})
}
