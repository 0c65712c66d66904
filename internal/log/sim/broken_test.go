package sim

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/core"
)

// invariantWatch reads a node's errors. A replica that breaks and is stopped within one step looks sound after it.
type invariantWatch struct{ *world }

func (w invariantWatch) Write(line []byte) (int, error) {
	if !w.badMemory && bytes.Contains(line, []byte(core.BrokenInvariant)) {
		w.failf("%s", line)
	}
	return len(line), nil
}

// KN37. Beside all the other faults, replicas' memory goes bad. That is no lost disk, so any number of them may.
func TestSeedsWithBrokenInvariants(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.badMemory = true
		broken := map[*process]bool{} // a second time, the replica would rest for longer than a run lasts
		var strike func()
		strike = func() {
			if p := w.anyHost().process; p != nil && !broken[p] {
				broken[p] = true
				w.input(p, 0, func() { w.breakReplica(p) })
			}
			if !w.healed {
				w.after(w.upTo(3*time.Second), strike)
			}
		}
		w.after(w.upTo(3*time.Second), strike)
	})
}

// breakReplica has some replica take its whole future to be trimmed, and ticks until the node has looked at each.
func (w *world) breakReplica(p *process) {
	r := reflect.ValueOf(p.Node).Elem().FieldByName("replicas").Index(w.rng.IntN(len(w.logs)))
	if r.IsNil() {
		return
	}
	w.tell("%s breaks an invariant", p.host.name)
	*(*logtypes.Position)(r.Elem().FieldByName("trimmed").Addr().UnsafePointer()) = 1 << 62
	for range w.logs {
		p.Tick()
	}
}
