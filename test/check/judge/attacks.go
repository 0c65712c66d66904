package judge

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// during returns the other tenants' tries that were sent during an attack, and those of them that
// were refused or left unanswered. No fault is in force then, so nothing excuses one.
func (v *Verdict) during(attack *history.Op) (tries, failed []*history.Op) {
	for _, op := range v.ops {
		if op.Node == "" || op.Sent < attack.Sent || op.Sent > attack.Returned {
			continue
		}
		tries = append(tries, op)
		if troubled(op) || op.Status == 429 {
			failed = append(failed, op)
		}
	}
	return tries, failed
}

func (v *Verdict) checkAttacks() {
	for _, attack := range v.ops {
		if attack.Kind != history.Attack {
			continue
		}
		tries, failed := v.during(attack)
		if len(tries) == 0 {
			v.violate(history.Valid, "no other tenant asked for anything during "+attack.Message)
		}
		if len(failed) > 0 {
			text := fmt.Sprintf("%d of the others' %d requests failed during %s", len(failed), len(tries), attack.Message)
			v.violate(history.Isolated, text, failed[:min(len(failed), 3)]...)
		}
	}
}

func (v *Verdict) printAttacks(w io.Writer) {
	for _, attack := range v.ops {
		if attack.Kind != history.Attack {
			continue
		}
		tries, failed := v.during(attack)
		var waits []time.Duration
		for _, op := range tries {
			waits = append(waits, time.Duration(op.Returned-op.Sent).Round(time.Millisecond))
		}
		slices.Sort(waits)
		if len(waits) > 0 {
			fmt.Fprintf(w, "during %-20s %5d requests of others, %d failed, p50 %v, p99 %v\n",
				attack.Message, len(tries), len(failed), waits[len(waits)/2], waits[len(waits)*99/100])
		}
	}
}
