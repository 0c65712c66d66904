package oracle

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
)

var (
	epoch  = time.UnixMilli(1_799_000_000_000)
	tenant = workload.Tenants(5, workload.GroupRate)[3]
)

func second(n int) time.Time { return epoch.Add(time.Duration(n) * time.Second) }

// history has batch i acknowledged at second i, in shard i%2 at position 10*(i+1),
// and the commonest user deleted at position 45.
func history() *Ledger {
	l := &Ledger{Name: "test", Retention: time.Hour}
	for i := range 8 {
		at := second(i).UnixMilli()
		l.AddWrite(Write{
			Batch: workload.Batch{Tenant: tenant, Seq: uint32(i), Producer: i, Rows: 500, Start: at - 1000, End: at},
			Sent:  second(i), Acked: second(i), Outcome: Saved,
			Receipt: Receipt{Shard: Shard(i % 2), Position: Position(10 * (i + 1))},
		})
	}
	l.AddDelete(Delete{
		Where: workload.Condition{Field: workload.User, Op: workload.Equal, Value: 1},
		Sent:  second(3), Acked: second(4), Outcome: Saved, Positions: map[Shard]Position{0: 45, 1: 45},
	})
	return l
}

func read(q workload.Query, sent int) *Read {
	return &Read{Query: q, Sent: second(sent), Returned: second(sent + 1), Answer: Answer{
		Now:       second(sent),
		Positions: map[Shard]Position{0: 70, 1: 80},
		Expired:   map[Shard]Expiry{0: {60, epoch.Add(-2 * time.Hour)}, 1: {65, epoch.Add(-2 * time.Hour)}},
	}}
}

// answerFrom fills in the rows that a system holding l would give.
func answerFrom(t *testing.T, l *Ledger, r *Read) {
	rows, err := l.expect(context.Background(), r)
	if err != nil {
		t.Fatal(err)
	}
	r.Answer.Rows = json.RawMessage(strings.ReplaceAll(fmt.Sprint(rows), " ", ","))
}

func TestSumsMatchArbitraryPrecision(t *testing.T) {
	l := history()
	count, sum := 0, new(big.Rat)
	for i := range l.writes {
		w := l.write(i)
		for row := range w.Batch.Rows {
			var e workload.Event
			w.Batch.Event(row, &e)
			deleted := i < 4 && e.Get(workload.User) == 1
			expired := i < 6 && int64(e.Get(workload.Time)) < epoch.Add(-2*time.Hour).UnixMilli()
			if !deleted && !expired {
				var v float64
				if err := json.Unmarshal([]byte(workload.Duration.JSON(e.Get(workload.Duration))), &v); err != nil {
					t.Fatal(err)
				}
				count++
				sum.Add(sum, new(big.Rat).SetFloat64(v))
			}
		}
	}
	want, _ := sum.Float64()
	r := read(workload.Query{Aggregates: []workload.Aggregate{{Func: workload.Count}, {Func: workload.Sum, Field: workload.Duration}}}, 10)
	r.Answer.Rows = fmt.Appendf(nil, "[[%d, %v]]", count, want)
	if err := l.CheckRows(t.Context(), r); err != nil {
		t.Error(err)
	}
	r.Answer.Rows = fmt.Appendf(nil, "[[%d, %v]]", count, want*(1+0x1p-52))
	if l.CheckRows(t.Context(), r) == nil {
		t.Error("a sum that is off in the last place passed")
	}
}

