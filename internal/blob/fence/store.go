package fence

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/blob/blobhealth"
)

// Store is a store behind a Fence.
type Store struct {
	*blobhealth.Monitor
	Fence *Fence
	// Collects is set for a process that deletes more than its own uploads, which no other cluster knows of.
	Collects bool
}

// CheckOwner implements blob.Fenced.
func (s Store) CheckOwner(ctx context.Context) error { return s.Fence.MayPut(ctx) }

// Put implements blob.Store.
func (s Store) Put(ctx context.Context, name string, data []byte) error {
	if err := s.Fence.MayPut(ctx); err != nil {
		return err
	}
	return s.Monitor.Put(ctx, name, data)
}

// Delete implements blob.Store.
func (s Store) Delete(ctx context.Context, names []string) error {
	if s.Collects {
		if err := s.Fence.MayDelete(ctx); err != nil {
			return err
		}
	}
	return s.Monitor.Delete(ctx, names)
}
