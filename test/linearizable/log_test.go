// Package linearizable records what clients of real log processes see while
// those are killed, paused, wiped and rolled back, and has porcupine judge it.
// SHARDLOG_FAULT_ROUNDS sets how many times each fault is dealt.
package linearizable

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/test/logcluster"
)

const shards, clients = 4, 8

func TestMain(m *testing.M) {
	logcluster.RunIfNode(newRegister)
	os.Exit(m.Run())
}

func TestHistoriesAreLinearizable(t *testing.T) {
	rounds, _ := strconv.Atoi(os.Getenv("SHARDLOG_FAULT_ROUNDS"))
	rounds = max(rounds, 1)
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(rounds)*3*time.Minute)
			defer cancel()
			cluster, err := logcluster.Start(logcluster.Options{
				Dir: t.TempDir(), Nodes: replicas, Replicas: replicas, Shards: shards, Hurry: true, Stderr: t.Output(),
			})
			if err != nil {
				t.Fatal(err)
			}
			defer cluster.Close()
			r := &run{t: t, ctx: ctx, cluster: cluster, began: time.Now()}
			r.recordUnderFaults(rounds)
			r.judge()
		})
	}
}

type run struct {
	t       *testing.T
	ctx     context.Context
	cluster *logcluster.Cluster
	began   time.Time
	over    atomic.Bool
	mu      sync.Mutex
	history []porcupine.Operation
}

func (r *run) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *run) recordUnderFaults(rounds int) {
	var callers sync.WaitGroup
	defer callers.Wait()
	defer r.over.Store(true)
	for id := range clients {
		callers.Go(func() {
			client := r.cluster.Client()
			defer client.Close()
			for n := 0; !r.over.Load() && !r.t.Failed(); n++ {
				r.call(client, id, input{logtypes.Shard(id % shards), verb(rand.IntN(3)), fmt.Sprint(id, "-", n)})
				time.Sleep(rand.N(10 * time.Millisecond))
			}
			r.call(client, id, input{shard: logtypes.Shard(id % shards), verb: inspect})
		})
	}
	for range rounds {
		for _, fault := range []func(*logcluster.Node){r.kill, r.pause, r.killAll, r.wipe, r.rollBack} {
			r.must(r.cluster.AwaitReady(r.ctx))
			time.Sleep(500 * time.Millisecond)
			fault(r.busiest())
		}
	}
	r.must(r.cluster.AwaitReady(r.ctx))
}

// call records one operation. The client retries until it has an outcome.
func (r *run) call(client log.Log, id int, in input) {
	op := porcupine.Operation{ClientId: id, Input: in, Call: int64(time.Since(r.began))}
	var out outcome
	var err error
	switch in.verb {
	case swap:
		var a log.Appended
		a, err = client.Append(r.ctx, in.shard, []byte(in.value))
		if err == nil {
			err = json.Unmarshal(a.Verdict, &out)
		}
	case inspect:
		var value []byte
		value, out.Position, err = client.Inspect(r.ctx, in.shard, nil)
		out.Value = string(value)
	case committed:
		out.Position, err = client.Committed(r.ctx, in.shard)
	}
	op.Output, op.Return = out, int64(time.Since(r.began))
	if err == nil && rand.IntN(50) == 0 { // so that replicas must catch up from images too
		err = client.Trim(r.ctx, in.shard, out.Position)
	}
	if err != nil {
		r.t.Errorf("%+v: %v", in, err)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history = append(r.history, op)
}

func (r *run) busiest() (busiest *logcluster.Node) {
	most := -1
	for _, n := range r.cluster.Nodes {
		report, err := n.Report()
		r.must(err)
		if report.Sequencers > most {
			busiest, most = n, report.Sequencers
		}
	}
	return busiest
}

func (r *run) stop(n *logcluster.Node) {
	if !n.Kill() {
		r.t.Fatalf("%s had exited by itself", n.Name)
	}
}

func (r *run) kill(n *logcluster.Node) {
	r.stop(n)
	time.Sleep(rand.N(time.Second))
	r.must(n.Start())
}

// pause lasts long enough for successors to be elected and to commit.
func (r *run) pause(n *logcluster.Node) {
	r.must(n.Pause())
	time.Sleep(3 * time.Second)
	r.must(n.Resume())
}

func (r *run) killAll(*logcluster.Node) {
	for _, n := range r.cluster.Nodes {
		r.stop(n)
	}
	for _, n := range r.cluster.Nodes {
		r.must(n.Start())
	}
}

func (r *run) wipe(n *logcluster.Node) {
	r.stop(n)
	r.must(os.RemoveAll(n.Dir))
	r.must(n.Start())
}

// rollBack has a node forget records that a dead peer never got.
func (r *run) rollBack(n *logcluster.Node) {
	backup := r.t.TempDir()
	r.stop(n)
	r.must(os.CopyFS(backup, os.DirFS(n.Dir)))
	r.must(n.Start())
	r.must(r.cluster.AwaitReady(r.ctx))

	lagging := r.cluster.Nodes[(slices.Index(r.cluster.Nodes, n)+1)%len(r.cluster.Nodes)]
	r.stop(lagging)
	time.Sleep(time.Second)
	r.stop(n)
	r.must(os.RemoveAll(n.Dir))
	r.must(os.CopyFS(n.Dir, os.DirFS(backup)))
	r.must(n.Start())
	r.must(lagging.Start())
}

func (r *run) judge() {
	r.t.Logf("%d operations", len(r.history))
	if result := porcupine.CheckOperationsTimeout(model, r.history, time.Minute); result != porcupine.Ok {
		r.t.Fatalf("porcupine says %s", result)
	}
	// The same history with one stale read must fail, or the check above means nothing.
	for i, op := range slices.Backward(r.history) {
		if out := op.Output.(outcome); op.Input.(input).verb == inspect && out.Value != "" {
			r.history[i].Output = outcome{Position: out.Position}
			break
		}
	}
	if porcupine.CheckOperationsTimeout(model, r.history, time.Minute) != porcupine.Illegal {
		r.t.Error("a stale read went unnoticed")
	}
}
