package engine

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var largeBlocks = flag.Int("large-blocks", 4, "how many blocks of a million rows the benchmarks scan")
var benchNodes = flag.Int("nodes", 3, "how many nodes BenchmarkNodes has")
var useDictionaries = flag.Bool("dictionaries", true, "whether the benchmarks share dictionaries between queries")

// benchQueries are the eight of bench/peers and some other common shapes.
var benchQueries = []struct{ name, text string }{
	{"Q1", "SELECT count(*) FROM e WHERE status >= 500"},
	{"Q2", "SELECT date_trunc('minute', time) m, service, count(*), avg(duration_ms) FROM e GROUP BY m, service"},
	{"Q3", "SELECT endpoint, sum(bytes) b FROM e WHERE region = 'region-1' GROUP BY endpoint ORDER BY b DESC LIMIT 10"},
	{"Q4", "SELECT service, percentile_disc(0.99) WITHIN GROUP (ORDER BY duration_ms) FROM e GROUP BY service"},
	{"Q4r", "SELECT date_trunc('hour', time), region, percentile_disc(0.95) WITHIN GROUP (ORDER BY duration_ms) FROM e GROUP BY 1, 2"},
	{"Q4a", "SELECT service, approx_percentile(duration_ms, 0.99) FROM e GROUP BY service"},
	{"Q5", "SELECT region, count(DISTINCT user_id) FROM e GROUP BY region"},
	{"Q5m", "SELECT date_trunc('minute', time), service, count(DISTINCT user_id) FROM e GROUP BY 1, 2"},
	{"Q5r", "SELECT date_bin('5 minutes', time, '1970-01-01'), region, count(DISTINCT user_id) FROM e GROUP BY 1, 2"},
	{"Q5a", "SELECT region, approx_count_distinct(user_id) FROM e GROUP BY region"},
	{"Q6", "SELECT user_id, count(*) c FROM e GROUP BY user_id ORDER BY c DESC LIMIT 10"},
	{"Q6s", "SELECT user_id, sum(bytes) b FROM e GROUP BY user_id ORDER BY b DESC, 1 LIMIT 10"},
	{"Q7", "SELECT count(*) FROM e WHERE trace_id = 'b43df51b4b8850e5'"},
	{"Q8", "SELECT count(*) FROM e WHERE service = 'service-03' AND level = 'error'"},
	{"ratio", "SELECT count(*) FILTER (WHERE status >= 500) / count(*), max(duration_ms) FROM e WHERE service = 'service-01'"},
	{"sparse", "SELECT region, sum(retries) FROM e WHERE retries > 1 GROUP BY region"},
	{"case", "SELECT service, sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END) FROM e WHERE endpoint LIKE '%1%' GROUP BY 1"},
	{"arithmetic", "SELECT avg(duration_ms / 1000), sum(bytes / duration_ms) FROM e"},
	{"intMean", "SELECT endpoint, region, avg(bytes), count(*) FILTER (WHERE status >= 500) / count(*) FROM e GROUP BY 1, 2"},
	{"numSum", "SELECT service, sum(bytes / 3.0) FROM e GROUP BY service"},
	{"numProduct", "SELECT service, sum(bytes * 0.001) FROM e GROUP BY service"},
	{"numWholes", "SELECT service, sum(bytes / 1024) FROM e GROUP BY service"},
	{"numMax", "SELECT service, max(bytes / 3.0), max(duration_ms / 1000) FROM e GROUP BY service"},
	{"numRank", "SELECT service, percentile_disc(0.99) WITHIN GROUP (ORDER BY bytes / 1000.0) FROM e GROUP BY service"},
	{"numMixedRank", "SELECT service, percentile_disc(0.99) WITHIN GROUP (ORDER BY duration_ms / 1000) FROM e GROUP BY service"},
	{"numCont", "SELECT service, percentile_cont(0.99) WITHIN GROUP (ORDER BY bytes / 1000.0) FROM e GROUP BY service"},
	{"numFilter", "SELECT count(*) FROM e WHERE bytes * 100.0 / status > 700.3"},
	{"numKey", "SELECT floor(duration_ms / 10) * 10, count(*) FROM e GROUP BY 1"},
	{"numLog", "SELECT floor(log(2, bytes)), count(*) FROM e GROUP BY 1"},
	{"stddev", "SELECT service, stddev(duration_ms) FROM e GROUP BY service"},
	{"corr", "SELECT service, corr(duration_ms, bytes) FROM e GROUP BY service"},
	{"last", "SELECT service, last(duration_ms, time) FROM e GROUP BY service"},
	{"list", "SELECT service, string_agg(DISTINCT region, ',') FROM e GROUP BY service"},
	{"zone", "SELECT date_trunc('day', time, 'Europe/Berlin'), count(*) FROM e GROUP BY 1"},
	{"search", "SELECT count(*) FROM e WHERE search('warn')"},
	{"latest", "SELECT * FROM e ORDER BY time DESC LIMIT 100"},
	{"slowest", "SELECT * FROM e ORDER BY duration_ms DESC LIMIT 100"},
}

