package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
	"github.com/lanternwatch/shardlog/internal/summary/summarytest"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// summaryStage is a stage on which the test also makes summaries: of any cells and any blocks, as no compactor would.
type summaryStage struct {
	*stage
	// lost has the names of the blobs that can't be read.
	lost  atomic.Pointer[map[string]bool]
	texts []string
}

func newSummaryStage(t *testing.T, seed uint64, oddity int, changes ...func(*Config)) *summaryStage {
	s := new(summaryStage)
	s.lost.Store(&map[string]bool{})
	s.stage = newStage(t, seed, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(_ context.Context, name string) error {
			if (*s.lost.Load())[name] {
				return blob.ErrNotFound
			}
			return nil
		}}
		for _, change := range changes {
			change(cfg)
		}
	})
	s.widen = func(e event, fields map[string]any) {
		maps.Copy(fields, summarytest.Event(rand.New(rand.NewPCG(uint64(e.time), uint64(e.v))), e.time, oddity).Fields)
	}
	return s
}

func (s *summaryStage) put(in logtypes.Shard, data []byte) shard.BlobID {
	id, err := s.writer.NewBlob(s.Context(), in, 0)
	s.must(errors.Join(err, s.blobs.Put(s.Context(), id.Name(in), data)))
	return id
}

func (s *summaryStage) record(in logtypes.Shard, r shard.Record) {
	_, err := s.writer.Append(s.Context(), in, r)
	s.must(err)
}

func (s *summaryStage) blockOf(list []event) engine.Block {
	data, _, err := s.encode(list)
	s.must(err)
	b, err := block.Open(data)
	s.must(err)
	return engine.Block{Header: b.Header, Columns: b}
}

// addSet learns a shard's first set, and makes each later one of the wishes that none serves.
func (s *summaryStage) addSet(in logtypes.Shard) {
	now := s.snapshot(in)
	var have, wishes summary.Set
	for _, stored := range now.SummarySets {
		set, err := summary.ParseSet(stored.Spec)
		s.must(err)
		have = append(have, set...)
	}
	for _, w := range now.Wishes() {
		wish, err := summary.ParseSet(w.Spec)
		s.must(err)
		if !have.Serves(wish) {
			wishes = append(wishes, wish...)
		}
	}
	sample := s.blockOf(events(500, s.clock.Load()))
	set, err := summary.Learn(s.Context(), sample, true)
	if have != nil {
		set, err = summary.Fit(s.Context(), wishes, sample)
	}
	s.must(err)
	if set != nil {
		s.record(in, &shard.AddSummarySet{Dataset: s.id, Seen: now.Position, Set: shard.SummarySet{Spec: set.Encode(), Fields: set.Fields()}})
	}
}

// rowsOf returns the visible rows of some blocks in a cell.
func (s *summaryStage) rowsOf(in logtypes.Shard, d *shard.Dataset, ids []shard.BlockID, cell shard.Interval) (rows []event) {
	for _, id := range ids {
		list, err := s.visible(s.Context(), d, in, d.Block(id))
		s.must(err)
		rows = append(rows, slices.DeleteFunc(list, func(e event) bool { return e.time < int64(cell.From) || e.time >= int64(cell.To) })...)
	}
	return rows
}

// summarize gives each set a summary of the cell around a time. That lists most of the blocks that the cell's others don't.
func (s *summaryStage) summarize(in logtypes.Shard, at int64, width time.Duration) {
	now, from := s.snapshot(in), logtypes.Time(at-at%int64(width))
	for _, stored := range now.SummarySets {
		made := shard.Summary{Set: stored.ID, Times: shard.Interval{From: from, To: from.Add(width)}, Position: now.Position, Through: now.Position}
		for _, b := range now.Blocks {
			isListed := slices.ContainsFunc(now.SummariesOf(stored.ID), func(o *shard.Summary) bool { return o.Times == made.Times && o.Lists(b.ID) })
			if b.Level > 0 && made.Times.Meets(&b.Upload) && !isListed && s.rng.IntN(8) > 0 {
				made.Blocks = append(made.Blocks, b.ID)
			}
		}
		rows := s.rowsOf(in, &now.Dataset, made.Blocks, made.Times)
		if len(rows) == 0 {
			continue
		}
		set, err := summary.ParseSet(stored.Spec)
		s.must(err)
		b := summary.NewBuilder(set, sql.Range{Min: int64(from), Max: int64(made.Times.To) - 1}, 1<<16, s.rng.IntN(4) > 0)
		s.must(b.AddBlock(s.Context(), s.blockOf(rows), sql.AllTime))
		data, headerBytes, err := b.Finish()
		s.must(err)
		made.Blob, made.Bytes, made.HeaderBytes, made.Rows = s.put(in, data), uint32(len(data)), uint32(headerBytes), uint64(len(rows))
		s.record(in, &shard.SaveSummary{Dataset: s.id, Summary: made})
	}
}

