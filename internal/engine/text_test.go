package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/sql"
)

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
