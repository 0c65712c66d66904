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

// NoteBackup records that a backup is about to be finished in a place, with a number above the last. A cluster
// that lacks the note has been rolled back to before it, whatever positions it has reached since.
func (a *Admin) NoteBackup(ctx context.Context, place string, number int) error {
	return a.submit(ctx, record{Op: opNoteBackup, Place: place, Backup: number})
}

// NotedBackup returns the highest number that a snapshot has noted for a place, or zero.
func NotedBackup(snapshot []byte, place string) (int, error) {
	m := NewMachine()
	err := m.Restore(snapshot)
	return m.Backups[place], err
}

// ForNewCluster returns a snapshot's tenants and tokens, without what it says of the old cluster's nodes.
func ForNewCluster(snapshot []byte) (*Machine, error) {
	m := NewMachine()
	if err := m.Restore(snapshot); err != nil {
		return nil, err
	}
	m.Members, m.MembersVersion = map[string]Member{}, 0
	m.Loads, m.Overrides, m.Busy, m.MovesVersion = nil, nil, nil, 0
	m.Backups = nil
	m.CallsForgotten = 0 // the new log's stamps start afresh
	for name, c := range m.Calls {
		c.Position = 0 // and so may its positions
		m.Calls[name] = c
	}
	return m, nil
}