// narrowBlocks makes blocks of web requests, at 5,500 a second.
func narrowBlocks(b *testing.B, blocks, rows int, sorted bool) []Block {
	rng := rand.New(rand.NewPCG(1, 1))
	services, endpoints, users := rand.NewZipf(rng, 1.2, 1, 49), rand.NewZipf(rng, 1.1, 1, 499), rand.NewZipf(rng, 1.05, 1, 999_999)
	var all []Block
	var builder block.Builder
	var text []byte
	field := func(name string) *block.Field {
		f, _ := builder.Field([]byte(name))
		return f
	}
	for n := range blocks {
		builder.Reset()
		for row := range uint32(rows) {
			addText := func(name, format string, v any) {
				text = fmt.Appendf(text[:0], format, v)
				field(name).AddText(row, text)
			}
			status, level := int64(200), "info"
			if p := rng.Float64(); p < 0.015 {
				status, level = 500+rng.Int64N(4), "error"
			} else if p < 0.055 {
				status, level = 404, "warn"
			}
			addText("service", "service-%02d", services.Uint64())
			addText("region", "region-%d", rng.IntN(8))
			addText("endpoint", "/api/v1/resource-%03d", endpoints.Uint64())
			addText("user_id", "user-%d", users.Uint64())
			addText("trace_id", "%016x", rng.Uint64())
			addText("level", "%s", level)
			field("status").AddInt(row, status)
			field("bytes").AddInt(row, int64(math.Exp(7+rng.NormFloat64())))
			field("duration_ms").AddDecimal(row, int64(1000*math.Exp(3+rng.NormFloat64())), 3)
			if rng.IntN(3) == 0 {
				field("retries").AddInt(row, rng.Int64N(4))
			}
			millis := int64(n*rows+int(row)) * 10 / 55
			if !sorted {
				millis += rng.Int64N(500) - int64(vector.OneIf(rng.IntN(50) == 0))*rng.Int64N(600_000)
			}
			builder.EndRow(epoch + millis*value.Second/1000)
		}
		data, err := builder.Encode(block.Fast)
		if err != nil {
			b.Fatal(err)
		}
		all = append(all, openBlock(b, data))
	}
	slices.Reverse(all)
	return all
}

// benchmark runs each query to its answer in five ways: straight through, as four workers
// would, as two nodes would, while filling a cache with each block's encoded partial, and from that cache.
func benchmark(b *testing.B, makeBlocks func(*testing.B) []Block) {
	blocks := sync.OnceValue(func() []Block { return makeBlocks(b) })
	ctx := context.Background()
	dictionaries := map[string]*Dictionary{}
	for _, q := range benchQueries {
		plan := Share(planOf(b, q.text), func(field string) *Dictionary {
			if dictionaries[field] == nil && *useDictionaries {
				dictionaries[field] = NewDictionary(1 << 30)
			}
			return dictionaries[field]
		})
		var cache []Encoded
		fill := func(total *Partial) {
			scratch := plan.NewPartial(nil)
			cache = cache[:0]
			for _, block := range blocks() {
				scratch.Reset()
				_ = scratch.Scan(ctx, block, sql.AllTime)
				f, err := scratch.Encode()
				if err != nil {
					b.Fatal(err)
				}
				cache = append(cache, f)
				_ = total.MergeEncoded(f)
			}
		}
		measure(b, q.name+"/scan", plan, blocks, nil, func(total *Partial) {
			for _, block := range blocks() {
				_ = total.Scan(ctx, block, sql.AllTime)
			}
		})
		measure(b, q.name+"/workers", plan, blocks, nil, func(total *Partial) {
			for share := range slices.Chunk(blocks(), (len(blocks())+3)/4) {
				worker := plan.NewPartial(nil)
				for _, block := range share {
					_ = worker.Scan(ctx, block, sql.AllTime)
				}
				_ = total.Merge(worker)
				worker.Release()
			}
		})
		measure(b, q.name+"/sent", plan, blocks, nil, func(total *Partial) {
			remote := plan.NewPartial(nil)
			for i, block := range blocks() {
				_ = [...]*Partial{total, remote}[i%2].Scan(ctx, block, sql.AllTime)
			}
			data, _ := remote.Append(nil, Ask{})
			_ = total.MergeBytes(data)
			remote.Release()
		})
		measure(b, q.name+"/fill", plan, blocks, nil, fill)
		measure(b, q.name+"/cached", plan, blocks, &cache, func(total *Partial) {
			if cache == nil {
				fill(plan.NewPartial(nil))
			}
			for _, f := range cache {
				_ = total.MergeEncoded(f)
			}
		})
	}
}

