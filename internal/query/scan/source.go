package scan

import (
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
)

var errNotAtHand = errors.New("a column was fetched and is not at hand")

// source is the engine's snapshot of a block. If the engine wants what was not read
// ahead, or was evicted since, the worker gives up its processor while it waits.
type source struct {
	ctx      context.Context
	slot     *sched.Slot
	store    blockcache.Getter
	reader   *blockcache.Reader
	decoding decoding
}

func (s *source) block(hidden engine.RowSet) engine.Block {
	return engine.Block{Header: s.reader.Header(), Columns: s, Rows: s.reader.Rows(), Hidden: hidden}
}

func (s *source) Column(i int) (*block.Column, error) {
	if err := s.chargeColumn(i); err != nil {
		return nil, err
	}
	c, err := s.reader.Column(s.ctx, i)
	if c == nil && err == nil {
		if err := s.fetch(i); err != nil {
			return nil, err
		}
		c, err = s.reader.Column(s.ctx, i)
		if c == nil && err == nil {
			err = errNotAtHand
		}
	}
	if err != nil {
		return nil, unreadable{err}
	}
	return c, nil
}

// Find implements engine.Finder.
func (s *source) Find(needle engine.Needle) ([]uint32, bool, error) {
	if s.reader.Whole() {
		return nil, false, nil // A small block's columns are decoded for its queries anyway.
	}
	if err := s.chargeColumn(needle.Column); err != nil {
		return nil, false, err
	}
	rows, ok, err := s.reader.Find(needle.Column, needle.Text)
	if !ok {
		if err := s.fetch(needle.Column); err != nil {
			return nil, false, err
		}
		rows, ok, err = s.reader.Find(needle.Column, needle.Text)
		if !ok {
			err = errNotAtHand
		}
	}
	if err != nil {
		return nil, false, unreadable{err}
	}
	return rows, true, nil
}

// Pick implements engine.Picker.
func (s *source) Pick(rows []uint32) (*block.Block, error) {
	const fewestRowsPerPick = 16
	header := s.reader.Header()
	if s.reader.Whole() || len(rows) > header.Rows/fewestRowsPerPick {
		return nil, nil
	}
	columns := make([]int, header.NumColumns())
	for i := range columns {
		columns[i] = i
		if err := s.chargeColumn(i); err != nil { // A few rows may have all of the text.
			return nil, err
		}
	}
	return s.pick(rows, columns)
}

// pick returns some rows of the whole block, and some of its columns, as a block of their own.
func (s *source) pick(rows []uint32, columns []int) (*block.Block, error) {
	s.slot.Release()
	picking, err := s.reader.FetchRows(s.ctx, s.store, rows, columns)
	if err := s.slot.Acquire(s.ctx); err != nil {
		return nil, err
	}
	var picked *block.Block
	if err == nil {
		picked, err = picking.Block()
	}
	if err != nil {
		return nil, unreadable{err}
	}
	return picked, nil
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
