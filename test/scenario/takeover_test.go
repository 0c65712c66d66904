package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/retention"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/test/harness"
)

// refusing is a store that takes no checkpoints while refuse or full is set.
type refusing struct {
	blob.Store
	refuse, full atomic.Bool
}

func (s *refusing) Put(ctx context.Context, name string, data []byte) error {
	if s.refuse.Load() {
		return errors.New("the store is away") // A full one would not keep the log from being trimmed.
	}
	if s.full.Load() {
		return blob.ErrFull
	}
	return s.Store.Put(ctx, name, data)
}

// takeover is a shard with a long log after its newest checkpoint, whose only
// query node is dead and has lost its disk.
type takeover struct {
	*guest
	node    *harness.Node
	store   *refusing
	worker  *prometheus.Registry
	records int
}

func newTakeover(t *testing.T) *takeover {
	k := loseQueryNode(t, "--query=1")
	k.fill()
	return k
}

// loseQueryNode kills the query node that serves the shard, and wipes its disk.
func loseQueryNode(t *testing.T, nodesFlag string) *takeover {
	g := start(t, client.Settings{Autoscale: fixed}, "--shards=1", "--retention=0", nodesFlag).join()
	k := &takeover{g, g.Node("query-1"), &refusing{Store: g.blobs}, prometheus.NewRegistry(), sized(20_000, 2_000_000)}
	if harness.Race() {
		k.records /= 4
	}
	worker := retention.New(retention.Config{
		Name: "worker", Members: []worker.Member{{Name: "worker"}}, Log: g.log, Blobs: k.store, Layout: g.layout, Hurry: true,
	}, quiet, k.worker)
	g.background(func(ctx context.Context) { _ = worker.Run(ctx) })
	g.send(100, time.Now)
	g.ask(g.client)
	g.await("shardlog_log_trimmed_records_total", 0)
	for _, n := range g.Role("query") {
		if followed, _ := n.Metric("shardlog_followed_shards"); followed > 0 {
			k.node = n
		}
	}
	k.node.Kill()
	k.node.Wipe()
	return k
}

// fill writes the long log.
func (k *takeover) fill() {
	k.store.refuse.Store(true)
	var save func(time.Time)
	var left atomic.Int64
	var writers sync.WaitGroup
	left.Store(int64(k.records))
	for i := range 512 {
		if i%8 == 0 { // a node saves only so many of a partition's blocks at once
			save = k.ingester(k.log)
		}
		save := save
		writers.Go(func() {
			for left.Add(-1) >= 0 && !k.Failed() {
				save(time.Now())
			}
		})
	}
	writers.Wait()
}

func (k *takeover) standing() (q shard.AskStart) {
	_, err := shard.Ask(k.Context(), k.log, 0, &q)
	k.ok(err)
	return q
}