func measure(b *testing.B, name string, plan *Shared, blocks func() []Block, cache *[]Encoded, accumulate func(*Partial)) {
	b.Run(name, func(b *testing.B) {
		once := func() {
			total := plan.NewPartial(nil)
			accumulate(total)
			if _, err := total.Finish(context.Background(), Shape{}); err != nil {
				b.Fatal(err)
			}
			total.Release()
		}
		once() // This decodes the columns and fills the dictionaries.
		for b.Loop() {
			once()
		}
		perBlock := float64(b.Elapsed()) / float64(b.N*len(blocks()))
		b.ReportMetric(perBlock/1000, "µs/block")
		b.ReportMetric(perBlock/float64(blocks()[0].Header.Rows), "ns/row")
		if cache != nil {
			b.ReportMetric(float64((*cache)[0].Size()), "B/encoded")
		}
	})
}

func BenchmarkTinyBlocks(b *testing.B) {
	benchmark(b, func(b *testing.B) []Block { return narrowBlocks(b, 200, 130, false) })
}

func BenchmarkSmallBlocks(b *testing.B) {
	benchmark(b, func(b *testing.B) []Block { return narrowBlocks(b, 200, 5000, false) })
}

func BenchmarkLargeBlocks(b *testing.B) {
	benchmark(b, func(b *testing.B) []Block { return narrowBlocks(b, *largeBlocks, 1_000_000, true) })
}

// BenchmarkNodes answers from the cached results of some nodes, each with its own
// dictionaries and two workers. All send theirs to the first. "wait" is what the
// slowest of those takes, and then the first.
func BenchmarkNodes(b *testing.B) {
	nodes := *benchNodes
	blocks := sync.OnceValue(func() []Block { return narrowBlocks(b, 4**largeBlocks, 250_000, true) })
	for _, q := range benchQueries {
		b.Run(q.name, func(b *testing.B) {
			plans, caches := make([]*Shared, nodes), make([][]Encoded, nodes)
			for n := range plans {
				plans[n] = Share(planOf(b, q.text), func(string) *Dictionary { return NewDictionary(1 << 30) })
			}
			for i, block := range blocks() {
				p := plans[i%nodes].NewPartial(nil)
				_ = p.Scan(b.Context(), block, sql.AllTime)
				f, _ := p.Encode()
				caches[i%nodes] = append(caches[i%nodes], f)
			}
			var sent int
			var wait time.Duration
			ask := Ask{Pruned: true, Numbering: plans[0].Numbering()}
			once := func() {
				start := time.Now()
				total := mergeCached(plans[0], caches[0])
				slowest, first := time.Since(start), time.Duration(0)
				sent = 0
				for n := 1; n < nodes; n++ {
					start = time.Now()
					p := mergeCached(plans[n], caches[n])
					data, _ := p.Append(nil, ask)
					slowest = max(slowest, time.Since(start))
					for _, l := range p.IDLookups() {
						_ = l.Learn(plans[0].dictionaries.For(&sql.Expr{Op: sql.OpSlot, Slot: slices.Index(plans[0].plan.Fields, l.Field)}).Answer)
					}
					p.Release()
					sent += len(data)
					start = time.Now()
					_ = total.MergeBytes(data)
					first += time.Since(start)
				}
				start = time.Now()
				if _, err := total.Finish(b.Context(), Shape{}); err != nil {
					b.Fatal(err)
				}
				wait += slowest + first + time.Since(start)
				total.Release()
			}
			once()
			wait = 0
			for b.Loop() {
				once()
			}
			kept := 0
			for _, f := range slices.Concat(caches...) {
				kept += f.Size()
			}
			b.ReportMetric(float64(kept), "B/kept")
			b.ReportMetric(float64(sent), "B/sent")
			b.ReportMetric(wait.Seconds()*1000/float64(b.N), "wait-ms")
		})
	}
}

func mergeCached(plan *Shared, cache []Encoded) *Partial {
	workers := [2]*Partial{plan.NewPartial(nil), plan.NewPartial(nil)}
	for i, f := range cache {
		_ = workers[i%2].MergeEncoded(f)
	}
	_ = workers[0].Merge(workers[1])
	workers[1].Release()
	return workers[0]
}

// BenchmarkDictionary fills one with a million users, and then looks them up in no order.
func BenchmarkDictionary(b *testing.B) {
	keys := make([][]byte, 1<<20)
	for i, n := range rand.New(rand.NewPCG(1, 1)).Perm(len(keys)) {
		keys[i] = value.AppendBinary(nil, value.String(fmt.Sprint("user-", n)))
	}
	var d *Dictionary
	referAll := func() {
		var refs [vector.BatchKeys]uint32
		for batch := range slices.Chunk(keys, vector.BatchKeys) {
			d.Refer(batch, refs[:])
		}
	}
	b.Run("add", func(b *testing.B) {
		for b.Loop() {
			d = NewDictionary(1 << 30)
			referAll()
		}
		b.ReportMetric(float64(d.Size())/float64(len(keys)), "B/value")
	})
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	b.Run("find", func(b *testing.B) {
		for b.Loop() {
			referAll()
		}
	})
}
