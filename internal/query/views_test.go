package query

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const second = int64(time.Second)

// stage is a dataset under random changes, on a clock that the test moves.
type stage struct {
	*cluster
	rng   *rand.Rand
	clock atomic.Int64
	width shard.Width
}

func newStage(t *testing.T, seed uint64, tweaks ...func(*Config)) *stage {
	return newStageOf(t, 1, seed, tweaks...)
}

func newStageOf(t *testing.T, nodes int, seed uint64, tweaks ...func(*Config)) *stage {
	s := &stage{rng: rand.New(rand.NewPCG(seed, 1)), width: 1}
	s.clock.Store(time.Now().UnixNano())
	now := func() time.Time { return time.Unix(0, s.clock.Load()) }
	s.cluster = newCluster(t, nodes, 16, append(tweaks, func(cfg *Config) { cfg.Now = now })...)
	s.log.SetClock(now)
	if nodes > 0 {
		s.nodes[0].views.SetNodes(2)
	}
	s.writer = writer.New(writer.Config{Log: s.log, Blobs: s.blobs, Layout: s.layout, KeyWindow: time.Hour, Now: now})
	return s
}

func (s *stage) count(e tally.Event) int64 { return s.nodes[0].views.Count(e) }

// arrive sends a batch, of which some events are late and some early.
func (s *stage) arrive() {
	now := s.clock.Add(s.rng.Int64N(second))
	if s.rng.IntN(20) == 0 { // The whole producer is behind, or ahead.
		now += s.rng.Int64N(40*second) - 30*second
	}
	list := make([]event, 1+s.rng.IntN(400))
	for i := range list {
		list[i] = event{now - s.rng.Int64N(second), s.rng.Int64N(200), s.rng.Int64N(1000)}
		if s.rng.IntN(20) == 0 {
			list[i].time += s.rng.Int64N(120*second) - 90*second
		}
	}
	s.send(list)
}

// rewrite compacts the chosen blocks of a snapshot, which may be old, into some with a level one higher.
func (s *stage) rewrite(in logtypes.Shard, at logtypes.Position, d *shard.Dataset, chosen func(*shard.Block) bool) {
	record := &shard.Compaction{Dataset: s.id, Stamp: at}
	var kept []event
	for _, b := range d.Blocks {
		if chosen(b) {
			list, err := s.visible(s.Context(), d, in, b)
			s.must(err)
			kept, record.Inputs = append(kept, list...), append(record.Inputs, b.ID)
		}
	}
	slices.SortFunc(kept, func(a, b event) int { return int(a.time - b.time) })
	for list := range slices.Chunk(kept, 500+s.rng.IntN(3000)) {
		data, upload, err := s.encode(list)
		id, naming := s.writer.NewBlob(s.Context(), in, 0)
		upload.Blob, upload.Level = id, 1
		s.must(errors.Join(err, naming, s.blobs.Put(s.Context(), id.Name(in), data)))
		record.Outputs = append(record.Outputs, upload)
	}
	if len(record.Inputs) > 0 {
		_, err := s.writer.Append(s.Context(), in, record)
		s.must(err)
	}
}

func (s *stage) delete() {
	from := s.clock.Load() - s.rng.Int64N(60*second)
	_, err := s.deleteKey(s.rng.Int64N(200))
	if s.rng.IntN(4) == 0 { // The same users come back, after their deletes.
		_, err = s.deleteKey(from % 3)
	}
	s.must(err)
}

func (s *stage) change() {
	in := s.layout.Partition(s.id, s.rng.Uint32N(uint32(s.width)))
	before := s.snapshot(in)
	switch n := s.rng.IntN(100); {
	case n < 70:
		s.arrive()
	case n < 84:
		if s.rng.IntN(3) == 0 {
			s.delete() // It races the compaction.
		}
		last := s.rng.IntN(len(before.Blocks)+1) + 3
		s.rewrite(in, before.Position, &before.Dataset, func(b *shard.Block) bool {
			return b.Level == 0 && slices.Index(before.Blocks, b) < last
		})
	case n < 88:
		s.rewrite(in, before.Position, &before.Dataset, func(*shard.Block) bool { return s.rng.IntN(4) == 0 })
	case n < 95:
		s.delete()
	case n < 99:
		_, err := s.writer.Append(s.Context(), in, &shard.Expire{Dataset: s.id})
		s.must(err)
	case s.width < 16 && (s.width < 4 || s.rng.IntN(2) == 0):
		s.width *= 2
		s.must(s.resize(s.width))
	default:
		s.nodes[0].views.SetNodes(1 + s.rng.IntN(2))
	}
}

