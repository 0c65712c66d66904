// Package elastic takes events from shippers that speak Elasticsearch's bulk API.
// docs/reference/shippers.md is its contract.
package elastic

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"iter"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// BulkRoutes are patterns for an http.ServeMux. Clients of Elasticsearch 6 name a type.
var BulkRoutes = []string{
	"POST /_bulk", "PUT /_bulk", "POST /{dataset}/_bulk", "PUT /{dataset}/_bulk", "POST /{dataset}/_doc/_bulk",
}

const (
	maxIndexes = 1024
	// concurrentIndexes is how many of a request's batches are saved at once.
	concurrentIndexes = 16
	// concurrentBytes bounds their documents, unless there is only one. Batches that each fit
	// a node, but not together, would otherwise refuse each other on every resend.
	concurrentBytes = 4 << 20
	// largeBytes is the size below which a batch fits a node beside whatever its request may hold.
	largeBytes = 1 << 20
	// itemBytes is about what an item takes, with its error, which is errorBytes of that.
	itemBytes, errorBytes = 384, 192
	// maxActionBytes bounds an action's line, whose decoding takes many times its size.
	// Elasticsearch allows an _id of 512 bytes.
	maxActionBytes = 16 << 10
)

var errTooManyIndexes = apierr.New(apierr.TooLarge, "a request may name %d indexes", maxIndexes)

// item is one action of a request.
type item struct {
	action, index string
	id            json.RawMessage
	document      []byte
	// tooLong is set if the document was refused on being read for its length. That depends
	// on the present limit, so it stays among its index's items, which an earlier try may have saved.
	tooLong bool
	// repaired is set if the document was not valid text.
	repaired bool
	// savedNow is set if this try has saved it, and not an earlier one. ambiguous is as in intake.Saved.
	savedNow, ambiguous bool
	// fate is for one that this try has not saved. part counts from 1, if it is in one that has a key of its own.
	fate writer.Fate
	part int32
	// time is the document's own, once it has been judged. isRecalled is set if marks alone show that its request was saved: see recall.go.
	time       int64
	isRecalled bool
	// refusal says why it was not saved.
	refusal *apierr.Error
}

// Outcome is what came of a request in which every item's fate is known. It is an
// http.Handler that says so.
type Outcome struct {
	items []item
	// packed takes their place if the request was saved in slices, and has the reply to each.
	packed       [][]byte
	packedErrors bool
	// receipt is set if the request was one batch.
	receipt ingest.Receipt
	// loss is what rsyslog must be made to report.
	loss    *apierr.Error
	release func()
}

// request is a bulk request while it is saved.
type request struct {
	in     *intake.Intake
	memory *intake.Reservation
	tenant ingest.Tenant
	limits quota.Limits
	key    string
	// outerKeys has, for a slice, the key of the whole request.
	outerKeys []string
	// hasKey is set if its sender has given it one, and scope stands for that.
	scope  shard.Key
	hasKey bool
	// earlierKey returns the key that earlier builds gave it.
	earlierKey            func() string
	defaultIndex          string
	isRsyslog, isSyslogNG bool
	// hasUniqueKey is set if key is random, so that no other try shares it: see syslog.go.
	hasUniqueKey bool
	// maySlice is set if it is held whole, and can be saved in slices should a batch prove too large.
	maySlice bool
	// mostSlices bounds the slices that a smaller node cuts it into, if it is held whole. It is zero for a small request.
	mostSlices int
	// eventTimes has, by index, the own times of its items without ids, once it has been surveyed.
	eventTimes map[string]shard.TimeRanges
	// isSlice is set if it is a slice of its sender's request, after so many lines.
	isSlice     bool
	linesBefore int
	// whole is set if the body can be saved as it was sent: it is just the actions and documents of one index, which seem good.
	whole *intake.Body
	// goodIndex is the last name that has passed check.
	goodIndex string
	// prepaid is set once all of its batches have been charged to the tenant's rates.
	prepaid bool
	waiver  *ingest.Waiver
	// hasRoom is set once the quotas have admitted them all: see reserveRoom.
	hasRoom bool
	// batches has the items of each index that is being saved.
	batches map[string][]*item
	// needs has the bytes for each index.
	needs map[string]int
	// standIns counts, by the index that they go to, those of the items that byIndex leaves out.
	standIns map[string]int
	// charged is set once its only batch has been.
	charged atomic.Bool
	// ages and lodged are by index, and only for a request with several: see unborn.go.
	ages   map[string]writer.Age
	lodged map[string]bool
}

