package judge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// checkStandard computes every answer again at the positions that it reports.
func (v *Verdict) checkStandard(d *dataset) {
	ledger := &oracle.Ledger{Name: d.String()}
	for _, b := range d.batches {
		w := oracle.Write{Batch: d.StandardBatch(b.first.ID, b.first.Batch), Sent: b.first.Sent.Time(), Outcome: b.outcome()}
		if b.ack != nil {
			w.Receipt = *b.ack.Receipt
		}
		ledger.AddWrite(w)
	}
	for _, del := range d.deletes {
		if del.possible {
			ledger.AddDelete(oracle.Delete{
				Where: model.StandardCondition(del.first.Where), Sent: del.first.Sent.Time(), Outcome: del.outcome(), Positions: del.placement(),
			})
		}
	}
	inParallel(d.reads, func(op *history.Op) {
		read := &oracle.Read{Query: d.StandardQuery(op.Query), Sent: op.Sent.Time(), Returned: op.Returned.Time(), Answer: *op.Answer}
		err := ledger.CheckRows(context.Background(), read)
		if errors.Is(err, oracle.ErrUndecided) {
			v.undecided.Add(1)
			return
		}
		v.compared.Add(1)
		if err != nil {
			text, _, _ := strings.Cut(err.Error(), "; query")
			v.violate(history.Exact, text, op)
		}
	})
}

// checkAudits checks that compaction and caches change no digit, not even an estimate's.
// Nothing is written between audits.
func (v *Verdict) checkAudits(d *dataset) {
	first := map[int]*history.Op{}
	for _, op := range d.reads {
		if !op.Query.Audit || d.Expires {
			continue
		}
		if earlier := first[op.Query.Rule]; earlier == nil {
			first[op.Query.Rule] = op
		} else if !bytes.Equal(earlier.Answer.Rows, op.Answer.Rows) {
			v.violate(history.Exact, fmt.Sprintf("the same events gave %.200s, and then %.200s", earlier.Answer.Rows, op.Answer.Rows), op, earlier)
		}
	}
}

func (c *change) outcome() oracle.Outcome {
	switch {
	case c.ack != nil:
		return oracle.Saved
	case c.possible:
		return oracle.Unknown
	}
	return oracle.Refused
}

func inParallel(ops []*history.Op, check func(*history.Op)) {
	var workers sync.WaitGroup
	n := runtime.GOMAXPROCS(0)
	for first := range n {
		workers.Go(func() {
			for i := first; i < len(ops); i += n {
				check(ops[i])
			}
		})
	}
	workers.Wait()
}
