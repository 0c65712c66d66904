package engine

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"

	parser "github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

var byKind = flag.Bool("by-kind", false, "whether BenchmarkStandard also times each kind of query apart")

// standardLoad is one tenant of the standard load.
type standardLoad struct {
	*workload.Tenant
	rules        int // or zero for the standard number
	seq          uint32
	dictionaries map[string]*Dictionary
}

// fresh makes the next batch. Each producer sends one a second.
func (l *standardLoad) fresh(b *testing.B, rows int) *block.Block {
	l.seq++
	start := epoch/1e6 + 1000*int64(l.seq/workload.Producers)
	producer := int(l.seq % workload.Producers)
	if (&workload.Batch{Tenant: l.Tenant, Producer: producer}).OTLP() {
		producer &^= 1 // The odd ones speak OTLP.
	}
	body, _ := new(workload.Encoder).Encode(nil, &workload.Batch{
		Tenant: l.Tenant, Seq: l.seq, Producer: producer, Rows: rows, Start: start, End: start + 1000,
	})
	var builder block.Builder
	text, err := zstd.DecodeTo(nil, body)
	if err == nil {
		err = parser.Parse(&builder, parser.Body{Data: text})
	}
	if err != nil {
		b.Fatal(err)
	}
	data, _ := builder.Encode(block.Fast)
	made, _ := block.Open(data)
	return made
}

func (l *standardLoad) blocks(b *testing.B, n, batches, rows int) (all []Block) {
	for range n {
		made, inputs := l.fresh(b, rows), []block.MergeInput(nil)
		if batches > 1 {
			for inputs = append(inputs, block.MergeInput{Block: made}); len(inputs) < batches; {
				inputs = append(inputs, block.MergeInput{Block: l.fresh(b, rows)})
			}
			m, _ := block.NewMerge(inputs)
			merged, err := m.Write(nil, block.MaxRows, block.Fast)
			if err != nil {
				b.Fatal(err)
			}
			made = merged[0]
		}
		all = append(all, Block{Header: made.Header, Columns: &decoded{Block: made, columns: make([]*block.Column, made.NumColumns())}})
	}
	return all
}

// plans returns the repeating queries, by kind. Their windows end just after the latest batch.
func (l *standardLoad) plans(b *testing.B) map[string][]*sql.Plan {
	now := time.Unix(0, epoch).Add(time.Duration(l.seq/workload.Producers+1) * time.Second)
	plans := map[string][]*sql.Plan{}
	add := func(q workload.Query) {
		statement, err := parse.Query(q.SQL())
		if err != nil {
			b.Fatal(err)
		}
		plan, _ := planner.Plan(statement, nil, now.UnixNano())
		plan = Counted(plan)
		plans["all"] = append(plans["all"], plan)
		if *byKind {
			plans[q.Kind] = append(plans[q.Kind], plan)
		}
	}
	for _, a := range l.SomeAlerts(cmp.Or(l.rules, workload.Rules)) {
		add(a.Query)
	}
	for _, d := range l.Dashboards() {
		for _, p := range d.Panels {
			if q := p.At(now); p.Range == 0 {
				add(q.Approximate())
			} else {
				add(q)
			}
		}
	}
	return plans
}

func (l *standardLoad) share(plan *sql.Plan) *Shared {
	return Share(plan, func(field string) *Dictionary {
		if l.dictionaries[field] == nil {
			l.dictionaries[field] = NewDictionary(math.MaxInt32)
		}
		return l.dictionaries[field]
	})
}

// BenchmarkStandard runs a tenant's repeating queries over its decoded blocks, in the
// ways that a node does. Its figures are for one query and one block.
func BenchmarkStandard(b *testing.B) {
	for _, size := range []struct{ blocks, batches, rows int }{{200, 1, 130}, {100, 1, 1000}, {40, 1, 5000}, {30, 20, 150}, {4, 100, 1000}} {
		b.Run(fmt.Sprintf("%dx%d", size.batches, size.rows), func(b *testing.B) {
			l := &standardLoad{Tenant: workload.Tenants(1, 1e6)[2], dictionaries: map[string]*Dictionary{}}
			blocks := l.blocks(b, size.blocks, size.batches, size.rows)
			for kind, plans := range l.plans(b) {
				l.measure(b, strings.ReplaceAll(kind, " ", "-"), plans, blocks)
			}
		})
	}
}

