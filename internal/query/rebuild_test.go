package query

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// BenchmarkRebuild times a node that has lost its views of all history, before and after they have been saved.
// Run it with -benchtime 1x.
func BenchmarkRebuild(b *testing.B) {
	texts := []string{
		"SELECT k, count(*), sum(v) FROM d GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 5",
		"SELECT date_bin('1 hour', time, '1970-01-01'), count(DISTINCT k), max(v) FROM d GROUP BY 1",
		"SELECT k < 3, percentile_disc(0.9) WITHIN GROUP (ORDER BY v) FROM d GROUP BY 1",
	}
	for _, hours := range []int64{4, 16, 64} {
		b.Run(fmt.Sprint(hours, "h"), func(b *testing.B) {
			var ahead atomic.Int64
			c := newCluster(b, 1, 1, func(cfg *Config) {
				cfg.Hurry, cfg.Now = false, func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
			})
			c.fillHours(hours)
			n, answers := c.nodes[0], map[string]string{}
			for _, text := range texts {
				a, err := c.try(Request{SQL: text, NoResultCache: true, Timeout: MaxTimeout})
				c.must(err)
				answers[text] = fmt.Sprint(a.Rows)
			}
			ask := func() (fromViews bool) {
				return !slices.ContainsFunc(texts, func(text string) bool { return c.expect(text, answers[text]).Stats.RowsScanned > 0 })
			}
			rebuild := func(name string) {
				n.views.DropAll()
				c.dropCaches()
				began, busy := time.Now(), n.views.Busy()
				for !ask() {
				}
				b.ReportMetric(time.Since(began).Seconds(), name+"-s")
				b.ReportMetric((n.views.Busy() - busy).Seconds(), name+"-busy-s")
			}
			for !ask() {
			}
			rebuild("blocks")
			ahead.Store(int64(time.Hour)) // Blocks that were added just now are not saved.
			for saved := int64(0); saved == 0 || saved < n.views.Count(tally.SliceSaved); time.Sleep(20 * time.Second) {
				saved = n.views.Count(tally.SliceSaved)
				ask()
			}
			b.ReportMetric(n.views.Saving().Seconds(), "saving-s")
			rebuild("slices")
		})
	}
}

// fillHours stores about a million events for each hour since 1970, in merged blocks.
func (c *cluster) fillHours(hours int64) {
	const blocksPerHour, rows = 4, 250_000
	in := c.send(events(1, 0)).shard
	first := c.snapshot(in)
	record := &shard.Compaction{
		Dataset: c.id, Stamp: first.Position, Inputs: []shard.BlockID{first.Blocks[0].ID}, Outputs: make([]shard.Upload, hours*blocksPerHour),
	}
	var all errgroup.Group
	all.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for i := range record.Outputs {
		all.Go(func() error {
			list := make([]event, rows)
			for row := range list {
				list[row] = event{int64(i*rows+row) * (int64(time.Hour) / blocksPerHour / rows), rand.Int64N(200), rand.Int64N(1000)}
			}
			data, upload, err := encode(list)
			if err != nil {
				return err
			}
			upload.Level = 1
			upload.Blob, err = c.writer.NewBlob(c.Context(), in, 0)
			if err != nil {
				return err
			}
			record.Outputs[i] = upload
			return c.blobs.Put(c.Context(), upload.Blob.Name(in), data)
		})
	}
	c.must(all.Wait())
	_, err := c.writer.Append(c.Context(), in, record)
	c.must(err)
}
