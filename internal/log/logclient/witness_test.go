package logclient

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

const standing = 7

// court is a client whose three log nodes are played by the test. The first is the sequencer.
type court struct {
	*Client
	t          *testing.T
	a, b, rest *node
	read       *call
}

func inCourt(t *testing.T, play func(*court)) {
	simtime.Test(t, func(t *testing.T) {
		members := []log.Member{{Name: "a", Host: "a"}, {Name: "b", Host: "b"}, {Name: "c", Host: "c"}}
		c := &court{Client: New(Config{Cluster: log.Cluster{Shards: 1, Replicas: 3, Founders: members}}, slog.New(slog.DiscardHandler), nil), t: t}
		defer c.Close()
		c.UseWitnesses()
		c.mu.Lock()
		c.a, c.b, c.rest = c.node(placement.IDOf("a")), c.node(placement.IDOf("b")), c.node(placement.IDOf("c"))
		c.a.running, c.b.running, c.rest.running, c.sequencers[0] = true, true, true, c.a
		c.mu.Unlock()

		c.begin(c.a) // Its first read learns who the witnesses are.
		c.assertLead(c.b)
		c.testify(c.b, standing)
		c.expectDone()
		c.begin(c.a, c.b)
		play(c)
	})
}

func (c *court) begin(waiting ...*node) {
	c.t.Helper()
	c.mu.Lock()
	c.a.frames, c.b.frames, c.rest.frames = nil, nil, nil
	c.mu.Unlock()
	c.read = &call{Request: protocol.Request{Op: protocol.OpCommitted}, done: make(chan struct{})}
	c.start(c.read)
	c.expect(waiting...)
}

// expect fails unless the read is waiting for just these nodes.
func (c *court) expect(waiting ...*node) {
	c.t.Helper()
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range waiting {
		if len(n.pending) != 1 {
			c.t.Fatalf("%s has %d calls", n.host, len(n.pending))
		}
	}
	if all := len(c.a.pending) + len(c.b.pending) + len(c.rest.pending); all != len(waiting) {
		c.t.Fatalf("%d calls are out, want %d", all, len(waiting))
	}
	select {
	case <-c.read.done:
		if len(waiting) > 0 {
			c.t.Fatal("the read has ended too soon")
		}
	default:
		if len(waiting) == 0 {
			c.t.Fatal("the read has not ended")
		}
	}
}

func (c *court) expectDone() { c.t.Helper(); c.expect() }

func (c *court) reply(n *node, p protocol.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range n.pending {
		p.ID = id
	}
	replies, err := protocol.ParseReplies(nil, p.Append(nil))
	if err != nil {
		c.t.Fatal(err)
	}
	c.onReply(n, &replies[0])
}

func (c *court) assertLead(waiting ...*node) {
	c.t.Helper()
	p := protocol.Reply{Status: protocol.StatusOK, Position: 5, Assertion: protocol.Assertion{Standing: standing}}
	p.Assertion.AddWitness(c.b.id)
	p.Assertion.AddWitness(c.rest.id)
	c.reply(c.a, p)
	c.expect(waiting...)
}

func (c *court) testify(n *node, s protocol.Standing) {
	c.reply(n, protocol.Reply{Status: protocol.StatusOK, Payload: protocol.Testimony{From: n.id, Standing: s}.Append(nil)})
}

// expectConfirmation has the sequencer confirm the read itself, which must replace its provisional answer.
func (c *court) expectConfirmation() {
	c.t.Helper()
	c.expect(c.a)
	if c.read.Provisional {
		c.t.Fatal("the read is provisional again")
	}
	c.reply(c.a, protocol.Reply{Status: protocol.StatusOK, Position: 9})
	c.expectDone()
	if c.read.reply.Position != 9 {
		c.t.Fatalf("the read has position %d", c.read.reply.Position)
	}
}

func TestAProvisionalAnswerCountsOnlyOnceAWitnessBearsItOut(t *testing.T) {
	for name, play := range map[string]func(*court){
		"the witness answers first": func(c *court) {
			c.testify(c.b, standing)
			c.expect(c.a)
			c.assertLead()
		},
		"the witness is late, and is passed over next time": func(c *court) {
			c.assertLead(c.b)
			time.Sleep(leastLate)
			c.expect(c.b, c.rest)
			c.testify(c.rest, standing)
			c.expectDone()
			c.begin(c.a, c.rest)
		},
		"the witness's connection breaks": func(c *court) {
			c.assertLead(c.b)
			c.mu.Lock()
			c.fail(c.b, true, errors.New("reset"))
			c.mu.Unlock()
			c.expect(c.rest)
			c.testify(c.rest, standing)
			c.expectDone()
		},
		"one knows of a later epoch, and the other refuses": func(c *court) {
			c.testify(c.b, standing+1)
			c.assertLead(c.rest)
			c.reply(c.rest, protocol.Reply{Status: protocol.StatusElsewhere})
			c.expectConfirmation()
		},
		"both are silent": func(c *court) {
			c.assertLead(c.b)
			time.Sleep(leastLate + leastPatience)
			c.expectConfirmation()
			c.begin(c.a)
			c.expectConfirmation()
			time.Sleep(restAfterSilence)
			c.begin(c.a, c.b)
		},
	} {
		t.Run(name, func(t *testing.T) { inCourt(t, play) })
	}
}

func TestAFloodOfReadsAsksFewWitnesses(t *testing.T) {
	inCourt(t, func(c *court) {
		for range 1000 {
			c.start(&call{Request: protocol.Request{Op: protocol.OpCommitted}, done: make(chan struct{})})
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if asked := len(c.b.pending) + len(c.rest.pending); asked != crowdedCalls+1 {
			t.Errorf("witnesses were asked %d times", asked)
		}
	})
}
