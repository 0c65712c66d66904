package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const historyShards = 16

type positions = map[logtypes.Shard]logtypes.Position

// history is what clients sent and got back.
type history struct {
	mu      sync.Mutex
	batches map[receipt][]event
	deletes []deletion
	answers []observed
	// acknowledged and reported are the floors for a query that starts now.
	acknowledged, reported positions
}

type deletion struct {
	k  int64
	at positions
}

type observed struct {
	from, to int64
	*Answer
}

func raise(floor, to positions) {
	for s, p := range to {
		floor[s] = max(floor[s], p)
	}
}

// lifetime is an event, and the positions of its shard at which it is visible: from that of its batch,
// until that of the first delete of its key after that.
type lifetime struct {
	event
	receipt
	deleted logtypes.Position
}

// lifetimes is worked out once. Going through the deletes for each event of each answer takes
// time that grows with the cube of the run's length.
func (h *history) lifetimes() (all []lifetime) {
	for r, list := range h.batches {
		deleted := map[int64]logtypes.Position{}
		for _, d := range h.deletes {
			if at := d.at[r.shard]; at > r.position {
				deleted[d.k] = min(at, cmp.Or(deleted[d.k], at))
			}
		}
		for _, e := range list {
			all = append(all, lifetime{e, r, cmp.Or(deleted[e.k], math.MaxInt64)})
		}
	}
	return all
}

// exact applies the rule behind every answer.
func (o observed) exact(events []lifetime) string {
	var reached [historyShards]logtypes.Position
	for s, p := range o.Positions {
		reached[s] = p
	}
	var count, sum int64
	for _, e := range events {
		if at := reached[e.shard]; e.position <= at && at < e.deleted && e.time >= o.from && e.time < o.to {
			count, sum = count+1, sum+e.v
		}
	}
	return fmt.Sprintf("[[%d %d]]", count, sum)
}

// progress returns the numbers of answers over random windows, and of batches.
func (h *history) progress() (answers, batches int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, o := range h.answers {
		if o.to != int64(time.Hour) {
			answers++
		}
	}
	return answers, len(h.batches)
}

func (h *history) ask(c *cluster, n *Node) error {
	return h.askOver(c, n, observed{from: rand.Int64N(2) * rand.Int64N(500), to: 2000 - rand.Int64N(2)*rand.Int64N(1500)})
}

func (h *history) askOver(c *cluster, n *Node, o observed) error {
	h.mu.Lock()
	acknowledged, reported := maps.Clone(h.acknowledged), maps.Clone(h.reported)
	h.mu.Unlock()
	text := fmt.Sprintf("SELECT count(*), coalesce(sum(v), 0) FROM d WHERE time >= %s AND time < %s", stamp(o.from), stamp(o.to))
	var err error
	o.Answer, err = n.Query(c.Context(), tenant, Request{SQL: text})
	if apierr.Is(err, apierr.ShardsUnavailable) {
		return nil // Collection here is quicker than any retry.
	} else if err != nil {
		return err
	}
	for s, p := range acknowledged {
		if o.Positions[s] < max(p, reported[s]) {
			return fmt.Errorf("shard %d at %d, after %d was acknowledged and %d reported", s, o.Positions[s], p, reported[s])
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.answers = append(h.answers, o)
	raise(h.reported, o.Positions)
	return nil
}

// Queries race writes, deletes, growth, compaction, a collector that ignores
// pins, a change of members and the death of a node.
func TestEveryAnswerIsExactFreshAndMonotonic(t *testing.T) {
	c := newCluster(t, 4, historyShards)
	c.must(c.resize(1))
	h := &history{batches: map[receipt][]event{}, acknowledged: positions{}, reported: positions{}}
	ctx, stop := context.WithCancel(t.Context())
	var actors sync.WaitGroup
	defer actors.Wait()
	defer stop()
	repeat := func(pause time.Duration, act func() error) {
		actors.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				if err := act(); err != nil {
					t.Error(err)
					stop()
				}
			}
		})
	}
	const batchPause = 2 * time.Millisecond
	repeat(batchPause, func() error {
		list := events(1+rand.IntN(20), rand.Int64N(1000))
		r, err := c.trySend(list)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.batches[r] = list
		raise(h.acknowledged, positions{r.shard: r.position})
		return err
	})
	repeat(60*time.Millisecond, func() error {
		k := rand.Int64N(20)
		at, err := c.deleteKey(k)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.deletes = append(h.deletes, deletion{k, at})
		raise(h.acknowledged, at)
		return err
	})
	repeat(5*time.Millisecond, func() error {
		replaced, err := c.compact(logtypes.Shard(rand.IntN(historyShards)))
		if err != nil {
			return err
		}
		return c.blobs.Delete(t.Context(), replaced)
	})
	for _, n := range c.nodes {
		repeat(2*time.Millisecond, func() error { return h.ask(c, n) })
		// A view needs a window of at least a second.
		repeat(8*time.Millisecond, func() error { return h.askOver(c, n, observed{to: int64(time.Hour)}) })
	}

	// The answers must never stall, and must come within 20 s by the writer's clock, which counts its pauses.
	// That is about the wall clock on an idle machine, but it slows down when the processors are short, as the queries do.
	awaitAnswers := func(want int) {
		t.Helper()
		const mostBatches = int(20 * time.Second / batchPause)
		answers, first := h.progress()
		for answers < want && ctx.Err() == nil {
			before, batches := answers, first
			c.eventually("another answer comes", func() bool {
				answers, batches = h.progress()
				return answers > before || ctx.Err() != nil
			})
			if answers < want && batches-first > mostBatches {
				t.Fatalf("queries fall behind: %d answers of %d have come, after %d more batches", answers, want, batches-first)
			}
		}
	}
	for i, width := range []shard.Width{2, 8, 16} {
		awaitAnswers(300 * (i + 1))
		c.must(c.resize(width))
	}
	c.unplug[1]()
	c.nodes[2].SetMembers(nil)
	awaitAnswers(1500)
	stop()
	actors.Wait()

	var cached int64
	sent := h.lifetimes()
	for _, o := range h.answers {
		if got, want := fmt.Sprint(o.Rows), o.exact(sent); got != want {
			t.Fatalf("got %s, want %s, at %v", got, want, o.Positions)
		}
		cached += o.Stats.BlocksCached
	}
	if cached == 0 || c.nodes[0].peers.Counts().Failovers == 0 {
		t.Errorf("%d cached results were used; %+v", cached, c.nodes[0].peers.Counts())
	}
}
