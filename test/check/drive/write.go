package drive

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

const writePeriod = 200 * time.Millisecond

var encoders = sync.Pool{New: func() any { return new(workload.Encoder) }}

func (d *Driver) newBatch(rng *rand.Rand, l *lane) history.Op {
	id, now := d.nextID(), d.record.Now().Milli()
	b := &history.Batch{Rows: 1 + rng.IntN(model.MaxRows), Start: now - 1000, End: now, Key: fmt.Sprint("batch-", id)}
	if l.Standard != nil {
		b.Rows = 20 + rng.IntN(1+int(2*d.rate(l)*float64(d.cfg.Ease)*writePeriod.Seconds()))
	}
	if l.Watches != nil && rng.IntN(8) == 0 {
		// A producer that was held up sends events for times that windows have long covered.
		late := rng.Int64N(50_000)
		b.Start, b.End = b.Start-late, b.End-late
	} else if rng.IntN(2) == 0 {
		b.Key, b.Aged = uuid.Must(uuid.NewV7()).String(), true
	}
	return history.Op{Kind: history.Write, Dataset: l.index, ID: id, Batch: b}
}

// rate returns a standard dataset's events a second.
func (d *Driver) rate(l *lane) float64 {
	if l.Watches != nil {
		return float64(d.cfg.WatchRate) / 2
	}
	if l.QueryMemory != 0 {
		return float64(d.cfg.Rate) / 4
	}
	// The others have the four largest of the standard tenants' shares.
	return float64(d.cfg.Rate) * 0.48 / float64(l.Standard.Rank)
}

// write sends a new batch: most often until it is acknowledged, at times to two
// nodes at once, and at times only once and with no key.
func (d *Driver) write(rng *rand.Rand, l *lane) {
	op := d.newBatch(rng, l)
	switch roll := rng.IntN(8); {
	case roll == 0 && l.Standard == nil:
		op.Batch.Key = ""
		d.try(rng, l, op)
		return
	case roll == 1:
		twin := rand.New(rand.NewPCG(rng.Uint64(), 0))
		d.pending.Go(func() { d.try(twin, l, op) })
	}
	d.persist(rng, l, op)
}

// writeFlawed sends a batch that must be refused and leave no trace.
func (d *Driver) writeFlawed(rng *rand.Rand, l *lane) {
	op := d.newBatch(rng, l)
	op.Expect = "bad_event"
	if old, ok := d.anySaved(rng, l); ok && old.Kind == history.Write && old.Batch.Key != "" && d.remembers(old) && rng.IntN(2) == 0 {
		op.Expect, op.Batch.Key = "key_reused", old.Batch.Key
	}
	d.try(rng, l, op)
}

func (d *Driver) delete(rng *rand.Rand, l *lane) {
	now := d.record.Now().Milli()
	forms := []history.Where{
		{Form: model.ByTag, Value: rng.Int64N(model.DeletedTags)},
		{Form: model.ByTag, Value: rng.Int64N(model.DeletedTags)},
		{Form: model.ByBatch, Value: d.lastID.Load() - rng.Int64N(8)},
		{Form: model.BySecond, Value: now - rng.Int64N(8000)},
	}
	switch {
	case l.Watches != nil:
		// Most of these take away the leaders of a top N, or the values behind an extreme or a percentile.
		forms = []history.Where{
			{Form: model.ByUser, Value: 1 + rng.Int64N(3)},
			{Form: model.ByUser, Value: 1 + rng.Int64N(20)},
			{Form: model.ByUser, Value: 100 + rng.Int64N(10_000)},
			{Form: model.ByHost, Value: 24*rng.Int64N(20) + rng.Int64N(8)},
			{Form: model.ByService, Value: rng.Int64N(4)},
			{Form: model.Slowest, Value: 100_000 + rng.Int64N(500_000)},
		}
	case l.Standard != nil:
		forms = []history.Where{
			{Form: model.ByUser, Value: 1 + rng.Int64N(40)},
			{Form: model.ByHost, Value: rng.Int64N(480)},
			{Form: model.Slowest, Value: 100_000 + rng.Int64N(200_000)},
		}
	case l.Expires:
		forms = append(forms, history.Where{Form: model.Before, Value: now - 5000 - rng.Int64N(20_000)})
	}
	where := oneOf(rng, forms...)
	d.persist(rng, l, history.Op{Kind: history.Delete, Dataset: l.index, ID: d.nextID(), Where: &where})
}

func (d *Driver) drop(rng *rand.Rand, l *lane) {
	op := history.Op{Kind: history.Drop, Dataset: l.index, ID: d.nextID(), Where: &history.Where{Form: model.Everything}}
	d.call(&op, d.toIngest(rng, l, "DELETE", "", nil, time.Minute), nil)
	d.record.Add(&op)
	if rng.IntN(2) == 0 {
		d.resize(rng, l)
	}
}

// resend repeats a request that was acknowledged, a moment ago or long ago.
func (d *Driver) resend(rng *rand.Rand, l *lane) {
	if op, ok := d.anySaved(rng, l); ok && (d.remembers(op) || op.Batch != nil && op.Batch.Aged) {
		op.Sent = 0 // no further try follows, so this one may outwait any pause
		d.try(rng, l, op)
	}
}

