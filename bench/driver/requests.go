package driver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/report"
	"github.com/lanternwatch/shardlog/bench/workload"
)

func (t *tenant) batch(producer, rows int, from, to time.Time) workload.Batch {
	return workload.Batch{Tenant: t.Tenant, Seq: t.nextSeq.Add(1), Producer: producer, Rows: rows, Start: from.UnixMilli(), End: to.UnixMilli()}
}

type encoder struct {
	workload.Encoder
	buf []byte
}

// encode returns a body of its own, which net/http may read even after a call has returned.
func (d *driver) encode(b workload.Batch) []byte {
	e := <-d.encoders
	defer func() { d.encoders <- e }()
	e.buf, _ = e.Encode(e.buf, &b)
	return slices.Clone(e.buf)
}

// fillHistory sends the thin history, and then the dense one.
func (d *driver) fillHistory(ctx context.Context) error {
	return d.onFillCores(func() error { return d.fillThinAndDense(ctx) })
}

func (d *driver) onFillCores(work func() error) error {
	if d.FillCores == "" {
		return work()
	}
	restore, err := d.client.Cluster.MoveTo(d.FillCores)
	if err != nil {
		return err
	}
	return errors.Join(work(), restore())
}

func (d *driver) fillThinAndDense(ctx context.Context) (err error) {
	d.denseEnd = time.Now()
	if d.Plan.Start != 0 && d.DenseSpan > 0 {
		d.denseEnd = time.Unix(d.Plan.Start, 0)
	}
	d.historyEnd = d.denseEnd.Add(-d.DenseSpan)
	for _, t := range d.tenants {
		if t.long == nil {
			t.historyRows, t.filledUntil = int64(d.HistoryRows*t.Rate/d.Plan.Rate), d.historyEnd.Add(-d.HistorySpan)
		}
	}
	err = d.fill(ctx, d.historyEnd, func(t *tenant) int64 {
		if t.long != nil {
			return d.denseRows(t, d.historyEnd)
		}
		return t.historyRows
	})
	if err != nil || d.DenseSpan == 0 {
		return err
	}
	// Filling takes time, which must be filled too. Each pass is shorter than the last
	// as long as the cluster takes events faster than the run's rate.
	const closeEnough, maxPasses = 3 * time.Second, 20
	for pass := 1; ; pass++ {
		err := d.fill(ctx, d.denseEnd, func(t *tenant) int64 { return d.denseRows(t, d.denseEnd) })
		if err != nil || time.Since(d.denseEnd) < closeEnough || pass == maxPasses {
			return err
		}
		d.denseEnd = time.Now()
	}
}

// denseRows returns how many rows a tenant's history lacks up to a time, at the full rate.
func (d *driver) denseRows(t *tenant, to time.Time) int64 {
	return int64(t.Rate * d.Plan.EventScale * max(0, to.Sub(t.filledUntil).Seconds()))
}

// fill extends each tenant's history up to a time, by rows that are spread evenly.
// It sends the oldest first, as fast as the cluster takes them.
func (d *driver) fill(ctx context.Context, to time.Time, rowsOf func(*tenant) int64) error {
	type job struct {
		tenant *tenant
		batch  workload.Batch
	}
	var jobs []job
	var total int64
	began := time.Now()
	for _, t := range d.tenants {
		rows, from := rowsOf(t), t.filledUntil
		if to.After(from) {
			t.filledUntil = to
		}
		total += rows
		timeOf := func(row int64) time.Time {
			return from.Add(seconds(to.Sub(from).Seconds() * float64(row) / float64(rows)))
		}
		for row := int64(0); row < rows; row += workload.MaxBatch {
			next, producer := min(row+workload.MaxBatch, rows), int(row/workload.MaxBatch%workload.Producers)
			jobs = append(jobs, job{t, t.batch(producer, int(next-row), timeOf(row), timeOf(next))})
		}
	}
	d.result.HistoryRows += total
	slices.SortFunc(jobs, func(a, b job) int { return cmp.Compare(a.batch.End, b.batch.End) })
	d.Logf("filling in %s rows of history for %d tenants", report.Count(float64(total)), len(d.tenants))
	senders, sendCtx := errgroup.WithContext(ctx)
	senders.SetLimit(32 * cap(d.encoders))
	for _, j := range jobs {
		if sendCtx.Err() != nil {
			break
		}
		senders.Go(func() error {
			ctx, cancel := context.WithTimeout(sendCtx, 5*time.Minute)
			defer cancel()
			request, sent := j.tenant.batchRequest(j.batch, d.encode(j.batch), newKey()), time.Now()
			reply, err := d.client.Insist(ctx, request, time.Time{})
			d.recordWrite(j.tenant, j.batch, sent, reply)
			return err
		})
	}
	if err := cmp.Or(senders.Wait(), ctx.Err()); err != nil {
		return err
	}
	d.Logf("filled at %s events/s", report.Count(float64(total)/time.Since(began).Seconds()))
	return nil
}

func (t *tenant) batchRequest(b workload.Batch, body []byte, key string) *cluster.Request {
	request := &cluster.Request{
		Method: http.MethodPost, Path: datasetPath + "/events", Token: t.token, Key: key,
		Type: "application/x-ndjson", Encoding: "zstd", Body: body,
	}
	if b.OTLP() {
		request.Path, request.Type, request.Dataset = "/v1/logs", "application/x-protobuf", workload.Dataset
	}
	return request
}

// recordWrite adds a batch to the ledger, given the reply that has just ended its tries.
func (d *driver) recordWrite(t *tenant, b workload.Batch, sent time.Time, reply cluster.Reply) {
	w := oracle.Write{Batch: b, Sent: sent, Acked: time.Now(), Outcome: outcome(reply)}
	if w.Outcome == oracle.Saved && !readReceipt(reply, &w) {
		d.wrong(fmt.Errorf("%s: a batch of %d events got the receipt %.200s", t.Name, b.Rows, reply.Body))
	}
	t.ledger.AddWrite(w)
}

