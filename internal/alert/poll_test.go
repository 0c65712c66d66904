package alert

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
)

// questionsIn counts what all nodes ask the log in a while.
func (c *simCluster) questionsIn(d time.Duration) (sum int) {
	for _, n := range c.nodes {
		n.questions.Store(0)
	}
	time.Sleep(d)
	for _, n := range c.nodes {
		sum += int(n.questions.Load())
	}
	return sum
}

func TestOnlyAShardsReadersPollItAndLessOftenWhenThatFails(t *testing.T) {
	withCluster(t, 20, 64, func(c *simCluster) {
		shards := map[logtypes.Shard]bool{}
		for i := range 30 {
			shards[c.layout.Directory(c.addTenant(fmt.Sprint("t", i)).ID)] = true
		}
		time.Sleep(time.Second + time.Millisecond)
		rested := len(shards) * (place.Depth + readingReserves) * int(time.Minute/maxIdlePollWait)
		want := rested + len(shards)*idlePollers*int(time.Minute/pollIdleEvery-time.Minute/maxIdlePollWait)
		if got := c.questionsIn(time.Minute); got != want {
			c.t.Errorf("%d questions in a minute, want %d", got, want)
		}

		// The nodes that cease to be readers must stop.
		for _, n := range c.nodes {
			n.cfg.Peers.SetMembers(c.members[5:])
		}
		time.Sleep(time.Second)
		// One that has risen in rank ends its longer wait first.
		if first, next := c.questionsIn(time.Minute), c.questionsIn(time.Minute); first < rested || first > want || next != want {
			c.t.Errorf("%d and %d questions in the minutes after a change of members, want %d", first, next, want)
		}

		c.setLogDown(true)
		time.Sleep(time.Minute)
		if got := c.questionsIn(time.Minute); got > rested {
			c.t.Errorf("%d questions in a minute of failures, want at most %d", got, rested)
		}
	})
}

func TestTheLastReadingReserveGivesNoticeIfTheOtherReadersAreLostWithTheLog(t *testing.T) {
	withCluster(t, 12, 1, func(c *simCluster) {
		_, ranked := c.addRule()
		readers := ranked[0].cfg.Peers.readers(0)
		c.setLogDown(true)
		for _, reader := range readers[:len(readers)-1] {
			c.nodes[reader.Name].destroy()
		}
		c.wantOpen(cutOffGrace+30*time.Second, "unknown")
	})
}

func TestAStandInThatIsNoReaderEvaluatesTheRules(t *testing.T) {
	withCluster(t, 12, 1, func(c *simCluster) {
		_, ranked := c.addRule()
		for _, reader := range ranked[0].cfg.Peers.readers(0) {
			c.nodes[reader.Name].destroy()
		}
		c.fire("a")
		c.wantOpen(10*time.Second, "a")
	})
}
