package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// maxRoutings bounds how often a batch follows its key to another shard.
const maxRoutings = 16

var errUnsettled = apierr.New(apierr.Unavailable, "the dataset's partitions keep changing, or other requests with the same events keep coming: send the batch again")

// answer saves a batch that has just arrived whole, or else finds out whether it is a repeat.
func (n *Node) answer(ctx context.Context, b *batch) (receipt Receipt, err error) {
	b.queueTimeout, b.received, b.hungUp = n.overload.queueTimeout(b.tenant.ID), time.Now(), ctx.Done()
	defer func() { n.noteOutcome(ctx, b, receipt, err) }()
	if b.replaces {
		return n.replace(ctx, b)
	}
	defer func() {
		if err == nil && receipt.Duplicate {
			receipt, err = n.keepRepeated(ctx, b, receipt)
		}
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
	if first, err := n.checkIfNew(ctx, b); err != nil || first.Position != 0 {
		return first, err
	}
	for try := range maxRoutings {
		b.isRetry = try > 0
		if receipt, err := n.trySaving(ctx, b); err != nil || receipt.Position != 0 {
			return receipt, err
		}
	}
	return Receipt{}, errUnsettled
}

// trySaving returns neither a receipt nor an error if the batch must go again. Its time limit is for
// the log's answers, so it starts anew in each try, whatever the batch has spent on being parsed.
func (n *Node) trySaving(ctx context.Context, b *batch) (Receipt, error) {
	routing, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	to, err := n.datasets.Route(routing, b.dataset, b.Key)
	if err != nil {
		return Receipt{}, err
	}
	if b.homeOnly && to != n.datasets.Layout.Home(b.dataset) {
		return Receipt{}, errUnsettled
	}
	// Going alone the second time, a batch cannot be held up by others' repeats
	// and mistakes again and again.
	g, place := n.join(routing, to, b, b.isRetry || b.own != nil)
	if b.setAside {
		b.setAside = false
		return Receipt{}, nil
	}
	if slices.Contains(g.saved.Conflicts, shard.Conflict{Batch: uint32(place), Clash: shard.Claimed}) {
		resolving, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
		defer cancel()
		return n.resolveClaims(resolving, b)
	}
	for _, c := range g.saved.Conflicts {
		if int(c.Batch) == place && c.Clash != shard.Misplaced { // the next try finds out where its source is
			return answerConflict(c, b)
		}
	}
	if g.err != nil || g.saved.Position == 0 {
		return Receipt{}, g.err
	}
	n.metrics.repeatedEvents.Add(float64(b.leftOut))
	return Receipt{Events: b.rows - b.leftOut, Shard: to, Position: g.saved.Position, leftOutRows: string(b.leftOutRows)}, nil
}

// checkIfNew is for a batch that may create its dataset, which a malformed one must not do. So that is parsed first.
// It returns a receipt only for the repeat of a batch whose dataset has been dropped since.
func (n *Node) checkIfNew(ctx context.Context, b *batch) (Receipt, error) {
	finding, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	found, err := n.datasets.Find(finding, b.dataset)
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