// Bulk saves a request as one batch for each index. Answer an error with WriteError.
//
// An item's error promises that it was not saved, and clients then send such items again in a
// request of other bytes, which has another key. So a failure that may pass, or whose outcome
// is unknown, is never an item's: it fails the whole request, and the same bytes come again.
func Bulk(in *intake.Intake, r *http.Request, tenant ingest.Tenant, limits quota.Limits) (*Outcome, error) {
	b := &request{in: in, memory: in.Reserve(tenant), tenant: tenant, limits: limits, waiver: new(ingest.Waiver), hasKey: intake.HasKey(r), scope: intake.ScopeOf(r), defaultIndex: r.PathValue("dataset")}
	b.isRsyslog, b.isSyslogNG = IsRsyslog(r), isSyslogNG(r)
	outcome, err := b.serve(r)
	if err != nil {
		b.memory.Release()
	} else {
		outcome.loss = cmp.Or(outcome.loss, b.lossIn(outcome.items))
	}
	return outcome, err
}

func (b *request) serve(r *http.Request) (*Outcome, error) {
	encoding := r.Header.Get("Content-Encoding")
	sent, err := b.memory.Read(r)
	if isUnheld(err) { // the rest is awaited without a processor, or a slow sender could keep that
		return b.serveUnheld(r.Context(), b.skim(r, io.MultiReader(bytes.NewReader(sent), r.Body), encoding), err)
	}
	if err != nil {
		return nil, err
	}
	outcome, body, refusal := b.serveHeld(r, sent, encoding)
	switch {
	case refusal == errNeedsSlices:
		refusal = errNoRoomForSlices
	case !isUnheld(refusal) || outcome != nil:
		return outcome, refusal
	}
	b.whole = nil
	if len(body.Text) > 0 && (&body.Text[0] == &sent[0] || !body.IsCheapToStream()) {
		sent, encoding = body.Text, ""
		b.memory.ShrinkTo(cap(sent))
	} else {
		b.key = ""
		b.memory.KeepOnlySent()
	}
	var found skimmed
	if err := b.in.Convert(r.Context(), b.tenant, func() error { found = b.skim(r, bytes.NewReader(sent), encoding); return nil }); err != nil {
		return nil, err
	}
	return b.serveUnheld(r.Context(), found, refusal)
}

// serveHeld returns no outcome if it failed before it tried to save anything, and no body if it could not decompress that.
func (b *request) serveHeld(r *http.Request, sent []byte, encoding string) (_ *Outcome, body intake.Body, err error) {
	outcome := &Outcome{release: b.memory.Release}
	var batches map[string][]*item
	err = b.in.Convert(r.Context(), b.tenant, func() (err error) {
		body, err = b.memory.Decompress(sent, encoding)
		if err != nil {
			return err
		}
		body.Format, b.whole = event.Bulk, &body
		b.key = intake.QuickKey(intake.Elasticsearch, b.defaultIndex, r, body.Text)
		b.earlierKey = sync.OnceValue(func() string { return intake.Key(intake.Elasticsearch, b.defaultIndex, r, body.Text) })
		outcome.items, err = b.parse(body.Text, b.defaultIndex)
		if err != nil {
			return err
		}
		batches = byIndex(outcome.items)
		if len(batches) > maxIndexes {
			return errTooManyIndexes
		}
		return b.memory.Grow(len(body.Text)) // for the batches
	})
	if err != nil {
		return nil, body, err
	}
	if len(body.Text) > sliceBytes || len(outcome.items) > sliceItems {
		b.mostSlices = mostSlices(len(body.Text), len(outcome.items))
	}
	b.maySlice = len(outcome.items) > 1 && b.mostSlices > 0 && b.canSlice()
	err = b.save(r.Context(), outcome, batches)
	b.expectRetry(r.Context(), maps.Keys(batches), err)
	return outcome, body, err
}