var stageQueries = []string{
	"SELECT count(*), sum(v), avg(v / 7) FROM d WHERE %s",
	"SELECT k, count(*), sum(v) FROM d WHERE %s GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 5",
	"SELECT k %% 4, min(v), max(v) FROM d WHERE %s AND v > 20 GROUP BY 1",
	"SELECT count(DISTINCT k) FROM d WHERE %s AND v < 30",
	"SELECT date_bin('5 seconds', time, '1970-01-01'), count(DISTINCT k), count(DISTINCT v) FROM d WHERE %s GROUP BY 1",
	"SELECT k < 3, percentile_disc(0.9) WITHIN GROUP (ORDER BY v), approx_percentile(v, 0.5), approx_count_distinct(k) FROM d WHERE %s GROUP BY 1",
	"SELECT count(*) FILTER (WHERE k = 1), count(*) FILTER (WHERE v LIKE 'a%%') FROM d WHERE %s",
	"SELECT count(*) FROM d WHERE %s",
}

// ask compares query i's answer with that of a plain scan. Nothing changes in between.
func (s *stage) ask(i int) {
	now := s.clock.Load()
	window := []string{
		"true",
		"time > now() - interval '20 seconds'",
		fmt.Sprintf("time >= %s AND time < %s", stamp(now-150*second), stamp(now-s.rng.Int64N(second))),
		fmt.Sprintf("time >= %s AND time < %s", stamp(now-300*second), stamp(now-40*second)),
	}[i/len(stageQueries)]
	s.compare(fmt.Sprintf(stageQueries[i%len(stageQueries)], window))
}

// compare is ask for any query, and reports whether a view served it.
func (s *stage) compare(text string) (served bool) {
	got, err := s.try(Request{SQL: text})
	s.must(err)
	s.compareWithScan(text, got)
	return got.Stats.BlocksCached > 0
}

func (s *stage) compareWithScan(text string, got *Answer) {
	want, err := s.try(Request{SQL: text, NoResultCache: true})
	s.must(err)
	if fmt.Sprint(got.Rows, got.Warnings) != fmt.Sprint(want.Rows, want.Warnings) {
		s.Fatalf("%s\n got %.400s\nwant %.400s", text, fmt.Sprint(got.Rows, got.Warnings), fmt.Sprint(want.Rows, want.Warnings))
	}
}

// buildInBulk has views built in bulk over whatever the changes have left. They are of new queries, so no
// saved slice can serve them, and one batch gives a shard enough rows however the others were spread.
func (s *stage) buildInBulk() {
	const limit = 2 * time.Minute                              // A bulk step may be long, and is followed by a pause as long.
	for _, ago := range []int64{100 * second, 2000 * second} { // The flow keeps no rows as old as the second.
		list, first := events(10_000, 0), s.clock.Load()-ago
		for i := range list {
			list[i].time = first + int64(i)*int64(time.Millisecond)
		}
		in := s.send(list).shard
		now := s.snapshot(in)
		s.rewrite(in, now.Position, &now.Dataset, func(b *shard.Block) bool { return b.Level == 0 })
	}
	before := s.count(tally.PaneBuiltInBulk)
	for _, query := range stageQueries {
		text := fmt.Sprintf(query, "v <> 999")
		s.within(limit, "a view serves "+text, func() bool {
			s.clock.Add(1) // With the same now(), it would count as another try of one query.
			return s.compare(text)
		})
	}
	s.within(limit, "a pane is built in bulk", func() bool { return s.count(tally.PaneBuiltInBulk) > before })
	for _, query := range stageQueries {
		s.compare(fmt.Sprintf(query, "v <> 999"))
	}
}

// viewSeeds yields so many, or SHARDLOG_VIEW_SEEDS, from SHARDLOG_VIEW_FIRST_SEED on.
func viewSeeds(least int) iter.Seq[uint64] {
	seeds, _ := strconv.Atoi(os.Getenv("SHARDLOG_VIEW_SEEDS"))
	first, _ := strconv.Atoi(os.Getenv("SHARDLOG_VIEW_FIRST_SEED"))
	return func(yield func(uint64) bool) {
		for i := 0; i < max(seeds, least) && yield(uint64(first+i)); {
			i++
		}
	}
}

func TestViewsGiveThePlainAnswerWhateverHappens(t *testing.T) {
	for seed := range viewSeeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, seed)
			if seed%2 == 1 {
				_, err := dataset.New(s.writer).Configure(t.Context(), s.id, dataset.Change{Retention: new(70 * time.Second)})
				s.must(err)
			}
			s.arrive()
			for range 400 {
				for range 1 + s.rng.IntN(2)*s.rng.IntN(3) {
					s.change()
				}
				for range 3 {
					s.ask(s.rng.IntN(4 * len(stageQueries)))
				}
			}
			for _, e := range []tally.Event{tally.Served, tally.Advanced, tally.PaneBuilt, tally.PaneRepaired, tally.PaneSpoiled, tally.Audited} {
				if s.count(e) == 0 {
					t.Errorf("never %s", tally.Names[e])
				}
			}
			if seed%2 == 0 { // Retention leaves no window long enough.
				s.buildInBulk()
			}
			for _, e := range []tally.Event{tally.AuditMismatch, tally.Failed, tally.Reset, tally.OrderRefused} {
				if s.count(e) > 0 {
					t.Errorf("%d times %s", s.count(e), tally.Names[e])
				}
			}
			for e, name := range tally.Names {
				t.Log(name, s.count(tally.Event(e)))
			}
		})
	}
}

