package ingest

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// part returns a batch with an event for each offset, followed by so many blanks.
func part(source string, from, to uint64, blanks int) Request {
	var body strings.Builder
	for offset := from; offset < to; offset++ {
		fmt.Fprintf(&body, "{\"id\":\"%s %d\"}\n", source, offset)
	}
	r := request("", body.String()+strings.Repeat(" ", blanks))
	r.Source, r.Offsets = source, &shard.Offsets{From: from, To: to}
	return r
}

func (c *cluster) wantMismatch(n *Node, r Request, first, next uint64) {
	c.Helper()
	_, err := n.Ingest(c.Context(), acme, r)
	if !apierr.Is(err, apierr.OffsetMismatch) || *apierr.From(err).Offsets != (apierr.Offsets{First: first, Next: next}) {
		c.Errorf("%+v got %v, want a mismatch with %d-%d", *r.Offsets, err, first, next)
	}
}

func (c *cluster) nextOffset(source string) uint64 {
	for {
		s, err := writer.ReadSource(c.Context(), c.log, shard.Layout{Shards: testShards}, shard.DatasetID{Tenant: acme.ID, Name: "logs"}, shard.SourceKey(source))
		if err == writer.ErrNoSource {
			return 0
		} else if err == nil {
			return s.Last().Next
		}
	}
}

func TestOnlyASourcesNextBatchIsSaved(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	gatherer, _, other := c.pair()
	c.send(other, part("s", 10, 20, 0))
	for _, n := range []*Node{gatherer, other} {
		for _, from := range []uint64{0, 10, 15, 21} {
			c.wantMismatch(n, part("s", from, from+10, 0), 10, 20)
		}
	}
	empty := part("s", 20, 20, 0)
	empty.Offsets.To = 25
	c.send(other, empty)
	c.send(gatherer, part("s", 25, 26, 0))
	follower := part("new", 5, 6, 0)
	follower.Offsets.Continues = true
	c.wantMismatch(other, follower, 0, 0)
	if spots, _ := c.saved(); len(spots) != 1+11 { // pair sends events without an id
		t.Errorf("saved %v", spots)
	}
}

// Senders race on each source, each with its own cuts and several batches in flight to any nodes.
// Calls are slow, fail and lose their answers, and the width keeps changing.
func TestRacingSendersSaveEachOffsetOnce(t *testing.T) {
	t.Parallel()
	const sources, offsets = 6, 150
	for range 8 {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			nodes := []*Node{c.datingNode(0), c.datingNode(time.Hour)}
			c.blobs.SetHook(func(context.Context, blobtest.Op, string) error {
				time.Sleep(rand.N(30 * time.Millisecond))
				return nil
			})
			c.log.SetHook(func(context.Context, logtest.Call) error {
				time.Sleep(rand.N(5 * time.Millisecond))
				if rand.N(40) == 0 {
					return log.ErrUnavailable
				}
				return nil
			})
			ctx, stop := context.WithCancel(t.Context())
			var senders, resizer sync.WaitGroup
			resizer.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Second) {
					_, _ = nodes[0].Configure(ctx, acme, "logs", dataset.Change{Partitions: new(shard.Width(1) << rand.N(3))}) // batches finish what fails
				}
			})
			for sender := range 2 * sources {
				source := fmt.Sprint("s", sender/2)
				senders.Go(func() {
					for at := uint64(0); at < offsets; at = c.nextOffset(source) {
						var inFlight sync.WaitGroup
						for i, from := 0, at; from < offsets && (i == 0 || i < 5 && at > 0); i++ {
							r := part(source, from, min(from+1+rand.N[uint64](5), offsets), rand.N(4)/3*maxForwardBytes)
							from = r.Offsets.To
							inFlight.Go(func() { _, _ = nodes[rand.N(2)].Ingest(ctx, acme, r) }) // the offset says what came of it
						}
						inFlight.Wait()
					}
				})
			}
			senders.Wait()
			stop()
			resizer.Wait()
			c.log.SetHook(nil)
			time.Sleep(time.Minute)
			spots, _ := c.saved()
			for id, at := range spots {
				if len(at) != 1 {
					t.Errorf("%s was saved at %v", id, at)
				}
			}
			if len(spots) != sources*offsets {
				t.Errorf("%d of %d events were saved", len(spots), sources*offsets)
			}
		})
	}
}

