package oracle

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
)

// origin is what a packedWrite's times count from. It has a reading of the monotonic clock, so they keep theirs.
var origin = time.Now()

// A packedWrite is a Write in 64 bytes, with no pointer for the collector to follow. A large run has 50 million.
type packedWrite struct {
	start, end  int64
	sent, acked time.Duration
	position    Position
	// latest is the time of the batch's last event, once that has been needed. It is accessed atomically.
	latest    int64
	seq, rows uint32
	shard     int32
	producer  uint16
	outcome   Outcome
	duplicate bool
}

func pack(w Write) packedWrite {
	b := w.Batch
	if b.Rows > math.MaxInt32 || b.Producer > math.MaxUint16 {
		panic(fmt.Sprintf("the ledger can't hold the batch %+v", b))
	}
	return packedWrite{
		start: b.Start, end: b.End, sent: w.Sent.Sub(origin), acked: w.Acked.Sub(origin), position: w.Receipt.Position,
		seq: b.Seq, rows: uint32(b.Rows), shard: int32(w.Receipt.Shard), producer: uint16(b.Producer),
		outcome: w.Outcome, duplicate: w.Receipt.Duplicate,
	}
}

// write unpacks the ledger's ith write. A zero time comes back as one that is centuries ago.
func (l *Ledger) write(i int) Write {
	p := &l.writes[i]
	return Write{
		Batch: workload.Batch{Tenant: l.tenant, Seq: p.seq, Producer: int(p.producer), Rows: int(p.rows), Start: p.start, End: p.end},
		Sent:  origin.Add(p.sent), Acked: origin.Add(p.acked), Outcome: p.outcome,
		Receipt: Receipt{Events: int(p.rows), Shard: Shard(p.shard), Position: p.position, Duplicate: p.duplicate},
	}
}

// latestOf returns the time of the ith write's last event, so that a short window need not go through all earlier batches.
func (l *Ledger) latestOf(i int) int64 {
	latest := atomic.LoadInt64(&l.writes[i].latest)
	if latest == 0 {
		latest = latestEvent(l.write(i).Batch)
		atomic.StoreInt64(&l.writes[i].latest, latest)
	}
	return latest
}