// remembers reports whether a repeat sent now will be inside the key window, even if it is held up for as long again.
func (d *Driver) remembers(op history.Op) bool {
	return d.record.Now() < op.Sent.Add(d.cfg.KeyWindow/2)
}

func (d *Driver) anySaved(rng *rand.Rand, l *lane) (history.Op, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.saved) == 0 {
		return history.Op{}, false
	}
	back := rng.IntN(min(len(l.saved), oneOf(rng, 20, len(l.saved))))
	return l.saved[len(l.saved)-1-back], true
}

// persist sends a keyed request until it is acknowledged, which tells where it went. It reports whether it was.
func (d *Driver) persist(rng *rand.Rand, l *lane, op history.Op) bool {
	op.Sent = d.record.Now()
	for pause := 20 * time.Millisecond; !d.try(rng, l, op); pause = min(2*pause, time.Second) {
		if d.retrying.Err() != nil {
			return false
		}
		time.Sleep(between(rng, pause))
	}
	d.persisted.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.saved = append(l.saved, op)
	return true
}

// try sends a batch or a delete once.
func (d *Driver) try(rng *rand.Rand, l *lane, op history.Op) bool {
	switch {
	case op.Kind == history.Delete:
		d.sendDelete(rng, l, &op)
	case op.Protocol == history.Bulk:
		d.sendBulk(rng, l, &op)
	case op.Protocol != "":
		d.sendOTLP(rng, l, &op)
	default:
		d.sendBatch(rng, l, &op)
	}
	d.record.Add(&op)
	if op.Kind == history.Delete && op.OK() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !slices.ContainsFunc(l.deleted, func(first history.Op) bool { return first.ID == op.ID }) {
			l.deleted = append(l.deleted, op)
		}
	} else if op.SavedAnew() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.wrote = max(l.wrote, op.Sent)
		l.batches++
	}
	return op.OK()
}

func deleteKey(id int) string { return fmt.Sprint("delete-", id) }

func (d *Driver) sendDelete(rng *rand.Rand, l *lane, op *history.Op) {
	// Fields are known once a batch is saved, and must stay so through expiry and resizing. Only a drop forgets them.
	l.mu.Lock()
	force := l.wrote == 0 || l.Drops
	l.mu.Unlock()
	r := d.toIngest(rng, l, "POST", "/deletes", map[string]any{"where": model.WhereSQL(op.Where), "force": force}, anyTimeout(rng))
	r.header = map[string]string{"Idempotency-Key": deleteKey(op.ID)}
	var reply struct {
		Positions map[oracle.Shard]oracle.Position
	}
	d.call(op, r, &reply)
	op.Positions = reply.Positions
}

func (d *Driver) sendBatch(rng *rand.Rand, l *lane, op *history.Op) {
	header := map[string]string{"Content-Type": "application/x-ndjson", "Idempotency-Key": op.Batch.Key}
	if o := op.Batch.Offsets; o != nil {
		header["Shardlog-Source"], header["Shardlog-Offsets"] = o.Source, fmt.Sprintf("%d-%d", o.First, o.Next)
	}
	var body []byte
	if l.Standard != nil {
		batch, encoder := l.StandardBatch(op.ID, op.Batch), encoders.Get().(*workload.Encoder)
		body, _ = encoder.Encode(nil, &batch)
		encoders.Put(encoder)
		header["Content-Encoding"] = "zstd"
	} else {
		body = l.Body(model.Events(op.ID, op.Batch))
		if op.Expect == "bad_event" {
			body = append(body, `{"time":"never"}`...)
		} else if op.Batch.RareField != "" {
			body = fmt.Appendf(nil, `{%q:1,%s`, op.Batch.RareField, body[1:])
		}
	}
	r := d.toIngest(rng, l, "POST", "/events", body, anyTimeout(rng))
	if op.Batch.Replaces {
		r.method = "PUT"
	}
	if op.Batch.Flood {
		r.client = d.flood.client
	}
	r.header = header
	d.call(op, r, &op.Receipt)
	if op.Batch.Flood && op.Status == http.StatusTooManyRequests {
		d.flood.refused.Add(1)
	}
}

func (d *Driver) resize(rng *rand.Rand, l *lane) {
	d.configure(rng, l, oneOf(rng, 1, 1, 2, 4, 8, 32, 256, 8192), oneOf(rng, model.ShortRetention, model.LongRetention))
}

// configure tries once, which leaves the cluster to finish a change that was cut short.
func (d *Driver) configure(rng *rand.Rand, l *lane, partitions int, retention time.Duration) bool {
	op := history.Op{Kind: history.Configure, Dataset: l.index, Settings: &history.Settings{Partitions: partitions, Autoscale: l.Autoscales}}
	if l.Expires {
		op.Settings.Retention = retention.String()
	}
	d.call(&op, d.toIngest(rng, l, "PUT", "", op.Settings, anyTimeout(rng)), nil)
	d.record.Add(&op)
	return op.OK()
}

func (d *Driver) toIngest(rng *rand.Rand, l *lane, method, suffix string, body any, timeout time.Duration) request {
	return request{node: d.ingestNode(rng), method: method, path: "/v1/datasets/" + l.Name + suffix, token: l.token, body: body, timeout: timeout}
}
