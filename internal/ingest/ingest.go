package ingest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// maxRoutings bounds how often a batch follows its key to another shard.
	maxRoutings = 16
	// maxGroupTries bounds how often a group is built again without its repeats.
	maxGroupTries = 3
	// slowestSave is the bytes a second that a large block is allowed on top of
	// Config.SaveTimeout.
	slowestSave = 2 << 20
)

var (
	errBlobsBusy = apierr.New(apierr.OverLimit, "the blob service is overloaded: send the batch again shortly")
	errBlobsFull = apierr.New(apierr.Unavailable, "the cluster's disks are full: send the batch again later under its key, or drop data or shorten retention to make room")
)

// batch is a request that has arrived whole. It stays as it was sent until its
// block is built, since that is both its smallest form and the one from which
// several batches become one block without any copying.
type batch struct {
	shard.Batch
	tenant   Tenant
	dataset  shard.DatasetID
	format   event.Format
	encoding Encoding
	arrival  int64
	// epoch is the one that its request named, or zero.
	epoch shard.Epoch
	held  *memory.Reservation
	sent  buffer
	// queueTimeout is how long it may wait in each queue.
	queueTimeout time.Duration
	// received is when it was whole, and hungUp is closed when its sender hangs up.
	received time.Time
	hungUp   <-chan struct{}
	// text is as in Request, and textBytes estimates the decompressed body.
	text      []byte
	textBytes int
	// forwarded is set once it has been passed between nodes, which happens only once.
	// fromPeer is set at the node that it was passed to.
	forwarded, fromPeer bool
	// gatherer names the node that gathers such batches, unless there is none or it has not taken this one.
	gatherer string
	// mayLinger is set if it was to wait for the tick, and overflows if its partition had too many full blocks here.
	mayLinger, overflows bool

	// setAside is set if a shared block could not be built for its sake. It goes again alone, and learns why.
	setAside bool

	// rows and Content are known once it has been parsed, and charged is set once
	// the rows have counted against the tenant's rate.
	rows    int
	charged bool
	// earlier, unless it is nil, gets the hashes that earlier builds gave its body: see content.go.
	earlier *shard.Content
	// prepaid, hasRoom, selection, homeOnly and replaces are as in Request.
	prepaid   bool
	hasRoom   bool
	selection uint64
	homeOnly  bool
	replaces  bool
	origin    string
	// isRepeat is set for a replacement whose key its shard knows, which no quota may refuse.
	isRepeat bool
	// own is a block of this batch alone. It replaces sent.
	own *writer.Block
	// keyIsHash, slicing and identity are as in Request. leftOut counts the rows that its latest block does without, as repeats.
	keyIsHash bool
	slicing   *writer.Slicing
	identity  EventIdentity
	claims    writer.Claims
	leftOut   int
	// leftOutRows is as in Receipt.
	leftOutRows []byte
	// rowIDs, unless it is nil, gets each row's id or zero. No row is then left out, since the block is only looked at.
	rowIDs []shard.EventID
	// lost, unless it is nil, has the only events to save: their request has a receipt, but left them to a block that is gone.
	lost map[shard.EventID]bool
	// tally is as in Request.
	tally *samples.Tally
	// order is for a batch of a source.
	order order
}

// abandoned does not believe a sender that left at once: it may only have closed its half of the connection.
func (b *batch) abandoned() bool {
	select {
	case <-b.hungUp:
		return time.Since(b.received) > overloadedWait
	default:
		return false
	}
}

// Ingest saves a batch, whole or not at all.
func (n *Node) Ingest(ctx context.Context, t Tenant, r Request) (Receipt, error) {
	start := time.Now()
	receipt, err := n.ingest(ctx, t, r)
	if isShed(err) {
		err = apierr.From(err).After(n.overload.shed(t.ID, time.Now()))
	}
	if r.Replaces && (apierr.Is(err, apierr.OverLimit) || apierr.Is(err, apierr.QuotaExceeded)) {
		err = n.shedReplacement(ctx, shard.DatasetID{Tenant: t.ID, Name: r.Dataset}, err)
	}
	if err == nil && !receipt.Duplicate {
		n.surges.noteSaved(t.ID, receipt.Events, time.Now())
	}
	err = classify(err)
	n.metrics.answered(receipt, err, time.Since(start))
	return receipt, err
}