// correct gives a shard's summaries the rows that deletes have hidden since.
func (s *summaryStage) correct(in logtypes.Shard) {
	now := s.snapshot(in)
	record := &shard.CorrectSummaries{Dataset: s.id, Through: now.Position}
	for _, old := range now.Summaries {
		later := len(now.DeletesAfter(old))
		if later == 0 || len(old.Removed) == shard.MaxRemovals {
			continue
		}
		then := now.Dataset
		then.Deletes = then.Deletes[:len(then.Deletes)-later]
		left := map[event]bool{}
		for _, e := range s.rowsOf(in, &now.Dataset, old.Blocks, old.Times) {
			left[e] = true
		}
		correction := shard.Correction{Kept: uint8(len(old.Removed))}
		if gone := slices.DeleteFunc(s.rowsOf(in, &then, old.Blocks, old.Times), func(e event) bool { return left[e] }); len(gone) > 0 {
			data, _, err := s.encode(gone)
			s.must(err)
			correction.Removal = shard.Removal{Blob: s.put(in, data), Bytes: uint32(len(data)), Rows: uint32(len(gone))}
		}
		record.Summaries = append(record.Summaries, shard.CorrectedSummary{Blob: old.Blob, From: old.Through, Correction: correction})
	}
	s.record(in, record)
}

// settle merges a shard's fresh blocks, and summarizes its last two minutes.
func (s *summaryStage) settle(in logtypes.Shard) {
	now := s.snapshot(in)
	s.rewrite(in, now.Position, &now.Dataset, func(b *shard.Block) bool { return b.Level == 0 })
	s.addSet(in)
	for ago := range int64(3) {
		s.summarize(in, s.clock.Load()-60*second*ago, time.Minute)
	}
}

func (s *summaryStage) step() {
	in := s.layout.Partition(s.id, s.rng.Uint32N(uint32(s.width)))
	switch n := s.rng.IntN(100); {
	case n < 6:
		s.settle(in)
	case n < 14:
		s.summarize(in, s.clock.Load()-s.rng.Int64N(60*second), []time.Duration{10 * time.Second, 10 * time.Second, time.Hour}[s.rng.IntN(3)])
	case n < 22:
		s.correct(in)
	case n < 24:
		s.texts[s.rng.IntN(len(s.texts))] = s.newQuery()
	case n < 25:
		s.lose(in)
	default:
		s.change()
	}
}

// lose makes a blob of one summary unreadable.
func (s *summaryStage) lose(in logtypes.Shard) {
	if all := s.snapshot(in).Summaries; len(all) > 0 {
		var blobs []shard.BlobID
		all[s.rng.IntN(len(all))].EachBlob(func(id shard.BlobID) { blobs = append(blobs, id) })
		lost := maps.Clone(*s.lost.Load())
		lost[blobs[s.rng.IntN(len(blobs))].Name(in)] = true
		s.lost.Store(&lost)
	}
}

func (s *summaryStage) newQuery() string {
	return summarytest.Query(s.rng, "d", "5 seconds", "30 seconds", "1 minute", "1 hour")
}

// ask compares a query over some window with a plain scan. Their errors must agree too.
func (s *summaryStage) ask(text string) {
	now := s.clock.Load()
	text = fmt.Sprintf(text, []string{
		"true", "true", "time > now() - interval '40 seconds'",
		fmt.Sprintf("time >= %s AND time < %s", stamp(now-s.rng.Int64N(90*second)), stamp(now-s.rng.Int64N(10*second))),
	}[s.rng.IntN(4)])
	describe := func(a *Answer, err error) string {
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint(a.Rows, a.Warnings)
	}
	if got, want := describe(s.try(Request{SQL: text})), describe(s.try(Request{SQL: text, NoResultCache: true})); got != want {
		s.Fatalf("%s\n got %.600s\nwant %.600s", text, got, want)
	}
}

