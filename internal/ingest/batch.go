package ingest

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// batch is a request that has arrived whole. It stays as it was sent until its
// block is built, since that is both its smallest form and the one from which
// several batches become one block without any copying.
type batch struct {
	shard.Batch
	tenant  Tenant
	dataset shard.DatasetID
	// epoch is the one that its request named, or zero.
	epoch shard.Epoch
	body
	parsed
	charges
	waiting
	routing

	// The plain path leaves these zero. Each belongs to a stage around it.
	eventIDs
	order order
	replacement
}

// body is a batch as it was sent.
type body struct {
	format   event.Format
	encoding Encoding
	// arrival is the time of the events that give none.
	arrival int64
	held    *memory.Reservation
	sent    buffer
	// text and tally are as in Request, and textBytes estimates the decompressed body.
	text      []byte
	textBytes int
	tally     *samples.Tally
	// sampleKey is the idempotency key of a request of samples, or empty.
	sampleKey string
}

// parsed is what building a batch's block has found, besides its Content.
type parsed struct {
	rows int
	// own is a block of this batch alone. It may replace sent.
	own *writer.Block
	// earlier, unless it is nil, gets the hashes that earlier builds gave its body: see content.go.
	earlier *shard.Content
	// setAside is set if a shared block could not be built for its sake. It goes again alone, and learns why.
	setAside bool
}

// charges is how a batch stands with its tenant's rates and quotas.
type charges struct {
	// prepaid and hasRoom are as in Request, and charged is set once the rows have counted against the rates.
	prepaid, hasRoom, charged bool
	// isRepeat is set if the batch is known to be saved, so that no quota may refuse it.
	isRepeat bool
}

// waiting is a batch's sender's.
type waiting struct {
	// received is when the batch was whole, and hungUp is closed when its sender hangs up.
	received time.Time
	hungUp   <-chan struct{}
	// queueTimeout is how long it may wait in each queue.
	queueTimeout time.Duration
}

// abandoned does not believe a sender that left at once: it may only have closed its half of the connection.
func (w *waiting) abandoned() bool {
	select {
	case <-w.hungUp:
		return time.Since(w.received) > overloadedWait
	default:
		return false
	}
}

func areAbandoned(batches []*batch) bool {
	return !slices.ContainsFunc(batches, func(b *batch) bool { return !b.abandoned() })
}

// routing is a batch's way to its block.
type routing struct {
	// forwarded is set once it has been passed between nodes, which happens only once, or if it must not be.
	// fromPeer is set at the node that it was passed to.
	forwarded, fromPeer bool
	// isRetry is set from its second routing on.
	isRetry bool
	// homeOnly is as in Request.
	homeOnly bool
	// gatherer names the node that gathers such batches, unless there is none or it has not taken this one.
	gatherer string
	// mayLinger is set if it was to wait for the tick, and overflows if its partition had too many full blocks here.
	mayLinger, overflows bool
}

// eventIDs is for a shipper's batch, whose events may have come in others: see identity.go and marks.go.
type eventIDs struct {
	// selection, leftOutTime, keyIsHash, slicing and identity are as in Request.
	selection   uint64
	leftOutTime int64
	keyIsHash   bool
	slicing     *writer.Slicing
	identity    EventIdentity
	// version is the cluster version by which its events get their ids. It stays the same while the batch is saved.
	version version.Cluster
	claims  writer.Claims
	// leftOut counts the rows that its latest block does without, as repeats. leftOutRows is as in Receipt.
	leftOut     int
	leftOutRows []byte
	// rowIDs, unless it is nil, gets each row's id or zero. No row is then left out, since the block is only looked at.
	rowIDs, rowAliases []shard.EventID
	// lost, unless it is nil, has the only events to save: their request has a receipt, but left them to a block that is gone.
	lost map[shard.EventID]bool
}

// replacement is as in Request: see replace.go.
type replacement struct {
	replaces bool
	origin   string
}

// newBatch returns a request's batch, without its body. Its memory counts against held.
func newBatch(ctx context.Context, t Tenant, id shard.DatasetID, r *Request, held *memory.Reservation) *batch {
	return &batch{
		tenant: t, dataset: id, epoch: writer.NamedEpoch(ctx),
		body:        body{format: r.Format, encoding: r.Encoding, held: held, sent: buffer{held: held}, text: r.Text, tally: r.Tally},
		charges:     charges{prepaid: r.Prepaid, hasRoom: r.HasRoom},
		routing:     routing{homeOnly: r.HomeOnly, forwarded: r.lost != nil || r.Identity.originals != nil || r.LeftOutTime != 0 || r.HasRoom || r.SliceKeys != nil},
		eventIDs:    eventIDs{selection: r.Selection, leftOutTime: r.LeftOutTime, lost: r.lost},
		replacement: replacement{r.Replaces, r.Origin},
	}
}

// takeKey gives a batch that is dated what tells it from others. receiving is how long its body took to come.
func (b *batch) takeKey(r *Request, receiving time.Duration) error {
	switch {
	case r.Offsets != nil:
		b.Key, b.Source = shard.SourceKey(r.Source), new(*r.Offsets)
		b.order.opened = max(b.Date.Earliest.Add(-receiving), 0)
		if r.Offsets.From == r.Offsets.To && !b.hasNoEvents() {
			return apierr.New(apierr.BadRequest, "a batch with events must cover an offset: TO is the first offset after it")
		}
	case r.Key != "":
		b.Keyed, b.Key, b.KeyTime = true, shard.KeyOf(r.Key), clock.KeyTime(r.Key)
		b.keyIsHash, b.slicing, b.identity = r.KeyIsHash, slicingOf(r), r.Identity
	default:
		rand.Read(b.Key[:])
	}
	return nil
}
