// Package blobtest has an in-memory blob.Store for tests, and the contract
// suite that every Store must pass.
package blobtest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
)

// Op names a method of the store.
type Op string

// The methods that a Hook sees.
const (
	Put    Op = "put"
	Get    Op = "get"
	List   Op = "list"
	Delete Op = "delete"
)

// Hook may hold a call by blocking, or fail it by returning an error. The name
// is the prefix for List; Delete runs the hook for each of its names.
type Hook func(ctx context.Context, op Op, name string) error

// Store is a blob.Store in memory. It is safe for concurrent use.
type Store struct {
	mu            sync.Mutex
	objects       map[string][]byte
	before, after Hook
	listVersion   logtypes.Position
	arrivals      blob.Arrivals
}

var _ blob.Store = (*Store)(nil)

// NewStore returns an empty store.
func NewStore() *Store { return &Store{objects: map[string][]byte{}} }

// SetHook runs h before each call takes effect. Nil removes it.
func (s *Store) SetHook(h Hook) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = h
}

// SetAfterHook runs h after each call took effect, to lose or delay its reply.
func (s *Store) SetAfterHook(h Hook) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.after = h
}

// SetListVersion makes the store one that has heard of a change of members.
func (s *Store) SetListVersion(version logtypes.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listVersion = version
}

// ListVersion implements blob.Listed.
func (s *Store) ListVersion() logtypes.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listVersion
}

// Names returns every name in order, without running hooks.
func (s *Store) Names() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}

// do runs effect under the lock, and the hooks outside it.
func (s *Store) do(ctx context.Context, op Op, name string, effect func() error) error {
	s.mu.Lock()
	before, after := s.before, s.after
	s.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if before != nil {
		if err := before(ctx, op, name); err != nil {
			return err
		}
	}
	s.mu.Lock()
	err := effect()
	s.mu.Unlock()
	if err == nil && after != nil {
		err = after(ctx, op, name)
	}
	return err
}

// Put implements blob.Store.
func (s *Store) Put(ctx context.Context, name string, data []byte) error {
	if err := blob.CheckPut(name, data); err != nil {
		return err
	}
	return s.do(ctx, Put, name, func() error {
		if old, ok := s.objects[name]; ok && !bytes.Equal(old, data) {
			return fmt.Errorf("%w: %s", blob.ErrConflict, name)
		}
		s.objects[name] = bytes.Clone(data)
		s.arrivals.Note(name)
		return nil
	})
}

// Get implements blob.Store.
func (s *Store) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := blob.CheckName(name); err != nil {
		return nil, err
	}
	var part []byte
	err := s.do(ctx, Get, name, func() error {
		data, ok := s.objects[name]
		if !ok {
			return fmt.Errorf("%w: %s", blob.ErrNotFound, name)
		}
		end, err := blob.RangeEnd(int64(len(data)), offset, length)
		if err == nil {
			part = data[offset:end]
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return bytes.Clone(part), nil
}

// List implements blob.Store.
func (s *Store) List(ctx context.Context, prefix, after string, limit int) (blob.Listing, error) {
	if err := blob.CheckLimit(limit); err != nil {
		return blob.Listing{}, err
	}
	page := blob.Listing{OldestArrival: s.arrivals.Oldest()}
	err := s.do(ctx, List, prefix, func() error {
		for name := range s.objects {
			if name > after && strings.HasPrefix(name, prefix) {
				page.Names = append(page.Names, name)
			}
		}
		return nil
	})
	if err != nil {
		return blob.Listing{}, err
	}
	slices.Sort(page.Names)
	if len(page.Names) > limit {
		page.Names, page.More = page.Names[:limit], true
	}
	return page, nil
}

// Delete implements blob.Store.
func (s *Store) Delete(ctx context.Context, names []string) error {
	if err := blob.CheckNames(names); err != nil {
		return err
	}
	for _, name := range names {
		err := s.do(ctx, Delete, name, func() error {
			delete(s.objects, name)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Erase implements blob.Store.
func (*Store) Erase(ctx context.Context, _ string) error { return ctx.Err() }