func (s *summaryStage) run(rounds int) {
	for range 12 {
		s.texts = append(s.texts, s.newQuery())
		s.arrive()
	}
	s.settle(s.layout.Home(s.id))
	for range rounds {
		s.step()
		for range 2 {
			s.ask(s.texts[s.rng.IntN(len(s.texts))])
		}
	}
}

func TestSummariesGiveThePlainAnswerWhateverHappens(t *testing.T) {
	t.Parallel()
	for seed := range viewSeeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSummaryStage(t, seed, []int{0, 0, 2000}[seed%3])
			change := dataset.Change{Derived: summarytest.Derived}
			if seed%3 == 1 {
				change.Retention, change.Weight = new(70*time.Second), new(summarytest.Weight)
			}
			_, err := dataset.New(s.writer).Configure(t.Context(), s.id, change)
			s.must(err)
			s.run(150)
			counts := &s.nodes[0].scanner.Summaries
			t.Logf("%d answers from %d tables, of which %d were kept results; %d removed rows, %d tables unusable, %d audits",
				counts.Answers.Load(), counts.Tables.Load(), counts.Kept.Load(), counts.RemovedRows.Load(), counts.Unusable.Load(), s.count(tally.SummaryAudited))
			if counts.Answers.Load() == 0 || s.count(tally.AuditMismatch) > 0 {
				t.Errorf("%d audits failed, or summaries were not used", s.count(tally.AuditMismatch))
			}
		})
	}
}

// settledStage has a minute or so of events, all of which are in summaries.
func settledStage(t *testing.T) (*summaryStage, logtypes.Shard) {
	s := newSummaryStage(t, 1, 0)
	s.rng = rand.New(keepsEveryBlock{})
	list := events(6000, 0)
	for i := range list {
		list[i].time = s.clock.Load() - int64(i)*second/100
	}
	in := s.send(list).shard
	s.settle(in)
	return s, in
}

// keepsEveryBlock is a source of the highest numbers, with which a summary lists all blocks.
type keepsEveryBlock struct{}

func (keepsEveryBlock) Uint64() uint64 { return ^uint64(0) }

// answer returns one that is the same as a plain scan's.
func (s *summaryStage) answer(text string) *Answer {
	s.clock.Add(1) // With the same now(), it would count as another try of one query.
	a, err := s.try(Request{SQL: text})
	s.must(err)
	s.compareWithScan(text, a)
	return a
}

func TestAPanelThatSummariesServeScansNothingAndHasNoView(t *testing.T) {
	t.Parallel()
	s, in := settledStage(t)
	for _, service := range []string{"cart", "pay", "cart", "cart"} {
		if a := s.answer("SELECT status, count(*), avg(bytes), max(bytes) FROM d WHERE service = '" + service + "' GROUP BY 1"); a.Stats.RowsScanned > 0 {
			t.Errorf("%d rows were scanned", a.Stats.RowsScanned)
		}
	}
	_, err := s.deleteKey(3)
	s.must(err)
	s.correct(in)
	if a := s.answer("SELECT status, count(*), sum(bytes) FROM d GROUP BY 1"); a.Stats.RowsScanned > 0 {
		t.Errorf("%d rows were scanned after a delete", a.Stats.RowsScanned)
	}
	if views, kept := s.nodes[0].views.Active(), s.nodes[0].scanner.Summaries.Kept.Load(); views > 0 || kept == 0 {
		t.Errorf("there are %d views, and %d kept results were used", views, kept)
	}
}

func TestABusyPanelIsAnsweredFromSummariesAndThenItsViewIsBuiltFromThem(t *testing.T) {
	t.Parallel()
	s, _ := settledStage(t)
	s.send(events(2000, s.clock.Load()))
	const panel = "SELECT status, count(*), sum(bytes) FROM d GROUP BY 1"
	node := s.nodes[0]
	for range 2 {
		if a := s.answer(panel); a.Stats.RowsScanned != 2000 {
			t.Errorf("%d rows were scanned, want the fresh ones", a.Stats.RowsScanned)
		}
	}
	tables := node.scanner.Summaries.Tables.Load()
	s.eventually("a view is built from tables", func() bool { return node.views.Active() > 0 && node.scanner.Summaries.Tables.Load() > tables })
	s.eventually("it answers", func() bool { s.answer(panel); return s.count(tally.Served) > 0 })
}

