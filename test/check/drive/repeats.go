package drive

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// A restored cluster gets this many of a dataset's deletes from each side of the backup, and this many later batches.
const repeatedDeletes, laterBatches = 2, 4

var namedEpoch = regexp.MustCompile(`Shardlog-Epoch: ([0-9a-f]+)`)

// RepeatDeletes sends a restored cluster new batches, and then repeats by their positions the deletes nearest to the backup.
// It returns how many repeats took an event. It must follow AuditRestored, since it changes the cluster.
func (d *Driver) RepeatDeletes(restored Node, b Backup) (effective int) {
	for _, l := range d.lanes {
		if l.Expires || l.QueryMemory != 0 {
			continue
		}
		r := repeater{Driver: d, lane: l, node: restored, backup: b}
		if err := r.run(); err != nil {
			d.record.Lapse(history.Restorable, "after restoring the backup of %v, on %v: %v", b.Sent, l, err)
		}
		effective += r.effective
	}
	return effective
}

// repeater checks one dataset by dry runs before and after each repeat.
type repeater struct {
	*Driver
	lane      *lane
	node      Node
	backup    Backup
	epoch     string
	effective int
}

type matches struct {
	Matched   int
	Positions map[oracle.Shard]oracle.Position
}

func (r *repeater) run() error {
	r.lane.mu.Lock()
	all, saved := slices.Clone(r.lane.deleted), slices.Clone(r.lane.saved)
	r.lane.mu.Unlock()
	at := slices.IndexFunc(all, func(op history.Op) bool { return r.lostShards(op) > 0 })
	if at < 0 {
		at = len(all)
	}
	deletes := all[max(at-repeatedDeletes, 0):min(at+repeatedDeletes, len(all))]
	if status, _ := r.post("/deletes", map[string]any{"where": "true", "dry_run": true}, nil); len(deletes) == 0 || status == http.StatusNotFound || status == http.StatusUnauthorized {
		return nil // the backup is from before the dataset, or its tenant
	}

	later := make([]int, len(deletes)) // the new events that each delete matches
	countInto := func(sign int) error {
		for i, op := range deletes {
			found, err := r.count(model.WhereSQL(op.Where))
			if err != nil {
				return err
			}
			later[i] += sign * found.Matched
		}
		return nil
	}
	if err := countInto(-1); err != nil {
		return err
	}
	saved = slices.DeleteFunc(saved, func(op history.Op) bool { return op.Batch == nil || op.Protocol != "" || r.lane.Standard != nil })
	for _, op := range saved[:min(len(saved), laterBatches)] {
		if _, err := r.post("/events", r.lane.Body(model.Events(op.ID, op.Batch)), nil); err != nil {
			return err
		}
	}
	if err := countInto(1); err != nil {
		return err
	}
	for i, op := range deletes {
		if err := r.repeat(op, later[i]); err != nil {
			return fmt.Errorf("the repeat of %s at %v: %w", model.WhereSQL(op.Where), op.Positions, err)
		}
	}
	return nil
}

func (r *repeater) lostShards(op history.Op) (lost int) {
	for shard, position := range op.Positions {
		if position > r.backup.Positions[shard] {
			lost++
		}
	}
	return lost
}

func (r *repeater) repeat(op history.Op, later int) error {
	where := model.WhereSQL(op.Where)
	var matching, total [2]matches
	for i := range 2 {
		var err error
		if i == 1 {
			_, err = r.post("/deletes", map[string]any{"where": where, "force": true, "positions": op.Positions}, nil)
		}
		if err == nil {
			matching[i], err = r.count(where)
		}
		if err == nil {
			total[i], err = r.count("true")
		}
		if err != nil {
			return err
		}
	}
	namesAll := true
	for shard := range matching[0].Positions {
		namesAll = namesAll && op.Positions[shard] != 0
	}
	taken, left := matching[0].Matched-matching[1].Matched, matching[1].Matched
	switch lost := r.lostShards(op); {
	case total[0].Matched-total[1].Matched != taken:
		return fmt.Errorf("it took %d events, and %d of them matched", total[0].Matched-total[1].Matched, taken)
	case left < later:
		return fmt.Errorf("it left %d events, and %d came after the restore", left, later)
	case lost == 0 && taken != 0:
		return fmt.Errorf("the backup had it, yet it took %d events", taken)
	case lost == len(op.Positions) && namesAll && left != later:
		return fmt.Errorf("it left %d events, and only %d came after the restore", left, later)
	}
	if taken > 0 {
		r.effective++
	}
	return nil
}

func (r *repeater) count(where string) (found matches, err error) {
	_, err = r.post("/deletes", map[string]any{"where": where, "force": true, "dry_run": true}, &found)
	return found, err
}

// post tries under one key until it has a final answer, and names the epoch once it is asked to.
func (r *repeater) post(suffix string, body, reply any) (status int, _ error) {
	header := map[string]string{"Idempotency-Key": rand.Text()}
	if _, isBatch := body.([]byte); isBatch {
		header["Content-Type"] = "application/x-ndjson"
	}
	var op history.Op
	r.within(Timeout, func() bool {
		op = history.Op{}
		if r.epoch != "" {
			header["Shardlog-Epoch"] = r.epoch
		}
		path := "/v1/datasets/" + r.lane.Name + suffix
		r.call(&op, request{node: r.node, method: "POST", path: path, token: r.lane.token, header: header, body: body, timeout: time.Minute}, reply)
		if asked := namedEpoch.FindStringSubmatch(op.Message); asked != nil && r.epoch == "" {
			r.epoch = asked[1]
			return false
		}
		return op.OK() || op.Status/100 == 4 && op.Status != http.StatusTooManyRequests
	})
	if !op.OK() {
		return op.Status, fmt.Errorf("%s got %d %s", suffix, op.Status, op.Message)
	}
	return op.Status, nil
}
