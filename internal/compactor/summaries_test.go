package compactor

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/summary"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A summarized is one dataset with a hurried compactor. Its events have a field "who", which deletes name.
type summarized struct {
	*testing.T
	rng     *rand.Rand
	store   *blobtest.Store
	cfg     Config
	client  *dataset.Client
	node    *Node
	stop    func()
	decoded map[shard.BlobID][]block.Row
	// denseRate is the policy's, from the next restart on.
	denseRate uint64
}

var summarizedID = shard.DatasetID{Tenant: 1, Name: "d"}

func newSummarized(t *testing.T, seed uint64) *summarized {
	layout := shard.Layout{Shards: 1}
	s := &summarized{T: t, rng: rand.New(rand.NewPCG(seed, 0)), store: blobtest.NewStore(), stop: func() {}, decoded: map[shard.BlobID][]block.Row{}}
	logs := logtest.New(func(at logtypes.Shard) log.Machine { return shard.NewMachine(layout, at) })
	s.cfg = Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: s.store, Layout: layout, Hurry: true, Processors: 2}
	s.client = dataset.New(writer.New(writer.Config{Log: logs, Blobs: s.store, Layout: layout, KeyWindow: time.Hour}))
	s.client.Search = dataset.SearchPolicy{Wait: 5 * time.Second, MaxWait: 5 * time.Second, Gap: time.Second}
	return s
}

func (s *summarized) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// restart ends the compactor wherever it is, and starts another, which erases deleted rows after so long.
func (s *summarized) restart(eraseAfter time.Duration) {
	s.stop()
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	n := New(s.cfg, slog.New(slog.DiscardHandler), nil)
	n.policy.Erase, n.policy.Search.ShardRows, n.policy.Summaries.DatasetRows = eraseAfter, 0, 500
	n.policy.Summaries.DenseRate = s.denseRate
	running.Go(func() { _ = n.Run(ctx) })
	s.node, s.stop = n, func() { cancel(); running.Wait() }
	time.Sleep(tick)
}

// ingest saves a batch each second. Some events are late.
func (s *summarized) ingest(seconds int) {
	for range seconds {
		rows := make([]block.Row, 80)
		for i := range rows {
			late := []time.Duration{time.Second, time.Minute}[s.rng.IntN(12)/11]
			rows[i] = block.Row{Time: time.Now().UnixNano() - s.rng.Int64N(int64(late)), Fields: map[string]any{
				"who": fmt.Sprint("user-", s.rng.IntN(30)), "ms": s.rng.IntN(1000), "item": fmt.Sprint(s.rng.IntN(200)),
			}}
		}
		s.save(rows)
		time.Sleep(time.Second)
	}
}

func (s *summarized) save(rows []block.Row) {
	data, err := block.Build(rows, block.Fast)
	s.must(err)
	b, err := block.Open(data)
	s.must(err)
	header, _ := block.HeaderBytes(data)
	upload := shard.Upload{Rows: uint32(b.Rows), HeaderBytes: uint32(header), MinTime: logtypes.Time(b.MinTime), MaxTime: logtypes.Time(b.MaxTime)}
	_, err = s.client.Save(s.Context(), summarizedID, 0, writer.Block{Bytes: data, Upload: upload, Batches: make([]shard.Batch, 1)})
	s.must(err)
}

func (s *summarized) delete(who string) {
	_, err := s.client.Delete(s.Context(), summarizedID, dataset.Deletion{Where: "who = '" + who + "'", Force: true})
	s.must(err)
}

func (s *summarized) dataset() *shard.Dataset {
	snap, err := s.node.worker.Reader.Fresh(s.Context(), 0, summarizedID)
	s.must(err)
	snap.Release()
	return &snap.Dataset
}

func (s *summarized) rowsOf(id shard.BlobID) []block.Row {
	if s.decoded[id] == nil {
		data, err := s.store.Get(s.Context(), id.Name(0), 0, blob.ToEnd)
		s.must(err)
		b, err := block.Open(data)
		s.must(err)
		s.decoded[id], err = b.ReadRows()
		s.must(err)
	}
	return s.decoded[id]
}

