package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
)

// A mark is the highest position that clients know of, and the reply that told them.
type mark struct {
	pos oracle.Position
	op  *history.Op
}

type marks map[oracle.Shard]mark

func (m marks) raise(shard oracle.Shard, pos oracle.Position, op *history.Op) {
	if pos > m[shard].pos {
		m[shard] = mark{pos, op}
	}
}

// knowledge is what all replies so far have told the clients, taken together.
type knowledge struct {
	reported marks
	acked    []marks                        // by dataset
	holds    []marks                        // by dataset: batches alone
	expired  []map[oracle.Shard]*history.Op // by dataset
}

func (k *knowledge) learn(op *history.Op) {
	if r := op.Receipt; r != nil {
		k.acked[op.Dataset].raise(r.Shard, r.Position, op)
		k.holds[op.Dataset].raise(r.Shard, r.Position, op)
	}
	for shard, pos := range op.Positions {
		k.acked[op.Dataset].raise(shard, pos, op)
	}
	if op.Answer == nil {
		return
	}
	for shard, pos := range op.Answer.Positions {
		k.reported.raise(shard, pos, op)
	}
	for shard, e := range op.Answer.Expired {
		if last := k.expired[op.Dataset][shard]; last == nil || e.Before.After(last.Answer.Expired[shard].Before) {
			k.expired[op.Dataset][shard] = op
		}
	}
}

// checkOrder checks each request against all that had returned before it was sent.
func (v *Verdict) checkOrder() {
	k := knowledge{reported: marks{}}
	firstTries := map[*history.Op]*change{}
	for _, d := range v.datasets {
		k.acked, k.holds, k.expired = append(k.acked, marks{}), append(k.holds, marks{}), append(k.expired, map[oracle.Shard]*history.Op{})
		for _, b := range d.batches {
			firstTries[b.first] = b
		}
	}
	replies := slices.SortedFunc(slices.Values(v.ops), func(a, b *history.Op) int { return cmp.Compare(a.Returned, b.Returned) })
	for _, op := range v.ops {
		for ; len(replies) > 0 && replies[0].Returned < op.Sent; replies = replies[1:] {
			k.learn(replies[0])
		}
		if op.Answer != nil && op.Answer.Positions != nil {
			v.checkAnswerOrder(&k, op)
		}
		if b := firstTries[op]; b != nil && b.ack != nil && b.ack.Receipt != nil {
			if r := b.ack.Receipt; r.Position <= k.reported[r.Shard].pos {
				v.violate(history.Forward, "a batch was put at a position that had been reported before it was sent", b.ack, k.reported[r.Shard].op)
			}
		}
	}
}

func (v *Verdict) checkAnswerOrder(k *knowledge, op *history.Op) {
	a, d := op.Answer, v.datasets[op.Dataset]
	for shard, pos := range a.Positions {
		if m := k.acked[op.Dataset][shard]; pos < m.pos {
			v.violate(history.Covers, fmt.Sprintf("shard %d is at %d, though %d had been acknowledged", shard, pos, m.pos), op, m.op)
		}
		if m := k.reported[shard]; pos < m.pos {
			v.violate(history.Forward, fmt.Sprintf("shard %d went back from %d to %d", shard, m.pos, pos), op, m.op)
		}
		if last := k.expired[op.Dataset][shard]; last != nil && a.Expired[shard].Before.Before(last.Answer.Expired[shard].Before) {
			v.violate(history.Retention, fmt.Sprintf("shard %d's expiry fell from %v to %v", shard, last.Answer.Expired[shard], a.Expired[shard]), op, last)
		}
	}
	// A shard may be left out once it is empty. Here none can be, and tally datasets are checked by event.
	if d.Standard == nil || d.Expires {
		return
	}
	for shard, m := range k.holds[op.Dataset] {
		if _, read := a.Positions[shard]; !read && !slices.Contains(a.Missing, shard) {
			v.violate(history.Names, fmt.Sprintf("shard %d holds events, and is neither read nor named", shard), op, m.op)
		}
	}
}
