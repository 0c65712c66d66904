package engine

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// A flowLoad is some tenants' fresh blocks, which are too many for the processor's caches, as on a node.
type flowLoad struct {
	*standardLoad
	all      []*sql.Plan
	fields   []string
	segments [][]Block
}

func newFlowLoads(b *testing.B, rules int) (loads []*flowLoad, rows int) {
	tenants := workload.Tenants(1, 1e6)
	for _, t := range []struct{ rank, seconds, segments int }{{0, 5, 2}, {3, 5, 6}, {10, 15, 5}, {25, 15, 8}, {60, 30, 8}} {
		l := &flowLoad{standardLoad: &standardLoad{Tenant: tenants[t.rank], rules: rules, dictionaries: map[string]*Dictionary{}}}
		batch := min(int(l.Rate)/workload.Producers, workload.MaxBatch)
		for range t.segments {
			blocks := l.blocks(b, int(l.Rate)*t.seconds/batch, 1, batch)
			l.segments, rows = append(l.segments, blocks), rows+batch*len(blocks)
		}
		l.all = l.plans(b)["all"]
		for _, plan := range l.all {
			l.fields = append(l.fields, plan.Fields...)
		}
		slices.Sort(l.fields)
		l.fields, loads = slices.Compact(l.fields), append(loads, l)
	}
	return loads, rows
}

// appended returns a segment's rows. The late ones go to a table of their own.
func (l *flowLoad) appended(b *testing.B, blocks []Block) *block.Table {
	lexiconOf := func(field string) *block.Lexicon {
		if d := l.dictionaries[field]; d != nil && d.Len() > 1<<11 {
			return &block.Lexicon{Numberer: d}
		}
		return nil
	}
	appenders := [...]block.Appender{{Expected: len(blocks) * blocks[0].Header.Rows, LexiconOf: lexiconOf}, {LexiconOf: lexiconOf}}
	var rows [len(appenders)][]uint32
	var times []int64
	for _, in := range blocks {
		c, _ := in.Columns.Column(block.TimeColumn)
		times, rows[0], rows[1] = c.AppendInts(times[:0]), rows[0][:0], rows[1][:0]
		for row, t := range times {
			late := vector.OneIf(uint64(t-epoch+int64(time.Second)) >= uint64(time.Duration(l.seq/workload.Producers+3)*time.Second))
			rows[late] = append(rows[late], uint32(row))
		}
		for i := range appenders {
			if err := appenders[i].Append([]block.Selection{{Header: in.Header, Columns: in.Columns, Rows: rows[i]}}, l.fields); err != nil {
				b.Fatal(err)
			}
		}
	}
	appenders[1].Finish()
	return appenders[0].Finish()
}

func (l *flowLoad) fold(b *testing.B, t *block.Table) {
	rows := Block{Header: t.Header, Columns: t}
	within := sql.Range{Min: t.MinTime, Max: t.MaxTime}
	cube, err := NewCube(b.Context(), l.all, rows, within, false)
	for _, plan := range l.all {
		p := l.share(plan).NewPartial(nil)
		if cube.Answers(plan) {
			_ = p.ScanCube(b.Context(), cube)
		} else {
			_ = p.Scan(b.Context(), rows, within)
		}
		if _, failure := p.Encode(); failure != nil || err != nil {
			b.Fatal(failure, err)
		}
		p.Release()
	}
}

// BenchmarkFlow appends fresh blocks to segments, and folds each into a pane for every repeating query.
func BenchmarkFlow(b *testing.B) {
	for _, rules := range []int{workload.Rules, 1000} {
		b.Run(fmt.Sprint(rules), func(b *testing.B) {
			loads, rows := newFlowLoads(b, rules)
			var appending, folding time.Duration
			var bytes int
			round := func() {
				for i := range 8 {
					for _, l := range loads {
						if i >= len(l.segments) {
							continue
						}
						began := cpuTime()
						t := l.appended(b, l.segments[i])
						appended := cpuTime()
						l.fold(b, inOneMinute(t))
						appending, folding, bytes = appending+appended-began, folding+cpuTime()-appended, bytes+t.Size()
					}
				}
			}
			round() // These decode the columns and fill the dictionaries.
			round()
			appending, folding, bytes = 0, 0, 0
			for b.Loop() {
				round()
			}
			b.ReportMetric(float64(appending)/float64(b.N*rows), "append-ns/row")
			b.ReportMetric(float64(folding)/float64(b.N*rows), "fold-ns/row")
			b.ReportMetric(float64(bytes)/float64(b.N*rows), "B/row")
		})
	}
}

// inOneMinute has a table's header say that its rows are in one bucket of a chart, as a segment's are.
func inOneMinute(t *block.Table) *block.Table {
	t.MinTime = t.MaxTime - t.MaxTime%int64(time.Minute)
	return t
}

// BenchmarkFirstTime runs queries that people type over merged blocks, whose columns are decoded already.
func BenchmarkFirstTime(b *testing.B) {
	l := &standardLoad{Tenant: workload.Tenants(1, 1e6)[2], dictionaries: map[string]*Dictionary{}}
	blocks, rng := l.blocks(b, 12, 60, 3000), l.Rand("first-time")
	var plans []*sql.Plan
	for range 100 {
		q := l.FirstTime(rng)
		statement, err := parse.Query(q.SQL())
		if err != nil {
			b.Fatal(err)
		}
		plan, _ := planner.Plan(statement, nil, epoch)
		plans = append(plans, plan)
	}
	round := func() {
		for _, plan := range plans {
			p := l.share(plan).NewPartial(nil)
			for _, rows := range blocks {
				_ = p.Scan(b.Context(), rows, sql.AllTime)
			}
			if _, err := p.Finish(b.Context(), Shape{}); err != nil {
				b.Fatal(err)
			}
			p.Release()
		}
	}
	round()
	began := cpuTime()
	for b.Loop() {
		round()
	}
	b.ReportMetric(float64(cpuTime()-began)/float64(b.N*len(plans)*len(blocks)*blocks[0].Header.Rows), "ns/row")
}

// cpuTime is the process's so far, which has the collector's too.
func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for other arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
