package drive

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// extendSource asks where a source goes on, and sends several batches at once: two rivals for that
// offset, which are cut differently, and one that follows the first. Some are sent twice.
func (d *Driver) extendSource(rng *rand.Rand, l *lane) {
	at := &history.Offsets{Source: oneOf(rng, "orders/0", "orders/1", "a.log")}
	ask := history.Op{Kind: history.Locate, Dataset: l.index}
	d.call(&ask, d.toIngest(rng, l, "GET", "/sources/"+at.Source, nil, 4*time.Second), at)
	if ask.OK() || ask.Status == http.StatusNotFound {
		ask.Source = at
	}
	d.record.Add(&ask)
	if ask.Source == nil {
		return
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	send := func(from int) (next int) {
		op, own := d.newBatch(rng, l), rand.New(rand.NewPCG(rng.Uint64(), 0))
		op.Batch.Key, op.Batch.Aged = "", false
		op.Batch.Offsets = &history.Offsets{Source: at.Source, First: from, Next: from + op.Batch.Rows}
		senders.Go(func() {
			for range oneOf(own, 1, 1, 2) {
				d.try(own, l, op)
			}
		})
		return op.Batch.Offsets.Next
	}
	next := send(at.Next)
	send(at.Next)
	if at.Next > 0 { // or it might begin the source
		send(next)
	}
}
