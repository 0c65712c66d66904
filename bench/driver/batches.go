package driver

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

const (
	// leastOpen is the lowest bound on open batches. Up to 128 tenants can't reach it, since each has its own.
	leastOpen = 128 * maxInFlight
	// With more tenants, a second's batches may wait for a retry, or leastRetrying. So retries about double the tries at most.
	leastRetrying = 8192
	// settleTime is how long after the run the outcomes that are still unknown are asked for.
	settleTime = 3 * time.Minute
)

// openBatches bounds the generator's memory, connections and retries when the cluster is slow or refuses.
// A batch that meets a bound is a miss.
type openBatches struct {
	// A batch has a slot of first until it is acknowledged or refused, and then one of retrying.
	// So retries leave room for new batches. Every try also takes a slot of tries.
	first, retrying, tries chan struct{}

	mu sync.Mutex
	// unsettled were given up although some try may have been saved.
	unsettled []unsettledBatch
}

type unsettledBatch struct {
	tenant *tenant
	batch  workload.Batch
	key    string
	sent   time.Time
}

// boundBatches allows a second's batches to be open, which is twice what the limit on acknowledgements needs.
func (d *driver) boundBatches() {
	for _, t := range d.tenants {
		rate, period := d.pace(t.Rate * d.Plan.EventScale)
		d.result.PlannedBatches += workload.Producers * min(rate, 1/period)
	}
	planned := int(d.result.PlannedBatches)
	tries, retrying := min(max(leastOpen, planned), cluster.MaxLeanTries()), max(leastRetrying, planned)
	if len(d.tenants)*maxInFlight <= leastOpen {
		retrying = leastOpen
	}
	if tries < planned {
		note := fmt.Sprintf("the limit on open files allows only %d tries at once: raise it, or use more generators", tries)
		d.Logf("%s", note)
		d.result.Notes = append(d.result.Notes, note)
	}
	d.open = openBatches{first: make(chan struct{}, tries), retrying: make(chan struct{}, retrying), tries: make(chan struct{}, tries)}
}

func take(slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
		return false
	}
}

// sendLive sends a batch of the run. One that was refused is a miss even if a later try saved it.
func (d *driver) sendLive(ctx context.Context, t *tenant, b workload.Batch, due time.Time) error {
	held := d.open.first
	if !take(held) {
		return errBacklog
	}
	defer func() { <-held }()
	request := t.batchRequest(b, d.encode(b), newKey())
	request.Lean, request.Slots = true, d.open.tries
	request.MayRetry = func(at time.Time) bool {
		if held == d.open.first {
			if !take(d.open.retrying) {
				return false
			}
			<-held
			held = d.open.retrying
		}
		d.updateSecond(at, func(s *report.Second) { s.Retries++ })
		return true
	}
	sent := time.Now()
	reply, err := d.client.Insist(ctx, request, due.Add(checkTimeout))
	if outcome(reply) == oracle.Unknown {
		d.open.mu.Lock()
		d.open.unsettled = append(d.open.unsettled, unsettledBatch{t, b, request.Key, sent})
		d.open.mu.Unlock()
	} else {
		d.recordWrite(t, b, sent, reply)
	}
	if err == nil {
		t.changes.noteSaved(b)
	}
	acked := d.second(time.Now())
	d.update(func(r *report.Result) {
		second := &r.Seconds[d.second(due)]
		second.Waits[report.Lag][t.cohort].Add(sent.Sub(due))
		r.SentBatches++
		r.SentEvents += int64(b.Rows)
		r.SentBytes += int64(len(request.Body))
		if err != nil {
			return
		}
		second.Events += int64(b.Rows)
		second.Batches++
		if acked < len(r.Seconds) {
			r.Seconds[acked].Goodput += int64(b.Rows)
		}
	})
	return cmp.Or(reply.Refusal, err)
}

func (d *driver) updateSecond(at time.Time, change func(*report.Second)) {
	d.update(func(r *report.Result) { change(&r.Seconds[min(d.second(at), len(r.Seconds)-1)]) })
}

// settle sends the batches of unknown outcome again under their keys, once the load is over. The receipt is that
// of the earlier try if that was saved, so the oracle learns which answers had to include the batch.
// Those that get no receipt in time stay unknown, which leaves their tenants' later answers undecided.
func (d *driver) settle(ctx context.Context) {
	if len(d.open.unsettled) == 0 {
		return
	}
	d.Logf("settling %d batches of unknown outcome", len(d.open.unsettled))
	ctx, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	var senders errgroup.Group
	senders.SetLimit(min(1024, cap(d.open.tries)))
	for _, u := range d.open.unsettled {
		senders.Go(func() error {
			if ctx.Err() != nil {
				u.tenant.ledger.AddWrite(oracle.Write{Batch: u.batch, Sent: u.sent, Outcome: oracle.Unknown})
				return nil
			}
			reply, _ := d.client.Insist(ctx, u.tenant.batchRequest(u.batch, d.encode(u.batch), u.key), time.Time{})
			reply.Unsure = true // A refusal now says nothing of the earlier try.
			d.recordWrite(u.tenant, u.batch, u.sent, reply)
			return nil
		})
	}
	_ = senders.Wait() // outcomes go into the ledgers
}