// counted returns the events of each user by a summary's first table, or nil if that is lost or has no such key.
func (s *summarized) counted(of *shard.Summary) map[any]int {
	data, err := s.store.Get(s.Context(), of.Blob.Name(0), 0, blob.ToEnd)
	if err != nil {
		return nil
	}
	directory, err := summary.ReadDirectory(data[:of.HeaderBytes])
	s.must(err)
	counts, table := map[any]int{}, &directory.Tables[0]
	if _, isKey := slices.BinarySearchFunc(table.Spec.Keys, "who", func(k engine.ClassKey, name string) int { return strings.Compare(k.Field, name) }); !isKey {
		return nil
	}
	if table.Classes == 0 {
		return counts
	}
	rows, err := table.ReadRows(data[table.Keys.Offset:][:table.Keys.Length])
	s.must(err)
	classes := rows.With(nil)
	column, _ := classes.Block.Header.Find("who")
	who, err := rows.Column(column)
	s.must(err)
	for class, events := range classes.Events {
		counts[who.Value(class)] += int(events)
	}
	return counts
}

// check holds every summary to its blocks, and returns how many removed rows they have.
func (s *summarized) check() (removed int) {
	s.Helper()
	d := s.dataset()
	for _, summary := range d.Summaries {
		got, want := s.counted(summary), map[any]int{}
		if got == nil {
			continue
		}
		for _, r := range summary.Removed {
			for _, row := range s.rowsOf(r.Blob) {
				want[row.Fields["who"]]++
				removed++
			}
		}
		for _, id := range summary.Blocks {
			b := d.Block(id)
			for _, row := range s.rowsOf(b.Blob) {
				hides := func(p shard.Predicate) bool {
					return p.Position <= summary.Through && p.Where == fmt.Sprintf("who = '%s'", row.Fields["who"])
				}
				at := logtypes.Time(row.Time)
				if summary.Times.Has(at) && !(d.ExpiredIn(b) && at < d.Expiry.Before) && !slices.ContainsFunc(d.DeletesFor(b), hides) {
					want[row.Fields["who"]]++
				}
			}
		}
		if !maps.Equal(got, want) {
			s.Fatalf("%+v counts\n%v, but its blocks and removals have\n%v", summary, got, want)
		}
	}
	return removed
}

// requireCovered fails unless readable summaries of the first set, corrected for all deletes, have most rows.
func (s *summarized) requireCovered() {
	s.Helper()
	d := s.dataset()
	readable := slices.DeleteFunc(slices.Clone(d.Summaries), func(of *shard.Summary) bool { return s.counted(of) == nil || len(d.DeletesAfter(of)) > 0 })
	covered := 0
	for _, b := range d.Blocks {
		for _, row := range s.rowsOf(b.Blob) {
			if slices.ContainsFunc(readable, func(of *shard.Summary) bool { return of.Times.Has(logtypes.Time(row.Time)) && of.Lists(b.ID) }) {
				covered++
			}
		}
	}
	if covered < int(d.Rows())*3/4 {
		s.Fatalf("summaries have %d of %d rows", covered, d.Rows())
	}
}

func TestSummariesStayTrueToTheirBlocks(t *testing.T) {
	for seed := range uint64(3) {
		simtime.Test(t, func(t *testing.T) {
			s := newSummarized(t, seed)
			defer func() { s.stop() }()
			s.restart(20 * time.Second)
			if seed == 2 {
				settings := shard.Settings{Version: 1, Requested: 1, Retention: 70 * time.Second}
				_, err := s.client.Append(t.Context(), 0, &shard.Configure{Dataset: summarizedID, Settings: settings, Width: 1})
				s.must(err)
			}
			removed := 0
			for range 110 {
				s.ingest(1)
				switch s.rng.IntN(16) {
				case 0, 1:
					s.delete(fmt.Sprint("user-", s.rng.IntN(30)))
				case 2: // The second of these is not announced.
					s.delete(fmt.Sprint("user-", s.rng.IntN(30)))
					s.delete(fmt.Sprint("user-", s.rng.IntN(30)))
				case 3:
					s.restart(20 * time.Second)
				case 4:
					_, err := s.client.Append(t.Context(), 0, &shard.Expire{Dataset: summarizedID})
					s.must(err)
				}
				removed += s.check()
			}
			time.Sleep(time.Minute) // Late rows are folded in once they have stopped coming.
			s.check()
			s.requireCovered()
			if removed == 0 {
				t.Error("no summary had removed rows")
			}
		})
	}
}

func TestADeleteIsSubtractedAtOnceAndErasedLater(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newSummarized(t, 1)
		defer func() { s.stop() }()
		s.restart(time.Minute)
		s.ingest(40)
		time.Sleep(2 * time.Minute)
		before := blobsOf(s.dataset().Summaries)

		s.delete("user-7")
		s.requireCovered()
		time.Sleep(10 * time.Second)
		if s.check() == 0 || !slices.Equal(blobsOf(s.dataset().Summaries), before) {
			t.Error("the delete's rows were not saved, or had blocks summarized again")
		}

		time.Sleep(time.Minute)
		d := s.dataset()
		if len(d.Retired) != 1 || s.check() > 0 || slices.ContainsFunc(d.Summaries, func(of *shard.Summary) bool { return s.counted(of)["user-7"] > 0 }) {
			t.Errorf("with %d deletes retired, summaries still have the deleted rows", len(d.Retired))
		}
		s.requireCovered()
	})
}

