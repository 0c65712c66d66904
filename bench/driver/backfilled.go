package driver

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/workload"
)

// A Backfill is the record of a tenant whose history bench/backfill has stored. That takes
// too long to repeat, so the tenant outlasts its runs, and each adds what it sent to the record.
type Backfill struct {
	History workload.History
	// Shard has all of the history.
	Shard   oracle.Shard
	Writes  []oracle.Write
	Deletes []oracle.Delete
}

// LoadBackfill reads a record.
func LoadBackfill(path string) (*Backfill, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	b := new(Backfill)
	if err := json.Unmarshal(text, b); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return b, nil
}

// Save writes the record.
func (b *Backfill) Save(path string) error {
	text, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Replay adds all that the record's tenant was sent to an empty ledger. It returns the rows of its history, and the highest Seq in use.
func (b *Backfill) Replay(t *workload.Tenant, ledger *oracle.Ledger) (rows int64, lastSeq uint32) {
	// Position 0 is below every delete and expiry, which is right because the runs came later.
	for period := range b.History.Periods {
		for _, batch := range b.History.Batches(t, period) {
			ledger.AddWrite(oracle.Write{Batch: batch, Outcome: oracle.Saved, Receipt: oracle.Receipt{Shard: b.Shard}})
			rows += int64(batch.Rows)
		}
	}
	lastSeq = b.History.LastSeq()
	for _, w := range b.Writes {
		w.Batch.Tenant = t
		ledger.AddWrite(w)
		lastSeq = max(lastSeq, w.Batch.Seq)
	}
	for _, d := range b.Deletes {
		ledger.AddDelete(d)
	}
	return rows, lastSeq
}

// adoptBackfilled makes the backfilled tenant the run's only one. It returns the function that
// saves the record again, which must be called once all of the run's writes have ended.
func (d *driver) adoptBackfilled(ctx context.Context) (save func() error, err error) {
	record, err := LoadBackfill(d.Backfilled)
	if err != nil {
		return nil, err
	}
	history := record.History
	t, rows, err := d.adopt(ctx, record)
	if err != nil {
		return nil, err
	}
	d.result.Slices = []int{d.Slice}

	kept := min(history.Span(), t.ledger.Retention)
	t.historyRows = int64(float64(rows) * kept.Seconds() / history.Span().Seconds())
	d.result.HistoryRows, d.HistorySpan = t.historyRows, kept
	d.historyEnd, d.denseEnd = history.End, history.End

	return func() error {
		writes, deletes := t.ledger.Sent()
		record.Writes, record.Deletes = writes[history.LastSeq():], deletes
		return record.Save(d.Backfilled)
	}, nil
}

// adopt adds a record's tenant to the run, and returns the rows of its history.
func (d *driver) adopt(ctx context.Context, record *Backfill) (t *tenant, rows int64, err error) {
	t = d.addTenant(record.History.Tenant(), d.Retention[1])
	d.result.Tenants++
	rows, lastSeq := record.Replay(t.Tenant, &t.ledger)
	t.nextSeq.Store(lastSeq)

	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	t.token, err = d.client.NewTenant(ctx, t.Name)
	if err != nil {
		return nil, 0, err
	}
	return t, rows, d.configure(ctx, t)
}