// untilServed repeats a query until its view leaves at most so many rows to scan.
func (c *cluster) untilServed(text, rows string, mostScanned int64) {
	c.Helper()
	c.eventually("a view serves "+text, func() bool {
		a := c.expect(text, rows)
		return a.Stats.BlocksCached > 0 && a.Stats.RowsScanned <= mostScanned
	})
}

func TestCompactionCostsAViewNothing(t *testing.T) {
	c := newCluster(t, 1, 1)
	const text = "SELECT count(*), sum(k) FROM d"
	s := c.send(events(1000, 0)).shard
	c.untilServed(text, "[[1000 4500]]", 0)
	c.send(events(1000, 1000))
	c.untilServed(text, "[[2000 9000]]", 0)
	n := c.nodes[0]
	fetches, advances := n.cache.Stats().Fetches, n.views.Count(tally.Advanced)
	_, err := c.compact(s)
	c.must(err)
	c.eventually("the view is past the compaction", func() bool { return n.views.Count(tally.Advanced) > advances+1 })
	// An audit reads the block, and it has its own count.
	if a := c.expect(text, "[[2000 9000]]"); a.Stats.RowsScanned > 0 || n.cache.Stats().Fetches > fetches+1 {
		t.Errorf("%+v, after %d fetches", a.Stats, n.cache.Stats().Fetches-fetches)
	}
}

func TestAViewKeepsNothingOfDeletedRows(t *testing.T) {
	const text = "SELECT v, count(*) FROM d GROUP BY v ORDER BY v LIMIT 1"
	c := newCluster(t, 1, 1)
	n := c.nodes[0]
	s := c.send(events(16_000, 0)).shard
	c.untilServed(text, "[[0 1]]", 0)
	full, dictionary := n.views.Bytes(), n.scanner.DictionaryBytes()
	for k := range int64(9) {
		_, err := c.deleteKey(k)
		c.must(err)
	}
	_, err := c.compact(s)
	c.must(err)
	c.eventually("the panes and the dictionary have only the rest", func() bool {
		c.expect(text, "[[9 1]]")
		return n.views.Count(tally.Converted) > 0 && n.views.Bytes() < full/2 && n.scanner.DictionaryBytes() < max(dictionary, 200_000)/2
	})
}

func TestATenantLosesViewsOnlyIfItHoldsTheMost(t *testing.T) {
	c := newCluster(t, 1, 1, func(cfg *Config) { cfg.MemoryBytes = 24 << 20 })
	const small = "SELECT k, count(*) FROM d GROUP BY 1 ORDER BY 1 LIMIT 1"
	c.send(events(40_000, 0))
	c.untilServed(small, "[[0 4000]]", 0)
	n, greedy := c.nodes[0], Tenant{ID: tenant.ID + 1}
	c.id.Tenant = greedy.ID
	c.send(events(10_000, 0))
	for i := 0; n.views.Count(tally.Evicted) == 0; i++ {
		text := fmt.Sprintf("SELECT v || ' and the number %d', count(*) FROM d GROUP BY 1 LIMIT 1", i/2)
		if _, err := n.Query(t.Context(), greedy, Request{SQL: text}); err != nil || i > 2000 {
			t.Fatalf("after %d queries and %d bytes: %v", i, n.views.Bytes(), err)
		}
	}
	if a := c.expect(small, "[[0 4000]]"); a.Stats.RowsScanned > 0 {
		t.Errorf("the other tenant's view was dropped: %+v", a.Stats)
	}
}

func TestAViewOfAWholeObjectSeesAllOfItsMembers(t *testing.T) {
	c := newCluster(t, 1, 1)
	send := func(member string) {
		rows := slices.Repeat([]block.Row{{Time: second, Fields: map[string]any{"doc.a": 1, member: "x"}}}, 500)
		rows[0].Time = 3600 * second // an outlier
		data, upload, err := encodeRows(rows)
		c.must(err)
		_, err = c.writer.Save(c.Context(), c.id, 0, writer.Block{
			Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: shard.KeyOf(member)}},
			Fields: []shard.Field{{Name: "doc.a", Types: shard.Number}, {Name: member, Types: shard.String}},
		})
		c.must(err)
	}
	send("doc.b")
	c.untilServed(`SELECT sum("doc.a") FROM d`, "[[500]]", 1)
	const text = "SELECT to_jsonb(doc)::text, count(*) FROM d GROUP BY 1"
	c.untilServed(text, `[[{"a": 1, "b": "x"} 500]]`, 1)
	send("doc.c")
	c.untilServed(text, `[[{"a": 1, "b": "x"} 500] [{"a": 1, "c": "x"} 500]]`, 2)
}

