package upgrade

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

const (
	batchRows = 100
	totalsSQL = "SELECT count(*), coalesce(sum(batch), 0) FROM d"
)

// savedBatch is a batch that was acknowledged. deletedAt has its delete's positions, if it had one.
type savedBatch struct {
	id        int
	receipt   client.Receipt
	deletedAt map[int]uint64
}

// reading is an answer, and how many batches had been acknowledged when it was asked for.
type reading struct {
	answer *client.Answer
	acked  int
}

// load writes, deletes and reads through any node, and repeats each call until it succeeds.
type load struct {
	t       *testing.T
	api     *client.Client
	stop    context.CancelFunc
	running sync.WaitGroup
	// calling is held, for reading, by each call.
	calling sync.RWMutex
	tries   *failedTries
	pager   *pager

	mu       sync.Mutex
	begun    int
	batches  []savedBatch
	readings []reading
}

func startLoad(t *testing.T, admin *client.Client) *load {
	_, err := admin.PutTenant(t.Context(), "acme", client.Limits{})
	must(t, err)
	token, err := admin.CreateToken(t.Context(), "acme", client.ScopeIngest, client.ScopeQuery, client.ScopeManage)
	must(t, err)
	l := &load{t: t, api: admin.WithToken(token.Token)}
	_, err = l.api.Configure(t.Context(), "d", client.Settings{Partitions: 4})
	must(t, err)
	must(t, l.write())

	ctx, stop := context.WithCancel(t.Context())
	l.stop = stop
	t.Cleanup(l.running.Wait)
	for _, step := range []func() error{l.write, l.write, l.write, l.write, l.read, l.read} {
		l.running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				l.calling.RLock()
				err := step()
				l.calling.RUnlock()
				if err != nil && t.Context().Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	return l
}

func (l *load) write() (err error) {
	l.mu.Lock()
	l.begun++
	b := savedBatch{id: l.begun}
	l.mu.Unlock()
	body := strings.Repeat(fmt.Sprintf("{\"batch\": %d}\n", b.id), batchRows)
	b.receipt, err = l.api.Send(l.t.Context(), "d", client.Batch{Key: fmt.Sprint(b.id), Body: []byte(body)})
	if err == nil && b.id%50 == 0 {
		b.deletedAt, err = l.api.Delete(l.t.Context(), "d", fmt.Sprint("batch = ", b.id), "")
	}
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.batches = append(l.batches, b)
	return nil
}

func (l *load) read() error {
	acked, _ := l.progress()
	answer, err := l.api.Query(l.t.Context(), client.Query{SQL: totalsSQL, Timeout: harness.Patience})
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readings = append(l.readings, reading{answer, acked})
	return nil
}

func (l *load) progress() (batches, readings int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.batches), len(l.readings)
}

// awaitProgress waits for enough further batches that one of them is deleted, and for some answers.
func (l *load) awaitProgress() {
	l.t.Helper()
	batches, readings := l.progress()
	harness.Eventually(l.t, "the load goes on", func() error {
		nowBatches, nowReadings := l.progress()
		if nowBatches < batches+60 || nowReadings < readings+10 {
			return fmt.Errorf("it has had %d more batches and %d answers", nowBatches-batches, nowReadings-readings)
		}
		return nil
	})
}

// awaitCalls waits for the calls that are under way.
func (l *load) awaitCalls() {
	l.calling.Lock()
	defer l.calling.Unlock()
}

// finish checks that every answer was exact at its positions, and had all that was acknowledged before it.
func (l *load) finish() {
	l.stop()
	l.running.Wait()
	must(l.t, l.read())
	for _, r := range l.readings {
		count, sum := 0, 0
		for i, b := range l.batches {
			position := r.answer.Positions[b.receipt.Shard]
			saved := b.receipt.Position <= position
			deleted := b.deletedAt != nil && b.deletedAt[b.receipt.Shard] <= position
			if i < r.acked && (!saved || b.deletedAt != nil && !deleted) {
				l.t.Fatalf("an answer at %v lacks %+v, which was acknowledged before it", r.answer.Positions, b)
			}
			if saved && !deleted {
				count, sum = count+batchRows, sum+batchRows*b.id
			}
		}
		got, want := fmt.Sprint(r.answer.Rows), fmt.Sprintf("[[%d %d]]", count, sum)
		if got != want {
			l.t.Fatalf("an answer at %v is %s, and should be %s", r.answer.Positions, got, want)
		}
	}
	l.t.Logf("%d batches were saved once each, and %d answers were exact", len(l.batches), len(l.readings))
}
