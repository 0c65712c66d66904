package writepath

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
)

// producers gives a tenant's bodies, each of as many producers' batches as share a block, which come every so many ms.
func producers(varied bool, sharing int, every int64) source {
	batch := workload.Batch{Tenant: workload.Tenants(1, workload.GroupRate)[3]}
	if varied {
		batch.Tenant.Vary()
	}
	var encoder workload.Encoder
	decoder := must(zstd.NewReader(nil))
	return func(rows int) (body []byte) {
		for range sharing {
			batch.Seq++
			batch.Rows, batch.Producer = rows/sharing, int(batch.Seq)%workload.Producers
			if batch.OTLP() {
				batch.Producer--
			}
			batch.Start = startMillis + int64(batch.Seq)*every/workload.Producers
			batch.End = batch.Start + every
			frame, _ := encoder.Encode(nil, &batch)
			body = must(decoder.DecodeAll(frame, body))
		}
		return body
	}
}

// longText gives messages of 700 bytes, from 100,000 words of which a few are far more common than the rest.
func longText() source {
	r := rand.New(rand.NewPCG(5, 6))
	vocabulary := make([][]byte, 100_000)
	for i := range vocabulary {
		for range 2 + r.IntN(9) {
			vocabulary[i] = append(vocabulary[i], 'a'+byte(r.IntN(26)))
		}
	}
	pick, n := rand.NewZipf(r, 1.1, 2, uint64(len(vocabulary)-1)), int64(0)
	return func(rows int) (body []byte) {
		for range rows {
			n++
			message := fmt.Appendf(nil, "Request %08x:", r.Uint32())
			for len(message) < 700 {
				message = append(append(message, ' '), vocabulary[pick.Uint64()]...)
			}
			body = fmt.Appendf(body, `{"time":%d,"service":"service-%02d","body":%q}`+"\n", startMillis+n/10-r.Int64N(1000), r.IntN(40), message)
		}
		return body
	}
}

// compact does what a compactor does between fetching a job's inputs and storing its outputs, the largest of which it returns.
func compact(blocks []*block.Block, fresh bool, effort block.Effort, keys ...string) (largest *block.Block) {
	var inputs []block.MergeInput
	var headers []*block.Header
	for _, b := range blocks {
		b = must(block.Open(b.Data()))
		inputs, headers = append(inputs, block.MergeInput{Block: b}), append(headers, b.Header)
	}
	plan.Default.Runs(headers)
	m := must(block.NewMerge(inputs))
	defer m.Release()
	m.Layout = block.Layout{Keys: keys, MinRows: plan.Default.ClusterRows}
	var cuts []int64
	if fresh {
		cuts = plan.Cuts(m.Times())
	}
	for _, out := range must(m.Write(cuts, plan.MaxRows, effort)) {
		if largest == nil || out.Rows > largest.Rows {
			largest = out
		}
	}
	return largest
}

// BenchmarkCompact has the jobs of a large, a middling and a small tenant of the standard load, and some with text.
func BenchmarkCompact(b *testing.B) {
	twice := func(next source) (merged []*block.Block) {
		for range 24 {
			merged = append(merged, compact(fresh(next, 50, 600), true, block.Fast))
		}
		return merged
	}
	for _, c := range []struct {
		name   string
		inputs func() []*block.Block
		fresh  bool
		effort block.Effort
	}{
		{"large", func() []*block.Block { return fresh(producers(false, 1, 500), 53, 5000) }, true, block.Small},
		{"middling", func() []*block.Block { return fresh(producers(false, 4, 1000), 131, 2000) }, true, block.Small},
		{"small", func() []*block.Block { return fresh(producers(false, 4, 1000), 200, 600) }, true, block.Small},
		{"tiny", func() []*block.Block { return fresh(producers(false, 4, 1000), 50, 200) }, true, block.Fast},
		{"second", func() []*block.Block { return twice(producers(false, 4, 1000)) }, false, block.Small},
		{"varied", func() []*block.Block { return fresh(producers(true, 4, 1000), 131, 2000) }, true, block.Small},
		{"text", func() []*block.Block { return fresh(longText(), 70, 1000) }, true, block.Small},
	} {
		b.Run(c.name, func(b *testing.B) {
			inputs, rows := c.inputs(), 0
			var sampled []block.MergeInput
			for _, in := range inputs {
				rows, sampled = rows+in.Rows, append(sampled, block.MergeInput{Block: in})
			}
			b.Run("choose", func(b *testing.B) {
				for b.Loop() {
					must(block.ChooseKeys(sampled, plan.Default.ClusterRows, nil))
				}
			})
			for _, order := range []string{"time", "keys"} {
				b.Run(order, func(b *testing.B) {
					var keys []string
					if order == "keys" {
						keys = must(block.ChooseKeys(sampled, plan.Default.ClusterRows, nil))
					}
					b.ReportAllocs()
					out := compact(inputs, c.fresh, c.effort, keys...)
					for b.Loop() {
						compact(inputs, c.fresh, c.effort, keys...)
					}
					report(b, rows, len(out.Data())*rows/out.Rows)
				})
			}
		})
	}
}