func (l *standardLoad) measure(b *testing.B, kind string, plans []*sql.Plan, blocks []Block) {
	cache := make([]Encoded, len(plans)*len(blocks))
	way := func(name string, do func(s *Shared, cache []Encoded)) {
		all := func() {
			for i, plan := range plans {
				do(l.share(plan), cache[i*len(blocks):][:len(blocks)])
			}
		}
		all() // This decodes the columns and fills the dictionaries.
		b.Run(name+"/"+kind, func(b *testing.B) {
			for b.Loop() {
				all()
			}
			each := float64(b.Elapsed()) / float64(b.N*len(cache))
			b.ReportMetric(each/1000, "µs/block")
			b.ReportMetric(each/float64(blocks[0].Header.Rows), "ns/row")
		})
	}
	way("scan", func(s *Shared, _ []Encoded) {
		p := s.NewPartial(nil)
		for _, block := range blocks {
			_ = p.Scan(b.Context(), block, s.plan.Range)
		}
		p.Release()
	})
	way("fill", func(s *Shared, cache []Encoded) {
		for i, block := range blocks {
			p := l.share(s.plan).NewPartial(nil)
			_ = p.Scan(b.Context(), block, sql.AllTime)
			cache[i], _ = p.Encode()
			p.Release()
		}
	})
	way("bundle", func(s *Shared, cache []Encoded) {
		p := s.NewPartial(nil)
		for _, f := range cache {
			_ = p.MergeEncoded(f)
		}
		if _, err := p.Encode(); err != nil {
			b.Fatal(err)
		}
		p.Release()
	})
}

// BenchmarkSubtract takes one user's rows out of the repeating queries' results over a
// million rows. It reports for what share of the results that lose rows it cannot tell.
func BenchmarkSubtract(b *testing.B) {
	l := &standardLoad{Tenant: workload.Tenants(1, 1e6)[2], dictionaries: map[string]*Dictionary{}}
	whole, rng := l.blocks(b, 1, 200, 5000)[0], l.Rand("erasures")
	var deletes []*sql.Condition
	var hidden []RowSet
	for range 20 {
		by, _ := planner.Condition(sql.CurrentDialect, workload.Erasure(rng).SQL(nil), nil)
		rows, _ := Hide(b.Context(), whole, by)
		deletes, hidden = append(deletes, by), append(hidden, rows)
	}
	for kind, plans := range l.plans(b) {
		var cuts []func() bool
		for _, plan := range plans {
			s := l.share(plan)
			scan := func(only RowSet) *Partial {
				p, some := s.NewPartial(nil), whole
				if only != nil {
					some = showing(whole, only)
				}
				_ = p.Scan(b.Context(), some, sql.AllTime)
				return p
			}
			f, _ := scan(nil).Encode()
			for i, rows := range hidden {
				if gone := scan(rows); rows != nil && !gone.Empty() {
					cuts = append(cuts, func() bool { _, ok := s.Subtract(f, gone, deletes[i:i+1], sql.AllTime); return ok })
				}
			}
		}
		b.Run(kind, func(b *testing.B) {
			untold := 0
			for b.Loop() {
				for _, cut := range cuts {
					untold += vector.OneIf(!cut())
				}
			}
			b.ReportMetric(float64(b.Elapsed())/1000/float64(b.N*len(cuts)), "µs/result")
			b.ReportMetric(100*float64(len(cuts))/float64(len(plans)*len(hidden)), "%touched")
			b.ReportMetric(100*float64(untold)/float64(b.N*len(cuts)), "%untold")
		})
	}
}