// expectRetry keeps the keys of a failed request's saved batches from ageing, be they indexes, slices, parts or stand-ins.
func (b *request) expectRetry(ctx context.Context, indexes iter.Seq[string], failure error) {
	if failure == nil || failure == errNeedsSlices || b.hasUniqueKey {
		return
	}
	var standIns sync.WaitGroup // at once, or a silent shard would delay the answer twice
	if len(b.needs) > 0 {
		standIns.Go(func() { b.in.ExpectRetry(ctx, b.tenant, maps.Keys(b.needs), standInKey(b.key), failure) })
	}
	b.in.ExpectRetry(ctx, b.tenant, indexes, b.key, failure)
	standIns.Wait()
}

func (b *request) save(ctx context.Context, outcome *Outcome, batches map[string][]*item) (err error) {
	if err := b.keyDaemonsRequest(ctx, outcome.items); err != nil {
		return err
	}
	identified := b.hasKey || b.ignoresItems()
	b.countNeeds(outcome.items)
	if err := b.prepay(ctx, batches); err != nil {
		return err
	}
	if err := b.takeEarlierKey(ctx, batches); err != nil {
		return err
	}
	end, err := b.reserveRoom(ctx, false)
	if err != nil {
		return err
	}
	defer end()
	if err := b.refuseIfNew(ctx, maps.Keys(batches), outcome.items, identified); err != nil {
		return err
	}
	if err := b.recallLodged(ctx, batches); err != nil {
		return err
	}
	outcome.receipt, err = b.saveAll(ctx, batches)
	if err == nil {
		err = b.abortRefused(ctx, batches)
	}
	if err == nil {
		err = b.answerRepeats(ctx, outcome, identified)
		if err != b.waiver.Refusal() {
			err = partlySaved(err)
		}
	}
	return err
}

// byIndex leaves out the items that no try can save.
func byIndex(items []item) map[string][]*item {
	batches, run := map[string][]*item{}, make([]*item, 0, len(items))
	for i := range items {
		it := &items[i]
		if it.refusal == nil || it.tooLong {
			run = append(run, it)
		}
		if len(run) > 0 && (i+1 == len(items) || items[i+1].index != it.index) {
			batches[it.index], run = append(batches[it.index], run...), run[:0]
		}
	}
	return batches
}

// prepay takes a request of several batches past the tenant's rates as a whole, or not at all. Otherwise
// the first batches of each resend, repeats though they are, could use up the rate and leave one out for ever.
// Stand-ins are paid for here too, since it is too late to refuse them once the other lines are saved.
func (b *request) prepay(ctx context.Context, batches map[string][]*item) error {
	if len(batches) < 2 && len(b.standIns) == 0 {
		return nil
	}
	events := 0
	for _, items := range batches {
		events += len(items)
	}
	b.prepaid = true
	return b.charge(ctx, slices.Collect(maps.Keys(batches)), events)
}

// charge takes a batch for each index, and the standIns, from the tenant's rates. A request that an index knows
// has paid before, and is not held off by a debt, during which its key could be forgotten.
func (b *request) charge(ctx context.Context, indexes []string, events int) error {
	for _, count := range b.standIns {
		events += count
	}
	refusal := b.in.Prepay(b.tenant, len(indexes)+len(b.standIns), events)
	if refusal == nil {
		return nil
	}
	if b.hasUniqueKey || !b.in.MayLookUp(b.tenant, b.key, len(indexes)+len(b.needs), refusal) || !b.isKnown(ctx, indexes) {
		return refusal
	}
	b.waiver.Grant(refusal)
	return nil
}

// isKnown reports whether the log says soon that an earlier try has saved one of these indexes, or any stand-ins.
func (b *request) isKnown(ctx context.Context, indexes []string) bool {
	ctx, cancel := context.WithTimeout(ctx, ingest.LongDebt)
	defer cancel()
	batches := make([]intake.Batch, 0, len(indexes)+len(b.needs))
	for _, name := range indexes {
		batches = append(batches, intake.Batch{Tenant: b.tenant, Dataset: name, Key: b.key})
	}
	for name := range b.needs {
		batches = append(batches, intake.Batch{Tenant: b.tenant, Dataset: name, Key: standInKey(b.key)})
	}
	var known atomic.Bool
	_ = forEach(batches, func(batch intake.Batch) error {
		if first, _ := b.in.Recall(ctx, batch); first.Known() {
			known.Store(true)
		}
		return nil
	})
	return known.Load()
}

