package scenario

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// A dataset's load jumps 50 times and it grows from 32 partitions, while query
// nodes are held at different positions and batches are sent again across the
// change. Then it shrinks.
func TestSplitAnswers(t *testing.T) {
	for _, how := range []string{"request", "autoscaling"} {
		t.Run(how, func(t *testing.T) { split(t, how == "autoscaling") })
	}
}

func split(t *testing.T, autoscale bool) {
	shards := sized(128, 8192)
	// The first load is a third of what makes a partition split.
	l := start(t, client.Settings{Partitions: 32, Autoscale: &autoscale}, fmt.Sprint("--shards=", shards), "--query=3", "--ingest=2", "--partition-rate=60")
	var events, repeats, longest, slowestAnswer atomic.Int64
	var mu sync.Mutex
	var earlier []func()
	write := func() {
		began := time.Now()
		again := l.send(int(events.Load()), time.Now)
		mu.Lock()
		defer mu.Unlock()
		longest.Store(max(longest.Load(), int64(time.Since(began))))
		earlier = append(earlier, again)
	}
	d := l.newLoad()
	events.Store(10)
	d.every(64, time.Second, write)
	d.every(4, 50*time.Millisecond, func() {
		again := func() {}
		mu.Lock()
		if len(earlier) > 0 {
			again = earlier[rand.IntN(len(earlier))]
			repeats.Add(1)
		}
		mu.Unlock()
		again()
	})
	d.every(2, 300*time.Millisecond, func() {
		began := time.Now()
		l.ask(l.client)
		mu.Lock()
		defer mu.Unlock()
		slowestAnswer.Store(max(slowestAnswer.Load(), int64(time.Since(began))))
	})
	d.every(1, 200*time.Millisecond, func() { pause(l.Role("query")[rand.IntN(3)], rand.N(time.Second)) })
	phase := func(what string, change func()) {
		began := time.Now()
		longest.Store(0)
		slowestAnswer.Store(0)
		change()
		took := time.Since(began)
		time.Sleep(sized(3*time.Second, 10*time.Second))
		t.Logf("%s: done after %v; the slowest batch waited %v, and the slowest answer %v", what, took.Round(time.Millisecond),
			time.Duration(longest.Load()).Round(time.Millisecond), time.Duration(slowestAnswer.Load()).Round(time.Millisecond))
	}
	awaitWidth := func(least, most int) {
		harness.Eventually(t, "the width", func() error {
			if got := l.describe().Partitions; got < least || got > most {
				return fmt.Errorf("%d partitions", got)
			}
			return nil
		})
	}

	phase("before", func() {})
	surge := l.newLoad()
	phase("growing", func() {
		events.Store(sized[int64](250, 50))
		surge.every(sized(64, 576), time.Second, write)
		if autoscale {
			awaitWidth(sized(64, 8192), 8192)
		} else {
			l.configure(client.Settings{Partitions: 8192})
		}
	})
	phase("shrinking", func() {
		surge.stop()
		events.Store(1)
		if autoscale {
			awaitWidth(32, 32)
		} else {
			l.configure(client.Settings{Partitions: 32})
		}
	})
	d.stop()
	l.check()

	widest := 0
	for _, a := range l.answers {
		widest = max(widest, len(a.Positions))
	}
	rerouted := l.Metric("shardlog_query_hedges_won_total")
	t.Logf("answers merged up to %d shards; %d repeats; %.0f reads went to another replica", widest, repeats.Load(), rerouted)
	if widest <= 32 || repeats.Load() == 0 || rerouted == 0 || autoscale && l.Metric("shardlog_autoscale_total") < 2 {
		t.Error("the race did not happen")
	}
}

// The brief's growth with no fault in force, and with its limit on freshness. That is a
// limit on real time, so this runs only at full size, which has a machine to itself.
func TestGrowthKeepsAnswersFresh(t *testing.T) {
	if !full {
		t.Skip("it needs 8 cores to itself; set SHARDLOG_FULL=1")
	}
	const freshWithin = 5 * time.Second
	l := start(t, client.Settings{Partitions: 32, Autoscale: fixed}, "--shards=8192", "--log=5", "--query=8")
	write := func() { l.send(10, time.Now) }
	var slowest time.Duration
	d := l.newLoad()
	d.every(20, time.Second, write)
	d.every(1, time.Second, func() {
		write()
		acknowledged := time.Now()
		l.ask(l.client)
		took := time.Since(acknowledged)
		slowest = max(slowest, took)
		if took > freshWithin {
			t.Errorf("an answer came %v after the receipt", took)
		}
	})
	time.Sleep(10 * time.Second)
	d.every(980, time.Second, write)
	time.Sleep(5 * time.Second)
	began := time.Now()
	l.configure(client.Settings{Partitions: 8192})
	grew := time.Since(began)
	time.Sleep(time.Minute)
	d.stop()
	t.Logf("it grew in %v, and the slowest answer took %v", grew, slowest)
	l.check()
}
