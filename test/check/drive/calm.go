package drive

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// The times that docs/promise-list.md allows a healthy cluster.
const (
	freshWithin   = 5 * time.Second
	revokedWithin = 5 * time.Second
	expiredWithin = time.Minute
)

// CheckHealthy checks the promises that hold only while nothing is wrong.
func (d *Driver) CheckHealthy() {
	var alerts sync.WaitGroup
	defer alerts.Wait()
	alerts.Go(d.pager.checkTimely)
	rng := d.rand(2)
	for _, l := range d.lanes {
		if !d.within(Timeout, func() bool { return l.Standard != nil || d.try(rng, l, d.newBatch(rng, l)) }) {
			d.record.Lapse(history.Recovers, "%v takes no batch", l)
		}
		// The judge sees to it that a complete answer has the batch in it.
		node, q := d.queryNode(rng), d.anyQuery(rng, l)
		if !d.within(freshWithin, func() bool { return d.ask(node, l, q, freshWithin) }) {
			d.record.Lapse(history.Fresh, "%s gave no complete answer on %v within %v", node.Name, l, freshWithin)
		}
		// Writers go on sending late events, and only a tally can tell those from the ones that are due.
		if l.Expires && l.Standard == nil {
			d.awaitExpiry(rng, l, fmt.Sprint("batch <= ", d.lastID.Load()))
		}
	}
	d.checkRevocation(rng, d.lanes[0])
	d.CheckRevoked(true)
}

// CheckMerged checks that compaction keeps up while the writers go on. It is for a cluster with
// --hurry, whose partitions then have about 30 small blocks each. One that has fallen behind for good has hundreds.
func (d *Driver) CheckMerged() {
	const smallPerShard, largeBytes = 120, 256 << 10
	rng := d.rand(4)
	for _, l := range d.lanes {
		var got struct {
			Blocks, Bytes int
			Shards        []int
		}
		merged := d.within(Timeout, func() bool {
			var op history.Op
			d.call(&op, request{node: d.queryNode(rng), method: "GET", path: "/v1/datasets/" + l.Name, token: l.token, timeout: freshWithin}, &got)
			return op.OK() && got.Blocks <= smallPerShard*len(got.Shards)+got.Bytes/largeBytes
		})
		if !merged {
			d.record.Lapse(history.Recovers, "%v still has %d blocks of %d bytes in %d shards after %v", l, got.Blocks, got.Bytes, len(got.Shards), Timeout)
			return
		}
	}
}

// CheckExpiry checks that all old events go, once the writers have stopped.
func (d *Driver) CheckExpiry() {
	for _, l := range d.lanes {
		if l.Expires {
			d.awaitExpiry(d.rand(3), l, "true")
		}
	}
}

func (d *Driver) awaitExpiry(rng *rand.Rand, l *lane, among string) {
	before := d.record.Now().Add(-model.LongRetention).Time().Format(time.RFC3339Nano)
	body := map[string]string{"sql": fmt.Sprintf("SELECT count(*) FROM %s WHERE time < '%s' AND %s", l.Name, before, among)}
	var answer oracle.Answer
	expired := d.within(expiredWithin, func() bool {
		var op history.Op
		d.call(&op, request{node: d.queryNode(rng), method: "POST", path: "/v1/query", token: l.token, body: body, timeout: freshWithin}, &answer)
		return op.OK() && string(answer.Rows) == "[[0]]"
	})
	if !expired {
		d.record.Lapse(history.Retention, "%v still has %s events from before %s after %v; expired is %v", l, answer.Rows, before, expiredWithin, answer.Expired)
	}
}
