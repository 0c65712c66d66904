package scan

import (
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/sched"
)

var errNotAtHand = errors.New("a column was fetched and is not at hand")

// source is the engine's view of a block. If the engine wants what was not read
// ahead, or was evicted since, the worker gives up its processor while it waits.
type source struct {
	ctx    context.Context
	slot   *sched.Slot
	store  cache.Getter
	reader *cache.Reader
}

func (s *source) block(hidden engine.RowSet) engine.Block {
	return engine.Block{Header: s.reader.Header(), Columns: s, Rows: s.reader.Rows(), Hidden: hidden}
}

func (s *source) Column(i int) (*block.Column, error) {
	c, err := s.reader.Column(s.ctx, i)
	if c == nil && err == nil {
		if err := s.fetch(i); err != nil {
			return nil, err
		}
		if c, err = s.reader.Column(s.ctx, i); c == nil && err == nil {
			err = errNotAtHand
		}
	}
	if err != nil {
		return nil, unreadable{err}
	}
	return c, nil
}

// find returns the rows that have a string.
func (s *source) find(needle engine.Needle) ([]uint32, error) {
	rows, ok, err := s.reader.Find(needle.Column, needle.Text)
	if !ok {
		if err := s.fetch(needle.Column); err != nil {
			return nil, err
		}
		if rows, ok, err = s.reader.Find(needle.Column, needle.Text); !ok {
			err = errNotAtHand
		}
	}
	if err != nil {
		return nil, unreadable{err}
	}
	return rows, nil
}

func (s *source) fetch(i int) error {
	s.slot.Release()
	err := s.reader.Fetch(s.ctx, s.store, []int{i})
	if err := s.slot.Acquire(s.ctx); err != nil {
		return err
	}
	if err != nil {
		return unreadable{err}
	}
	return nil
}
