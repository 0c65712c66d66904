package elastic

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// refuseIfNew gives a request the refusal that it was spared as a repeat, if it is to be saved as new. That must come
// before anything is saved: indexes forget a key at different moments, and one that has would take the lines unpaid.
func (b *request) refuseIfNew(ctx context.Context, indexes iter.Seq[string], items []item, identified bool) error {
	refusal := b.waiver.Refusal()
	if refusal == nil || identified || slices.ContainsFunc(items, func(it item) bool { return it.hasID() }) {
		return nil
	}
	if identified, err := b.identify(ctx, items); err != nil || identified {
		return err
	}
	return forEach(slices.Collect(indexes), func(name string) error {
		keeps, err := b.in.KeepsEqual(ctx, b.index(name, nil).batch)
		if keeps {
			return refusal
		}
		return err
	})
}

// answerRepeats deals with the items that this try has not saved.
func (b *request) answerRepeats(ctx context.Context, o *Outcome, identified bool) error {
	if !slices.ContainsFunc(o.items, func(it item) bool { return it.refused() || !it.savedNow }) {
		return nil
	}
	if !identified && !b.isSlice { // whose whole request has been surveyed
		var err error
		identified, err = b.identify(ctx, o.items)
		if err != nil {
			return err
		}
	}
	if slices.ContainsFunc(o.items, func(it item) bool { return it.savedNow }) {
		b.waiver = nil // It is too late to refuse the rest, since the retry would save these again.
	}
	if err := b.judgeRepeats(ctx, o, identified); err != nil {
		return err
	}
	if err := b.excuseRepeats(ctx, o.items); err != nil {
		return err
	}
	return b.saveStandIns(ctx, o.items)
}

// judgeRepeats is for those of them that are not refused: see intake/equal.go.
func (b *request) judgeRepeats(ctx context.Context, o *Outcome, identified bool) error {
	repeats := map[string][]*item{}
	for i := range o.items {
		if it := &o.items[i]; it.saved() && !it.savedNow {
			repeats[it.index] = append(repeats[it.index], it)
		}
	}
	for _, index := range slices.Sorted(maps.Keys(repeats)) {
		key, err := b.in.JudgeRepeat(ctx, b.index(index, nil).batch, identified)
		switch {
		case err != nil:
			return err
		case key != "":
			again := request{in: b.in, memory: b.memory, tenant: b.tenant, limits: b.limits, key: key, prepaid: true, isSlice: b.isSlice}
			receipt, err := again.saveAll(ctx, map[string][]*item{index: repeats[index]})
			if err != nil {
				return err
			}
			if o.receipt.Position != 0 {
				o.receipt = receipt
			}
		case !identified:
			for _, it := range repeats[index] {
				it.ambiguous = true
			}
		default:
			if err := b.index(index, repeats[index]).confirm(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// evidence is what a request's items have that no other request's would.
type evidence struct {
	hasID bool
	times intake.Times
}

// addEvidence counts a daemon's refused items too, since they leave stand-ins. It leaves out syslog-ng's times:
// that deals a burst's lines to its workers in turn, so their requests are equal even though the times in them advance.
func (b *request) addEvidence(to *evidence, items []item) {
	for i := 0; i < len(items) && !to.hasID; i++ {
		it := &items[i]
		if it.refused() && !b.ignoresItems() {
			continue
		}
		to.hasID = it.hasID()
		if !b.isSyslogNG {
			to.times.Add(it.document)
		}
	}
}

func (b *request) identify(ctx context.Context, items []item) (identified bool, err error) {
	err = b.in.Convert(ctx, b.tenant, func() error {
		var found evidence
		b.addEvidence(&found, items)
		identified = b.isIdentifiedBy(&found)
		return nil
	})
	return identified, err
}

// isIdentifiedBy reports whether a repeat is sure to be a retry. rsyslog gives one time to all that it reads at once.
func (b *request) isIdentifiedBy(e *evidence) bool {
	return b.hasKey || e.hasID || e.times.Advance() || !b.isRsyslog && e.times.Identify()
}

func (it *item) hasID() bool {
	return len(it.id) > 0 && string(it.id) != "null" && string(it.id) != `""`
}

// identityOf has the ids of the items, unless none has one.
func (b *request) identityOf(items []*item) ingest.EventIdentity {
	identity := ingest.EventIdentity{Scope: b.scope}
	if slices.ContainsFunc(items, (*item).hasID) {
		for _, it := range items {
			it.appendID(&identity)
		}
	}
	return identity
}

func withoutRefused(items []*item) []*item {
	if !slices.ContainsFunc(items, (*item).refused) {
		return items
	}
	return slices.DeleteFunc(slices.Clone(items), (*item).refused)
}

func (it *item) appendID(to *ingest.EventIdentity) {
	if it.hasID() {
		to.AppendID(it.id)
	} else {
		to.AppendID(nil)
	}
}

// conflict returns what the sender is told of a repeat that is no plain success, or nil.
func (it *item) conflict() *apierr.Error {
	switch {
	case it.ambiguous:
		return intake.ErrRepeat
	case it.fate == writer.Kept:
		return nil
	}
	return intake.Doubts[it.fate]
}
