// Command summaries measures what a standard tenant's summaries take to make and to store, step by step, with no cluster.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/filler"
	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
)

type options struct {
	Seed    uint64        `default:"1" help:"Decides the events."`
	Rate    float64       `default:"100000" help:"Events a second, in one shard."`
	Every   time.Duration `default:"10s" help:"The time in each block. It divides a minute."`
	Blocks  int           `default:"2" help:"How many blocks make a piece of a minute."`
	Minutes int           `default:"1" help:"How many to make, and then to merge into an hour."`
	Varied  bool          `help:"Use a tenant of the varied load, without its OTLP batches."`
	Profile string        `help:"Where to write a CPU profile."`
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run(context.Background()))
}

var start = time.Unix(500_000*3600, 0)

func spanOf(from time.Time, length time.Duration) sql.Range {
	return sql.Range{Min: from.UnixNano(), Max: from.Add(length).UnixNano() - 1}
}

func (o *options) tenant() *workload.Tenant {
	tenant := workload.History{Seed: o.Seed, Rate: o.Rate}.Tenant()
	if o.Varied {
		tenant.Vary()
	}
	return tenant
}

// blocks returns the one with each period's punctual events.
func (o *options) blocks() ([]*block.Block, error) {
	tenant := o.tenant()
	blocks := make([]*block.Block, time.Duration(o.Minutes)*time.Minute/o.Every)
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i := range blocks {
		g.Go(func() error {
			from, batches := start.Add(time.Duration(i)*o.Every), make([]workload.Batch, workload.Producers)
			for p := range batches {
				batches[p] = workload.Batch{
					Tenant: tenant, Seq: uint32(i*len(batches) + p + 1), Producer: p,
					Rows: int(o.Rate*o.Every.Seconds()) / len(batches), Start: from.UnixMilli(), End: from.Add(o.Every).UnixMilli(),
				}
			}
			lanes, err := filler.Compact(slices.DeleteFunc(batches, func(b workload.Batch) bool { return b.OTLP() }))
			if err == nil {
				blocks[i] = slices.MaxFunc(lanes, func(a, b *block.Block) int { return cmp.Compare(a.Rows, b.Rows) })
			}
			return err
		})
	}
	return blocks, g.Wait()
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It can't fail for this process.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A meter adds up the processor time of steps, and keeps the first error.
type meter struct {
	steps []string
	took  map[string]time.Duration
	err   error
}

func (m *meter) do(step string, work func() error) {
	if m.err != nil {
		return
	}
	if !slices.Contains(m.steps, step) {
		m.steps = append(m.steps, step)
	}
	began := cpuTime()
	m.err = work()
	m.took[step] += cpuTime() - began
}

func (m *meter) finish(step string, b *summary.Builder) (data []byte) {
	m.do(step, func() (err error) {
		data, _, err = b.Finish()
		return err
	})
	return data
}

func (m *meter) merge(ctx context.Context, step string, b *summary.Builder, sources [][]byte) []byte {
	for _, source := range sources {
		m.do(step+": reading", func() error {
			_, err := b.AddSummary(ctx, source)
			return err
		})
	}
	return m.finish(step+": writing", b)
}

func decodedOnce(b *block.Block) engine.Block {
	return replay.DecodeOnce(b.Header, b, func(int64) error { return nil })
}

func (o *options) run(ctx context.Context) error {
	blocks, err := o.blocks()
	if err != nil {
		return err
	}
	began := cpuTime()
	set, err := summary.Learn(ctx, decodedOnce(blocks[0]), false)
	if err != nil {
		return err
	}
	fmt.Printf("learned in %v, at a guessed %.0f ns a row\n", (cpuTime() - began).Round(time.Millisecond), set.Cost())
	runtime.GC()
	if o.Profile != "" {
		file, err := os.Create(o.Profile)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}

	m, perMinute := meter{took: map[string]time.Duration{}}, int64(o.Rate*60)
	var rows, stored float64
	var minutes [][]byte
	for some := range slices.Chunk(blocks, len(blocks)/o.Minutes) {
		times := spanOf(start.Add(time.Duration(len(minutes))*time.Minute), time.Minute)
		var pieces [][]byte
		for ofPiece := range slices.Chunk(some, o.Blocks) {
			builder := summary.NewBuilder(set, times, perMinute, false)
			for _, b := range ofPiece {
				rows, stored = rows+float64(b.Rows), stored+float64(b.Bytes)
				m.do("pieces: rows", func() error { return builder.AddBlock(ctx, decodedOnce(b), times) })
			}
			pieces = append(pieces, m.finish("pieces: writing", builder))
		}
		minute := m.merge(ctx, "minutes", summary.NewBuilder(set, times, perMinute, false), pieces)
		minutes = append(minutes, m.merge(ctx, "a fold of late rows", summary.NewBuilder(set, times, perMinute, false), [][]byte{minute}))
	}
	hour := m.merge(ctx, "hour", summary.NewBuilder(set, spanOf(start, time.Hour), 60*perMinute, false), minutes)
	if m.err != nil {
		return m.err
	}
	for _, step := range m.steps {
		fmt.Printf("%-30s %6.1f ns a row\n", step, float64(m.took[step])/rows)
	}
	fmt.Printf("%.0f rows take %.1f bytes each. A minute takes %.2f, and the hour so far %.2f\n", rows, stored/rows, float64(len(minutes[0])*o.Minutes)/rows, float64(len(hour))/rows)
	return cmp.Or(describe(minutes[0]), describeServed(o.tenant(), set))
}

func describe(data []byte) error {
	directory, err := summary.ReadDirectory(data)
	if err != nil {
		return err
	}
	for _, t := range directory.Tables {
		bytes := t.Keys.Length
		for _, s := range t.States {
			bytes += s.Length
		}
		fmt.Printf("%8d bytes %7d classes %5v  %v\n", bytes, t.Classes, time.Duration(t.Width), t.Spec)
	}
	return nil
}