func TestFaultySystemsAreCaught(t *testing.T) {
	faults := map[string]func(*Ledger, *Read){
		"a lost batch":               func(l *Ledger, _ *Read) { l.writes = l.writes[1:] },
		"a doubled batch":            func(l *Ledger, _ *Read) { l.writes = append(l.writes, l.writes[7]) },
		"a lost event":               func(l *Ledger, _ *Read) { l.writes[7].rows-- },
		"other events":               func(l *Ledger, _ *Read) { l.writes[7].seq += 100 },
		"deleted events return":      func(l *Ledger, _ *Read) { l.deletes = nil },
		"a delete hits later events": func(l *Ledger, _ *Read) { l.deletes[0].Positions[1] = 65 },
		"expired events return":      func(_ *Ledger, r *Read) { r.Answer.Expired = nil },
		"rows lag their position":    func(_ *Ledger, r *Read) { r.Answer.Positions[1] = 79 },
	}
	for name, fault := range faults {
		system, served := history(), read(workload.Total(), 10)
		fault(system, served)
		answerFrom(t, system, served)
		r := read(workload.Total(), 10)
		r.Answer.Rows = served.Answer.Rows
		if history().CheckRows(t.Context(), r) == nil {
			t.Errorf("%s: not caught", name)
		}
	}
}

func TestAWrongResultOfEveryKindIsCaught(t *testing.T) {
	l := history()
	for _, q := range tenant.Audit() {
		r := read(q, 10)
		answerFrom(t, l, r)
		if err := l.CheckRows(t.Context(), r); err != nil {
			t.Fatal(err)
		}
		factor := 1 + 1e-12
		if q.Aggregates[0].Approx {
			factor = 1.2
		}
		right := r.Answer.Rows
		for name, spoil := range map[string]func([][]any) [][]any{
			"wrong number": func(rows [][]any) [][]any { rows[0][1] = rows[0][1].(float64) * factor; return rows },
			"wrong key":    func(rows [][]any) [][]any { rows[0][0] = "other"; return rows },
			"missing row":  func(rows [][]any) [][]any { return rows[:len(rows)-1] },
			"wrong order":  func(rows [][]any) [][]any { slices.Reverse(rows); return rows },
		} {
			var rows [][]any
			if err := json.Unmarshal(right, &rows); err != nil {
				t.Fatal(err)
			}
			r.Answer.Rows, _ = json.Marshal(spoil(rows))
			if l.CheckRows(t.Context(), r) == nil {
				t.Errorf("%s in a %s query: not caught", name, q.Kind)
			}
		}
	}
}

func TestAnUnknownOutcomeLeavesAnswersUndecided(t *testing.T) {
	l := history()
	l.writes[7].outcome = Unknown
	if err := l.CheckRows(t.Context(), read(workload.Total(), 10)); !errors.Is(err, ErrUndecided) {
		t.Errorf("got %v", err)
	}
}

func TestPositions(t *testing.T) {
	for want, spoil := range map[string]func(first, second *Answer){
		"":                      func(_, b *Answer) { delete(b.Positions, 1); b.Partial, b.Missing = true, []Shard{1} },
		"stale":                 func(a, _ *Answer) { a.Positions[1] = 79 },
		"went back":             func(a, _ *Answer) { a.Positions[1] = 90 },
		"left out":              func(_, b *Answer) { delete(b.Positions, 1) },
		"both read and missing": func(_, b *Answer) { b.Partial, b.Missing = true, []Shard{1} },
		"expiry fell":           func(_, b *Answer) { delete(b.Expired, 0) },
		"keeps":                 func(_, b *Answer) { b.Expired[0] = Expiry{66, epoch.Add(-30 * time.Minute)} },
	} {
		l, a, b := history(), read(workload.Total(), 10), read(workload.Total(), 20)
		spoil(&a.Answer, &b.Answer)
		l.AddRead(a)
		l.AddRead(b)
		err := errors.Join(CheckPositions(l)...)
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func BenchmarkExpect(b *testing.B) {
	l := history()
	for _, q := range append(tenant.Audit(), workload.Total()) {
		b.Run(q.Kind, func(b *testing.B) {
			for b.Loop() {
				if _, err := l.expect(b.Context(), read(q, 10)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(l.writes)*l.write(0).Batch.Rows), "ns/event")
		})
	}
}
