package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

const (
	// clockSlack is how far a clock that nobody has skewed may be from the recorder's.
	clockSlack = 2 * time.Second
	// agreedSlack is how far the agreed time may be from that, on a node whose own clock is wrong.
	agreedSlack = clockSlack + 2*time.Second
	// lingers is how long after its client gave up a request without a key is taken
	// to be able to act. It exceeds every pause and partition of a run.
	lingers = 90 * time.Second
)

// checkReply checks what one reply must satisfy by itself.
func (v *Verdict) checkReply(op *history.Op) {
	d := v.datasets[op.Dataset]
	switch {
	case op.Status <= history.NoReply:
	case op.OK() && op.Expect == "key_reused":
		v.violate(history.Keys, "a key was accepted with other content", op)
	case op.OK() && op.Expect != "":
		v.violate(history.Refusals, "a bad batch or delete was accepted", op)
	case op.Answer != nil:
		v.checkAnswerShape(d, op)
	case op.Receipt != nil && op.Receipt.Events != op.Batch.Rows:
		v.violate(history.Whole, "the receipt counts other events than were sent", op)
	case op.OK(), op.Code == op.Expect && op.Code != "":
	case op.Source != nil: // checkSources knows where it stood
	case op.Stay != nil && (op.Status == 401 || op.Status == 404): // checkStays knows whether the tenant was there
	case op.Code == "query_too_large" && op.Query != nil && op.Query.Flood:
	case d.QueryMemory != 0 && op.Query != nil && op.Code == "query_too_large": // if the passes can't finish in time
	case op.Status == 400 && op.Query != nil && op.Query.KnownField != "":
		v.violate(history.Known, "a field that a saved batch has was refused", op)
	case op.Status == 401 || op.Status == 403:
		v.violate(history.Tokens, "a good token was refused", op)
	case op.Status == 404 && d.Drops:
	case op.Status == 404:
		v.violate(history.Durable, "what exists was not found", op)
	case op.Status == 429 || op.Status == 503:
		if !op.RetryAfter || op.Code == "" && op.Protocol == "" || op.Code == "shards_unavailable" && len(op.Missing) == 0 {
			v.violate(history.Errors, "a refusal lacks Retry-After, its code or its shards", op)
		}
	case op.Status == 504, op.Status == 408:
	case op.Code == "key_expired" && op.Batch != nil:
		if !op.Batch.Aged || op.Returned.Add(clockSlack-v.keyWindow).Milli() < op.Batch.End {
			v.violate(history.Keys, "a key expired inside the key window", op)
		}
	default:
		v.violate(history.Errors, "a good request got an error that no fault explains", op)
	}
}

func (v *Verdict) checkAnswerShape(d *dataset, op *history.Op) {
	a := op.Answer
	overlap := slices.ContainsFunc(a.Missing, func(s oracle.Shard) bool { _, read := a.Positions[s]; return read })
	if overlap || a.Partial != (len(a.Missing) > 0) || a.Partial && !op.Query.AllowPartial || len(a.Positions) == 0 {
		v.violate(history.Names, fmt.Sprintf("partial is %v, which does not fit the request, positions and missing shards", a.Partial), op)
	}
	// An answer that is exact for a wrong now() still leaves out the events that were asked for.
	sent, returned := cmp.Or(op.Called[0], op.Sent), cmp.Or(op.Called[1], op.Returned)
	if !a.Now.IsZero() && (a.Now.Before(sent.Add(-agreedSlack).Time()) || a.Now.After(returned.Add(agreedSlack).Time())) {
		v.violate(history.Exact, fmt.Sprintf("now is %v, which is not a time during the call", a.Now), op)
	}
	for shard, e := range a.Expired {
		switch {
		case e.Position > a.Positions[shard]:
			v.violate(history.Retention, fmt.Sprintf("shard %d's expiry is above its position", shard), op)
		case !d.Expires || e.Before.After(op.Returned.Add(clockSlack-model.ShortRetention).Time()):
			v.violate(history.Retention, fmt.Sprintf("shard %d expired events before %v, which retention keeps", shard, e.Before), op)
		}
	}
}

