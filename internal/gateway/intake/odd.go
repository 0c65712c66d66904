package intake

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// A request that has a record to leave out fails in ingest first, and breaks up the block that it shared there.
// Its sender is likely to send more like it. So for oddFor after one, its dataset's requests are read here first.
const oddFor = time.Minute

// oddDatasets has, by a dataset's hash, the Unix time until which that holds. Nothing but speed rests on it.
type oddDatasets [4096]atomic.Int64

var oddSeed = maphash.MakeSeed()

func (o *oddDatasets) slot(b *Batch) *atomic.Int64 {
	return &o[maphash.Comparable(oddSeed, shard.DatasetID{Tenant: b.Tenant.ID, Name: b.Dataset})%uint64(len(o))]
}

func (o *oddDatasets) note(b *Batch) { o.slot(b).Store(time.Now().Add(oddFor).Unix()) }

func (o *oddDatasets) has(b *Batch) bool { return time.Now().Unix() < o.slot(b).Load() }
