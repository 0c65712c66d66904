package ingest

import (
	"bytes"
	"context"
	"crypto/rand"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Repeat is some events that a shipper's try has not saved itself.
type Repeat struct {
	Dataset string
	// Keys are those that their batch may have. The first that is known is taken.
	Keys []string
	// These are as in Request.
	Format          event.Format
	Text            []byte
	Identity        EventIdentity
	ConversionBytes int
}

// Confirm must precede any word to a shipper that such events are saved. It saves those that are lost, and
// returns the fate of each. It returns none if it knows of no doubt.
func (n *Node) Confirm(ctx context.Context, t Tenant, r Repeat) ([]writer.Fate, error) {
	id, err := identify(t, r.Dataset, "")
	if err != nil {
		return nil, err
	}
	events, fates, err := n.fates(ctx, t, id, r)
	if err != nil {
		return nil, classify(err)
	}
	var lost map[shard.EventID]bool
	for row, fate := range fates {
		if fate == writer.Lost {
			lazymap.Put(&lost, events[row], true)
			fates[row] = writer.Kept
		}
	}
	if lost != nil { // Their claims make them count once, so any unused key will do.
		_, err = n.Ingest(ctx, t, Request{
			Dataset: r.Dataset, Key: rand.Text(), Format: r.Format, Body: bytes.NewBuffer(r.Text), Text: r.Text, Length: int64(len(r.Text)),
			Prepaid: true, ConversionBytes: r.ConversionBytes, Identity: r.Identity, lost: lost,
		})
	}
	return fates, err
}

func (n *Node) fates(ctx context.Context, t Tenant, id shard.DatasetID, r Repeat) (_ []shard.EventID, fates []writer.Fate, err error) {
	asking, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	var own *writer.Holder
	for i := 0; i < len(r.Keys) && own == nil && err == nil; i++ {
		own, err = n.datasets.HolderOf(asking, id, shard.KeyOf(r.Keys[i]))
	}
	if err != nil || r.Identity.isZero() && (own == nil || own.IsUntouched()) {
		return nil, nil, err
	}
	held := n.memory.Reserve(t.ID)
	defer held.Release()
	held.Beside(r.ConversionBytes)
	b := &batch{
		tenant: t, dataset: id, format: r.Format, text: r.Text, identity: r.Identity, arrival: n.cfg.Now().UnixNano(),
		held: held, sent: buffer{held: held}, queueTimeout: n.overload.queueTimeout(t.ID), charged: true, isRepeat: true, rowIDs: []shard.EventID{},
	}
	whole, err := n.build(ctx, []*batch{b})
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, n.saveTimeout(whole))
	defer cancel()
	fates, err = n.datasets.Fates(ctx, id, own, whole, b.rowIDs)
	return b.rowIDs, fates, err
}
