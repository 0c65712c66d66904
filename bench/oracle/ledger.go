// Package oracle checks a record of what clients sent and got against the rule
// behind every answer: it is the exact result of its query over the batches at or
// below the positions that it reports, less what was deleted there.
//
// It shares no code with the system. It keeps no events either: it computes them
// again from their batches' seeds, so checking can wait until a run is over.
package oracle

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
)

// A Shard and a Position are as the API reports them.
type (
	Shard    int
	Position uint64
)

// An Outcome is what the sender of a write knows after its last try.
type Outcome uint8

const (
	Unknown Outcome = iota // some try may have been saved
	Saved
	Refused // every try got a 4xx
)

// A Receipt is the reply to a batch.
type Receipt struct {
	Events    int      `json:"events"`
	Shard     Shard    `json:"shard"`
	Position  Position `json:"position"`
	Duplicate bool     `json:"duplicate"`
}

// A Write is one batch over all its tries. All times in a Ledger come from one clock.
type Write struct {
	Batch       workload.Batch
	Sent, Acked time.Time
	Outcome     Outcome
	Receipt     Receipt
}

// A Delete is one delete over all its tries.
type Delete struct {
	Where       workload.Condition
	Sent, Acked time.Time
	Outcome     Outcome
	Positions   map[Shard]Position
}

// An Expiry is the latest retention delete in a shard.
type Expiry struct {
	Position Position  `json:"position"`
	Before   time.Time `json:"before"`
}

// An Answer is the reply to a query.
type Answer struct {
	Rows      json.RawMessage    `json:"rows"`
	Positions map[Shard]Position `json:"positions"`
	Expired   map[Shard]Expiry   `json:"expired"`
	Now       time.Time          `json:"now"`
	Partial   bool               `json:"partial"`
	Missing   []Shard            `json:"missing_shards"`
	Stats     json.RawMessage    `json:"stats"` // not checked
}

// A Read is an answered query. One whose Rows were dropped still has its positions checked.
type Read struct {
	Query          workload.Query
	Sent, Returned time.Time
	Answer         Answer
}

// A Ledger is the record of one dataset. It must hold every write and delete.
// Adding is safe for concurrent use; checking starts once adding is over.
type Ledger struct {
	Name string
	// Retention, if set, is the shortest that the dataset ever had. The cluster's
	// clocks must then agree with the ledger's to within a minute.
	Retention time.Duration

	mu      sync.Mutex
	tenant  *workload.Tenant
	writes  []packedWrite
	deletes []Delete
	reads   []*Read
}

// AddWrite records a batch.
func (l *Ledger) AddWrite(w Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tenant == nil {
		l.tenant = w.Batch.Tenant
	} else if l.tenant.Name != w.Batch.Tenant.Name {
		panic("a ledger's batches must be of one tenant")
	}
	l.writes = append(l.writes, pack(w))
}

// AddDelete records a delete.
func (l *Ledger) AddDelete(d Delete) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.deletes = append(l.deletes, d)
}

// Sent returns the writes and the deletes, in the order in which they were added.
func (l *Ledger) Sent() ([]Write, []Delete) {
	l.mu.Lock()
	defer l.mu.Unlock()
	writes := make([]Write, len(l.writes))
	for i := range writes {
		writes[i] = l.write(i)
	}
	return writes, l.deletes
}

// AddRead records an answer for CheckPositions.
func (l *Ledger) AddRead(r *Read) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reads = append(l.reads, r)
}
