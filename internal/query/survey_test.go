package query

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// takeDown has some shards' logs refuse every call, and the others answer.
func (c *cluster) takeDown(shards ...logtypes.Shard) {
	c.log.SetHook(func(_ context.Context, call logtest.Call) error {
		if slices.Contains(shards, call.Shard) {
			return log.ErrUnavailable
		}
		return nil
	})
}

func (c *cluster) tryPartial(text string) (*Answer, error) {
	return c.try(Request{SQL: text, AllowPartial: true})
}

func (c *cluster) expectPartial(text string, want int, missing ...logtypes.Shard) *Answer {
	c.Helper()
	a, err := c.tryPartial(text)
	c.must(err)
	slices.Sort(missing)
	if !a.Partial || !slices.Equal(a.MissingShards, missing) || fmt.Sprint(a.Rows) != fmt.Sprintf("[[%d]]", want) {
		c.Errorf("want %d without shards %v: %+v", want, missing, a)
	}
	return a
}

func (c *cluster) configure(change dataset.Change) {
	_, err := dataset.New(c.writer).Configure(c.Context(), c.id, change)
	c.must(err)
}

// KN38. The nodes may have no guess of the dataset's shards, the right one, or one from before a change of width.
func TestAPartialAnswerNeedsNoHomeShard(t *testing.T) {
	t.Parallel()
	for name, guess := range map[string]uint32{"none": 0, "too few": 2, "right": 4, "too many": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, 8)
			shards, rows, total := c.spread()
			if guess > 0 {
				c.nodes[0].spans.Put(c.id, guess, 1)
			}
			c.silence(shards[0])
			a := c.expectPartial(countAll, total-rows[shards[0]], shards[0])
			if read := slices.Sorted(maps.Keys(a.Positions)); !slices.Equal(read, slices.Sorted(slices.Values(shards[1:]))) {
				t.Errorf("read %v of %v", read, shards)
			}
		})
	}
}

func TestAnswersWithoutTheHomeShard(t *testing.T) {
	t.Parallel()
	type spread struct {
		*cluster
		shards []logtypes.Shard
		rows   map[logtypes.Shard]int
		rest   int // the events outside the home shard
	}
	refused := func(t *testing.T, c spread) {
		c.takeDown(c.shards[0])
		_, err := c.tryPartial(countAll)
		wantCode(t, err, apierr.ShardsUnavailable)
	}
	// tell gives one shard the next settings, as a change does that the home's outage then cuts short.
	tell := func(c spread, to logtypes.Shard, change func(*shard.Adopt)) {
		home, err := c.writer.Metadata(c.Context(), c.id)
		c.must(err)
		adopt := &shard.Adopt{Dataset: c.id, Settings: home.Settings, Route: home.Route}
		adopt.Settings.Version++
		change(adopt)
		c.must(c.writer.Step(c.Context(), to, adopt))
	}
	for name, test := range map[string]func(*testing.T, spread){
		"are refused unless allowed": func(t *testing.T, c spread) {
			c.takeDown(c.shards[0])
			_, err := c.try(Request{SQL: countAll})
			wantCode(t, err, apierr.ShardsUnavailable)
		},
		"name every silent shard, since any may hold events": func(_ *testing.T, c spread) {
			far := c.layout.Partition(c.id, 6)
			c.takeDown(c.shards[0], c.shards[3], far)
			c.expectPartial(countAll, c.rest-c.rows[c.shards[3]], c.shards[0], c.shards[3], far)
		},
		"read a shard that alone has heard of a growth": func(t *testing.T, c spread) {
			far := c.layout.Partition(c.id, 6)
			tell(c, far, func(a *shard.Adopt) { a.Route = shard.Route{Change: a.Route.Change + 1, From: 4, To: 8} })
			c.takeDown(c.shards[0])
			if _, read := c.expectPartial(countAll, c.rest, c.shards[0]).Positions[far]; !read {
				t.Errorf("shard %d was neither read nor named", far)
			}
		},
		"read the events that a shrink left behind": func(_ *testing.T, c spread) {
			c.must(c.resize(1))
			c.takeDown(c.shards[0])
			c.expectPartial(countAll, c.rest, c.shards[0])
		},
		"leave out deleted events": func(_ *testing.T, c spread) {
			_, err := c.deleteKey(3)
			c.must(err)
			c.takeDown(c.shards[0])
			c.expectPartial(countAll, c.rest/10*9, c.shards[0])
		},
		"go by definitions that the node has not seen": func(_ *testing.T, c spread) {
			c.configure(dataset.Change{Derived: map[string]string{"w": "v"}})
			c.expect("SELECT max(w) FROM d", "[[9]]")
			c.configure(dataset.Change{Derived: map[string]string{"w": "v * 2"}})
			c.takeDown(c.shards[0])
			c.expectPartial("SELECT max(w) FROM d", 18, c.shards[0])
		},
		"may have a window function": func(_ *testing.T, c spread) {
			c.takeDown(c.shards[0])
			c.expectPartial("SELECT sum(count(*)) OVER () FROM d", c.rest, c.shards[0])
		},
		"are refused once a replacement has begun": func(t *testing.T, c spread) {
			tell(c, c.shards[2], func(a *shard.Adopt) { a.Settings.BarsBatches = true })
			refused(t, c)
		},
		"are refused once a drop has begun": func(t *testing.T, c spread) {
			tell(c, c.shards[2], func(a *shard.Adopt) { a.Settings.Dropping, a.Settings.LastDrop = true, a.Settings.Version })
			refused(t, c)
		},
		"are refused if only shards that a dropped namesake left can answer": func(t *testing.T, c spread) {
			c.must(dataset.New(c.writer).Drop(c.Context(), c.id, ""))
			c.send(events(10, 0))
			refused(t, c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, 8)
			shards, rows, total := c.spread()
			test(t, spread{c, shards, rows, total - rows[shards[0]]})
		})
	}
}
