package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestPatternsOverManyTextsAgreeWithEval(t *testing.T) {
	rng, matched := rand.New(rand.NewPCG(1, 2)), 0
	text := func(most int) (s string) {
		for range 1 + rng.IntN(most) {
			s += pick(rng, "a", "A", "sk", "SK", "ſk", "s\u212a", "i", "İ", "é", " ", "as", "........................")
		}
		return s
	}
	for range 10 {
		events := make([]block.Row, pick(rng, 5, 300, 2500))
		for i := range events {
			events[i] = block.Row{Time: int64(i), Fields: map[string]any{pick(rng, "s", "s", "s", "other"): text(8), "n": rng.Int64N(10)}}
		}
		b := blockOf(t, events...)
		for range 30 {
			form := pick(rng, "s LIKE '%%%s%%%s%%'", "s NOT ILIKE '%%%s%s%%'", "s ILIKE '%s_%s%%'", "s ~ '%s|%s'", "s ~* '%s.*%s'", "s !~* '(%s)?%s'", "search(s, 'a%s%sk*')")
			where := pick(rng, "", "n < 5 AND ", "n = 1 OR ") + fmt.Sprintf(form, text(2), text(2))
			plan := planOf(t, "SELECT count(*) FROM events WHERE "+where)
			c := &sql.Condition{Range: sql.AllTime, Fields: plan.Fields, Filter: plan.Filter}
			hidden, err := Hide(t.Context(), b, c)
			if err != nil {
				t.Fatal(err)
			}
			for row, event := range events {
				want := c.Filter.Eval(slotsOf(c.Fields, event), new(sql.Warnings)).Bool()
				if want != (hidden != nil && hidden.Has(row)) {
					t.Fatalf("%s is %t of %v", where, want, event)
				}
				matched += vector.OneIf(want)
			}
		}
	}
	if matched < 10_000 {
		t.Errorf("only %d events matched", matched)
	}
}

// BenchmarkText filters a decoded block of messages, of about 100 bytes each.
func BenchmarkText(b *testing.B) {
	l := &standardLoad{Tenant: workload.Tenants(1, 1e6)[2]}
	l.Vary()
	messages := l.blocks(b, 1, 100, 1000)[0]
	among := workload.Condition{Field: workload.User, Op: workload.In}
	for i := range 60 {
		among.Values = append(among.Values, workload.Code(i*i))
	}
	for _, test := range [][2]string{
		{"like", "body LIKE '%timeout%'"}, {"rare like", "body LIKE '%panicked%'"},
		{"ilike", "body ILIKE '%timeout%'"}, {"rare ilike", "body ILIKE '%panicked%'"},
		{"regexp", "body ~ '(timeout|lease) .*[0-9]{4} ms'"}, {"rare regexp", "body ~ '(execute|collect) error: .*Wrong'"},
		{"regexp without literals", `body ~ '\d{3}\D\d{3}'`},
		{"word", "search(body, 'timeout')"}, {"rare word", "search('panicked')"},
		{"in", among.SQL(l.Tenant)},
	} {
		b.Run(strings.ReplaceAll(test[0], " ", "-"), func(b *testing.B) {
			for b.Loop() {
				plan := planOf(b, fmt.Sprint("SELECT count(*) FROM events WHERE ", test[1]))
				if err := NewPartial(plan, nil).Scan(b.Context(), messages, sql.AllTime); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*messages.Header.Rows), "ns/row")
		})
	}
}
