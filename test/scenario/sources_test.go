package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func appendOffsets(dst []byte, source string, from, to uint64) []byte {
	for offset := from; offset < to; offset++ {
		dst = fmt.Appendf(dst, "{\"source\": %q, \"n\": %d}\n", source, offset)
	}
	return dst
}

// countOffsets returns how many events a source has, and fails unless they are its offsets from 0 on, once each.
func (l *ledger) countOffsets(source string) (count uint64) {
	l.Helper()
	answer, err := l.client.Query(l.Context(), client.Query{SQL: fmt.Sprintf("SELECT count(*), count(DISTINCT n), sum(n) FROM %s WHERE source = '%s'", name, source)})
	if !l.ok(err) {
		return 0
	}
	got := fmt.Sprint(answer.Rows[0])
	_, _ = fmt.Sscanf(got, "[%d", &count) // or else the comparison fails
	if want := fmt.Sprintf("[%d %d %d]", count, count, count*(count-1)/2); got != want {
		l.Errorf("%s has the count, distinct count and sum %s, want %s", source, got, want)
	}
	return count
}

// consume is one life of a consumer, which cuts its batches anew. It returns the highest offset that was acknowledged.
func consume(ctx context.Context, api *client.Client, source string, batches int) (acknowledged uint64, err error) {
	at, err := api.Source(ctx, name, source)
	w := api.NewSourceWriter(name, source, at, client.SourceWriterConfig{OnSaved: func(b client.SourceBatch, _ client.Receipt) { acknowledged = b.To }})
	for from := at.Next; err == nil && batches > 0; batches-- {
		to := from + 1 + rand.N[uint64](100)
		err = w.Send(ctx, client.SourceBatch{From: from, To: to, Body: appendOffsets(nil, source, from, to)})
		from = to
	}
	err = errors.Join(err, w.Flush(context.WithoutCancel(ctx)))
	return acknowledged, err
}

// Two consumers race on each stream, and two runs of `send` on a file that keeps growing, by pieces that end in mid-line.
// All are cut off at random moments, while nodes are killed and paused and the dataset changes width and is dropped.
func TestSourcesCountOnceUnderFaults(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=8", "--ingest=2")
	grant, err := l.Admin().CreateToken(t.Context(), "tenant", "ingest")
	l.ok(err)
	api, streams := l.Client(grant.Token), []string{"orders/0", "orders/1", "orders/2"}
	path := filepath.Join(t.TempDir(), "app.ndjson")
	file, err := os.Create(path)
	l.ok(err)
	defer file.Close()
	send := func() *exec.Cmd {
		return exec.CommandContext(t.Context(), harness.Binary(t), "send", "--url", l.URL, "--token", grant.Token, "--growing", name, path)
	}

	var written uint64
	var unwritten []byte
	var dropped atomic.Bool
	var mu sync.Mutex
	acknowledged := map[string]uint64{} // to consumers that began after the drop
	d := l.newLoad()
	d.every(1, 100*time.Millisecond, func() {
		unwritten, written = appendOffsets(unwritten, "file", written, written+500), written+500
		n, err := file.Write(unwritten[:rand.N(len(unwritten))])
		l.ok(err)
		unwritten = unwritten[n:]
	})
	d.every(2, time.Second, func() {
		cmd := send()
		if !l.ok(cmd.Start()) {
			return
		}
		// It may have ended at any of these, and with any status. The dataset says what came of it.
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT, syscall.SIGKILL} {
			time.Sleep(rand.N(10*time.Millisecond) << rand.N(8))
			_ = cmd.Process.Signal(signal)
		}
		_ = cmd.Wait()
	})
	for _, stream := range streams {
		d.every(2, 200*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(d.ctx, rand.N(time.Second)<<rand.N(4))
			defer cancel()
			counts := dropped.Load()
			through, err := consume(ctx, api, stream, 12)
			if _, overtaken := client.OffsetMismatch(err); !overtaken && ctx.Err() == nil {
				l.ok(err)
			}
			mu.Lock()
			defer mu.Unlock()
			if counts {
				acknowledged[stream] = max(acknowledged[stream], through)
			}
		})
	}

	restart := func(node string) {
		l.Node(node).Kill()
		l.Node(node).Start()
		l.Node(node).AwaitReady()
	}
	rounds := sized(2, 20)
	for round := range rounds {
		if round == rounds/2 {
			l.ok(l.client.DropDataset(t.Context(), name))
			dropped.Store(true)
		}
		for i, fault := range []func(){
			func() { restart(fmt.Sprint("ingest-", 1+round%2)) },
			func() { pause(l.Node(fmt.Sprint("log-", 1+round%3)), 2*time.Second) },
			func() { pause(l.Node(fmt.Sprint("ingest-", 2-round%2)), 2*time.Second) },
			func() { restart(fmt.Sprint("log-", 1+(round+1)%3)) },
		} {
			var resize sync.WaitGroup
			resize.Go(func() {
				_, err := l.client.Configure(t.Context(), name, client.Settings{Partitions: []int{8, 1, 4, 2}[i], Autoscale: fixed})
				l.ok(err)
			})
			time.Sleep(rand.N(20 * time.Millisecond))
			fault()
			resize.Wait()
			time.Sleep(time.Second)
		}
	}
	d.stop()

	_, err = file.Write(unwritten)
	l.ok(err)
	if out, err := send().CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if count := l.countOffsets("file"); count != written {
		t.Errorf("%d of the file's %d events are saved", count, written)
	}
	for _, stream := range streams {
		var last uint64
		harness.Eventually(t, "a last batch, after which no try that is still on its way fits", func() error {
			at, err := api.Source(t.Context(), name, stream)
			last = at.Next + 1000
			if err == nil {
				_, err = api.SendSource(t.Context(), name, stream, client.SourceBatch{From: at.Next, To: last, Body: appendOffsets(nil, stream, at.Next, last)})
			}
			return err
		})
		if count := l.countOffsets(stream); count != last || last-1000 < acknowledged[stream] {
			t.Errorf("%s has %d events and is at %d. Before its last 1,000, %d were acknowledged", stream, count, last, acknowledged[stream])
		}
	}
	t.Logf("the file had %d events, and consumers were acknowledged %v", written, acknowledged)
}
