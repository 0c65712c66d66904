// Package simulation runs the four roles and the shard state machine together in
// virtual time, on a log and a blob store that lose, repeat and hold up calls.
// The seed fixes the workload and the dice, though not which goroutine throws
// next, so a failing seed may need several runs to fail again.
package simulation

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/compactor"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/retention"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

var seeds = flag.Uint64("seeds", 12, "how many seeds to simulate")

const (
	shards         = 6 // not a power of two, so that a shard can both give and take keys
	name           = "events"
	faultFor       = 90 * time.Second
	shortRetention = 10 * time.Second
)

var (
	layout = shard.Layout{Shards: shards}
	link   = rpc.Config{Cluster: "simulation", Secret: "a secret that is long enough"}
	quiet  = slog.New(slog.DiscardHandler)
	tenant = ingest.Tenant{ID: 1}
	reader = query.Tenant{ID: 1}
)

type world struct {
	t      *testing.T
	net    *network
	logs   *logtest.Log
	log    log.Log
	blobs  *blobtest.Store
	ingest [2]*ingest.Node
	query  [2]atomic.Pointer[query.Node]
	nextID atomic.Int64
	record record
	totals *totals
	// keyWindow and clock are the ingest nodes', and may be zero.
	keyWindow time.Duration
	clock     *clock.Clock
}

// totals adds up the counters of every node of every seed.
type totals struct {
	mu     sync.Mutex
	counts map[string]float64
}

func (t *totals) add(reg *prometheus.Registry) {
	families, _ := reg.Gather()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range families {
		for _, m := range f.GetMetric() {
			key := strings.TrimPrefix(f.GetName(), "shardlog_")
			for _, l := range m.GetLabel() {
				key += " " + l.GetValue()
			}
			t.counts[key] += m.GetCounter().GetValue()
		}
	}
}

func TestRolesUnderFaults(t *testing.T) {
	all := &totals{counts: map[string]float64{}}
	t.Run("seed", func(t *testing.T) {
		for seed := range *seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				simtime.Test(t, func(t *testing.T) { simulate(t, seed, all) })
			})
		}
	})
	for _, race := range []string{
		"compactions_total committed", "compactions_total input_gone", "compaction_delete_races_total",
		"compaction_restamped_blocks_total", "readers_evicted_total", "orphans_collected_total",
		"checkpoint_loads_total loaded", "retention_deletes_total", "answers",
	} {
		t.Logf("%s: %.0f", race, all.counts[race])
		if all.counts[race] == 0 {
			t.Errorf("%s never happened", race)
		}
	}
}

// newWorld's log nodes keep within room, if that is not nil.
func newWorld(t *testing.T, seed uint64, all *totals, room *shard.Ledger) *world {
	w := &world{t: t, net: &network{dice: newDice(seed, 0)}, blobs: blobtest.NewStore(), totals: all}
	w.record.seen = map[logtypes.Shard]logtypes.Position{}
	w.logs = logtest.New(func(s logtypes.Shard) log.Machine {
		if room != nil {
			return room.NewMachine(layout, s)
		}
		return shard.NewMachine(layout, s)
	})
	w.log = faultyLog{w.logs, w.net}
	w.logs.SetHook(func(ctx context.Context, call logtest.Call) error {
		if call.Method == "Append" || w.net.cross(ctx) {
			return nil
		}
		return log.ErrUnavailable
	})
	w.blobs.SetHook(w.net.blobHook)
	w.blobs.SetAfterHook(w.net.blobHook)
	return w
}

func simulate(t *testing.T, seed uint64, all *totals) {
	w := newWorld(t, seed, all, nil)
	ctx, stop := context.WithCancel(t.Context())
	var nodes, clients sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	w.startNodes(ctx, seed, &nodes)
	end := time.Now().Add(faultFor)
	for i, step := range []func(*dice){w.write, w.write, w.write, w.delete, w.configure, w.read, w.read} {
		clients.Go(func() {
			for d := newDice(seed, uint64(100+i)); time.Now().Before(end); time.Sleep(d.upTo(500 * time.Millisecond)) {
				step(d)
			}
		})
	}
	clients.Wait()
	w.net.healed.Store(true)
	w.net.late.Wait()
	time.Sleep(2 * longPause)
	answered := len(w.record.answers)
	w.read(newDice(seed, 1))
	if len(w.record.answers) == answered {
		t.Error("no answer once healed")
	}
	for _, a := range w.record.answers {
		if err := w.record.checkExact(a); err != nil {
			t.Fatal(err)
		}
	}
	all.mu.Lock()
	all.counts["answers"] += float64(len(w.record.answers))
	all.mu.Unlock()
	w.checkEverythingDrains()
}

