package drive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// furtherClients returns those of a tally dataset's clients that run only when named.
func (d *Driver) furtherClients(l *lane, withWriters bool) (clients []client) {
	add := func(name string, suits bool, c client) {
		if suits && l.Standard == nil && slices.Contains(d.cfg.Also, name) {
			clients = append(clients, c)
		}
	}
	add(history.Bulk, withWriters, sometimes(time.Second, 16, d.writeInBulk))
	add(history.Exports, true, sometimes(2*time.Second, 2, d.export))
	// A dry run does not report what has expired.
	add(history.DryRuns, !l.Expires && !l.Drops, sometimes(time.Second, 8, d.dryRun))
	add(history.KnownFields, withWriters && !l.Drops, sometimes(2*time.Second, 4, d.writeRareField))
	add(history.KnownFields, withWriters && !l.Drops, sometimes(5*time.Second, 2, d.deleteAfterATypo))
	add(history.KnownFields, !l.Drops, sometimes(time.Second, 8, d.askForRareField))
	return clients
}

// writeInBulk sends a batch as a log shipper does. It has no key, and a resend of the same bytes must count once.
func (d *Driver) writeInBulk(rng *rand.Rand, l *lane) {
	op := d.newBatch(rng, l)
	op.Protocol, op.Batch.Key, op.Batch.Aged = history.Bulk, "", false
	op.Batch.WholeSeconds = op.ID%2 == 0
	d.persist(rng, l, op)
}

func (d *Driver) sendBulk(rng *rand.Rand, l *lane, op *history.Op) {
	var body []byte
	events := model.Events(op.ID, op.Batch)
	for line := range bytes.Lines(model.NDJSON(events)) {
		id := ""
		if !op.Batch.WholeSeconds { // Milliseconds do not tell a retry from an equal request, and ids do.
			id = fmt.Sprintf(`"_id":"%d-%d"`, op.ID, len(body))
		}
		body = fmt.Appendf(body, "{\"create\":{%s}}\n%s", id, line)
	}
	r := d.toIngest(rng, l, "POST", "", body, anyTimeout(rng))
	r.path, r.header = "/"+l.Name+"/_bulk", map[string]string{"Content-Type": "application/x-ndjson"}
	var reply struct {
		Errors bool
		Items  []json.RawMessage
	}
	d.call(op, r, &reply)
	// The repeat of a batch whose times are all whole seconds is told that it was saved before. The judge checks that it is one.
	op.SavedBefore = op.OK() && op.Batch.WholeSeconds &&
		!slices.ContainsFunc(reply.Items, func(item json.RawMessage) bool { return !bytes.Contains(item, []byte(`"status":409`)) })
	if op.OK() && !op.Batch.WholeSeconds {
		op.Removed = removedItems(reply.Items)
		op.SavedBefore = op.Removed > 0
	}
	if op.OK() && (reply.Errors != op.SavedBefore || len(reply.Items) != op.Batch.Rows) {
		// A failure that may pass is never an item's.
		op.Status, op.Message = http.StatusInternalServerError, fmt.Sprintf("the items are %.300s", fmt.Sprintf("%s", reply.Items))
	}
}

// removedItems counts the items that are told that they may have been deleted. It is zero if any has another error.
func removedItems(items []json.RawMessage) (removed int) {
	for _, item := range items {
		if bytes.Contains(item, []byte(`"status":409`)) && bytes.Contains(item, []byte("may have removed it since")) {
			removed++
		} else if !bytes.Contains(item, []byte(`"status":201`)) {
			return 0
		}
	}
	return removed
}

// export records a Parquet file of the latest events as an answer with a row for each.
func (d *Driver) export(rng *rand.Rand, l *lane) {
	now := d.record.Now().Milli()
	q := &history.Query{Rule: model.Period, From: now - oneOf[int64](rng, 3000, 15_000), To: now + 60_000}
	op := history.Op{Kind: history.Read, Protocol: history.Exports, Dataset: l.index, Query: q}
	body := map[string]string{"dataset": l.Name, "where": model.Condition(q)}
	var file []byte
	d.call(&op, request{node: d.queryNode(rng), method: "POST", path: "/v1/export", token: l.token, body: body, timeout: 10 * time.Second}, &file)
	if op.OK() {
		answer, err := readExport(file)
		if err != nil {
			op.Status, op.Code, op.Message = http.StatusInternalServerError, "unreadable", err.Error()
		}
		op.Answer = answer
	}
	d.record.Add(&op)
}

func readExport(data []byte) (*oracle.Answer, error) {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	answer := new(oracle.Answer)
	for key, into := range map[string]any{"shardlog.positions": &answer.Positions, "shardlog.expired": &answer.Expired} {
		text, _ := file.Lookup(key)
		err := json.Unmarshal([]byte(text), into)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
	}
	type event struct {
		Batch int64 `parquet:"batch,optional"`
		Mask  int64 `parquet:"mask,optional"`
	}
	var events []event
	if file.NumRows() > 0 {
		events, err = parquet.Read[event](bytes.NewReader(data), int64(len(data)))
		if err != nil {
			return nil, err
		}
	}
	rows := [][3]int64{}
	for _, e := range events {
		rows = append(rows, [3]int64{e.Batch, 1, e.Mask})
	}
	answer.Rows, err = json.Marshal(rows)
	return answer, err
}