func TestLostSummariesAreMadeAnew(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newSummarized(t, 1)
		defer func() { s.stop() }()
		s.restart(time.Hour)
		s.ingest(35)
		for _, lost := range s.dataset().Summaries {
			s.must(s.store.Delete(t.Context(), []string{lost.Blob.Name(0)}))
		}
		time.Sleep(time.Minute) // The minute is to be merged from them.
		s.check()
		s.requireCovered()
	})
}

func TestAWishIsFilledOverHistoryAndForgotten(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newSummarized(t, 1)
		defer func() { s.stop() }()
		s.restart(time.Hour)
		s.ingest(20)
		time.Sleep(2 * time.Minute)
		learned := s.dataset().Summaries

		// Each of these wants a set of its own, which are more than there is room for.
		var wished summary.Set
		for i := range shard.MaxSummarySets + 2 {
			table := summary.Set{{Keys: summary.Keys{{Field: fmt.Sprint("rare", i), Detail: engine.Values}}}}
			_, err := s.client.Append(t.Context(), 0, &shard.WishTable{Dataset: summarizedID, Wish: shard.Wish{Spec: table.Encode(), Fields: table.Fields()}})
			s.must(err)
			wished = append(wished, table...)
			time.Sleep(10 * time.Second)
		}
		d := s.dataset()
		for _, table := range wished {
			serves := func(set *shard.SummarySet) bool {
				tables, err := summary.ParseSet(set.Spec)
				return err == nil && tables.Serves(summary.Set{table}) && len(d.SummariesOf(set.ID)) > 0
			}
			if !slices.ContainsFunc(d.SummarySets, serves) {
				t.Errorf("no summary serves %v", &table)
			}
		}
		if !slices.EqualFunc(d.SummariesOf(d.SummarySets[0].ID), learned, func(a, b *shard.Summary) bool { return a.Blob == b.Blob }) {
			t.Error("the learned tables were made again")
		}

		live := s.node.keeper.wishesOf(d, d.Wishes()[len(wished)-1].Used.Add(leastWishLife))
		sets := make([]tableSet, len(d.SummarySets))
		for i, set := range d.SummarySets {
			sets[i] = tableSet{SummarySet: set, tables: summary.Set{}, filled: true}
		}
		if unused := needless(sets, live); len(live) > 0 || len(unused) != len(sets)-1 {
			t.Errorf("of %d sets, %d go once their wishes are unused", len(sets), len(unused))
		}
	})
}

func TestADenseStreamIsSummarizedOnlyWhileThatIsDemanded(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newSummarized(t, 1)
		defer func() { s.stop() }()
		s.denseRate = 1
		s.restart(time.Hour)
		summarizes := func() bool {
			began := logtypes.TimeOf(time.Now())
			s.ingest(30)
			return slices.ContainsFunc(s.dataset().Summaries, func(made *shard.Summary) bool { return made.Times.From >= began })
		}
		if summarizes() {
			t.Error("nobody has asked for summaries")
		}
		_, err := s.client.Append(t.Context(), 0, &shard.WishTable{Dataset: summarizedID, Wish: shard.Wish{Spec: summary.Demand}})
		s.must(err)
		if !summarizes() {
			t.Error("the demand was not met")
		}
		time.Sleep(summary.DemandLasts)
		if summarizes() {
			t.Error("the demand did not lapse")
		}
	})
}

func TestWishesThatDoNotPayAreLeftOut(t *testing.T) {
	rows := make([]block.Row, 20_000)
	for i := range rows {
		rows[i] = block.Row{Time: int64(i), Fields: map[string]any{"id": fmt.Sprint(i), "few": i % 5, "some": i % 3001}}
	}
	data, err := block.Build(rows, block.Fast)
	if err != nil {
		t.Fatal(err)
	}
	sample, err := block.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	var all wishes
	for _, field := range []string{"id", "some", "few"} {
		all = append(all, wish{spec: field, table: summary.Set{{Keys: summary.Keys{{Field: field, Detail: engine.Values}}}}})
	}
	for budget, want := range map[float64]string{0: "id some few", 8: "id some", 1000: "id"} {
		tables, err := fitWithin(t.Context(), all, budget, engine.Block{Header: sample.Header, Columns: sample})
		var left []string
		for _, w := range all.unservedBy([]tableSet{{tables: tables}}) {
			left = append(left, w.spec)
		}
		if got := strings.Join(left, " "); err != nil || got != want {
			t.Errorf("a budget of %v leaves out %q, want %q: %v", budget, got, want, err)
		}
	}
}