func (w *world) startNodes(ctx context.Context, seed uint64, nodes *sync.WaitGroup) {
	peers := rpc.NewPool(link) // unused: each query node believes that it is alone
	context.AfterFunc(ctx, func() { peers.Close() })
	workers := func(role string) []worker.Member { return []worker.Member{{Name: role + "0"}, {Name: role + "1"}} }
	for i := range 2 {
		// The second node of each role has a clock that is hours off.
		now := func() time.Time { return time.Now().Add(time.Duration(i*(int(seed%3)-1)) * 5 * time.Hour) }
		reg := prometheus.NewRegistry()
		w.ingest[i] = ingest.New(ingest.Config{Log: w.log, Blobs: w.blobs, Shards: shards, Now: now, KeyWindow: w.keyWindow, Clock: w.clock}, quiet, reg)
		nodes.Go(func() {
			_ = w.ingest[i].Run(ctx)
			w.totals.add(reg)
		})
		for role, build := range []func(*prometheus.Registry, log.Log) runner{
			func(reg *prometheus.Registry, logs log.Log) runner {
				me := query.Member{Name: fmt.Sprint("query", i)}
				n, err := query.New(query.Config{
					Name: me.Name, Members: []query.Member{me}, Shards: shards, Log: logs, Blobs: w.blobs, Hurry: true, Now: now,
					Server: rpc.NewServer(link, quiet), Peers: peers, Processors: 2,
				}, quiet, reg)
				if err != nil {
					panic(err)
				}
				w.query[i].Store(n)
				return n
			},
			func(reg *prometheus.Registry, logs log.Log) runner {
				// Each believes that it is alone, so that they collide.
				me := workers("compactor")[i : i+1]
				return compactor.New(compactor.Config{Name: me[0].Name, Members: me, Log: logs, Blobs: w.blobs, Layout: layout, Hurry: true, Now: now}, quiet, reg)
			},
			func(reg *prometheus.Registry, logs log.Log) runner {
				all := workers("retention")
				return retention.New(retention.Config{Name: all[i].Name, Members: all, Log: logs, Blobs: w.blobs, Layout: layout, Hurry: true, Now: now}, quiet, reg)
			},
		} {
			first := make(chan struct{})
			nodes.Go(func() {
				w.supervise(ctx, newDice(seed, uint64(10+2*role+i)), build, sync.OnceFunc(func() { close(first) }))
			})
			<-first
		}
	}
}

type runner interface{ Run(context.Context) error }

// supervise kills a node now and then, and starts it again with nothing. As in a cluster, it also ends when it hears of a loss.
func (w *world) supervise(ctx context.Context, d *dice, build func(*prometheus.Registry, log.Log) runner, built func()) {
	for ctx.Err() == nil {
		life, kill := context.WithCancel(ctx)
		time.AfterFunc(d.upTo(time.Minute), func() {
			if !w.net.healed.Load() {
				kill()
			}
		})
		reg := prometheus.NewRegistry()
		node := build(reg, log.WatchHistory(w.log, shards, func(logtypes.Shard) { kill() }))
		built()
		_ = node.Run(life)
		kill()
		w.totals.add(reg)
		time.Sleep(d.upTo(8 * time.Second))
	}
}

// persist sends a request until it is answered, as a client with a key would.
func (w *world) persist(d *dice, send func(context.Context, *ingest.Node) error) {
	var err error
	for began := time.Now(); time.Since(began) < time.Hour; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(w.t.Context(), 5*time.Second)
		err = send(ctx, w.ingest[d.below(2)])
		cancel()
		if err == nil {
			return
		}
		if code := apierr.From(err).Code; code != apierr.Unavailable && code != apierr.Timeout && code != apierr.OverLimit {
			w.t.Error(err)
			return
		}
	}
	w.t.Errorf("a request was never answered: %v", err)
}

func (w *world) write(d *dice) {
	var b batch
	var body strings.Builder
	for range 1 + d.below(6) {
		e := sent{id: int(w.nextID.Add(1)), tag: d.below(12), time: time.Now()}
		if d.below(4) == 0 {
			e.time = e.time.Add(-d.upTo(time.Minute))
		}
		b.events = append(b.events, e)
		fmt.Fprintf(&body, "{\"time\":%d,\"id\":%d,\"tag\":%d}\n", e.time.UnixNano(), e.id, e.tag)
	}
	key := ""
	if d.below(4) > 0 {
		key = fmt.Sprint("key", b.events[0].id)
	}
	send := func(ctx context.Context, n *ingest.Node) (err error) {
		b.receipt, err = n.Ingest(ctx, tenant, ingest.Request{Dataset: name, Key: key, Format: event.NDJSON, Body: strings.NewReader(body.String())})
		b.unknown = err != nil && key == ""
		if b.unknown {
			return nil
		}
		return err
	}
	w.persist(d, send)
	w.record.note(map[logtypes.Shard]logtypes.Position{b.receipt.Shard: b.receipt.Position}, func() { w.record.batches = append(w.record.batches, b) })
	if first := b.receipt; key != "" && d.below(5) == 0 {
		time.Sleep(d.upTo(5 * time.Second))
		first.Duplicate = true
		w.persist(d, send)
		if b.receipt != first {
			w.t.Errorf("a repeat got %+v, want %+v", b.receipt, first)
		}
	}
}

