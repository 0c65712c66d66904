package engine

import (
	"bytes"
	"context"
	"sync"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// keptResults has some plans' results over all classes of one Tabulated, removed rows and all. A panel that comes again merges those, as it would
// a view's panes. They go with the table, and so need no erasure of their own.
type keptResults struct {
	mu     sync.Mutex
	byPlan map[sql.Fingerprint][]byte
	// room is how many more bytes they may take.
	room int
}

// They may take one part in keptShare of what their table does, which is charged for that from the start. Each counts for keptOverhead more.
const keptShare, keptOverhead = 4, 96

// get also reports whether it is worth making a result that is not there. A nil one is kept for a result that was too large.
func (k *keptResults) get(plan sql.Fingerprint) (result []byte, isWanted bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	result, isKnown := k.byPlan[plan]
	return result, !isKnown && k.room >= keptOverhead
}

func (k *keptResults) put(plan sql.Fingerprint, result []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, isKnown := k.byPlan[plan]; isKnown {
		return
	}
	if len(result) > k.room-keptOverhead {
		result = nil
	}
	result = bytes.Clone(result)
	if k.byPlan == nil {
		k.byPlan = map[sql.Fingerprint][]byte{}
	}
	k.byPlan[plan], k.room = result, k.room-keptOverhead-cap(result)
}

// AddKept is AddClasses for a plan that is likely to come again.
func (t *Tabulated) AddKept(ctx context.Context, to *Partial, measures []int) error {
	result, isWanted := t.kept.get(to.plan.Fingerprint)
	if result == nil && !isWanted {
		return t.AddClasses(ctx, to, measures)
	}
	if result == nil {
		alone := NewPartial(Counted(to.plan), to.env.Budget)
		defer alone.Release()
		err := t.AddClasses(ctx, alone, measures)
		if err == nil {
			result, err = alone.Append(nil, Ask{})
		}
		if err != nil {
			return err
		}
		t.kept.put(to.plan.Fingerprint, result)
	}
	return to.MergeBytes(result)
}
