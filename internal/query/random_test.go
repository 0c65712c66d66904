package query

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A loneStage is a flowStage whose one node has no socket, so that it can run in virtual time, and be restarted.
type loneStage struct {
	*flowStage
	policy policy.Policy
	stop   func()
	// readsFrom is the node's way to the blobs.
	readsFrom blob.Store
	// past sums the events of the nodes that have been stopped.
	past [tally.NumEvents]int64
}

func newLoneStage(t *testing.T, seed uint64) *loneStage {
	s := &loneStage{flowStage: &flowStage{stage: newStageOf(t, 0, seed)}, stop: func() {}}
	s.widen, s.erasers = widen, map[string]func(event) bool{}
	s.readsFrom = s.blobs
	t.Cleanup(func() { s.stop() })
	return s
}

// restart replaces the node by one that has only the log and the blobs.
func (s *loneStage) restart() {
	s.stop()
	logger, transport := slog.New(errorLog{s.TB}), rpc.Config{Cluster: "test", Secret: "secret"}
	cfg := Config{
		Name: "query", Members: []Member{{Name: "query"}}, Shards: int(s.layout.Shards), Log: s.log, Blobs: s.readsFrom, Hurry: true,
		Server: rpc.NewServer(transport, logger), Peers: rpc.NewPool(transport), viewPolicy: s.policy,
		Now: func() time.Time { return time.Unix(0, s.clock.Load()) },
	}
	n, err := New(cfg, logger, prometheus.NewRegistry())
	s.must(err)
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	s.nodes, s.stop = []*Node{n}, func() {
		cancel()
		running.Wait()
		cfg.Peers.Close()
		for e := range tally.NumEvents {
			s.past[e] += n.views.Count(e)
		}
		s.stop = func() {}
	}
}

// errorLog fails the test for whatever a node logs as an error: a panic, a broken invariant or a failed audit.
type errorLog struct{ testing.TB }

func (errorLog) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelError }
func (l errorLog) WithAttrs([]slog.Attr) slog.Handler             { return l }
func (l errorLog) WithGroup(string) slog.Handler                  { return l }

func (l errorLog) Handle(_ context.Context, r slog.Record) error {
	text := r.Message
	r.Attrs(func(a slog.Attr) bool { text += " " + a.String(); return true })
	l.Error(text)
	return nil
}

// change is flowStage.step, and now and then restarts the node, or drops the dataset and begins another.
func (s *loneStage) change(retention time.Duration) {
	switch s.rng.IntN(300) {
	case 0, 1:
		s.restart()
	case 2:
		s.must(dataset.New(s.writer).Drop(s.Context(), s.id, "test"))
		s.begin(retention)
	default:
		s.step()
	}
}

func (s *loneStage) begin(retention time.Duration) {
	s.width = 1
	s.stream(200)
	_, err := dataset.New(s.writer).Configure(s.Context(), s.id, dataset.Change{Retention: &retention, Partitions: new(shard.Width(1))})
	s.must(err)
	s.stream(4000)
}

// Whatever the policy orders, a query is refused or gets the answer of a plain scan.
// SHARDLOG_VIEW_SEEDS runs more seeds.
func TestRandomOrdersGiveThePlainAnswer(t *testing.T) {
	var all [tally.NumEvents]int64
	for seed := range viewSeeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				s, retention := newLoneStage(t, seed), []time.Duration{0, 70 * time.Second, 0}[seed%3]
				s.policy = &randomPolicy{rng: rand.New(rand.NewPCG(seed, 2)), now: s.clock.Load}
				s.restart()
				s.begin(retention)
				for range 12 {
					s.texts = append(s.texts, s.newQuery())
				}
				for range 400 {
					s.change(retention)
					time.Sleep(time.Duration(s.rng.IntN(3)) * 100 * time.Millisecond)
					for range 2 {
						s.compareUnlessRefused(s.texts[s.rng.IntN(len(s.texts))])
					}
				}
				s.stop()
				for e, n := range s.past {
					all[e] += n
				}
			})
		})
	}
	for e, name := range tally.Names {
		t.Log(name, all[e])
	}
	for _, e := range []tally.Event{
		tally.Served, tally.Backfilled, tally.EdgeRead, tally.CaughtUp, tally.PaneFolded, tally.PaneBuilt, tally.PaneSwept,
		tally.PaneBuiltInBulk,
		tally.PaneRepaired, tally.PaneRolledUp, tally.SliceSaved, tally.OrderRefused,
	} {
		if all[e] == 0 {
			t.Errorf("never %s", tally.Names[e])
		}
	}
}

func (s *loneStage) compareUnlessRefused(text string) {
	got, err := s.try(Request{SQL: text})
	if !errors.Is(err, sched.ErrBusy) {
		s.must(err)
		s.compareWithScan(text, got)
	}
}
