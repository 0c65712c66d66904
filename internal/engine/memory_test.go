package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

// The first charge that fails shows how much had been built by then.
func TestResultsAreChargedAsTheyAreBuilt(t *testing.T) {
	long := strings.Repeat("x", 200_000)
	rows := make([]block.Row, 300)
	for i := range rows {
		rows[i] = block.Row{Time: epoch, Fields: map[string]any{"n": i, "k": fmt.Sprint("k", i), "s": long}}
	}
	b := blockOf(t, rows...)
	const built = "rpad(k, 200000, 'x')"
	for _, text := range []string{
		"SELECT n FROM e ORDER BY " + built + " LIMIT 2000",
		"SELECT k, count(*) FROM e GROUP BY k ORDER BY " + built + " LIMIT 2000",
		"SELECT n, length(max(" + built + ")) FROM e GROUP BY n",
		"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY " + built + ") FROM e",
		"SELECT " + built + " FROM e GROUP BY k",
		"SELECT n FROM e ORDER BY s LIMIT 2000",
		"SELECT n, length(max(s)) FROM e GROUP BY n",
		"SELECT n, length(percentile_disc(0.5) WITHIN GROUP (ORDER BY s)) FROM e GROUP BY n",
		"SELECT s FROM e",
		"SELECT * FROM e",
	} {
		budget := &testBudget{limit: 2 << 20}
		if _, err := answer(t, text, budget, Shape{}, b); !errors.Is(err, errOverBudget) || budget.peak > 4*budget.limit {
			t.Errorf("%s: error %v with budget %+v", text, err, budget)
		}
	}
}

func TestRememberedArgumentsAreCharged(t *testing.T) {
	var counts []string
	for i := range 100 {
		counts = append(counts, fmt.Sprintf("count(x::text || '%0100d')", i))
	}
	_, err := answer(t, "SELECT "+strings.Join(counts, ", ")+" FROM e", &testBudget{limit: 2 << 20}, Shape{}, blockOf(t, numberedRows(1000)...))
	if !errors.Is(err, errOverBudget) {
		t.Errorf("over 10 MB of remembered values gave %v", err)
	}
}

func TestManyStarsOverManyFieldsAreRefused(t *testing.T) {
	var shape Shape
	for i := range 1000 {
		shape.Fields = append(shape.Fields, fmt.Sprint("f", i))
	}
	for stars, fits := range map[int]bool{2: true, 500: false} {
		_, err := answer(t, "SELECT *"+strings.Repeat(", *", stars-1)+" FROM e", nil, shape, blockOf(t, column(1)...))
		if (err == nil) != fits {
			t.Errorf("%d stars: %v", stars, err)
		}
	}
}
