package ingest

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	maxKeyBytes = 128
	// manageTimeout bounds a call that may write to thousands of shards.
	manageTimeout = 30 * time.Second
)

// identify checks what every call names.
func identify(t Tenant, name, key string) (shard.DatasetID, error) {
	if err := writer.CheckName(name); err != nil {
		return shard.DatasetID{}, err
	}
	if len(key) > maxKeyBytes {
		return shard.DatasetID{}, apierr.New(apierr.BadRequest, "an idempotency key may have %d bytes", maxKeyBytes)
	}
	return shard.DatasetID{Tenant: t.ID, Name: name}, nil
}

// admitCall is identify for a call that sets or drops a dataset. Its shard remembers it for
// an hour, even if it changes nothing, so each one counts against a rate.
func (n *Node) admitCall(ctx context.Context, t Tenant, name string) (shard.DatasetID, error) {
	id, err := identify(t, name, "")
	if err != nil {
		return id, err
	}
	if err := n.takeDatasetChange(ctx, t, id); err != nil {
		return id, classify(n.datasets.Shed(ctx, id, err))
	}
	return id, nil
}

// classify calls any failure that is not the sender's an unknown outcome.
func classify(err error) error {
	if err == nil {
		return nil
	}
	if f := apierr.From(err); f.Code != apierr.Timeout {
		return f
	}
	return apierr.New(apierr.Unavailable, "%w", err)
}

// Deletion asks to remove the events that match a condition.
type Deletion struct {
	Dataset string
	Where   string
	// Key is the idempotency key, or empty.
	Key string
	// Force accepts a condition that names fields or types which the dataset has not had.
	Force bool
	// The rest are as in dataset.Deletion.
	Positions      map[logtypes.Shard]logtypes.Position
	Rehearse       func(context.Context, shard.Meaning) error
	WasRehearsed   func(shard.Meaning)
	Count          func(ctx context.Context, where string, meaning shard.Meaning) (int64, error)
	CountInDoubt   func(context.Context, shard.Meaning) (count int64, reasons []string, err error)
	CountContested func(context.Context, shard.Meaning) (int64, error)
}

// Delete returns the delete's position in each shard. Only ctx bounds its time.
func (n *Node) Delete(ctx context.Context, t Tenant, d Deletion) (map[logtypes.Shard]logtypes.Position, error) {
	id, err := identify(t, d.Dataset, d.Key)
	if err != nil {
		return nil, err
	}
	positions, err := n.datasets.Delete(ctx, id, dataset.Deletion{
		Where: d.Where, Key: d.Key, KeyTime: clock.KeyTime(d.Key), Force: d.Force, Caller: t.TokenID, Limits: n.cfg.Limits(t.ID),
		Positions: d.Positions, Rehearse: d.Rehearse, WasRehearsed: d.WasRehearsed, Count: d.Count, CountInDoubt: d.CountInDoubt, CountContested: d.CountContested,
		Charge: func() (func(), error) {
			return func() { n.Refund(t, quota.DeletesPerSecond, 1) }, n.Take(t, quota.DeletesPerSecond, 1)
		},
		ChargeRefusal: func() error { return n.takeDatasetChange(ctx, t, id) },
	})
	return positions, classify(err)
}

// CheckDelete refuses what Delete would refuse under a new key, and changes nothing.
func (n *Node) CheckDelete(ctx context.Context, t Tenant, d Deletion) (shard.Meaning, error) {
	id, err := identify(t, d.Dataset, "")
	if err != nil {
		return shard.Meaning{}, err
	}
	checked, err := n.datasets.Check(ctx, id, dataset.Deletion{
		Where: d.Where, Force: d.Force, Count: d.Count, CountInDoubt: d.CountInDoubt, CountContested: d.CountContested, Limits: n.cfg.Limits(t.ID),
	})
	return checked.Meaning, classify(err)
}

// Configure creates a dataset if need be, and returns once the change is in force.
func (n *Node) Configure(ctx context.Context, t Tenant, name string, change dataset.Change) (shard.Metadata, error) {
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	id, err := n.admitCall(ctx, t, name)
	if err != nil {
		return shard.Metadata{}, err
	}
	defer n.datasets.FinishIfHungUp(ctx, id)
	change.Caller = t.TokenID
	standing, err := n.datasets.Configure(ctx, id, change)
	return standing, classify(err)
}

// Drop deletes a dataset's events and settings.
func (n *Node) Drop(ctx context.Context, t Tenant, name string) error {
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	id, err := n.admitCall(ctx, t, name)
	if err != nil {
		return err
	}
	defer n.datasets.FinishIfHungUp(ctx, id)
	if err := n.datasets.Drop(ctx, id, t.TokenID); err != nil {
		return classify(err)
	}
	return classify(n.datasets.AwaitSourcesRestart(ctx, id))
}

// CheckTenantDrop refuses a tenant's drop under a key from before the last rollback, by any shard's guard.
func (n *Node) CheckTenantDrop(ctx context.Context, at logtypes.Shard, guard shard.ReplayGuard) error {
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	return classify(n.datasets.CheckKeyTime(ctx, clock.KeyTime(clock.ArrivalOf(ctx).Key), guard, at))
}