func TestAQueryWishesForItsTableAndThenAnyValueIsServed(t *testing.T) {
	t.Parallel()
	s, in := settledStage(t)
	const panel = "SELECT route, max(bytes * 8) FROM d WHERE ms > 17 AND k = %d GROUP BY 1"
	if a := s.answer(fmt.Sprintf(panel, 1)); a.Stats.RowsScanned == 0 || len(s.snapshot(in).Wishes()) > 0 {
		t.Fatal("a new threshold was served, or wished for at first sight")
	}
	s.answer(fmt.Sprintf(panel, 1))
	s.eventually("the table is wished for", func() bool { return len(s.snapshot(in).Wishes()) > 0 })
	s.settle(in)
	if a := s.answer(fmt.Sprintf(panel, 2)); a.Stats.RowsScanned > 0 {
		t.Errorf("%d rows were scanned for another value", a.Stats.RowsScanned)
	}
}

func TestAPanelInInstalmentsWishesForItsTable(t *testing.T) {
	t.Parallel()
	s := newLongStage(t, 1, 0)
	in := s.send(events(1, s.clock.Load())).shard
	_, err := s.writer.Append(t.Context(), in, &shard.AddSummarySet{Dataset: s.id, Seen: s.snapshot(in).Position, Set: shard.SummarySet{Spec: summary.Set{}.Encode()}})
	s.must(err)
	if s.countInstalments(Request{SQL: bucketCounts}) == 0 {
		t.Fatal("it had no instalments")
	}
	s.eventually("the table is wished for", func() bool { return len(s.snapshot(in).Wishes()) > 0 })
}

func TestNewPanelsOverManyRowsDemandSummaries(t *testing.T) {
	t.Parallel()
	s, in := settledStage(t)
	isDemanded := func() bool { return s.snapshot(in).WasWishedSince(summary.Demand, 0) }
	s.answer("SELECT count(*) FROM d")
	if isDemanded() {
		t.Fatal("a small panel has paid for summaries")
	}
	// The block has a size, but no rows to read. So the query fails, once it has earned its credit.
	now := logtypes.Time(s.clock.Load())
	huge := shard.Upload{Rows: 300 << 20, MinTime: now.Add(-time.Hour), MaxTime: now.Add(-time.Hour / 2)}
	_, err := s.writer.Save(s.Context(), s.id, in, writer.Block{Bytes: []byte{0}, Upload: huge, Batches: make([]shard.Batch, 1)})
	s.must(err)
	_, _ = s.try(Request{SQL: "SELECT max(bytes) FROM d"})
	s.eventually("summaries are demanded", isDemanded)
}

func TestALostSummaryCostsAScanAndIsDropped(t *testing.T) {
	t.Parallel()
	s, in := settledStage(t)
	lost := s.snapshot(in).Summaries[0].Blob
	s.lost.Store(&map[string]bool{lost.Name(in): true})
	s.answer("SELECT count(*) FROM d")
	s.eventually("it is dropped", func() bool {
		return !slices.ContainsFunc(s.snapshot(in).Summaries, func(kept *shard.Summary) bool { return kept.Blob == lost })
	})
}

func TestExplainSaysWhetherSummariesAnswer(t *testing.T) {
	t.Parallel()
	s, _ := settledStage(t)
	for text, want := range map[string]string{
		"SELECT status, sum(bytes) FROM d GROUP BY 1":                            `Summaries: used for about`,
		"SELECT count(*) FROM d WHERE ms > 3":                                    `a scan is needed: none of these times has a table of count(*) by "ms" cut at [3]`,
		"SELECT count(*), percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM d": `a scan is needed: percentile_disc("v", 0.5) takes every value`,
		"SELECT v FROM d LIMIT 1":                                                "a scan is needed: the query lists events",
	} {
		for _, explain := range []string{"EXPLAIN ", "EXPLAIN ANALYZE "} {
			a, err := s.try(Request{SQL: explain + text})
			s.must(err)
			if got := fmt.Sprint(a.Rows); !strings.Contains(got, want) {
				t.Errorf("%s gave %s, which lacks %s", explain+text, got, want)
			}
		}
	}
}
