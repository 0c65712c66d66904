// Package scenario has the failures that show only at scale, each on real
// processes, with every answer checked at the positions that it reports. They
// run small by default, and at full size with SHARDLOG_FULL=1.
package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var full = os.Getenv("SHARDLOG_FULL") != ""

// sized picks a figure for the default run, or for the full one.
func sized[T any](small, large T) T {
	if full {
		return large
	}
	return small
}

const (
	name = "events"
	tags = 1000
)

// sent is an event. Weights are random, so a sum of them identifies a set.
type sent struct {
	time, weight int64
	tag          int
}

type batch struct {
	events  []sent
	receipt client.Receipt
}

func newBatch(events int, at func() time.Time) (b batch, body []byte) {
	var out bytes.Buffer
	for range events {
		e := sent{at().UnixNano(), rand.Int64N(1 << 36), rand.IntN(tags)}
		b.events = append(b.events, e)
		fmt.Fprintf(&out, `{"time":%d,"weight":%d,"tag":%d}`+"\n", e.time, e.weight, e.tag)
	}
	return b, out.Bytes()
}

// ledger records what clients of one dataset send and get back.
type ledger struct {
	*testing.T
	*harness.Cluster
	token  string
	client *client.Client

	mu      sync.Mutex
	batches []batch
	deletes map[int][]map[int]uint64 // by tag
	answers []*client.Answer
	// owed has each shard's highest position in any reply so far.
	owed map[int]uint64
}

func start(t *testing.T, settings client.Settings, flags ...string) *ledger {
	return newLedger(t, harness.Start(t, append(flags, "--hurry", "--no-restart")...), settings)
}

func newLedger(t *testing.T, c *harness.Cluster, settings client.Settings) *ledger {
	l := &ledger{T: t, Cluster: c, token: c.Tenant("tenant"), deletes: map[int][]map[int]uint64{}, owed: map[int]uint64{}}
	l.client = c.Client(l.token)
	l.configure(settings)
	return l
}

func (l *ledger) ok(err error) bool {
	l.Helper()
	if err != nil {
		l.Error(err)
	}
	return err == nil
}

func (l *ledger) configure(settings client.Settings) {
	l.Helper()
	if _, err := l.client.Configure(l.Context(), name, settings); !l.ok(err) {
		l.FailNow()
	}
}

func (l *ledger) describe() client.Dataset {
	d, err := l.client.Describe(l.Context(), name)
	l.ok(err)
	return d
}

func (l *ledger) note(positions map[int]uint64, add func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for s, pos := range positions {
		l.owed[s] = max(l.owed[s], pos)
	}
	add()
}

func (l *ledger) saved(b batch) {
	l.note(map[int]uint64{b.receipt.Shard: b.receipt.Position}, func() { l.batches = append(l.batches, b) })
}

// send returns a function that sends the batch again and checks its receipt.
func (l *ledger) send(events int, at func() time.Time) (again func()) {
	b, body := newBatch(events, at)
	request := client.Batch{Body: body, Key: client.NewKey()}
	var err error
	b.receipt, err = l.client.Send(l.Context(), name, request)
	if l.ok(err) {
		l.saved(b)
	}
	return func() {
		want := b.receipt
		want.Duplicate = true
		if got, err := l.client.Send(l.Context(), name, request); l.ok(err) && got != want {
			l.Errorf("a repeat got %+v, want %+v", got, want)
		}
	}
}

func (l *ledger) delete(tag int) {
	if positions, err := l.client.Delete(l.Context(), name, fmt.Sprint("tag = ", tag), ""); l.ok(err) {
		l.note(positions, func() { l.deletes[tag] = append(l.deletes[tag], positions) })
	}
}

// ask checks at once that the answer is fresh, and keeps it for check.
func (l *ledger) ask(c *client.Client) {
	l.mu.Lock()
	owed := maps.Clone(l.owed)
	l.mu.Unlock()
	a, err := c.Query(l.Context(), client.Query{SQL: "SELECT count(*), coalesce(sum(weight), 0) FROM events"})
	if !l.ok(err) {
		return
	}
	for s, pos := range owed {
		if got, read := a.Positions[s]; read && got < pos || !read && l.holdsData(s) {
			l.Errorf("shard %d is reported at %d, after %d", s, got, pos)
		}
	}
	l.note(a.Positions, func() { l.answers = append(l.answers, a) })
}

// holdsData is true of any shard with a receipt, since the scenario that shrinks
// its dataset deletes nothing.
func (l *ledger) holdsData(s int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.batches {
		if b.receipt.Shard == s {
			return true
		}
	}
	return false
}

// check asks once more, and holds every answer to the public contract's rule.
// No write may be in flight.
func (l *ledger) check() {
	l.ask(l.client)
	for _, a := range l.answers {
		var count, sum int64
		for _, b := range l.batches {
			s, saved := b.receipt.Shard, b.receipt.Position
			through, expiry := a.Positions[s], a.Expired[s]
			if saved > through {
				continue
			}
		events:
			for _, e := range b.events {
				if saved < expiry.Position && e.time < expiry.Before.UnixNano() {
					continue
				}
				for _, positions := range l.deletes[e.tag] {
					if saved < positions[s] && positions[s] <= through {
						continue events
					}
				}
				count, sum = count+1, sum+e.weight
			}
		}
		if row := a.Rows[0]; row[0] != json.Number(fmt.Sprint(count)) || row[1] != json.Number(fmt.Sprint(sum)) {
			l.Fatalf("got %v, want [%d %d], at %v", row, count, sum, a.Positions)
		}
	}
	if n := l.Metric("shardlog_replay_restarts_total", `reason="diverged"`); n > 0 {
		l.Errorf("replay diverged from the log %.0f times", n)
	}
	l.Logf("%d answers are exact over %d batches", len(l.answers), len(l.batches))
}

// await waits for a counter, summed over the nodes, to pass a value.
func (l *ledger) await(metric string, value float64, labels ...string) {
	l.Helper()
	harness.Eventually(l.T, metric, func() error { return above(l.Metric(metric, labels...), value) })
}

// load is work that goes on until stop has waited for it.
type load struct {
	ctx    context.Context
	cancel func()
	work   sync.WaitGroup
}

func (l *ledger) newLoad() *load {
	d := &load{}
	d.ctx, d.cancel = context.WithCancel(l.Context())
	l.Cleanup(d.stop)
	return d
}

// every has each of some workers call do, with a period between calls.
func (d *load) every(workers int, period time.Duration, do func()) {
	for range workers {
		d.work.Go(func() {
			for next := time.Now().Add(rand.N(period)); ; next = time.Now().Add(period) {
				select {
				case <-time.After(time.Until(next)):
					do()
				case <-d.ctx.Done():
					return
				}
			}
		})
	}
}

func (d *load) stop() {
	d.cancel()
	d.work.Wait()
}
