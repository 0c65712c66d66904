package query

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// stage is one shard under random changes, and a model of the events in it.
type stage struct {
	*cluster
	rng     *rand.Rand
	scanner *scan.Scanner
	job     scan.Job
	// keysPerGroup is more than one where a delete should not take whole groups.
	keysPerGroup int64
	// clock is the time of events that arrive now. It runs far behind the wall's.
	clock   int64
	visible []event
	// past has every state so far. Scans and rehearsals are given old ones too, as
	// happens when they race, or when replay starts again from a checkpoint.
	past []scene
}

type scene struct {
	view    scan.View
	visible []event
}

const second = int64(time.Second)

func (s *stage) arrive() {
	s.clock += second
	list := make([]event, 1+s.rng.IntN(300))
	strays := s.rng.IntN(4) == 0
	for i := range list {
		list[i] = event{s.clock - s.rng.Int64N(second), s.rng.Int64N(2000), s.rng.Int64N(100)}
		if strays && s.rng.IntN(20) == 0 {
			list[i].time += s.rng.Int64N(100*second) - 90*second
		}
	}
	s.send(list)
	s.visible = append(s.visible, list...)
}

// rewrite compacts the chosen blocks into some with a level one higher.
func (s *stage) rewrite(v *scan.View, chosen func(*shard.Block) bool) {
	record := &shard.Compaction{Dataset: s.id, Stamp: v.Position}
	var kept []event
	var level uint8
	for _, b := range v.Blocks {
		if chosen(b) {
			list, err := s.cluster.visible(s.Context(), &v.Dataset, 0, b)
			s.must(err)
			kept, record.Inputs, level = append(kept, list...), append(record.Inputs, b.ID), min(b.Level+1, 2)
		}
	}
	slices.SortFunc(kept, func(a, b event) int { return int(a.time - b.time) })
	most := 100 + s.rng.IntN(400)
	if len(record.Inputs) == 1 || level > 1 && s.rng.IntN(4) > 0 {
		most = len(kept) + 1
	}
	for list := range slices.Chunk(kept, most) {
		data, upload, err := encode(list)
		id, naming := s.writer.NewBlob(s.Context(), 0, 0)
		upload.Blob, upload.Level = id, level
		s.must(errors.Join(err, naming, s.blobs.Put(s.Context(), id.Name(0), data)))
		record.Outputs = append(record.Outputs, upload)
	}
	if len(record.Inputs) == 0 {
		return
	}
	result, err := s.writer.Append(s.Context(), 0, record)
	if s.must(err); result.Outcome == shard.Applied {
		s.reader.Follow(0)
		s.snapshot(0)
		s.reader.Peek(0, func(c *shard.Catalog) { s.scanner.NoteHeir(0, c, record) })
	}
}

func (s *stage) restamp(v *scan.View) {
	record := &shard.Restamp{Dataset: s.id, Stamp: v.Position}
	for _, b := range v.Blocks {
		list, err := s.cluster.visible(s.Context(), &v.Dataset, 0, b)
		if s.must(err); len(list) == int(b.Rows) {
			record.Blocks = append(record.Blocks, b.ID)
		}
	}
	if len(record.Blocks) > 0 {
		_, err := s.writer.Append(s.Context(), 0, record)
		s.must(err)
	}
}

func (s *stage) expire() {
	retention := time.Since(time.Unix(0, s.clock-60*second)).Truncate(time.Second)
	_, err := s.writer.Configure(s.Context(), s.id, dataset.Change{Retention: &retention})
	s.must(err)
	result, err := s.writer.Append(s.Context(), 0, &shard.Expire{Dataset: s.id})
	if s.must(err); result.Outcome == shard.Applied {
		before := int64(s.snapshot(0).Expiry.Before)
		s.visible = slices.DeleteFunc(slices.Clone(s.visible), func(e event) bool { return e.time < before })
	}
}

// recent returns the latest scene, or now and then an earlier one.
func (s *stage) recent() *scene {
	return &s.past[max(len(s.past)-1-s.rng.IntN(10)*s.rng.IntN(4)/3*s.rng.IntN(2), 0)]
}

func (s *stage) change() {
	switch n := s.rng.IntN(100); {
	case n < 62 || len(s.past) == 0:
		s.arrive()
	case n < 72:
		if v := &s.recent().view; len(v.Blocks) > 0 {
			erased := v.Blocks[s.rng.IntN(len(v.Blocks))]
			s.rewrite(v, func(b *shard.Block) bool { return b == erased && b.Level > 0 })
		}
	case n < 76:
		left := 2 + s.rng.IntN(3)
		s.rewrite(&s.recent().view, func(b *shard.Block) bool {
			chosen := left > 0 && b.Level == 1
			if chosen {
				left--
			}
			return chosen
		})
	case n < 86:
		s.rewrite(&s.recent().view, func(b *shard.Block) bool { return b.Level == 0 })
	case n < 88:
		s.rewrite(&s.recent().view, func(*shard.Block) bool { return s.rng.IntN(20) == 0 })
	case n < 95:
		k := s.rng.Int64N(2000)
		_, err := s.deleteKey(k)
		s.must(err)
		s.visible = slices.DeleteFunc(slices.Clone(s.visible), func(e event) bool { return e.k == k })
	case n < 98:
		s.restamp(&s.recent().view)
	default:
		s.expire()
	}
	snap := s.snapshot(0)
	s.past = append(s.past, scene{scan.View{Position: snap.Position, Dataset: snap.Dataset}, s.visible})
}

