package drive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// The feature history.Marks keeps its events in a dataset beside its lane's, since they are judged without receipts.
// Events with ids come again in other company, and keyed batches without ids come again as they were, however late.

// A shipment is one request's events. Either all have ids or none has.
type shipment struct {
	events  []int
	withIDs bool
}

type resender struct {
	mu        sync.Mutex
	shipments []shipment
	lastEvent int
	// exists is set once the dataset has taken a shipment.
	exists bool
	trials [removalsAtOnce]removalTrial
}

func (r *resender) newEvents(n int) (events []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range n {
		r.lastEvent++
		events = append(events, r.lastEvent)
	}
	return events
}

// begin lists a shipment before it is sent, so that others may race it.
func (r *resender) begin(s shipment) shipment {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shipments = append(r.shipments, s)
	return s
}

// earlier picks one of the latest shipments, or any. Few are picked twice, so that some are forgotten meanwhile.
func (r *resender) earlier(rng *rand.Rand) (s shipment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.shipments); n > 0 {
		s = r.shipments[oneOf(rng, n-1-rng.IntN(min(n, 3)), rng.IntN(n), rng.IntN(n/4+1))]
	}
	return s
}

// state returns the number of the last event, and whether the dataset is known to exist.
func (r *resender) state() (lastEvent int, exists bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastEvent, r.exists
}

func (d *Driver) resendingClients(withWriters bool) []client {
	clients := []client{sometimes(time.Second, 4, d.countResent)}
	if !withWriters {
		return clients
	}
	return append(clients,
		sometimes(100*time.Millisecond, 16, d.shipNew), sometimes(400*time.Millisecond, 8, d.regroup), sometimes(400*time.Millisecond, 8, d.shipAgain),
		sometimes(8*time.Second, 1, d.deleteResent), sometimes(5*time.Second, 1, d.resizeResent),
		sometimes(50*time.Millisecond, removalsAtOnce, d.stepRemoval))
}

func (d *Driver) shipNew(rng *rand.Rand, l *lane) {
	d.ship(rng, l, l.resender.begin(shipment{l.resender.newEvents(1 + rng.IntN(6)), rng.IntN(2) == 0}))
}

func (d *Driver) shipAgain(rng *rand.Rand, l *lane) {
	if s := l.resender.earlier(rng); s.events != nil {
		d.ship(rng, l, s)
	}
}

func (d *Driver) regroup(rng *rand.Rand, l *lane) {
	events := l.resender.newEvents(rng.IntN(2))
	for range 4 {
		if s := l.resender.earlier(rng); s.withIDs {
			events = append(events, oneOf(rng, s.events...))
		}
	}
	slices.Sort(events)
	if len(events) > 0 {
		d.ship(rng, l, l.resender.begin(shipment{slices.Compact(events), true}))
	}
}

func (d *Driver) toDataset(rng *rand.Rand, l *lane, name, method, suffix string, body any) request {
	return request{node: d.ingestNode(rng), method: method, path: "/v1/datasets/" + name + suffix, token: l.token, body: body, timeout: anyTimeout(rng)}
}

// ship tries once. What fails may come again at any time.
func (d *Driver) ship(rng *rand.Rand, l *lane, s shipment) {
	saved := d.shipTo(rng, l, history.ResentDataset, s)
	l.resender.mu.Lock()
	defer l.resender.mu.Unlock()
	l.resender.exists = l.resender.exists || saved
}

func (d *Driver) shipTo(rng *rand.Rand, l *lane, name string, s shipment) (ok bool) {
	var body []byte
	for _, n := range s.events {
		if s.withIDs {
			body = fmt.Appendf(body, "{\"create\":{\"_id\":\"%d\"}}\n", n)
		}
		body = fmt.Appendf(body, "{\"time\":%q,\"n\":%d}\n", time.Date(2020, 1, 1, 0, 0, n+n*7919%100, 0, time.UTC).Format(time.RFC3339), n)
	}
	r := d.toDataset(rng, l, name, "POST", "/events", body)
	r.header = map[string]string{"Content-Type": "application/x-ndjson", "Idempotency-Key": fmt.Sprint("shipment-", s.events[0])}
	op := history.Op{Kind: history.Resending, Dataset: l.index, Resend: &history.Resend{In: name, Sent: s.events}}
	if s.withIDs {
		op.Protocol, r.path, r.header["Idempotency-Key"] = history.Bulk, "/"+name+"/_bulk", ""
	}
	var reply struct{ Items []json.RawMessage }
	d.call(&op, r, &reply)
	for i, item := range reply.Items {
		if !bytes.Contains(item, []byte(`"status":201`)) && i < len(s.events) {
			op.Resend.Refused = append(op.Resend.Refused, s.events[i])
		}
	}
	if op.OK() && s.withIDs && len(reply.Items) != len(s.events) {
		op.Status, op.Message = http.StatusInternalServerError, fmt.Sprintf("the reply has %d items", len(reply.Items))
	}
	d.record.Add(&op)
	return op.OK()
}

func (d *Driver) deleteResent(rng *rand.Rand, l *lane) {
	if last, exists := l.resender.state(); exists {
		op := history.Op{Kind: history.Resending, Dataset: l.index, Resend: &history.Resend{In: history.ResentDataset, DeletesBelow: 1 + rng.IntN(last)}}
		where := fmt.Sprintf("n %% %d = 0 AND n < %d", history.DeletedEvery, op.Resend.DeletesBelow)
		d.call(&op, d.toDataset(rng, l, history.ResentDataset, "POST", "/deletes", map[string]string{"where": where}), nil)
		d.record.Add(&op)
	}
}

func (d *Driver) resizeResent(rng *rand.Rand, l *lane) {
	d.resizeIn(rng, l, history.ResentDataset, oneOf(rng, 1, 2, 4, 8))
}

func (d *Driver) resizeIn(rng *rand.Rand, l *lane, name string, partitions int) (ok bool) {
	op := history.Op{Kind: history.Resending, Dataset: l.index, Resend: &history.Resend{In: name}}
	d.call(&op, d.toDataset(rng, l, name, "PUT", "", history.Settings{Partitions: partitions}), nil)
	d.record.Add(&op)
	return op.OK()
}

func (d *Driver) countResent(rng *rand.Rand, l *lane) {
	if _, exists := l.resender.state(); exists {
		d.countIn(rng, l, history.ResentDataset)
	}
}

func (d *Driver) countIn(rng *rand.Rand, l *lane, name string) {
	op := history.Op{Kind: history.Resending, Dataset: l.index, Resend: &history.Resend{In: name, IsRead: true}}
	var answer struct{ Rows [][2]int }
	body := map[string]string{"sql": "SELECT n, count(*) FROM " + name + " GROUP BY n ORDER BY n"}
	d.call(&op, request{node: d.queryNode(rng), method: "POST", path: "/v1/query", token: l.token, body: body, timeout: 4 * time.Second}, &answer)
	for _, row := range answer.Rows {
		op.Resend.Found = append(op.Resend.Found, slices.Repeat(row[:1], row[1])...)
	}
	d.record.Add(&op)
}
