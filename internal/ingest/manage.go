package ingest

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/google/uuid"

	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	maxKeyBytes = 128
	// manageTimeout bounds a call that may write to thousands of shards.
	manageTimeout = 30 * time.Second
)

// identify checks what every call names.
func identify(t Tenant, name, key string) (shard.DatasetID, error) {
	if err := dataset.CheckName(name); err != nil {
		return shard.DatasetID{}, err
	}
	if len(key) > maxKeyBytes {
		return shard.DatasetID{}, fault.New(fault.BadRequest, "an idempotency key may have %d bytes", maxKeyBytes)
	}
	return shard.DatasetID{Tenant: t.ID, Name: name}, nil
}

// keyTime is the time in a UUIDv7, or zero for any other key. Only the form with
// dashes counts, since one random hex key in 64 would pass for the bare form.
func keyTime(key string) order.Time {
	const dashedChars = 36
	if len(key) != dashedChars {
		return 0
	}
	id, err := uuid.Parse(key)
	if err != nil || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return 0
	}
	ms := min(binary.BigEndian.Uint64(id[:])>>16, math.MaxInt64/uint64(time.Millisecond))
	return max(order.Time(ms*uint64(time.Millisecond)), 1)
}

// classify calls any failure that is not the sender's an unknown outcome.
func classify(err error) error {
	if err == nil {
		return nil
	}
	if f := fault.From(err); f.Code != fault.Timeout {
		return f
	}
	return fault.New(fault.Unavailable, "%w", err)
}

// Delete removes the events that match where, and returns the delete's position
// in each shard. The key may be empty.
func (n *Node) Delete(ctx context.Context, t Tenant, name, where, key string) (map[order.Shard]order.Position, error) {
	id, err := identify(t, name, key)
	if err != nil {
		return nil, err
	}
	condition, err := sql.ParseCondition(where)
	if err != nil {
		return nil, fault.New(fault.BadQuery, "%w", err)
	}
	d := dataset.Deletion{Where: where, Key: key, KeyTime: keyTime(key)}
	if r, ok := condition.Covered(); ok {
		// No event is anywhere near MaxInt64, so leaving that out loses nothing.
		d.Covers = shard.Interval{From: order.Time(r.Min), To: order.Time(min(r.Max, math.MaxInt64-1) + 1)}
	}
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	positions, err := n.datasets.Delete(ctx, id, d)
	return positions, classify(err)
}

// Configure creates a dataset if need be, and returns once the change is in force.
func (n *Node) Configure(ctx context.Context, t Tenant, name string, change dataset.Change) (shard.Standing, error) {
	id, err := identify(t, name, "")
	if err != nil {
		return shard.Standing{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	standing, err := n.datasets.Configure(ctx, id, change)
	return standing, classify(err)
}

// Drop deletes a dataset's events and settings.
func (n *Node) Drop(ctx context.Context, t Tenant, name string) error {
	id, err := identify(t, name, "")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	return classify(n.datasets.Drop(ctx, id))
}