// checkRepeats checks that all tries of a batch or a delete tell one story.
func (v *Verdict) checkRepeats(d *dataset) {
	for _, b := range d.batches {
		var original *history.Op
		for _, op := range b.tries {
			mayHaveSaved := func(other *history.Op) bool { return other != op && !other.Refused() && other.Sent < op.Returned }
			if (op.SavedBefore || op.Receipt != nil && op.Receipt.Duplicate) && !slices.ContainsFunc(b.tries, mayHaveSaved) {
				v.violate(history.Refusals, "a duplicate, though no other try can have saved it", op, b.first)
			}
			if op.Removed > 0 && op.Removed > d.mayHaveExpired(b.first, op, v.firstFault) &&
				!slices.ContainsFunc(d.deletes, func(c *change) bool { return c.possible && c.first.Sent < op.Returned && c.acked() > b.first.Sent }) {
				v.violate(history.Refusals, "a repeat was told that events were removed, though no delete or expiry can have taken so many", op, b.first)
			}
			if op.Receipt == nil {
				continue
			}
			if b.ack == nil || b.ack.Receipt == nil {
				v.violate(history.Refusals, "a receipt came for a batch that can't have been saved", op, b.first)
			} else if first := b.ack.Receipt; op.Receipt.Shard != first.Shard || op.Receipt.Position != first.Position {
				v.violate(history.Keys, "one key got two places", op, b.ack)
			} else if op.SavedAnew() && original != nil {
				v.violate(history.Keys, "two tries were both told that they were first", op, original)
			}
			if op.SavedAnew() {
				original = op
			}
		}
	}
	for _, del := range d.deletes {
		placed := map[oracle.Shard]*history.Op{}
		for _, op := range del.tries {
			for shard, pos := range op.Positions {
				if other := placed[shard]; other != nil && other.Positions[shard] != pos {
					v.violate(history.Deletes, fmt.Sprintf("one delete has two positions in shard %d", shard), op, other)
				}
				placed[shard] = op
			}
		}
	}
}

// placement returns every position that some try of a delete reported.
func (c *change) placement() map[oracle.Shard]oracle.Position {
	all := map[oracle.Shard]oracle.Position{}
	for _, op := range slices.Backward(c.tries) {
		maps.Copy(all, op.Positions)
	}
	return all
}

func (v *Verdict) checkDeletePositions(d *dataset) {
	for _, del := range d.deletes {
		for _, b := range d.batches {
			if del.ack == nil || b.ack == nil || b.ack.Receipt == nil {
				continue
			}
			r := b.ack.Receipt
			if at, ok := del.ack.Positions[r.Shard]; ok && (at == r.Position || at < r.Position && b.acked() < del.first.Sent) {
				v.violate(history.Deletes, "a delete is not above a batch that was acknowledged before it, or shares its position", del.ack, b.ack)
				break
			}
		}
	}
}

// checkSettings checks that a description shows a change that no later one has surely replaced.
func (v *Verdict) checkSettings(d *dataset) {
	if d.Autoscales || d.Drops {
		return
	}
	for _, seen := range d.settings {
		if seen.Kind != history.Describe || !seen.OK() {
			continue
		}
		var latest *history.Op
		for _, put := range d.settings {
			if put.Kind == history.Configure && put.OK() && put.Returned < seen.Sent {
				latest = put
			}
		}
		explains := func(put *history.Op) bool {
			over := put.Returned
			if !put.OK() {
				over = over.Add(lingers)
			}
			return put.Kind == history.Configure && !put.Refused() && put.Sent < seen.Returned && over >= latest.Sent &&
				put.Settings.Partitions == seen.Settings.Partitions
		}
		if latest != nil && !slices.ContainsFunc(d.settings, explains) {
			v.violate(history.InForce, "the settings are not those last put in force", seen, latest)
		}
	}
}