// readReceipt reports whether the reply says that the whole batch was saved.
func readReceipt(reply cluster.Reply, w *oracle.Write) bool {
	if !w.Batch.OTLP() {
		return json.Unmarshal(reply.Body, &w.Receipt) == nil && w.Receipt.Events == w.Batch.Rows
	}
	_, err := fmt.Sscan(reply.Header.Get("Shardlog-Shard")+" "+reply.Header.Get("Shardlog-Position"), &w.Receipt.Shard, &w.Receipt.Position)
	return err == nil && len(reply.Body) == 0 // Only a partial success has a body.
}

func newKey() string { return uuid.Must(uuid.NewV7()).String() }

func outcome(reply cluster.Reply) oracle.Outcome {
	switch {
	case reply.Status == http.StatusOK:
		return oracle.Saved
	case reply.Unsure:
		return oracle.Unknown
	}
	return oracle.Refused
}

func (d *driver) sendDelete(ctx context.Context, t *tenant, where workload.Condition) error {
	reply, err := d.insistOnDelete(ctx, t, where)
	return cmp.Or(reply.Refusal, err)
}

func (d *driver) insistOnDelete(ctx context.Context, t *tenant, where workload.Condition) (cluster.Reply, error) {
	body, _ := json.Marshal(map[string]string{"where": where.SQL(t.Tenant)}) // strings always encode
	record := oracle.Delete{Where: where, Sent: time.Now()}
	reply, err := d.client.Insist(ctx, &cluster.Request{
		Method: http.MethodPost, Path: datasetPath + "/deletes", Token: t.token, Key: newKey(), Body: body,
	}, time.Time{})
	record.Acked, record.Outcome = time.Now(), outcome(reply)
	var receipt struct {
		Positions map[oracle.Shard]oracle.Position
	}
	if err == nil && (json.Unmarshal(reply.Body, &receipt) != nil || len(receipt.Positions) == 0) {
		d.wrong(fmt.Errorf("%s: a delete got the reply %.200s", t.Name, reply.Body))
	}
	record.Positions = receipt.Positions
	t.ledger.AddDelete(record)
	return reply, err
}

// queryOptions are the keys of a query's body that not every build knows.
type queryOptions struct {
	Priority    string `json:"priority,omitempty"`
	Instalments bool   `json:"instalments,omitempty"`
}

func (t *tenant) queryRequest(sql string, timeout time.Duration, options queryOptions) *cluster.Request {
	body, _ := json.Marshal(struct { // strings always encode
		SQL     string `json:"sql"`
		Timeout string `json:"timeout"`
		queryOptions
	}{sql, timeout.String(), options})
	return &cluster.Request{Method: http.MethodPost, Path: "/v1/query", Token: t.token, Body: body}
}

// chooseOptions has alerts ask as an outside alerting system would, and first showings as the page does, unless the build is too old for that.
func (d *driver) chooseOptions(ctx context.Context) {
	knows := func(what string, options queryOptions) bool {
		reply, _ := d.client.Insist(ctx, d.tenants[0].queryRequest("SELECT 1", checkTimeout, options), time.Time{})
		if reply.Status == http.StatusBadRequest {
			d.result.Notes = append(d.result.Notes, "this build has no "+what)
		}
		return reply.Status != http.StatusBadRequest
	}
	if knows("priority for alerts", queryOptions{Priority: "alert"}) {
		d.priorities = map[report.Class]string{report.Alert: "alert"}
	}
	d.instalments = !d.WholeAnswers && knows("instalments", queryOptions{Instalments: true})
}

// ask sends a query to another node only if one does not reply. A refusal is final. It returns any instalments, and then the whole answer.
func (d *driver) ask(ctx context.Context, t *tenant, q workload.Query, timeout time.Duration, options queryOptions) (reads []*oracle.Read, _ error) {
	q.Tenant = t.Tenant
	sent := time.Now()
	reply, err := d.client.Call(ctx, t.queryRequest(q.SQL(), timeout, options))
	returned := time.Now()
	if err != nil {
		return nil, fmt.Errorf("%w (%s)", err, q.SQL())
	}
	whole := false
	for text := range bytes.Lines(reply.Body) {
		var line struct {
			oracle.Answer
			Since      time.Time
			Instalment *oracle.Answer
			Error      *cluster.Error
		}
		err = json.Unmarshal(text, &line)
		if line.Error != nil {
			return reads, fmt.Errorf("%w (%s)", line.Error, q.SQL())
		}
		read := &oracle.Read{Query: q, Sent: sent, Returned: returned, Answer: *cmp.Or(line.Instalment, &line.Answer)}
		whole = line.Instalment == nil
		if !whole {
			read.Query.From, read.Query.To = line.Since.UnixMilli(), cmp.Or(q.To, endOfTime)
		}
		if err != nil || read.Answer.Partial || len(reads) > 0 && !maps.Equal(reads[0].Answer.Positions, read.Answer.Positions) {
			whole = false
			break
		}
		if len(reads) == 0 && !whole {
			read.Returned = reply.FirstLine
		}
		reads = append(reads, read)
		t.ledger.AddRead(read)
		d.update(func(r *report.Result) { r.Checks.Answers++ })
	}
	if !whole {
		err = fmt.Errorf("%s: the answer to %q is unreadable, partial, or of several snapshots: %.300s", t.Name, q.SQL(), reply.Body)
		d.wrong(err)
		return nil, err
	}
	return reads, nil
}

// endOfTime is after all events, in Unix milliseconds.
var endOfTime = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