// There are more batches than the partition has slots, so those that wait must not keep their predecessors out.
func TestBatchesInFlightAreSavedInWhateverOrderTheyCome(t *testing.T) {
	t.Parallel()
	const sources, inFlight = 12, 6
	for _, tc := range []struct{ nodes, blanks, mostBlocks int }{{1, 0, inFlight}, {2, 0, 4 * inFlight}, {2, maxForwardBytes, sources * inFlight}} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			nodes := []*Node{c.node(Config{}), c.node(Config{})}
			c.slowBlobs(20 * time.Millisecond)
			for s := range sources {
				c.send(nodes[0], part(fmt.Sprint(s), 0, 1, 0))
			}
			var batches sync.WaitGroup
			for from := inFlight; from > 0; from-- {
				for s := range sources {
					batches.Go(func() {
						if _, err := nodes[from%tc.nodes].Ingest(t.Context(), acme, part(fmt.Sprint(s), uint64(from), uint64(from+1), tc.blanks)); err != nil {
							t.Errorf("%+v: %v", tc, err)
						}
					})
					synctest.Wait()
				}
			}
			batches.Wait()
			if _, blocks := c.saved(); blocks-sources > tc.mostBlocks {
				t.Errorf("%+v: the batches took %d blocks", tc, blocks-sources)
			}
		})
	}
}

type gatedReader struct {
	gate <-chan struct{}
	io.Reader
}

func (r gatedReader) Read(p []byte) (int, error) {
	<-r.gate
	return r.Reader.Read(p)
}

func TestATryThatIsHeldUpPastItsSourcesEndDoesNotStartItAgain(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"drop", "forget"} {
		for _, heldIn := range []string{"socket", "body", "upload"} {
			t.Run(end+" "+heldIn, func(t *testing.T) {
				simtime.Test(t, func(t *testing.T) {
					c := newCluster(t)
					slow, n := c.datingNode(0), c.datingNode(time.Hour)
					gate, first, ctx, sent := make(chan struct{}), part("s", 0, 1, 0), t.Context(), time.Now()
					var held sync.WaitGroup
					held.Go(func() {
						switch heldIn {
						case "socket":
							<-gate
							ctx = clock.WithArrival(ctx, clock.Arrival{Between: func() (time.Time, time.Time) { return sent, time.Now() }})
						case "body":
							first.Body = gatedReader{gate, first.Body}
						case "upload":
							c.blobs.SetHook(func(context.Context, blobtest.Op, string) error { <-gate; return nil })
						}
						if _, err := slow.Ingest(ctx, acme, first); !apierr.Is(err, apierr.OffsetMismatch) {
							t.Errorf("the first try got %v", err)
						}
					})
					time.Sleep(200 * time.Millisecond)
					c.blobs.SetHook(nil)
					c.send(n, part("s", 0, 1, 0))
					keyed := clock.WithArrival(t.Context(), clock.Arrival{Key: "k"})
					if end == "drop" {
						c.must(n.Drop(keyed, acme, "logs"))
					} else {
						c.must(n.ForgetSource(keyed, acme, "logs", "s"))
					}
					close(gate)
					held.Wait()
					c.send(n, part("s", 0, 2, 0))
				})
			})
		}
	}
}

func TestOnlyOldOutlinesMakeRoomWithinTheQuotaOfSources(t *testing.T) {
	t.Parallel()
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.node(Config{Limits: func(shard.TenantID) quota.Limits { return quota.Limits{quota.Sources: 4} }})
		for _, name := range []string{"stream", "idle file", "idle outline", "busy outline"} {
			r := part(name, 0, 1, 0)
			r.Offsets.Expires = name != "stream"
			if strings.HasSuffix(name, "outline") {
				r.Offsets.Metadata = shard.OutlinePrefix
			}
			c.send(n, r)
		}
		_, err := n.Configure(t.Context(), acme, "logs", dataset.Change{Partitions: new(shard.Width(4))})
		c.must(err)
		wantCode(t, n, acme, part("fourth", 0, 1, 0), apierr.QuotaExceeded)
		time.Sleep(shard.OutlineIdleLimit - time.Hour)
		touch := part("busy outline", 1, 1, 0)
		touch.Offsets.Metadata = shard.OutlinePrefix
		c.send(n, touch)
		wantCode(t, n, acme, part("fourth", 0, 1, 0), apierr.QuotaExceeded)
		time.Sleep(24 * time.Hour)
		c.send(n, part("fourth", 0, 1, 0))
		wantCode(t, n, acme, part("fifth", 0, 1, 0), apierr.QuotaExceeded)
		time.Sleep(shard.SourceIdleLimit)
		c.send(n, part("fifth", 0, 1, 0))
		wantCode(t, n, acme, part("sixth", 0, 1, 0), apierr.QuotaExceeded)
		for name, want := range map[string]uint64{"stream": 1, "idle file": 1, "idle outline": 0, "busy outline": 0} {
			if next := c.nextOffset(name); next != want {
				t.Errorf("the %s is at %d", name, next)
			}
		}
	})
}
