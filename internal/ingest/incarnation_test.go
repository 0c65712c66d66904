package ingest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// movingSource is one that leaves the home when its dataset grows.
var movingSource = func() string {
	layout, id := shard.Layout{Shards: testShards}, shard.DatasetID{Tenant: acme.ID, Name: "logs"}
	for n := 0; ; n++ {
		if name := fmt.Sprint("s", n); layout.Owner(id, shard.SourceKey(name), 2) != layout.Home(id) {
			return name
		}
	}
}()

func (c *cluster) repartition(n *Node, widths ...shard.Width) {
	for _, w := range widths {
		_, err := n.Configure(c.Context(), acme, "logs", dataset.Change{Partitions: &w})
		c.must(err)
	}
}

// hold sends a try that is held up somewhere until the function that it returns is called.
func (c *cluster) hold(n *Node, r Request, where string) (release func() error) {
	gate, ctx := make(chan struct{}), c.Context()
	switch where {
	case "socket":
		ctx = clocktest.Arrive(ctx, "")
	case "body":
		r.Body = gatedReader{gate, r.Body}
	case "upload":
		c.blobs.SetHook(func(context.Context, blobtest.Op, string) error { <-gate; return nil })
	}
	var held sync.WaitGroup
	var err error
	held.Go(func() {
		if where == "socket" {
			<-gate
		}
		_, err = n.Ingest(ctx, acme, r)
	})
	time.Sleep(200 * time.Millisecond)
	c.blobs.SetHook(nil)
	return func() error {
		close(gate)
		held.Wait()
		return err
	}
}

// STR1 and CON3. A try of offset 0 would start the source again, and one of offset 1 extend the next.
func TestALateTryLeavesTheNextSourceOfItsNameAlone(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"drop", "forget"} {
		for _, heldIn := range []string{"socket", "body", "upload"} {
			for _, widths := range [][3]shard.Width{{1, 1, 1}, {2, 2, 2}, {1, 2, 2}, {2, 1, 1}, {1, 1, 2}, {2, 1, 2}} {
				for offset := range uint64(2) {
					t.Run(fmt.Sprint(end, " ", heldIn, widths, offset), func(t *testing.T) {
						simtime.Test(t, func(t *testing.T) {
							c := newCluster(t)
							slow, n := c.datingNode(0), c.datingNode(time.Hour)
							sendEarlier := func() {
								if offset > 0 {
									c.send(n, part(movingSource, 0, offset, 0))
								}
							}
							c.repartition(n, widths[0])
							sendEarlier()
							release := c.hold(slow, part(movingSource, offset, offset+1, 0), heldIn)
							c.send(n, part(movingSource, offset, offset+1, 0))
							if end == "drop" {
								c.must(n.Drop(keyed(t, "k"), acme, "logs"))
							} else {
								c.must(n.ForgetSource(keyed(t, "k"), acme, "logs", movingSource))
							}
							c.repartition(n, widths[1])
							sendEarlier()
							c.repartition(n, widths[2])
							if err := release(); !apierr.Is(err, apierr.OffsetMismatch) || *apierr.From(err).Offsets != (apierr.Offsets{}) {
								t.Fatalf("the late try got %v", err)
							}
							c.send(slow, part(movingSource, offset, offset+1, 0))
						})
					})
				}
			}
		}
	}
}

func keyed(t *testing.T, key string) context.Context { return clocktest.Arrive(t.Context(), key) }

// CON3.
func TestTheRepeatOfASourcesDeleteGetsItsFirstAnswerAtAnyWidth(t *testing.T) {
	t.Parallel()
	for _, existed := range []bool{true, false} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			n := c.datingNode(0)
			c.repartition(n, 2)
			want := error(writer.ErrNoSource)
			if existed {
				c.send(n, part(movingSource, 0, 1, 0))
				want = nil
			}
			for i, width := range []shard.Width{2, 2, 1, 4} {
				c.repartition(n, width)
				err := n.ForgetSource(keyed(t, "k"), acme, "logs", movingSource)
				if next := c.nextOffset(movingSource); fmt.Sprint(err) != fmt.Sprint(want) || next != uint64(i) {
					t.Fatalf("try %d got %v, and left the source at %d", i, err, next)
				}
				c.send(n, part(movingSource, uint64(i), uint64(i+1), 0))
			}
		})
	}
}

// COR2. The stamps say that the try is alive, and its end lies beyond its life, as one that wrong clocks have dated does.
func TestATryThatOutlivedItsLifeUndoesNoEndWhileStampsTrail(t *testing.T) {
	for _, end := range []string{"drop", "forget"} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			c.trailStamps()
			slow, n := c.datingNode(0), c.datingNode(0)
			c.send(slow, one("first"))
			// The try is received and dated, and then stands still on its way to its gatherer.
			r, held := part("s", 0, 1, 0), slow.memory.Reserve(acme.ID)
			defer held.Release()
			late := newBatch(t.Context(), acme, shard.DatasetID{Tenant: acme.ID, Name: "logs"}, &r, held)
			c.must(slow.receive(t.Context(), late, &r))
			c.send(n, part("s", 0, 1, 0))
			time.Sleep(2 * shortWindow)
			if end == "drop" {
				c.must(n.Drop(keyed(t, "k"), acme, "logs"))
			} else {
				c.must(n.ForgetSource(keyed(t, "k"), acme, "logs", "s"))
			}
			if _, err := slow.answer(t.Context(), late); err == nil {
				t.Error("the late try was saved")
			}
			c.wantOnce("s 0")
		})
	}
}
