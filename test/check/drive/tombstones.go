package drive

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// The feature history.Marks also has short-lived datasets. Each is filled with documents, and left until their claims have
// gone. A delete or a replacement then takes those with even numbers, or all, and the even ones are sent again one by one.

const (
	removalsAtOnce = 6
	// removedDocuments is how many a dataset is filled with, in requests of removedPerRequest.
	removedDocuments, removedPerRequest = 48, 12
	// removalSpacing has the removals meet different faults.
	removalSpacing = 3 * time.Second
)

// A removalTrial is the life of one such dataset.
type removalTrial struct {
	sync.Mutex
	lives     int
	filled    []int
	isSpread  bool
	due       time.Time
	isRemoved bool
	resent    int
}

// stepRemoval makes the next call of some trial.
func (d *Driver) stepRemoval(rng *rand.Rand, l *lane) {
	slot := rng.IntN(removalsAtOnce)
	t := &l.resender.trials[slot]
	if !t.TryLock() {
		return
	}
	defer t.Unlock()
	name := fmt.Sprintf("removed_%d_%d", slot, t.lives)
	switch {
	case !t.isSpread:
		t.isSpread = d.resizeIn(rng, l, name, 2)
	case len(t.filled) < removedDocuments:
		var events []int
		for n := range removedPerRequest {
			events = append(events, len(t.filled)+n)
		}
		if d.shipTo(rng, l, name, shipment{events, true}) {
			t.filled, t.due = append(t.filled, events...), time.Now().Add(d.cfg.KeyWindow+history.KeyMargin+time.Duration(slot)*removalSpacing)
		}
	case time.Now().Before(t.due):
	case !t.isRemoved:
		t.isRemoved = d.removeFrom(rng, l, name, slot)
	case t.resent < removedDocuments:
		d.shipTo(rng, l, name, shipment{[]int{t.resent, removedDocuments + t.resent}, true})
		t.resent += 2
		d.countIn(rng, l, name)
	default:
		t.lives, t.filled, t.isSpread, t.isRemoved, t.resent = t.lives+1, nil, false, false, 0
	}
}

// removeFrom has rows rewritten away, or their blocks removed unread by a delete or by a replacement.
func (d *Driver) removeFrom(rng *rand.Rand, l *lane, name string, way int) bool {
	r := d.toDataset(rng, l, name, "POST", "/deletes", map[string]string{"where": "n % 2 = 0"})
	r.header = map[string]string{"Idempotency-Key": strings.ToUpper(name)}
	switch way % 3 {
	case 1:
		r.body = map[string]string{"where": "time < '2021-01-01T00:00:00Z'"}
	case 2:
		r.method, r.path, r.body = "PUT", "/v1/datasets/"+name+"/events", []byte(`{"n":-1}`)
		r.header["Content-Type"] = "application/x-ndjson"
	}
	op := history.Op{Kind: history.Resending, Dataset: l.index, Resend: &history.Resend{In: name, DeletesBelow: removedDocuments}}
	d.call(&op, r, nil)
	d.record.Add(&op)
	return op.OK()
}
