package elastic

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Many shippers drop a request that gets 413. So a node that can't hold one saves it in slices, which depend on the
// request alone. Each is saved as a request is, under a key of its own. First each index's receipt for the request's
// key is made to say so, which settles the way for all tries, as in sift.go: a node with more memory follows.

// sliceRoomBytes is more than it takes to save a slice.
const sliceRoomBytes = 24 << 20

// errNeedsSlices ends the try to save a request that is held whole. It never reaches the sender.
var errNeedsSlices = apierr.New(apierr.Unavailable, "the request must be saved in slices")

// slicedIndex is what is settled for one index before any slice is saved.
type slicedIndex struct {
	*index
	// first is the receipt of the request's key. There is none if refusal is set.
	first   ingest.Recalled
	refusal *apierr.Error
}

func (b *request) canSlice() bool {
	return b.in.RequestBytes() > sliceRoomBytes
}

func (b *request) sliceKey(number int) string { return fmt.Sprintf("%s-slice%d", b.key, number) }

// sliceKeys returns all that the request's slices may have. It returns none if the request is never sliced.
func (b *request) sliceKeys() (keys []string) {
	for number := range b.mostSlices {
		keys = append(keys, b.sliceKey(number))
	}
	return keys
}

// noteTimes adds the own times of the items without ids to b.eventTimes.
func (b *request) noteTimes(items []item) {
	const rangesPerIndex = 4
	var scratch block.Builder
	for i := range items {
		if it := &items[i]; it.saved() && !it.hasID() {
			if at, _ := intake.TimeOf(it.document, &scratch); at != 0 {
				times := b.eventTimes[it.index]
				times.Add(shard.TimeRange{First: at, Last: at}, rangesPerIndex)
				b.eventTimes[it.index] = times
			}
		}
	}
}

func (b *request) slice(number int) *request {
	return &request{in: b.in, memory: b.memory, tenant: b.tenant, limits: b.limits, scope: b.scope, outerKeys: []string{b.key},
		key: b.sliceKey(number), isSlice: true, prepaid: true, waiver: b.waiver, hasRoom: b.hasRoom, isRsyslog: b.isRsyslog, isSyslogNG: b.isSyslogNG}
}

// survey reads all slices, so that a bad action, or a lack of memory, refuses the request before any is saved.
func (b *request) survey(ctx context.Context, packed [][]byte) (events map[string]int, identified bool, err error) {
	events, b.needs, b.standIns = map[string]int{}, nil, nil
	b.eventTimes = map[string]shard.TimeRanges{}
	var found evidence
	held, slice := b.memory.Bytes(), b.slice(0)
	for i := 0; i < len(packed) && err == nil; i++ {
		err = b.in.Convert(ctx, b.tenant, func() error {
			defer b.memory.ShrinkTo(held)
			text := unpack(packed[i])
			if err := b.memory.Grow(len(text)); err != nil {
				return err
			}
			items, err := slice.parse(text, b.defaultIndex)
			if err != nil {
				return err
			}
			slice.linesBefore += bytes.Count(text, []byte("\n"))
			for name, batch := range byIndex(items) {
				events[name] += len(batch)
			}
			b.addEvidence(&found, items)
			b.countNeeds(items)
			b.noteTimes(items)
			b.memory.ShrinkTo(held)
			return b.memory.Grow(max(sliceRoomBytes, 2*len(text)))
		})
	}
	return events, b.isIdentifiedBy(&found), err
}

// saveInSlices replaces each slice with its part of the reply.
func (b *request) saveInSlices(ctx context.Context, packed [][]byte, events map[string]int, identified bool) (*Outcome, error) {
	b.keyBy(identified)
	identified = identified || b.hasUniqueKey
	total := 0
	for _, n := range events {
		total += n
	}
	if !b.prepaid && !b.charged.Load() {
		if err := b.charge(ctx, slices.Collect(maps.Keys(events)), total); err != nil {
			return nil, err
		}
	}
	end, err := b.reserveRoom(ctx, true)
	if err != nil {
		return nil, err
	}
	defer end()
	if err := b.refuseIfNew(ctx, maps.Keys(events), nil, identified); err != nil {
		return nil, err
	}
	indexes, err := b.settleIndexes(ctx, slices.Sorted(maps.Keys(events)))
	if err != nil {
		return nil, partlySaved(err)
	}
	outcome := &Outcome{packed: packed, release: b.memory.Release}
	for number := range packed {
		held := b.memory.Bytes() - len(packed[number])
		part, err := b.slice(number).saveSlice(ctx, unpack(packed[number]), b.defaultIndex, indexes, identified)
		if err != nil {
			return nil, partlySaved(err)
		}
		outcome.loss = cmp.Or(outcome.loss, b.lossIn(part.items))
		packed[number], outcome.packedErrors = pack(part.appendItems(nil, nil)), outcome.packedErrors || part.hasErrors()
		b.memory.ShrinkTo(held)
		b.memory.Adjust(len(packed[number]))
	}
	return outcome, nil
}

