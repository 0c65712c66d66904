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

// Senders and compactors work throughout. One replica falls behind amid the deletes, and the logs then go on from that one.
// Each batch has one event for each tag, and each delete takes one tag.
func TestLostDeletesAreRepeatedExactlyUnderLoad(t *testing.T) {
	t.Parallel()
	const tags = 12
	l := start(t, client.Settings{Partitions: 4, Autoscale: fixed}, "--shards=4", "--query=1")
	var lastBatch atomic.Int64
	var receipts sync.Map
	send := func() {
		var body []byte
		n := lastBatch.Add(1)
		for tag := range tags {
			body = fmt.Appendf(body, `{"batch": %d, "tag": %d}`+"\n", n, tag)
		}
		if receipt, err := l.client.Send(t.Context(), name, client.Batch{Body: body}); l.ok(err) {
			receipts.Store(n, receipt)
		}
	}
	awaitBatches := func(more int64) {
		want := lastBatch.Load() + more
		harness.Eventually(t, "batches are sent", func() error { return above(float64(lastBatch.Load()), float64(want)) })
	}
	where := func(tag int) string { return fmt.Sprint("tag = ", tag) }
	tagsByBatch := func() map[string]string {
		found := map[string]string{}
		harness.Eventually(t, "a query is answered", func() error {
			answer, err := l.client.Query(t.Context(), client.Query{SQL: "SELECT batch, count(*), min(tag), max(tag) FROM events GROUP BY 1"})
			if err == nil {
				for _, row := range answer.Rows {
					found[fmt.Sprint(row[0])] = fmt.Sprint(row[1:])
				}
			}
			return err
		})
		return found
	}

	send()
	senders, deletes := l.newLoad(), make([]map[int]uint64, tags)
	senders.every(4, 20*time.Millisecond, send)
	for tag := range deletes {
		if tag == tags/3 {
			l.Node("log-3").Kill()
		}
		awaitBatches(20)
		var err error
		deletes[tag], err = l.client.Delete(t.Context(), name, where(tag), "")
		l.ok(err)
	}
	senders.stop()
	l.powerCut(func() {
		l.Node("log-1").Wipe()
		l.Node("log-2").Wipe()
	})
	l.operate(true, "recover --accept-loss", "COULD BE LOST")
	l.operate(true, "recover --end-replays")
	lastBefore, survivors := lastBatch.Load(), tagsByBatch()

	senders = l.newLoad()
	senders.every(4, 20*time.Millisecond, send)
	merged := l.Metric("shardlog_compactions_total")
	harness.Eventually(t, "blocks are merged", func() error { return above(l.Metric("shardlog_compactions_total"), merged+4) })
	for _, tag := range rand.Perm(tags) {
		_, err := l.client.DeleteEvents(t.Context(), name, client.Deletion{Where: where(tag), Positions: deletes[tag]})
		l.ok(err)
		awaitBatches(10)
	}
	senders.stop()

	got := tagsByBatch()
	for n := int64(1); n <= lastBatch.Load(); n++ {
		value, _ := receipts.Load(n)
		receipt, _ := value.(client.Receipt)
		left := 0 // a batch keeps just the tags whose deletes came before it, which are the lowest
		for left < tags && (n > lastBefore || deletes[left][receipt.Shard] < receipt.Position) {
			left++
		}
		want := fmt.Sprint([]int{left, 0, left - 1})
		if left == 0 || n <= lastBefore && survivors[fmt.Sprint(n)] == "" {
			want = ""
		}
		if got := got[fmt.Sprint(n)]; got != want {
			t.Errorf("batch %d, at %+v, has the count and range of tags %q, want %q", n, receipt, got, want)
		}
	}
}
