package ingest

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Recalled is what the cluster remembers of a key.
type Recalled struct {
	// Receipt is empty if that is nothing. It does not count the events.
	Receipt Receipt
	// content and tail are as in shard.Receipt.
	content uint64
	tail    shard.Tail
}

// Known reports whether a batch has been saved under the key.
func (r Recalled) Known() bool { return r.Receipt.Position != 0 }

// IsOf reports whether the batch was saved with this body, and no Selection.
func (r Recalled) IsOf(body []byte) bool {
	return idempotency.IsHashOf(body, r.content, r.tail)
}

// Selection returns the batch's Request.Selection. An earlier build's receipt does not say whether
// the batch had one, so for that it may be a hash of the body.
func (r Recalled) Selection() uint64 {
	if r.tail.IsZero() || r.tail == idempotency.SelectionTail {
		return r.content
	}
	return 0
}

// Recall looks a batch's key up, and changes nothing.
func (n *Node) Recall(ctx context.Context, t Tenant, dataset, key string) (Recalled, error) {
	id, err := identify(t, dataset, key)
	if err != nil {
		return Recalled{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	first, known, err := n.datasets.Receipt(ctx, id, shard.KeyOf(key))
	if err != nil || !known {
		return Recalled{}, classify(err)
	}
	return Recalled{Receipt{Shard: first.Shard, Position: first.Position, Duplicate: true}, first.Content, first.Tail}, nil
}

// An OwnTime is that of one of a request's events without an id. PartKey is a key that it may have been saved under, besides the request's.
type OwnTime struct {
	Time    int64
	PartKey string
}

// RecallByMarks is for a request that can't be saved as it is, and whose key is a hash of it. It returns a
// receipt if some selection of its events has been saved, and the key's own, which would say which, is gone.
func (n *Node) RecallByMarks(ctx context.Context, t Tenant, dataset, key string, events []OwnTime) (_ Receipt, err error) {
	id, err := identify(t, dataset, key)
	if err != nil || len(events) == 0 {
		return Receipt{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	defer func() { err = classify(err) }()
	hashed, times := shard.KeyOf(key), make([]int64, len(events))
	for i, e := range events {
		times[i] = e.Time
	}
	if may, err := n.datasets.MayHaveForgotten(ctx, id, hashed, times...); !may {
		return Receipt{}, err
	}
	if _, known, err := n.datasets.Receipt(ctx, id, hashed); known || err != nil {
		return Receipt{}, err
	}
	var traces []writer.Trace
	for _, e := range events {
		traces = append(traces, writer.Trace{Time: e.Time, Mark: markOfKey(hashed)})
		if e.PartKey != "" {
			traces = append(traces, writer.Trace{Time: e.Time, Mark: markOfKey(shard.KeyOf(e.PartKey))})
		}
	}
	found, err := n.datasets.FindTraces(ctx, id, hashed, markOfKey(hashed), traces)
	if err != nil || found.Position == 0 {
		return Receipt{}, err
	}
	if _, known, err := n.datasets.Receipt(ctx, id, hashed); known || err != nil { // which is a racing try's
		return Receipt{}, err
	}
	return Receipt{Shard: found.Shard, Position: found.Position, Duplicate: true}, nil
}

// AbortKey makes sure that no batch is saved under a key from now on. It reports whether it was the first to use the key.
// Without a selection it stops only the tries that have arrived so far, and leaves the key unused.
func (n *Node) AbortKey(ctx context.Context, t Tenant, dataset, key string, selection uint64) (bool, error) {
	id, err := identify(t, dataset, key)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	first, err := n.datasets.AbortKey(ctx, id, shard.KeyOf(key), selection)
	return first, classify(err)
}

// ReserveKey is as in writer.Client.
func (n *Node) ReserveKey(ctx context.Context, t Tenant, dataset, key string, selection uint64) error {
	id, err := identify(t, dataset, key)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	return classify(n.datasets.ReserveKey(ctx, id, shard.KeyOf(key), selection))
}

// ReserveForSlices is as in writer.Client.
func (n *Node) ReserveForSlices(ctx context.Context, t Tenant, dataset, key string, way writer.Way) error {
	id, err := identify(t, dataset, key)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	return classify(n.datasets.ReserveForSlices(ctx, id, shard.KeyOf(key), markOfKey(shard.KeyOf(key)), way))
}

// ReserveRoom is as in writer.Client. The batches must then have Request.HasRoom.
func (n *Node) ReserveRoom(ctx context.Context, t Tenant, datasets []string, key string, bytes int) (end func(), err error) {
	ids, err := identifyAll(t, datasets, key)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	end, err = n.datasets.ReserveRoom(ctx, ids, shard.KeyOf(key), int64(bytes))
	return end, classify(err)
}

// ProlongKey is as in writer.Client.
func (n *Node) ProlongKey(ctx context.Context, t Tenant, datasets []string, key string) {
	if ids, err := identifyAll(t, datasets, key); err == nil {
		n.datasets.ProlongKey(ctx, ids, shard.KeyOf(key))
	}
}

func identifyAll(t Tenant, datasets []string, key string) (ids []shard.DatasetID, err error) {
	ids = make([]shard.DatasetID, len(datasets))
	for i := 0; i < len(ids) && err == nil; i++ {
		ids[i], err = identify(t, datasets[i], key)
	}
	return ids, err
}

// Age says for how long a name is known to have been a dataset's.
func (n *Node) Age(ctx context.Context, t Tenant, dataset string) (writer.Age, error) {
	id, err := identify(t, dataset, "")
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	age, err := n.datasets.Age(ctx, id)
	return age, classify(err)
}

// KeepsEqualRequests reads a dataset's shard.Settings.KeepsEqual.
func (n *Node) KeepsEqualRequests(ctx context.Context, t Tenant, dataset string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	s, err := n.datasets.Metadata(ctx, shard.DatasetID{Tenant: t.ID, Name: dataset})
	return s.Settings.KeepsEqual, classify(err)
}

// FieldNames returns the names that count against a dataset's quota.FieldNames.
func (n *Node) FieldNames(ctx context.Context, t Tenant, dataset string) (map[shard.FieldHash]bool, error) {
	id, err := identify(t, dataset, "")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	names, err := n.datasets.FieldNames(ctx, id)
	return names, classify(err)
}

// HasEarlierReceipts is as in writer.Client.
func (n *Node) HasEarlierReceipts(ctx context.Context, t Tenant, dataset string) (bool, error) {
	id, err := identify(t, dataset, "")
	if err != nil {
		return false, err
	}
	return n.datasets.HasEarlierReceipts(ctx, id), nil
}