func (b *request) saveAll(ctx context.Context, batches map[string][]*item) (ingest.Receipt, error) {
	b.batches = batches
	results := make(chan error, len(batches))
	var first string
	if !b.isSlice { // or else it is too late to refuse the whole request
		first = costliest(batches)
	}
	if first != "" {
		receipt, err := b.saveFirst(ctx, first, batches)
		if err != nil || len(batches) == 1 {
			return receipt, err
		}
		results <- nil
	}
	var saves errgroup.Group
	saves.SetLimit(concurrentIndexes)
	capacity := semaphore.NewWeighted(concurrentBytes)
	for index, items := range batches {
		if index == first {
			continue
		}
		size := int64(min(sizeOf(items), concurrentBytes))
		_ = capacity.Acquire(context.Background(), size) // the saves before it end with ctx
		saves.Go(func() error {
			defer capacity.Release(size)
			_, err := b.index(index, items).saveAsAWhole(ctx)
			err = b.refuseIfFinal(items, err)
			results <- err
			return err
		})
	}
	err := saves.Wait()
	close(results)
	for result := range results {
		// A 429 says that nothing changed, which holds only if every batch got one.
		if apierr.Is(err, apierr.OverLimit) && !apierr.Is(result, apierr.OverLimit) {
			refusal := apierr.From(err)
			err = apierr.New(apierr.Unavailable, "%s", refusal.Message).After(refusal.RetryAfter)
		}
	}
	return ingest.Receipt{}, err
}

// costliest names the only batch, or else the large one that takes the most memory to parse, if any is large.
func costliest(batches map[string][]*item) (name string) {
	most := 0
	for index, items := range batches {
		if len(batches) == 1 {
			return index
		}
		if sizeOf(items) < largeBytes {
			continue
		}
		if cost := ingest.ParseBytes(linesOf(items)); cost > most || cost == most && index < name {
			name, most = index, cost
		}
	}
	return name
}

// saveFirst saves the costliest batch before any other. If the node can't hold that one, the refusal is then the
// whole request's, which a shipper may split, whereas it drops items that are refused. Where an earlier try has
// saved another of the batches the halves would count twice, so there the refusal remains the items'.
func (b *request) saveFirst(ctx context.Context, first string, batches map[string][]*item) (ingest.Receipt, error) {
	x := b.index(first, batches[first])
	x.alone = true
	receipt, refusal := x.saveAsAWhole(ctx)
	if !apierr.Is(refusal, apierr.TooLarge) {
		return receipt, b.refuseIfFinal(batches[first], refusal)
	}
	if b.maySlice {
		return receipt, errNeedsSlices
	}
	// The other indexes are not voided at first, since this try must still save them if the refusal remains the items'.
	anySaved, err := b.voidAndRecall(ctx, first, batches, false)
	if err != nil {
		return receipt, err
	}
	if anySaved {
		return receipt, b.refuseIfFinal(batches[first], refusal)
	}
	if len(batches) > 1 {
		anySaved, err = b.voidAndRecall(ctx, first, batches, true)
	}
	if anySaved {
		return receipt, intake.ErrRaced
	}
	return receipt, cmp.Or(err, refusal)
}

// voidAndRecall voids the tries that are under way, this one too, in the index first or else in all. One on a node
// with more memory must not save what the halves will. It then reports whether an index other than first is saved.
func (b *request) voidAndRecall(ctx context.Context, first string, batches map[string][]*item, inAll bool) (bool, error) {
	var anySaved atomic.Bool
	err := forEach(slices.Collect(maps.Keys(batches)), func(index string) error {
		x := b.index(index, nil)
		if inAll || index == first {
			if _, err := x.abortKey(ctx, x.key, 0); err != nil {
				return err
			}
		}
		earlier, err := b.in.Recall(ctx, x.batch)
		if err != nil || !earlier.Known() {
			return err
		}
		if index == first {
			return intake.ErrRaced // the next try is told what was saved
		}
		anySaved.Store(true)
		return nil
	})
	return anySaved.Load(), err
}
