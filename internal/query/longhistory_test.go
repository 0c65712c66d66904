package query

import (
	"context"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/spread"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/replay/remotesearch"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// longHistory is four nodes, and a shard whose old rows are enough for all of them to share.
type longHistory struct {
	*cluster
	shard   logtypes.Shard
	owner   *Node
	members []Member
}

// withHistory runs a test with helpers that work, and again with helpers that can read no block.
func withHistory(t *testing.T, test func(t *testing.T, h *longHistory, healthy bool)) {
	t.Parallel()
	for name, healthy := range map[string]bool{"healthy": true, "helpers can't read": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := new(longHistory)
			var owner atomic.Pointer[string]
			h.cluster = newCluster(t, 4, 1, func(cfg *Config) {
				h.members = cfg.Members
				cfg.Blobs = hookedStore{cfg.Blobs, func(context.Context, string) error {
					if healthy || cfg.Name == *owner.Load() {
						return nil
					}
					return blob.ErrNotFound
				}}
			})
			owner.Store(&place.NewTable(h.members).Rank(h.shard)[0].Name)
			for _, n := range h.nodes {
				if n.name == *owner.Load() {
					h.owner = n
				}
			}
			// The narrowest pane has enough rows for its build to be spread.
			list := make([]event, 100_000)
			for i := range list {
				list[i] = event{int64(time.Hour) + int64(i)*second/10_000, int64(i * 7 % 997), int64(i % 5000)}
			}
			h.send(list)
			_, err := h.compactInto(h.shard, 25)
			h.must(err)
			test(t, h, healthy)
		})
	}
}

func (h *longHistory) delete(where string) {
	h.Helper()
	_, err := dataset.New(h.writer).Delete(h.Context(), h.id, dataset.Deletion{Where: where, Force: true})
	h.must(err)
}

func TestAViewOfALongHistoryIsBuiltAndRepairedWithHelp(t *testing.T) {
	withHistory(t, func(t *testing.T, h *longHistory, _ bool) {
		// The two read different fields, and a repair fetches only those that it needs.
		texts := []string{
			"SELECT date_bin('2 seconds', time, '1970-01-01'), count(*), max(k), approx_count_distinct(k) FROM d GROUP BY 1 ORDER BY 1",
			"SELECT v % 7, sum(v), median(v) FROM d GROUP BY 1 ORDER BY 1",
		}
		compare := func() {
			for _, text := range texts {
				want := h.ask(tenant, text)
				h.dropCaches()
				h.eventually("a view serves "+text, func() bool {
					got, err := h.owner.Query(t.Context(), tenant, Request{SQL: text, Timeout: MaxTimeout})
					h.must(err)
					got.Release()
					h.wantSame(text, got, want)
					return got.Stats.BlocksCached > 0
				})
			}
		}
		compare()
		if h.owner.views.Count(tally.PaneBuiltInBulk) == 0 {
			t.Error("no pane was built in bulk")
		}
		for _, where := range []string{"k = 3", "k = 996", "v = 17 AND k < 500"} {
			h.delete(where)
			compare()
		}
		if n := h.owner.views.Count(tally.AuditMismatch); n > 0 {
			t.Errorf("%d audits failed", n)
		}
	})
}

func TestHelpersFindTheRowsThatADeleteHides(t *testing.T) {
	withHistory(t, func(t *testing.T, h *longHistory, _ bool) {
		h.delete("k = 3")
		earlier := h.snapshot(h.shard)
		h.delete("k IN (3, 4)")
		after := []scan.Snapshot{scan.SnapshotOf(h.shard, earlier)}
		after[0].Deletes = h.snapshot(h.shard).Deletes

		var found []scan.Hidden
		h.must(h.owner.attempt(t.Context(), leaf.Request{Dataset: h.id, MemoryBytes: h.owner.queryMemory}, nil, func(e *execution) (err error) {
			job := &scan.Job{Dataset: h.id, CPU: e.cpu, Memory: e.memory, ReadTimeout: time.Minute}
			found, err = h.owner.newlyHidden(t.Context(), job, spread.Parts(after), []string{"k"})
			return err
		}))
		for i, b := range earlier.Blocks {
			visible, err := h.visible(t.Context(), &earlier.Dataset, h.shard, b)
			h.must(err)
			var want, got []int64
			for _, e := range visible {
				if e.k == 4 {
					want = append(want, e.time)
				}
			}
			times, err := found[i].Rows.Column(0)
			h.must(err)
			got = times.AppendInts(got)
			if found[i].Count != len(want) || !reflect.DeepEqual(got, want) {
				t.Errorf("block %d: found %d rows at %v, want %v", b.ID, found[i].Count, got, want)
			}
		}
		if h.total(chunksOf, "ok")+h.total(chunksOf, "failed") == 0 {
			t.Error("no helper was asked")
		}
	})
}

func TestQueryNodesSearchAsACompactorWould(t *testing.T) {
	withHistory(t, func(t *testing.T, h *longHistory, healthy bool) {
		h.delete("k = 5")
		h.delete("v < 3")
		_, err := h.writer.Append(t.Context(), h.shard, &shard.Announce{Dataset: h.id, Where: "k = 6", Meaning: h.snapshot(h.shard).Deletes[0].Meaning})
		h.must(err)
		d := &h.snapshot(h.shard).Dataset
		client := remotesearch.NewClient(h.owner.pool, h.blobs, MaxTimeout)
		client.SetMembers(h.members)
		found := client.Search(t.Context(), h.id, h.shard, d, d.Blocks)
		if len(found) == 0 || (len(found) == len(d.Blocks)) != healthy {
			t.Errorf("%d of %d blocks were answered for", len(found), len(d.Blocks))
		}
		for id, got := range found {
			b := d.Block(id)
			source, err := replay.OpenBlock(t.Context(), h.blobs, h.shard, b)
			h.must(err)
			hider := replay.Hider{Block: b, Criterion: replay.Criterion}
			want, err := hider.Search(t.Context(), engine.Block{Header: source.Header, Columns: source}, d)
			h.must(err)
			if fmt.Sprint(got) != fmt.Sprint(want) || want.Latest != d.Announcement.Position {
				t.Errorf("block %d: got %v, want %v", id, got, want)
			}
		}
		if healthy {
			return
		}
		if again := client.Search(t.Context(), h.id, h.shard, d, d.Blocks); len(again) != len(d.Blocks) {
			t.Errorf("only %d blocks were answered for once the failed nodes were left out", len(again))
		}
	})
}
