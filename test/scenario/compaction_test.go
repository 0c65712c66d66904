package scenario

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/harness"
)

var fixed = new(bool) // as Settings.Autoscale

// Compactors A and B merge 200 blocks while retention deletes 30. In an order,
// a capital is when that compactor reads, a small letter when it commits, R is
// retention, and z a pause that lasts until both are evicted and their uploads
// are collected.
func TestTwoHundredInputsThirtyDeleted(t *testing.T) {
	orders := []string{"ARa", "ABRba", "ARBab", "ARzBba"}
	if full {
		orders = append(orders, "RAa", "AaR", "ABRab", "ABaRb", "ABbRa", "ABabR", "ABbaR", "ARBba", "RABab", "RABba", "ARzaBb")
	}
	for _, order := range orders {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			scriptCompaction(t, order)
		})
	}
}

func scriptCompaction(t *testing.T, order string) {
	g := start(t, client.Settings{Autoscale: fixed}, "--shards=1", "--compactor=0", "--query=1").join()
	save := g.ingester(g.log)
	for i := range 200 {
		save(time.Now().Add(-time.Duration(min(i/170, 1)) * 2 * time.Hour))
	}
	time.Sleep(2 * time.Second) // so that a compactor finds all 200 due at once
	gates, readBefore := map[rune]*gate[*shard.Compaction]{}, map[rune]bool{}
	deleted, committed, pausedA := false, false, false
	for _, step := range order {
		switch step {
		case 'A', 'B':
			gate, record := g.compactor(string(step))
			if want := map[bool]int{false: 200, true: 170}[deleted]; len(record.Inputs) != want {
				t.Fatalf("%c took %d inputs, want %d", step, len(record.Inputs), want)
			}
			gates[step+'a'-'A'], readBefore[step+'a'-'A'] = gate, !deleted
		case 'R':
			g.configure(client.Settings{Retention: "1h"})
			g.await("shardlog_retention_deletes_total", 0)
			deleted = true
		case 'z':
			g.await("shardlog_readers_evicted_total", 0)
			g.await("shardlog_orphans_collected_total", 0)
			pausedA = true
		default:
			want := shard.Applied
			if step == 'a' && pausedA {
				want = shard.EraClosed
			} else if committed {
				want = shard.InputGone
			}
			v := gates[step].open()
			if v.Outcome != want || want == shard.Applied && v.Raced != (deleted && readBefore[step]) {
				t.Fatalf("%c was %v (raced: %v), want %v", step, v.Outcome, v.Raced, want)
			}
			committed = committed || want == shard.Applied
			if want == shard.EraClosed && !committed {
				g.await("shardlog_blobs_collected_total", 0) // A goes again by itself, and B is not needed
				g.finishScript()
				return
			}
		}
		g.ask(g.client)
	}
	g.finishScript()
}

func (l *ledger) finishScript() {
	harness.Eventually(l.T, "compaction", func() error {
		if d := l.describe(); d.Blocks > 2 {
			return fmt.Errorf("%d blocks", d.Blocks)
		}
		return nil
	})
	l.await("shardlog_blobs_collected_total", 199)
	l.check()
	if got := fmt.Sprint(l.answers[len(l.answers)-1].Rows[0][0]); got != "170" {
		l.Errorf("%s events are left, want 170", got)
	}
}

// Every partition compacts every few seconds, while retention and deletes keep
// hitting the inputs.
func TestCompactionRacingRetention(t *testing.T) {
	partitions := sized(32, 2048)
	l := start(t, client.Settings{Partitions: partitions, Retention: "20s", Autoscale: fixed},
		fmt.Sprint("--shards=", partitions), "--compactor=2", "--retention=2")
	began, d := time.Now(), l.newLoad()
	hasTag := make(chan struct{}) // a delete by a field that no event has yet is refused
	sent := sync.OnceFunc(func() { close(hasTag) })
	d.every(2*partitions, time.Second, func() {
		defer sent()
		l.send(sized(20, 100), func() time.Time { return time.Now().Add(-rand.N(22 * time.Second)) })
	})
	d.every(1, 2*time.Second, func() {
		<-hasTag
		l.delete(rand.IntN(tags))
	})
	d.every(2, time.Second, func() { l.ask(l.client) })
	if !full { // with few partitions, jobs must be stretched to meet a delete
		d.every(1, 50*time.Millisecond, func() { pause(l.Node("compactor-1"), 300*time.Millisecond) })
	}
	var mostBlocks int64
	d.every(1, time.Second, func() { mostBlocks = max(mostBlocks, l.describe().Blocks) })

	time.Sleep(sized(10*time.Second, time.Minute))
	l.await("shardlog_compaction_delete_races_total", sized(2.0, 300))
	l.await("shardlog_compactions_total", float64(3*partitions), `outcome="committed"`)
	l.await("shardlog_retention_deletes_total", float64(3*partitions))
	d.stop()
	outcome := func(o string) float64 { return l.Metric("shardlog_compactions_total", `outcome="`+o+`"`) }
	t.Logf("in %.0f s: %.0f collisions, %.0f compactions committed and %.0f void, %.0f rows written and %.0f wasted, %.0f retention deletes, at most %d blocks",
		time.Since(began).Seconds(), l.Metric("shardlog_compaction_delete_races_total"), outcome("committed"),
		outcome("input_gone")+outcome("delete_forgotten"),
		l.Metric("shardlog_compaction_rows_total"), l.Metric("shardlog_compaction_wasted_rows_total"),
		l.Metric("shardlog_retention_deletes_total"), mostBlocks)
	l.check()

	harness.Eventually(t, "everything to expire and be collected", func() error {
		// Two checkpoints a shard stay, in three copies.
		blocks, copies := l.describe().Blocks, l.Metric("shardlog_blob_objects")
		if blocks > 0 || copies > float64(2*3*partitions) {
			return fmt.Errorf("%d blocks and %.0f stored copies", blocks, copies)
		}
		return nil
	})
}

func pause(n *harness.Node, d time.Duration) {
	n.Pause()
	time.Sleep(d)
	n.Resume()
}
