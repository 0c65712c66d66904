package elastic

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

// answerRepeats deals with the items that an earlier request with the same bytes has saved: see intake/equal.go.
func (b *request) answerRepeats(ctx context.Context, o *Outcome, identified bool) error {
	repeats := map[string][]*item{}
	for i := range o.items {
		if it := &o.items[i]; it.saved() && !it.savedNow {
			repeats[it.index] = append(repeats[it.index], it)
		}
	}
	if len(repeats) == 0 {
		return nil
	}
	err := b.in.Convert(ctx, b.tenant, func() error {
		identified = identified || identifies(o.items)
		return nil
	})
	if err != nil {
		return err
	}
	for _, index := range slices.Sorted(maps.Keys(repeats)) {
		key, err := b.in.JudgeRepeat(ctx, b.index(index, nil).batch, identified)
		switch {
		case err != nil:
			return err
		case key != "":
			again := request{in: b.in, memory: b.memory, tenant: b.tenant, limits: b.limits, key: key, prepaid: true, isSlice: b.isSlice, ignoresItems: b.ignoresItems}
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
		}
	}
	return nil
}

// identifies reports whether a repeat of a request with these items is sure to be its retry.
func identifies(items []item) bool {
	scratch := new(block.Builder)
	return slices.ContainsFunc(items, func(it item) bool { return it.saved() && (it.hasID() || intake.HasFineTime(it.document, scratch)) })
}

func (it *item) hasID() bool {
	return len(it.id) > 0 && string(it.id) != "null" && string(it.id) != `""`
}

// identityOf has the ids of the items that are not refused, unless none has one.
func identityOf(items []*item) (identity ingest.EventIdentity) {
	if !slices.ContainsFunc(items, (*item).hasID) {
		return identity
	}
	for _, it := range items {
		switch {
		case it.refused():
		case it.hasID():
			identity.AppendID(it.id)
		default:
			identity.AppendID(nil)
		}
	}
	return identity
}