// slide sets the job's window to about the last width seconds, or to all time.
func (s *stage) slide(width int64) {
	plan := *s.job.Plan
	if plan.Range = sql.AllTime; width > 0 {
		plan.Range.Min = s.clock - width*second + s.rng.Int64N(3*second)
		plan.Range.Max = []int64{math.MaxInt64, s.clock + s.rng.Int64N(2*second) - second}[s.rng.IntN(2)]
	}
	s.job.Plan = &plan
}

func (s *stage) check(at *scene) scan.Stats {
	var sums [2000]struct{ count, sum, most int64 }
	for _, e := range at.visible {
		if s.job.Plan.Range.Contains(e.time) {
			sum := &sums[e.k/s.keysPerGroup]
			sum.count, sum.sum, sum.most = sum.count+1, sum.sum+e.v, max(sum.most, e.v)
		}
	}
	want := [][4]int64{}
	for k, sum := range sums {
		if sum.count > 0 {
			want = append(want, [4]int64{int64(k), sum.count, sum.sum, sum.most})
		}
	}
	result, err := s.scanner.Scan(s.Context(), &s.job, []scan.View{at.view})
	s.must(err)
	got := [][4]int64{}
	if result.Partial != nil {
		defer result.Partial.Release()
		finished, err := result.Partial.Finish(s.Context(), engine.Shape{MaxRows: MaxRows})
		s.must(err)
		for _, row := range finished.Rows {
			got = append(got, [4]int64{row[0].Int(), row[1].Int(), row[2].Int(), row[3].Int()})
		}
	}
	if !slices.Equal(got, want) {
		s.Fatalf("at position %d, over %v: got %d groups, want %d, and they differ", at.view.Position, s.job.Plan.Range, len(got), len(want))
	}
	return result.Stats
}

// Whatever was rehearsed, at whichever position and for whichever window, a scan
// gives the result of its own view and window.
func TestRehearsalsNeverChangeAnAnswer(t *testing.T) {
	for seed, width := range []int64{0, 30, 100, 0, 50, 200, 0, 30} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &stage{cluster: newCluster(t, 1, 1), rng: rand.New(rand.NewPCG(uint64(seed), 1))}
			s.clock = time.Now().Add(-24 * time.Hour).UnixNano()
			blocks := cache.New(cache.Config{MemoryBytes: 1 << (20 + 4*(seed%2))}, slog.New(slog.DiscardHandler))
			s.scanner = scan.New(blocks, s.blobs, 2, int64(seed%3)<<20, seed != 1, slog.Default())
			key := "k"
			if s.keysPerGroup = 1; seed >= 4 {
				key, s.keysPerGroup = "floor(k / 100)", 100
			}
			plan, err := s.nodes[0].plan(tenant.ID, "SELECT "+key+", count(*), sum(v), max(v) FROM d GROUP BY 1 ORDER BY 1", 0, nil)
			s.must(err)
			s.job = scan.Job{
				Dataset: s.id, Plan: plan, CPU: sched.New(2, time.Now).Begin(1), Memory: budget.NewPool(1<<30).Open(1, 0),
				Patience: time.Minute, Shelf: &shelf.Shelf{},
			}
			var stats scan.Stats
			var shelved int64
			for range 250 {
				s.change()
				s.slide(width)
				how := &scan.Rehearsal{
					Job: s.job, Step: min(width, 1) * second, Slack: s.rng.Int64N(second),
					Effort: scan.Effort(min(s.rng.IntN(16), 3+s.rng.IntN(3))), Soon: s.rng.IntN(2) == 0, Tight: s.rng.IntN(10) == 0,
				}
				if s.job.Room = s.rng.Int64N(20<<20) - 1<<20; s.rng.IntN(5) > 0 {
					s.scanner.Rehearse(t.Context(), []*scan.Rehearsal{how}, &s.recent().view, func(int) int64 { return s.job.Room })
					s.must(how.Err)
				}
				s.slide(width)
				stats.Add(s.check(s.recent()))
				shelved = max(shelved, s.job.Shelf.Size())
			}
			if shelved == 0 || s.scanner.Counts().Mended == 0 || stats.BlocksCached < stats.BlocksScanned {
				t.Errorf("too little was prepared: %d bytes, %+v", shelved, stats)
			}
		})
	}
}

func TestARepeatingQueryFindsNewBlocksDone(t *testing.T) {
	c := newCluster(t, 1, 1)
	const text = "SELECT count(*), sum(k) FROM d"
	s := c.send(events(1000, 0)).shard
	c.expect(text, "[[1000 4500]]")
	c.send(events(1000, 1000))
	before := c.nodes[0].cache.Stats().Fetches
	_, err := c.compact(s)
	c.must(err)
	c.eventually("the new block is fetched unasked", func() bool { return c.nodes[0].cache.Stats().Fetches > before })
	c.expect(text, "[[2000 9000]]")
}

func TestAQueryWaitsForMemoryThatOthersHold(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.send(events(1000, 0))
	n := c.nodes[0]
	var hogs []*budget.Account
	for n.memory.Used() <= n.memory.Largest()/3*4 {
		hogs = append(hogs, n.memory.Open(99, 0))
		_ = hogs[len(hogs)-1].Grow(n.memory.Largest())
	}
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		if a, err := c.try(Request{SQL: "SELECT sum(k) FROM d"}); err != nil || fmt.Sprint(a.Rows) != "[[4500]]" {
			t.Errorf("%+v, %v", a, err)
		}
	}()
	c.eventually("it queues", func() bool { return n.memory.Waits() > 0 })
	for _, hog := range hogs {
		hog.Close()
	}
	<-answered
}
