package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// The join has its own idea of equality, which must be that of the scan.
func TestSearchingTogetherFindsWhatSearchingInTurnDoes(t *testing.T) {
	values := []any{nil, true, false, 0, 7, -1, 1 << 53, 1<<53 + 1, 7.5, 1e300, float64(1 << 63), "7", "7.0", "t", "true", "", "u"}
	constants := []string{"NULL", "true", "0", "-0.0", "7", "7.0", "7.5", "1e300", "9007199254740992", "9007199254740993", "9223372036854775808",
		"'7'", "'7.0'", "'7.5'", "'7'::text", "'t'", "'FALSE'", "''", "'u'", "'-1'", "'2027-01-04T09:00:00Z'::timestamptz"}
	joins, long := 0, ""
	for i := range maxParsedList + 1 {
		long += fmt.Sprintf(", '%d'", 100+i)
	}
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		some := values[rng.IntN(len(values)):]
		rows := make([]block.Row, 1+rng.IntN(300))
		for i := range rows {
			rows[i] = block.Row{Time: int64(i) * 1e9, Fields: map[string]any{"n": i}}
			if v := pick(rng, some...); v != nil {
				rows[i].Fields["x"] = v
			}
			rows[i].Fields["id"] = fmt.Sprint("id", i)
		}
		b := blockOf(t, rows...)
		b.Hidden = RowSet(nil).With(len(rows), []uint32{0}[:rng.IntN(2)])
		var conditions []*sql.Condition
		for range rng.IntN(24) {
			x, y := pick(rng, constants...), pick(rng, constants[:len(constants)-1]...)
			text := pick(rng, "x = "+x, "x = "+x, y+" = x", "x IN ("+y+", "+pick(rng, constants[:len(constants)-1]...)+")", "nosuch = "+x,
				fmt.Sprintf("id = 'id%d'", rng.IntN(300)), fmt.Sprint("n % 50 = ", rng.IntN(50)), "x IN ("+y+long+")")
			text += pick(rng, "", "", "", " AND time < '1970-01-01T00:01:00Z'", " AND time > '1970-01-01T00:03:00Z'")
			c, err := planner.Condition(pick(rng, sql.DialectOriginal, sql.CurrentDialect), text, nil)
			if err == nil {
				conditions = append(conditions, c)
			}
		}
		var criteria []*Criterion
		for _, c := range conditions {
			criteria = append(criteria, NewCriterion(c))
		}
		joins += len(joinGroups(criteria, b.Header))
		matches, err := Search(t.Context(), b, criteria)
		if err != nil {
			t.Fatal(err)
		}
		for i, c := range conditions {
			before := b.Hidden
			b.Hidden, err = Hide(t.Context(), b, c)
			if err != nil {
				t.Fatal(err)
			}
			var want []uint32
			for row := range rows {
				if b.Hidden.Has(row) && !before.Has(row) {
					want = append(want, uint32(row))
				}
			}
			if !slices.Equal(matches[i], want) {
				t.Fatalf("seed %d: %s matches %v, want %v", seed, c.Filter, matches[i], want)
			}
		}
	}
	if joins < 50 {
		t.Errorf("only %d runs had a join", joins)
	}
}
