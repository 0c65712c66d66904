package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/rollback/plan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// salvagesAtOnce is low because each holds two catalogs in memory.
	salvagesAtOnce = 8
	// salvagePartBytes keeps a Salvage record well below the log's limit.
	salvagePartBytes = 1 << 20
)

// ErrBlobNodesSilent keeps a round from giving up what may only be out of reach. Once a shard has gone on, it can't be salvaged.
var ErrBlobNodesSilent = errors.New("silent blob nodes may have events that can't be read without them: bring those nodes back on their own disks. " +
	"Only if the disks are gone for good, start the nodes on empty folders, or remove them with --force")

// prospect is what a shard that has lost records could get back. It has no catalog, since all shards' are held at once.
type prospect struct {
	loss       shard.Loss
	checkpoint shard.BlobID
	offers     map[shard.DatasetID]plan.Offer
	// unreadable lists the datasets that now name a block which can't be read.
	unreadable []shard.DatasetID
	// uncertain is set if a later checkpoint may be out of reach.
	uncertain bool
	// taken lists the datasets that are to be salvaged.
	taken []shard.DatasetID
}

// salvage brings forward the datasets that need what the lost records did: see shard/rollback_salvage.go.
func (r *round) salvage(ctx context.Context, datasets []*plan.Dataset) error {
	prospects := make([]prospect, len(r.shards))
	err := each(r.shards, salvagesAtOnce, func(s int, q shard.AskRoutes) (err error) {
		if q.Unreconciled {
			prospects[s], err = r.prospect(ctx, &q.Reconciliation)
		}
		return err
	})
	if err == nil {
		err = r.choose(datasets, prospects)
	}
	if err != nil {
		return err
	}
	return each(prospects, salvagesAtOnce, func(_ int, p prospect) error { return r.take(ctx, p) })
}

func (c *Cluster) prospect(ctx context.Context, state *shard.Reconciliation) (p prospect, _ error) {
	p.loss, p.offers = state.LastLoss(), map[shard.DatasetID]plan.Offer{}
	survivor, err := c.catalog(ctx, p.loss.Shard)
	if err != nil {
		return p, err
	}
	later, err := c.lastCheckpoint(ctx, p.loss, survivor)
	if err != nil {
		return p, err
	}
	p.checkpoint, p.uncertain = later.blob, later.uncertain
	unreadable, err := c.unreadable(ctx, p.loss.Shard, liveBlobs(survivor, later.Catalog))
	if err != nil {
		return p, err
	}
	isUnreadable := func(b *shard.Block) bool { return unreadable[b.Blob] }
	for _, id := range survivor.Datasets() {
		if slices.ContainsFunc(survivor.Dataset(id).Blocks, isUnreadable) {
			p.unreadable = append(p.unreadable, id)
		}
	}
	if later.Catalog == nil {
		return p, nil
	}
	live, uncollectable := liveBlobs(later.Catalog), later.Uncollectable()
	for _, id := range slices.Concat(survivor.Datasets(), later.Datasets()) {
		if state.SalvagedAt(id) >= later.Position {
			continue // by a round that was cut short
		}
		d := later.Dataset(id)
		offer := plan.Offer{Whole: !slices.ContainsFunc(d.Blocks, isUnreadable), Generation: d.Settings.Generation}
		for _, b := range survivor.Dataset(id).Blocks {
			if !live[b.Blob] {
				offer.Broken, offer.Doomed = offer.Broken || isUnreadable(b), offer.Doomed || !uncollectable[b.Blob]
			}
		}
		p.offers[id] = offer
	}
	return p, nil
}

// choose fills in what each shard takes. It fails if that would leave a dataset short of something that may yet be had.
func (c *Cluster) choose(datasets []*plan.Dataset, prospects []prospect) error {
	for _, d := range datasets {
		shards, offers := c.Layout.ReadSet(d.ID, d.Extent), map[logtypes.Shard]plan.Offer{}
		for _, s := range shards {
			offers[s] = prospects[s].offers[d.ID]
		}
		takes := d.Salvages(offers)
		for i, s := range shards {
			p := &prospects[s]
			short := slices.Contains(p.unreadable, d.ID)
			if takes[s] {
				p.taken, short = append(p.taken, d.ID), !offers[s].Whole
			}
			if p.uncertain && (short || i == 0 && d.AwaitsReplacement(offers, takes)) {
				return fmt.Errorf("dataset %v in shard %d: %w", d.ID, s, ErrBlobNodesSilent)
			}
		}
	}
	return nil
}

func (r *round) take(ctx context.Context, p prospect) error {
	if len(p.taken) == 0 {
		return nil
	}
	later, stored, err := r.readCheckpoint(ctx, p.loss, p.checkpoint)
	if later == nil {
		return fmt.Errorf("reading a checkpoint of shard %d again: %w", p.loss.Shard, cmp.Or(err, blob.ErrNotFound))
	}
	trailer, err := shard.WholeTrailer(stored, p.taken, p.loss.Kept, func(b shard.BlobID) ([]byte, error) { return r.readReceiptFile(ctx, p.loss.Shard, b) })
	if err != nil {
		return err
	}
	rest, digest := later.Salvage(p.taken)
	rest = append(rest, trailer...)
	for offset := 0; len(rest) > 0; {
		size := min(len(rest), salvagePartBytes)
		record := shard.Salvage{Round: r.number, Offset: uint64(offset), Part: rest[:size], KeepRetired: true}
		offset, rest = offset+size, rest[size:]
		if len(rest) == 0 {
			record.Digest = digest
		}
		if err := r.append(ctx, p.loss.Shard, &record); err != nil {
			return err
		}
	}
	return nil
}

// findTable returns the header of the block of a replacement that the home has just lost, or nil if there is none to be had.
func (r *round) findTable(ctx context.Context, d *plan.Dataset) (*block.Header, error) {
	home := r.Layout.Home(d.ID)
	table, lost := d.LostTable()
	if !lost || !r.shards[home].Unreconciled {
		return nil, nil
	}
	data, err := r.read(ctx, home, table.Blob, blob.ToEnd)
	switch {
	case errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged):
		return nil, nil
	case errors.Is(err, blob.ErrUnavailable):
		return nil, ErrBlobNodesSilent
	case err != nil:
		return nil, err
	}
	if header, err := block.ReadHeader(data); err == nil {
		return header, nil
	}
	return nil, nil // LostReplacements will name the dataset
}