func TestANodeThatIsShortOfProcessorsRefusesWhatABuildWillCover(t *testing.T) {
	t.Parallel()
	const text, batches, each = "SELECT sum(k) FROM d", 5, 900_000
	var held, contended atomic.Bool
	release := make(chan struct{})
	c := newCluster(t, 1, 1, func(cfg *Config) {
		cfg.CoreWait = func() float64 { return map[bool]float64{true: 4}[contended.Load()] }
		cfg.Blobs = hookedStore{cfg.Blobs, func(ctx context.Context, _ string) error {
			if held.Load() {
				select {
				case <-release:
				case <-ctx.Done():
				}
			}
			return ctx.Err()
		}}
	})
	for i := range int64(batches) {
		c.send(events(each, i*each))
	}
	held.Store(true)
	contended.Store(true)
	c.eventually("the query is refused as one too many", func() bool {
		_, err := c.nodes[0].Query(c.Context(), tenant, Request{SQL: text, Timeout: 500 * time.Millisecond})
		f, isFault := errors.AsType[*apierr.Error](err)
		return isFault && f.Code == apierr.OverLimit
	})
	close(release)
	contended.Store(false)
	c.untilServed(text, fmt.Sprintf("[[%d]]", batches*each/10*45), 0)
}

func TestAViewOutlivesTheGrowthOfItsDataset(t *testing.T) {
	const text = "SELECT count(*), sum(k) FROM d"
	c := newCluster(t, 1, 4)
	_, err := c.compact(c.send(events(1000, 0)).shard)
	c.must(err)
	c.untilServed(text, "[[1000 4500]]", 0)
	for _, width := range []shard.Width{2, 4} {
		c.must(c.resize(width))
		c.untilServed(text, "[[1000 4500]]", 0)
		// Another coordinator would still think it narrower.
		c.nodes[0].spans.Put(c.id, uint32(width/2), 1)
		if a := c.expect(text, "[[1000 4500]]"); a.Stats.RowsScanned > 0 {
			t.Errorf("at width %d, an old guess had %d rows scanned", width, a.Stats.RowsScanned)
		}
	}
}

func TestTheMemoryOfSlidingViewsStaysLevel(t *testing.T) {
	t.Parallel()
	s := newStage(t, 1)
	n, in := s.nodes[0], s.layout.Home(s.id)
	// A round is about 20 s of events, and the window is as long. The least of a few rounds is
	// taken, since a view holds more for a moment while its panes are rolled up.
	leastOver := func(rounds int) int64 {
		least := int64(math.MaxInt64)
		for range rounds {
			s.addMoreHistory()
			s.delete()
			for range 2 {
				for i := range stageQueries {
					s.ask(len(stageQueries) + i)
				}
				advances := s.count(tally.Advanced)
				_, err := s.deleteKey(-1) // A delete has the views advance at once.
				s.must(err)
				s.eventually("the views advance", func() bool { return s.count(tally.Advanced) > advances })
			}
			least = min(least, n.views.Bytes())
		}
		return least
	}
	leastOver(3)
	early := leastOver(3)
	leastOver(18)
	if late := leastOver(3); late > early*3/2 || n.views.Active() != int64(len(stageQueries)) {
		t.Errorf("%d views held %d bytes, and then %d over %d blocks", n.views.Active(), early, late, len(s.snapshot(in).Blocks))
	}
}

func TestANodeThatIsShortOfMemoryKeepsOnlyViewsThatPay(t *testing.T) {
	t.Parallel()
	const text = "SELECT count(*), sum(k) FROM d WHERE time > now() - interval '1 minute'"
	s := newStage(t, 1, func(cfg *Config) { cfg.HeapExcess = func() int64 { return 400 << 20 } })
	s.send([]event{{s.clock.Load(), 1, 1}})
	n := s.nodes[0]
	ask := func() {
		s.clock.Add(1)
		s.expect(text, "[[1 1]]")
	}
	for range 5 {
		ask()
	}
	if n.views.Count(tally.Advanced) > 0 || n.views.Active() > 0 {
		t.Error("a small window got a view before its query had come six times")
	}
	s.eventually("a query that keeps coming is served from a view", func() bool {
		ask()
		return s.count(tally.Served) > 0
	})
	s.eventually("the view is dropped once its query has stopped", func() bool { return s.count(tally.Shed) > 0 && n.views.Active() == 0 })
}
