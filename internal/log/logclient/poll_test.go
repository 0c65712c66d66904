package logclient

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// answerPoll replies to the one request that a node has been sent since the last call, and returns it.
func (c *court) answerPoll(n *node, p protocol.Reply) protocol.Request {
	c.t.Helper()
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(n.frames) != 1 {
		c.t.Fatalf("%s was sent %d frames", n.host, len(n.frames))
	}
	requests, err := protocol.ParseRequests(nil, n.frames[0])
	if err != nil || len(requests) != 1 {
		c.t.Fatalf("%s was sent %v, %v", n.host, requests, err)
	}
	n.frames, p.ID = nil, requests[0].ID
	c.onReply(n, &p)
	return requests[0]
}

func (c *court) claimPoll() {
	c.t.Helper()
	p := protocol.Reply{Status: protocol.StatusOK, Position: 5, Assertion: protocol.Assertion{Standing: standing}}
	p.Assertion.AddWitness(c.b.id)
	p.Assertion.AddWitness(c.rest.id)
	c.answerPoll(c.a, p)
}

func (c *court) witnessPoll(s protocol.Standing) {
	c.t.Helper()
	c.answerPoll(c.b, protocol.Reply{Status: protocol.StatusOK, Payload: protocol.Testimony{From: c.b.id, Standing: s}.Append(nil)})
}

func (c *court) confirmPoll() {
	c.t.Helper()
	if c.answerPoll(c.a, protocol.Reply{Status: protocol.StatusOK, Position: 9}).Provisional {
		c.t.Fatal("the poll is provisional again")
	}
}

func TestAPollGivesOnlyPositionsThatAMajorityStandsBehind(t *testing.T) {
	const timeout = 200 * time.Millisecond
	for name, test := range map[string]struct {
		play func(*court)
		want logtypes.Position
		took time.Duration
	}{
		"the witness agrees":        {func(c *court) { c.claimPoll(); c.witnessPoll(standing) }, 5, 0},
		"the witness answers first": {func(c *court) { c.witnessPoll(standing); c.claimPoll() }, 5, 0},
		"the witness differs":       {func(c *court) { c.claimPoll(); c.witnessPoll(standing + 1); c.confirmPoll() }, 9, 0},
		"the witness is silent": {func(c *court) {
			c.claimPoll()
			time.Sleep(leastPatience)
			c.confirmPoll()
		}, 9, leastPatience},
		"the sequencer is deposed": {func(c *court) {
			c.claimPoll()
			c.witnessPoll(standing + 1)
			c.answerPoll(c.a, protocol.Reply{Status: protocol.StatusElsewhere})
		}, 0, 0},
		"the sequencer is cut off from its followers": {func(c *court) { c.claimPoll() }, 0, timeout},
		"the sequencer's connection breaks": {func(c *court) {
			c.witnessPoll(standing)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.fail(c.a, true, errors.New("broken"))
		}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inCourt(t, func(c *court) {
				c.abandon(c.read)
				c.mu.Lock()
				c.a.frames, c.b.frames = nil, nil
				c.mu.Unlock()
				ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
				defer cancel()
				began, got := time.Now(), make(chan []logtypes.Position)
				go func() { got <- c.Poll(ctx, []logtypes.Shard{1, 0}) }() // The first one's sequencer is unknown.
				test.play(c)
				if positions, took := <-got, time.Since(began); positions[0] != 0 || positions[1] != test.want || took != test.took {
					c.t.Errorf("got %v after %v", positions, took)
				}
				if left := len(c.a.debts) + len(c.b.debts); left > 0 {
					c.t.Errorf("%d debts are left", left)
				}
			})
		})
	}
}