func (w *world) delete(d *dice) {
	time.Sleep(d.upTo(6 * time.Second))
	if _, batches := w.record.before(); !slices.ContainsFunc(batches, func(b batch) bool { return !b.unknown }) {
		return
	}
	tag, limit := d.below(12), time.Now().Add(-d.upTo(20*time.Second))
	where, del := fmt.Sprint("tag = ", tag), deletion{matches: func(e sent) bool { return e.tag == tag }}
	if d.below(3) == 0 {
		where, del.matches = fmt.Sprintf("time < '%s'", limit.UTC().Format(time.RFC3339Nano)), func(e sent) bool { return e.time.Before(limit) }
	}
	key := fmt.Sprint("delete", w.nextID.Add(1))
	w.persist(d, func(ctx context.Context, n *ingest.Node) (err error) {
		del.positions, err = n.Delete(ctx, tenant, ingest.Deletion{Dataset: name, Where: where, Key: key})
		return err
	})
	w.record.note(del.positions, func() { w.record.deletions = append(w.record.deletions, del) })
}

// configure tries once, so that others are left to finish what it began.
func (w *world) configure(d *dice) {
	time.Sleep(d.upTo(10 * time.Second))
	width, keep := shard.Width(1)<<d.below(5), []time.Duration{shortRetention, 30 * time.Second, 0}[d.below(3)]
	ctx, cancel := context.WithTimeout(w.t.Context(), d.upTo(2*time.Second))
	defer cancel()
	_, _ = w.ingest[d.below(2)].Configure(ctx, tenant, name, dataset.Change{Partitions: &width, Retention: &keep})
}

func (w *world) read(d *dice) {
	seen, acknowledged := w.record.before()
	got, err := w.query[d.below(2)].Load().Query(w.t.Context(), reader, query.Request{
		SQL: "SELECT id, count(*) FROM events GROUP BY id", AllowPartial: d.below(2) == 0, Timeout: 5 * time.Second,
	})
	if err != nil {
		if apierr.Is(err, apierr.NotFound) && slices.ContainsFunc(acknowledged, func(b batch) bool { return !b.unknown }) {
			w.t.Error(err)
		}
		return
	}
	a := answer{got, map[int]int{}, acknowledged, time.Now()}
	for _, row := range got.Rows {
		a.counts[int(row[0].Int())] = int(row[1].Int())
	}
	for s, pos := range got.Positions {
		if pos < seen[s] {
			w.t.Errorf("shard %d went back from %d to %d", s, seen[s], pos)
		}
	}
	w.record.note(got.Positions, func() { w.record.answers = append(w.record.answers, a) })
}

// checkEverythingDrains lets retention pass over all the data.
func (w *world) checkEverythingDrains() {
	width, keep := shard.Width(1), time.Second
	w.persist(newDice(0, 0), func(ctx context.Context, n *ingest.Node) error {
		_, err := n.Configure(ctx, tenant, name, dataset.Change{Partitions: &width, Retention: &keep})
		return err
	})
	time.Sleep(2 * time.Minute)
	w.checkIsLeft(w.strippedTombstones())
	// The marks of deleted batches stay for the key window, and keep their shards in the read set.
	time.Sleep(cmp.Or(w.keyWindow, time.Hour) + 10*time.Minute)
	w.checkIsLeft(nil)
}

func (w *world) strippedTombstones() (names []string) {
	for s := range logtypes.Shard(shards) {
		q := shard.AskBlocks{Dataset: shard.DatasetID{Tenant: tenant.ID, Name: name}, First: shard.AllTimes.First, Last: shard.AllTimes.Last}
		if _, err := shard.Ask(w.t.Context(), w.logs, s, &q); err != nil {
			w.t.Error(err)
		}
		for _, t := range q.Found.Tombstones() {
			if !t.IsWhole() {
				names = append(names, t.Blob.Name(s))
			}
		}
	}
	return names
}

// checkIsLeft checks that nothing is, but for some tombstones.
func (w *world) checkIsLeft(tombstones []string) {
	left := slices.DeleteFunc(w.blobs.Names(), func(name string) bool { return slices.Contains(tombstones, name) })
	if len(left) > 2*shards {
		w.t.Errorf("%d blobs are left, more than two checkpoints a shard: %q", len(left), left)
	}
	for s := range logtypes.Shard(shards) {
		if n := w.logs.Len(s); n > 40 {
			w.t.Errorf("shard %d keeps %d records", s, n)
		}
	}
	d, err := w.query[0].Load().Describe(w.t.Context(), reader, name)
	if err != nil || d.Blocks != 0 || len(d.Shards) != 1 && tombstones == nil {
		w.t.Errorf("left with %+v, %v", d, err)
	}
}