func TestSetsShareAPassOverNewRows(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newSummarized(t, 1)
		defer func() { s.stop() }()
		s.restart(time.Hour)
		s.ingest(12)
		table := summary.Set{{Keys: summary.Keys{{Field: "rare", Detail: engine.Values}, {Field: "who", Detail: engine.Values}}}}
		_, err := s.client.Append(t.Context(), 0, &shard.WishTable{Dataset: summarizedID, Wish: shard.Wish{Spec: table.Encode(), Fields: table.Fields()}})
		s.must(err)
		for i := range 5 {
			s.ingest(6)
			s.delete(fmt.Sprint("user-", i))
			s.check()
		}
		time.Sleep(2 * time.Minute)
		s.check()
		var shared dto.Metric
		s.must(s.node.metrics.sharedRows.Write(&shared))
		if sets, rows := len(s.dataset().SummarySets), shared.GetCounter().GetValue(); sets != 2 || rows < 1000 {
			t.Errorf("%d sets shared %v rows", sets, rows)
		}
	})
}

func TestTheLaterJobsOfAPassGiveWayWhenMemoryIsShort(t *testing.T) {
	data, err := block.Build([]block.Row{{Time: 1, Fields: map[string]any{"who": "me"}}}, block.Fast)
	if err != nil {
		t.Fatal(err)
	}
	rows, err := block.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	minute, all := rangeOf(shard.Interval{To: logtypes.Time(time.Minute)}), make([]*building, 3)
	for i := range all {
		all[i] = &building{builder: summary.NewBuilder(summary.Set{{Keys: summary.Keys{{Field: "who", Detail: engine.Values}}}}, minute, 1, true)}
		all[i].note(all[i].builder.AddBlock(t.Context(), engine.Block{Header: rows.Header, Columns: rows}, minute))
	}
	each := all[0].builder.Memory()
	for _, c := range []struct{ memory, left int }{{3 * each, 3}, {3*each - 1, 2}, {0, 1}} {
		(&task{Node: &Node{keeper: &keeper{jobBytes: c.memory}}}).makeRoomAmong(all)
		for i, b := range all {
			if (b.err == nil) != (i < c.left) {
				t.Errorf("with %d bytes for jobs of %d, job %d has %v", c.memory, each, i, b.err)
			}
		}
	}
}

// settledWithSlowUploads has summaries of all its rows, and from then on takes a second to store any blob.
func settledWithSlowUploads(t *testing.T) *summarized {
	s := newSummarized(t, 1)
	slow := &slowStore{Store: s.store}
	s.cfg.Blobs = slow
	s.restart(time.Hour)
	s.ingest(40)
	time.Sleep(2 * time.Minute)
	slow.isSlow.Store(true)
	return s
}

type slowStore struct {
	blob.Store
	isSlow atomic.Bool
}

func (s *slowStore) Put(ctx context.Context, name string, data []byte) error {
	if s.isSlow.Load() {
		time.Sleep(time.Second)
	}
	return s.Store.Put(ctx, name, data)
}

func TestAnAnnouncedDeleteWaitsForItsCorrections(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := settledWithSlowUploads(t)
		defer s.stop()
		s.client.Search = dataset.SearchPolicy{ShardRows: 200, Wait: 9 * time.Second, MaxWait: 9 * time.Second}
		s.delete("user-7")
		s.requireCovered()
		if s.check() == 0 {
			t.Error("no rows were removed")
		}
	})
}

func TestACorrectionThatItsDeleteOvertakesIsNotMadeTwice(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := settledWithSlowUploads(t)
		defer s.stop()
		// The vectors take the first second to store, and the removals the next.
		s.client.Search = dataset.SearchPolicy{Wait: 1800 * time.Millisecond, MaxWait: 1800 * time.Millisecond}
		s.delete("user-7")
		time.Sleep(10 * time.Second)
		s.requireCovered()
		var overtaken dto.Metric
		s.must(s.node.metrics.overtaken.Write(&overtaken))
		if removed := s.check(); removed == 0 || overtaken.GetCounter().GetValue() == 0 {
			t.Errorf("%d rows were removed, and %v corrections were saved after their delete", removed, overtaken.GetCounter().GetValue())
		}
	})
}