func (b *request) settleIndexes(ctx context.Context, names []string) (map[string]*slicedIndex, error) {
	indexes, empty := map[string]*slicedIndex{}, map[string][]*item{}
	for _, name := range names {
		indexes[name], empty[name] = &slicedIndex{index: b.index(name, nil)}, nil
	}
	err := b.takeEarlierKey(ctx, empty)
	if err == nil {
		err = b.recallLodged(ctx, empty)
	}
	if err == nil {
		err = forEach(names, func(name string) error { return indexes[name].recallWay(ctx) })
	}
	if err == nil {
		err = forEach(names, func(name string) error { return indexes[name].reserve(ctx) })
	}
	if err != nil {
		return nil, err
	}
	var refused []*index
	for _, x := range indexes {
		if x.refusal != nil {
			refused = append(refused, x.index)
		}
	}
	if host := slices.IndexFunc(names, func(name string) bool { return indexes[name].refusal == nil }); host >= 0 {
		err = b.lodge(ctx, names[host], refused)
	}
	if err != nil {
		return nil, err
	}
	return indexes, forEach(refused, func(x *index) error {
		if _, err := x.abortKey(ctx, x.key, intake.OfPart(0, 0)); err != nil {
			return err
		}
		return indexes[x.batch.Dataset].recallWay(ctx)
	})
}

func (x *slicedIndex) selection() intake.Selection { return intake.Selection(x.first.Selection()) }

// recallWay fails if another try has saved the index in a way that only a node which holds all of its items can follow.
func (x *slicedIndex) recallWay(ctx context.Context) (err error) {
	x.first, err = x.recall(ctx, x.key, nil)
	if err != nil || !x.first.Known() {
		return err
	}
	x.refusal = nil
	if s := x.selection(); !s.IsLenient() && !slices.Contains([]intake.Selection{0, intake.All, intake.InSlices, intake.OfPart(0, 0)}, s) {
		return errSavedElsewhere
	}
	return nil
}

func (x *slicedIndex) reserve(ctx context.Context) error {
	if x.first.Known() {
		return nil
	}
	if x.lodged[x.batch.Dataset] {
		x.refusal = errLeftOut
		return nil
	}
	batch := x.batch
	batch.Key, batch.Limits = x.key, x.limits
	err := x.in.ReserveForSlices(ctx, batch, x.eventTimes[batch.Dataset])
	if apierr.Is(err, apierr.QuotaExceeded) && !x.waitsOut(err) {
		x.refusal = apierr.From(err)
		return nil
	}
	if err == nil {
		err = x.recallWay(ctx)
	}
	if err == nil && !x.first.Known() {
		return intake.ErrRaced
	}
	return err
}

func (b *request) saveSlice(ctx context.Context, text []byte, defaultIndex string, indexes map[string]*slicedIndex, identified bool) (*Outcome, error) {
	part := new(Outcome)
	err := b.in.Convert(ctx, b.tenant, func() (err error) {
		if err := b.memory.Grow(2 * len(text)); err != nil { // with the batches
			return err
		}
		part.items, err = b.parse(text, defaultIndex)
		return err
	})
	if err != nil {
		return nil, err
	}
	batches := byIndex(part.items)
	for name, items := range batches {
		settled, x := indexes[name], b.index(name, items)
		switch selection := settled.selection(); {
		case selection == intake.InSlices:
			continue
		case settled.refusal != nil || selection == intake.OfPart(0, 0):
			for _, it := range items {
				it.refusal = cmp.Or(it.refusal, settled.refusal, errLeftOut)
			}
		case selection.IsLenient():
			err = cmp.Or(err, x.judge(ctx, selection.Limits(b.limits)))
		default: // another try has saved them all
			for _, it := range items {
				it.refusal = nil
			}
		}
		delete(batches, name)
	}
	if err == nil {
		_, err = b.saveAll(ctx, batches)
	}
	if err == nil && len(part.items) > 1 { // no fault of the items, which a shipper would drop
		for _, items := range batches {
			if refusal := items[0].refusal; refusal != nil && refusal.Code == apierr.TooLarge {
				err = refusal
			}
		}
	}
	if err == nil {
		err = b.abortRefused(ctx, batches)
	}
	if err == nil {
		err = b.answerRepeats(ctx, part, identified)
	}
	return part, err
}
