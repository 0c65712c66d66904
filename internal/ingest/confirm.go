package ingest

import (
	"bytes"
	"context"
	"crypto/rand"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Repeat is some events that a shipper's try has not saved itself.
type Repeat struct {
	Dataset string
	// Keys are those that their batch may have. The first that is known is taken. There are none if it was not saved.
	Keys []string
	// PartKeys, if set, returns further keys that they may have been saved under, should none of those have a receipt.
	PartKeys func() []string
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
	active := n.datasets.ClusterVersion()
	events, fates, err := n.fates(ctx, t, id, r, active)
	if err != nil {
		return nil, classify(err)
	}
	var lost map[shard.EventID]bool
	for row, fate := range fates {
		if fate == writer.Unsaved && len(r.Keys) > 0 {
			lazymap.Put(&lost, events[row], true)
			fates[row] = writer.Kept
		}
	}
	if lost != nil { // Their claims make them count once, so any unused key will do.
		_, err = n.Ingest(ctx, t, Request{
			Dataset: r.Dataset, Key: rand.Text(), Format: r.Format, Body: bytes.NewBuffer(r.Text), Text: r.Text, Length: int64(len(r.Text)),
			Prepaid: true, ConversionBytes: r.ConversionBytes, KeyIsHash: true, Identity: r.Identity, lost: lost, version: active,
		})
	}
	return fates, err
}

func (n *Node) fates(ctx context.Context, t Tenant, id shard.DatasetID, r Repeat, active version.Cluster) (_ []shard.EventID, fates []writer.Fate, err error) {
	asking, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	var own *writer.Holder
	for i := 0; i < len(r.Keys) && own == nil && err == nil; i++ {
		own, err = n.datasets.HolderOf(asking, id, shard.KeyOf(r.Keys[i]))
	}
	if err != nil || r.Identity.isZero() && len(r.Keys) == 0 {
		return nil, nil, err
	}
	if r.Identity.isZero() && own != nil {
		if untouched, err := n.datasets.IsUntouched(asking, id, own); untouched || err != nil {
			return nil, nil, err
		}
	}
	held := n.memory.Reserve(t.ID)
	defer held.Release()
	held.Beside(r.ConversionBytes)
	repeat, _, err := n.buildRepeat(ctx, &batch{
		tenant: t, dataset: id, eventIDs: eventIDs{identity: r.Identity, version: active}, waiting: waiting{queueTimeout: n.overload.queueTimeout(t.ID)},
		body: body{format: r.Format, text: r.Text, arrival: n.cfg.Now().UnixNano(), held: held, sent: buffer{held: held}},
	})
	if err != nil {
		return nil, nil, err
	}
	repeat.WasSaved, repeat.Own = len(r.Keys) > 0, own
	keys := r.Keys
	if own == nil && r.PartKeys != nil {
		keys = append(r.PartKeys(), keys...)
	}
	for _, key := range keys {
		repeat.Marks = append(repeat.Marks, markOfKey(shard.KeyOf(key)))
	}
	ctx, cancel = context.WithTimeout(ctx, n.saveTimeout(repeat.Block))
	defer cancel()
	fates, err = n.datasets.Fates(ctx, id, repeat)
	return repeat.Events, fates, err
}