func (n *Node) ingest(ctx context.Context, t Tenant, r Request) (Receipt, error) {
	id, err := identify(t, r.Dataset, r.Key)
	if err != nil {
		return Receipt{}, err
	}
	if r.Format.IsSamples() {
		if err := n.admitSamples(ctx, id); err != nil {
			return Receipt{}, err
		}
	}
	if err := n.checkRates(t); err != nil && !r.Prepaid {
		if !n.repeatsInDebt(ctx, id, r, err) {
			return Receipt{}, err
		}
		r.Prepaid = true
		r.Waiver.Grant(err)
	}
	if !n.surges.admits(t.ID, time.Now()) {
		return Receipt{}, errSurge
	}
	if !n.overload.enter(t.ID) {
		return Receipt{}, errTooMany
	}
	defer n.overload.leave(t.ID)
	held := n.memory.Reserve(t.ID)
	defer held.Release()
	held.Beside(r.ConversionBytes)
	b := &batch{
		tenant: t, dataset: id, format: r.Format, encoding: r.Encoding, prepaid: r.Prepaid, selection: r.Selection, homeOnly: r.HomeOnly, replaces: r.Replaces, origin: r.Origin, tally: r.Tally,
		held: held, sent: buffer{held: held}, epoch: writer.NamedEpoch(ctx), lost: r.lost, hasRoom: r.HasRoom, forwarded: r.lost != nil || r.HasRoom || r.SliceKeys != nil,
	}
	defer b.sent.free()
	// The whole body comes before a processor, so that a slow sender holds
	// nothing but the bytes that it has sent.
	opened := time.Now()
	if err := receive(&b.sent, r); err != nil {
		return Receipt{}, err
	}
	receiving := clock.Age(opened)
	b.text, b.textBytes = r.Text, cmp.Or(len(r.Text), estimateText(b.sent.data, b.encoding))
	b.Date, err = n.datasets.Date(ctx)
	if err == clock.ErrLate && r.Key != "" && r.Offsets == nil && !r.Replaces && r.lost == nil {
		return n.answerLate(ctx, b, r.Key)
	} else if err != nil {
		return Receipt{}, err
	}
	b.arrival = int64(cmp.Or(b.Date.Latest, logtypes.TimeOf(n.cfg.Now())))
	switch {
	case r.Offsets != nil:
		b.Key, b.Source = shard.SourceKey(r.Source), new(*r.Offsets)
		b.order.opened = max(b.Date.Earliest.Add(-receiving), 0)
		if r.Offsets.From == r.Offsets.To && !b.hasNoEvents() {
			return Receipt{}, apierr.New(apierr.BadRequest, "a batch with events must cover an offset: TO is the first offset after it")
		}
	case r.Key != "":
		b.Keyed, b.Key, b.KeyTime = true, shard.KeyOf(r.Key), clock.KeyTime(r.Key)
		b.keyIsHash, b.slicing, b.identity = r.KeyIsHash, slicingOf(r), r.Identity
	default:
		rand.Read(b.Key[:])
	}
	ticket, admitted := n.congestion.Enter(ctx, t.ID, 1)
	if !admitted {
		return Receipt{}, errCongested
	}
	outcome := limit.Failed
	defer func() { ticket.Leave(outcome) }()
	receipt, err := n.admit(ctx, b)
	if err == nil || isShed(err) {
		n.advise(ctx, b, r.Key)
	}
	if err == nil {
		outcome = limit.Served
	} else if time.Since(b.received) >= n.cfg.SaveTimeout {
		outcome = limit.TimedOut
	}
	return receipt, err
}

// admit saves a batch that has just arrived whole.
func (n *Node) admit(ctx context.Context, b *batch) (receipt Receipt, err error) {
	b.queueTimeout, b.received, b.hungUp = n.overload.queueTimeout(b.tenant.ID), time.Now(), ctx.Done()
	if b.replaces {
		return n.replace(ctx, b)
	}
	defer func() {
		n.sequencer.end(b, receipt.Position != 0)
		n.expectRetry(ctx, b, err)
	}()
	receipt, err = n.save(ctx, b)
	if b.lost != nil && writer.IsRefusal(err) {
		return Receipt{}, errLostEvents
	}
	if b.Keyed && (writer.IsRefusal(err) || n.neededNoBlock(ctx, b, err)) || b.rows > 0 && apierr.Is(err, apierr.KeyReused) {
		return n.answerIfRepeat(ctx, b, err)
	}
	if err == nil && b.abandoned() {
		n.overload.shed(b.tenant.ID, time.Now()) // the work was for nothing
	}
	return receipt, err
}

