package control

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// ReadSnapshot returns the control log's whole state, as Machine.Restore takes it.
func ReadSnapshot(ctx context.Context, l log.Log) ([]byte, logtypes.Position, error) {
	packed, position, err := l.Inspect(ctx, logtypes.Control, nil)
	if err != nil {
		return nil, 0, err
	}
	snapshot, err := unpack(packed)
	return snapshot, position, err
}

// ForNewCluster returns a snapshot's tenants and tokens, without what it says of the old cluster's nodes.
func ForNewCluster(snapshot []byte) (*Machine, error) {
	m := NewMachine()
	if err := m.Restore(snapshot); err != nil {
		return nil, err
	}
	m.Members, m.MembersVersion = map[string]Member{}, 0
	m.Loads, m.Overrides, m.Busy, m.MovesVersion = nil, nil, nil, 0
	m.CallsForgotten = 0 // the new log's stamps start afresh
	return m, nil
}