func (k *takeover) count(metric string) float64 {
	families, _ := k.worker.Gather()
	for _, f := range families {
		if f.GetName() == metric {
			return f.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}

// begin starts the node, and returns once it has pinned the log to replay it.
func (k *takeover) begin(d *load) {
	k.node.Start()
	k.node.AwaitReady()
	pinned := make(chan struct{})
	last, err := k.log.Committed(k.Context(), 0)
	k.ok(err)
	once := sync.OnceFunc(func() { close(pinned) })
	defer k.log.Follow(0, last, func(page log.Page, _ error) {
		for _, e := range page.Entries {
			if r, _ := shard.Decode(e.Record); r != nil {
				if pin, ok := r.(*shard.Pin); ok && pin.Reader == k.node.Name {
					once()
				}
			}
		}
	})()
	d.work.Go(func() { k.ask(k.client) })
	select {
	case <-pinned:
	case <-time.After(harness.Patience):
		k.Fatal("the node never pinned the log")
	}
}

func TestTakeoverAgainstTrimming(t *testing.T) {
	t.Parallel()
	k := newTakeover(t)
	k.raceTrimming(k.newLoad())
}

// A reader that is far behind skips to a new checkpoint. Here none can be stored, and the log is trimmed all the same.
func TestTakeoverReplaysEveryRecordAgainstTrimming(t *testing.T) {
	if !full {
		t.Skip("at this size no reader skips; set SHARDLOG_FULL=1")
	}
	k := newTakeover(t)
	k.store.full.Store(true)
	if replayed := k.raceTrimming(k.newLoad()); replayed < float64(k.records) {
		t.Errorf("the node replayed %.0f of %d records", replayed, k.records)
	}
}

// refusalsFail is a transport that fails the test at a query's refusal, which the client would hide by trying again.
type refusalsFail struct{ *testing.T }

func (t refusalsFail) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && r.URL.Path == "/v1/query" && reply.StatusCode >= http.StatusTooManyRequests {
		t.Errorf("a query got %s from %s", reply.Status, r.URL.Host)
	}
	return reply, err
}

// The other node answers from the loss until the replacement has replayed every record.
func TestNoQueryFailsDuringATakeover(t *testing.T) {
	if !full {
		t.Skip("at this size the replay takes no time; set SHARDLOG_FULL=1")
	}
	k := loseQueryNode(t, "--query=2")
	var err error
	k.client, err = client.New(client.Config{URLs: []string{k.URL}, Token: k.token, HTTPClient: &http.Client{Transport: refusalsFail{t}}})
	if !k.ok(err) {
		return
	}
	d := k.newLoad()
	d.every(1, 2*time.Second, func() { k.ask(k.client) })
	k.fill()
	k.store.full.Store(true)
	if replayed := k.raceTrimming(d); replayed < float64(k.records) {
		t.Errorf("the node replayed %.0f of %d records", replayed, k.records)
	}
}

func (k *takeover) raceTrimming(d *load) (replayed float64) {
	t, trimmed := k.T, k.Metric("shardlog_log_trimmed_records_total")
	k.begin(d)
	k.store.refuse.Store(false)
	d.every(4, 20*time.Millisecond, func() { k.send(10, time.Now) })
	if full { // slow the replay, so that many rounds of trimming fall within it
		d.every(1, 100*time.Millisecond, func() { pause(k.node, 300*time.Millisecond) })
	}
	d.every(1, time.Second, func() { k.ask(k.client) })
	k.await("shardlog_log_trimmed_records_total", trimmed+float64(k.records))
	harness.Eventually(t, "collection", func() error { return above(k.count("shardlog_blobs_collected_total"), float64(k.records)) })
	d.stop()
	replayed, _ = k.node.Metric("shardlog_replayed_records_total")
	restarts, _ := k.node.Metric("shardlog_replay_restarts_total")
	skips, _ := k.node.Metric("shardlog_replay_restarts_total", `reason="behind"`)
	t.Logf("replayed %.0f records with %.0f restarts, of which %.0f skipped to a later checkpoint", replayed, restarts, skips)
	if replayed < float64(k.records) && restarts == 0 {
		t.Error("the node was spared the replay")
	}
	if full && restarts > skips { // On crowded cores a node can stall until it is rightly evicted.
		t.Error("the log was trimmed under a node that was replaying it")
	}
	k.check()
	return replayed
}

func above(got, want float64) error {
	if got <= want {
		return fmt.Errorf("it is %v, want more than %v", got, want)
	}
	return nil
}

func TestTakeoverPausedUntilEvicted(t *testing.T) {
	t.Parallel()
	k := newTakeover(t)
	d := k.newLoad()
	k.begin(d)
	k.node.Pause()
	paused, err := k.log.Committed(t.Context(), 0)
	k.ok(err)
	evicted, collected := k.count("shardlog_readers_evicted_total"), k.count("shardlog_blobs_collected_total")
	k.store.refuse.Store(false)
	d.every(4, 20*time.Millisecond, func() { k.send(10, time.Now) })
	harness.Eventually(t, "trimming to pass the paused node", func() error {
		return errors.Join(above(float64(k.standing().Floor), float64(paused)), above(k.count("shardlog_readers_evicted_total"), evicted),
			above(k.count("shardlog_blobs_collected_total"), collected+float64(k.records)))
	})
	k.node.Resume()
	k.ask(k.client)
	d.stop()
	k.check()
}

func TestTakeoverWithTheNewestCheckpointGone(t *testing.T) {
	t.Parallel()
	k := newTakeover(t)
	checkpoints := k.standing().Checkpoints
	k.ok(k.blobs.Delete(t.Context(), []string{checkpoints[len(checkpoints)-1].Blob.Name(0)}))
	d := k.newLoad()
	k.begin(d)
	k.await("shardlog_checkpoint_loads_total", 0, `outcome="unreadable"`)
	k.store.refuse.Store(false)
	k.await("shardlog_log_trimmed_records_total", float64(k.records))
	d.stop()
	k.check()
}

func TestIngestPausedBetweenUploadAndAppend(t *testing.T) {
	t.Parallel()
	g := start(t, client.Settings{Autoscale: fixed}, "--shards=1", "--query=1").join()
	gate := newGate[*shard.Data](g)
	var saving sync.WaitGroup
	saving.Go(func() { g.ingester(gate)(time.Now()) })
	name := (<-gate.held).Block.Blob.Name(0)
	harness.Eventually(t, "the collector to pass", func() error {
		if listing, err := g.blobs.List(t.Context(), name, "", 1); err != nil || slices.Contains(listing.Names, name) {
			return fmt.Errorf("the upload is still there, or: %v", err)
		}
		return nil
	})
	if v := gate.open(); v.Outcome != shard.EraClosed {
		t.Errorf("the late record was %v", v.Outcome)
	}
	saving.Wait() // the node uploads the block again, and only then acknowledges it
	g.check()
}