// save has a batch saved, by its gatherer or else here.
func (n *Node) save(ctx context.Context, b *batch) (Receipt, error) {
	likely := n.datasets.GuessShard(b.dataset, b.Key)
	addr, ok := n.gatherer(likely, b)
	if !ok {
		return n.saveHere(ctx, b)
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	receipt, err := n.forward(ctx, addr, b)
	if err == nil && receipt.Shard != likely {
		n.datasets.CorrectGuess(b.dataset)
	}
	return receipt, err
}

// saveHere routes a batch to its shard and saves it there. It retries only when it is
// certain that nothing was saved, so a batch without a key is never saved twice.
func (n *Node) saveHere(ctx context.Context, b *batch) (Receipt, error) {
	if b.textBytes >= fullBytes && !b.hasNoEvents() { // It gets a block of its own in any case.
		if _, err := n.build(ctx, []*batch{b}); err != nil {
			return Receipt{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	if first, err := n.checkIfNew(ctx, b); err != nil || first.Position != 0 {
		return first, err
	}
	for try := range maxRoutings {
		to, err := n.datasets.Route(ctx, b.dataset, b.Key)
		if err != nil {
			return Receipt{}, err
		}
		if b.homeOnly && to != n.datasets.Layout.Home(b.dataset) {
			break
		}
		// Going alone the second time, a batch cannot be held up by others' repeats
		// and mistakes again and again.
		g, place := n.join(ctx, to, b, try > 0 || b.own != nil)
		if b.setAside {
			b.setAside = false
			continue
		}
		if slices.Contains(g.saved.Conflicts, shard.Conflict{Batch: uint32(place), Clash: shard.Claimed}) {
			if receipt, err := n.resolveClaims(ctx, b); err != nil || receipt.Position != 0 {
				return receipt, err
			}
			continue
		}
		for _, c := range g.saved.Conflicts {
			if int(c.Batch) == place && c.Clash != shard.Misplaced { // the next try finds out where its source is
				return answerConflict(c, b)
			}
		}
		if g.err != nil {
			return Receipt{}, g.err
		}
		if g.saved.Position != 0 {
			n.metrics.repeatedEvents.Add(float64(b.leftOut))
			return Receipt{Events: b.rows - b.leftOut, Shard: to, Position: g.saved.Position, leftOutRows: string(b.leftOutRows)}, nil
		}
	}
	return Receipt{}, apierr.New(apierr.Unavailable, "the dataset's partitions keep changing, or other requests with the same events keep coming: send the batch again")
}

// checkIfNew is for a batch that may create its dataset, which a malformed one must not do. So that is parsed first.
// It returns a receipt only for the repeat of a batch whose dataset has been dropped since.
func (n *Node) checkIfNew(ctx context.Context, b *batch) (Receipt, error) {
	found, err := n.datasets.Find(ctx, b.dataset)
	if err != nil || found == writer.Exists || b.hasNoEvents() {
		return Receipt{}, err
	}
	if _, err := n.build(ctx, []*batch{b}); err != nil {
		return Receipt{}, err
	}
	// To make the dataset again takes the tenant's other shards. While one is down, the key would age and no retry could get through.
	if found == writer.Dropped && b.Keyed && b.lost == nil && n.hasReceipt(ctx, b.dataset, b.Key) {
		return n.answerIfRepeat(ctx, b, nil)
	}
	if b.mayHashAgain() && b.isSmall() { // It still has its body, and can share a block after all.
		b.dropBlock()
	}
	return Receipt{}, nil
}

func (n *Node) join(ctx context.Context, to logtypes.Shard, b *batch, alone bool) (*group, int) {
	if b.Source != nil {
		return n.joinInTurn(ctx, to, b, alone)
	}
	return n.batcher.join(to, b, alone)
}

func answerConflict(c shard.Conflict, b *batch) (Receipt, error) {
	switch c.Clash {
	case shard.Duplicate:
		return Receipt{Events: b.rows, Shard: c.Shard, Position: c.Position, Duplicate: true}, nil
	case shard.Outlived:
		return Receipt{}, clock.ErrLate
	case shard.Keyless:
		return Receipt{}, apierr.New(apierr.KeyExpired, "this dataset was recovered from a checkpoint or a backup that had batches without their keys, and this may be one of them: "+
			"if you know that it is not, send it without a key, or under a UUIDv7 made over 5 minutes after that copy was")
	case shard.Reused:
		return Receipt{}, apierr.New(apierr.KeyReused, "this key was used for a batch with other content")
	}
	return Receipt{}, apierr.New(apierr.KeyExpired, "this key's time is outside the key window, so a repeat could not be told from a new batch")
}

// saveGroup runs on behalf of several senders, so none of them can cancel it. If some batches are repeats, or one
// is set aside, it tries again without those. So the position, or the error, is that of the other batches.
func (n *Node) saveGroup(to logtypes.Shard, g *group) (writer.Saved, error) {
	var conflicts []shard.Conflict
	for rest, tries := g, 1; ; tries++ {
		saved, err := n.saveBlock(to, rest)
		if saved.Position != 0 {
			return writer.Saved{Position: saved.Position, Conflicts: conflicts}, err
		}
		left := slices.DeleteFunc(slices.Clone(rest.batches), func(b *batch) bool { return b.setAside })
		for _, c := range saved.Conflicts {
			b := rest.batches[c.Batch]
			c.Batch = uint32(slices.Index(g.batches, b))
			conflicts, left = append(conflicts, c), slices.DeleteFunc(left, func(other *batch) bool { return other == b })
		}
		hasSource := slices.ContainsFunc(g.batches, func(b *batch) bool { return b.Source != nil }) // which must find its turn again
		if len(left) == len(rest.batches) || len(left) == 0 || hasSource || tries == maxGroupTries {
			return writer.Saved{Conflicts: conflicts}, err
		}
		rest = &group{batches: left, stepAside: g.stepAside}
	}
}

func (n *Node) saveBlock(to logtypes.Shard, g *group) (writer.Saved, error) {
	id := g.batches[0].dataset
	b, err := n.build(context.Background(), g.batches)
	ctx := context.Background()
	if g.convoy != nil {
		ctx = blob.LeaveBy(ctx, g.convoy.leaveBy(time.Now()))
	}
	if g.hold != noHold {
		ctx = log.InBurst(ctx)
	}
	if err != nil && len(g.batches) > 1 && err != errNoProcessor {
		return writer.Saved{}, nil // They go again: see saveGroup.
	} else if err != nil {
		return writer.Saved{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.saveTimeout(b))
	defer cancel()
	block := *b
	block.HasRoom = !slices.ContainsFunc(g.batches, func(b *batch) bool { return !b.hasRoom })
	block.BeforeAppend = func(ctx context.Context) error { return n.awaitPredecessors(ctx, to, g) }
	saved, err := n.datasets.Save(ctx, id, to, block)
	if writer.IsRefusal(err) || apierr.Is(err, apierr.OffsetMismatch) {
		if len(g.batches) > 1 {
			err = nil // each goes again alone, since some may fit
		}
		return saved, err
	}
	if err != nil {
		return saved, n.explainUnsaved(id, to, err)
	}
	if saved.Position != 0 {
		n.noteSaved(id, to, b)
		if g.ticks > 0 && len(g.batches) > 1 {
			n.metrics.ticked.Add(float64(len(g.batches)))
		}
	}
	return saved, nil
}

func (n *Node) saveTimeout(b *writer.Block) time.Duration {
	return n.cfg.SaveTimeout + time.Duration(len(b.Bytes)/slowestSave)*time.Second
}

func (n *Node) noteSaved(id shard.DatasetID, to logtypes.Shard, b *writer.Block) {
	n.backlog.noteWritten(id.Tenant, to)
	n.metrics.blocks.Inc()
	n.metrics.blockBytes.Add(float64(len(b.Bytes)))
}

// explainUnsaved words a failure that is not the sender's fault.
func (n *Node) explainUnsaved(id shard.DatasetID, to logtypes.Shard, err error) error {
	if errors.Is(err, blob.ErrBusy) { // so no record of it was sent
		return errBlobsBusy
	}
	n.metrics.warnings.Do(func() { n.logger.Warn("cannot save a block", "dataset", id, "shard", to, "error", err) })
	if errors.Is(err, blob.ErrFull) {
		return errBlobsFull
	}
	return apierr.New(apierr.Unavailable, "the batch may or may not be saved, so send it again under its key: %w", err)
}