// dryRun asks how many events a delete of just one would take, and records that as an answer.
// It must change nothing, so later answers are still held to that event.
func (d *Driver) dryRun(rng *rand.Rand, l *lane) {
	saved, ok := d.anySaved(rng, l)
	if !ok || saved.Batch == nil {
		return
	}
	q := &history.Query{Rule: model.OneEvent, From: int64(saved.ID), To: 1 << rng.IntN(saved.Batch.Rows)}
	op := history.Op{Kind: history.Read, Protocol: history.DryRuns, Dataset: l.index, Query: q}
	var reply struct {
		Matched   int64
		Positions map[oracle.Shard]oracle.Position
	}
	d.call(&op, d.toIngest(rng, l, "POST", "/deletes", map[string]any{"where": model.Condition(q), "dry_run": true, "timeout": "3s"}, 4*time.Second), &reply)
	if op.OK() {
		op.Answer = &oracle.Answer{Positions: reply.Positions, Rows: fmt.Appendf(nil, "[[%d,%d,%d]]", q.From, reply.Matched, reply.Matched*q.To)}
	}
	d.record.Add(&op)
}

// writeRareField sends a batch with a field that no other has, so that only one shard learns of it.
// Its name has two digits, the most that an erasure must not take for data and forget.
func (d *Driver) writeRareField(rng *rand.Rand, l *lane) {
	op := d.newBatch(rng, l)
	op.Batch.RareField = "rare_" + strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprint(op.ID/100)) + fmt.Sprintf("%02d", op.ID%100)
	if d.persist(rng, l, op) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.rareFields = append(l.rareFields, op.Batch.RareField)
	}
}

// askForRareField names such a field, which must be known however long ago its events went, and its shard with them.
func (d *Driver) askForRareField(rng *rand.Rand, l *lane) {
	l.mu.Lock()
	fields := l.rareFields
	l.mu.Unlock()
	if len(fields) == 0 {
		return
	}
	now := d.record.Now().Milli()
	q := &history.Query{Rule: model.Period, From: now - 3000, To: now, AllowPartial: rng.IntN(2) == 0}
	q.KnownField = oneOf(rng, fields[len(fields)-1], oneOf(rng, fields...))
	d.ask(d.queryNode(rng), l, q, 4*time.Second)
}

// deleteAfterATypo sends a delete of nearly everything that names an unknown field. That must be
// refused, and leave its key free for the delete that follows.
func (d *Driver) deleteAfterATypo(rng *rand.Rand, l *lane) {
	meant := history.Op{Kind: history.Delete, Dataset: l.index, ID: d.nextID(), Where: &history.Where{Form: model.ByTag, Value: rng.Int64N(model.DeletedTags)}}
	typo := history.Op{Kind: history.Delete, Dataset: l.index, ID: d.nextID(), Where: &history.Where{Form: model.Misspelt}, Expect: "bad_query"}
	r := d.toIngest(rng, l, "POST", "/deletes", map[string]string{"where": model.WhereSQL(typo.Where)}, anyTimeout(rng))
	r.header = map[string]string{"Idempotency-Key": deleteKey(meant.ID)}
	d.call(&typo, r, nil)
	d.record.Add(&typo)
	if typo.Refused() {
		d.persist(rng, l, meant)
	}
}

// A Backup is one that was finished, with its positions.
type Backup struct {
	Sent, Returned history.Time
	Positions      map[oracle.Shard]oracle.Position
}

// AuditRestored asks a cluster that was restored from a backup for all that it holds. The replies are
// recorded as answers of the original, given at the backup's positions while it was taken. Each keeps its own now(), and the times of its call.
// Datasets that expire are left out, since their retention goes on.
func (d *Driver) AuditRestored(restored Node, b Backup) {
	for _, l := range d.lanes {
		if l.Expires || l.QueryMemory != 0 {
			continue
		}
		for _, q := range auditQueries(l) {
			q.Audit = false // Audits must all be of the same events.
			if l.Standard != nil && l.StandardQuery(q).UpToNow {
				continue
			}
			body := map[string]any{"sql": l.SQL(q)}
			l.unweigh(q, body)
			var op history.Op
			answered := d.within(Timeout, func() bool {
				op = history.Op{Kind: history.Read, Protocol: history.Backups, Dataset: l.index, Query: q}
				d.call(&op, request{node: restored, method: "POST", path: "/v1/query", token: l.token, body: body, timeout: time.Minute}, &op.Answer)
				return op.OK() || op.Status == http.StatusNotFound || op.Status == http.StatusUnauthorized
			})
			if !answered {
				d.record.Lapse(history.Restorable, "the backup of %v has no answer on %v: %d %s", b.Sent, l, op.Status, op.Message)
				return
			}
			op.Called, op.Sent, op.Returned = [2]history.Time{op.Sent, op.Returned}, b.Sent, b.Returned
			if op.OK() {
				for shard := range op.Answer.Positions {
					op.Answer.Positions[shard] = b.Positions[shard]
				}
			}
			d.record.Add(&op)
		}
	}
}
