package writer

import (
	"context"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A sampleSearch is a lookup for the samples that have just been deleted, by their series and times.
type sampleSearch struct {
	client *Client
	tenant shard.TenantID
	// sought has the samples by their series, and traced by the ids that those have in block.Traces. keys has the series' keys.
	sought, traced map[block.SeriesID][]soughtSample
	keys           []uint32
	within         shard.TimeRanges

	mu sync.Mutex
	// deleted has the request's rows that were found, some of them twice.
	deleted []uint32
}

type soughtSample struct {
	millis int64
	row    uint32
}

// justDeletedAmong returns those of some rows of a block of samples that a delete has taken within the key window.
func (c *Client) justDeletedAmong(ctx context.Context, id shard.DatasetID, b *Block, rows engine.RowSet) ([]uint32, error) {
	c.OnLookup()
	s := &sampleSearch{client: c, tenant: id.Tenant, sought: map[block.SeriesID][]soughtSample{}, traced: map[block.SeriesID][]soughtSample{}}
	err := c.Planning(ctx, id.Tenant, func() error { return s.seek(b.Bytes, rows) })
	if err == nil {
		err = c.searchBlocks(ctx, id, s)
	}
	return s.deleted, err
}

func (s *sampleSearch) seek(data []byte, rows engine.RowSet) error {
	header, err := block.ReadHeader(data)
	if err != nil {
		return err
	}
	table, err := header.ReadSeries(data)
	if err != nil {
		return err
	}
	chosen, keys := block.VisibleSeries{SeriesTable: table, Hidden: rows}, table.AppendKeys(nil)
	var samples block.Samples
	for i, series := range table.IDs {
		if !chosen.HidesAny(i) {
			continue
		}
		samples.Truncate(0)
		chunk := table.Chunk(i)
		if err := chunk.AppendTo(&samples); err != nil {
			return err
		}
		for n, millis := range samples.Times {
			if row := table.Rows(i).From + n; chosen.Hides(row) {
				s.sought[series] = append(s.sought[series], soughtSample{millis, uint32(row)})
				s.within.Add(shard.TimeRange{First: millis * 1e6, Last: millis * 1e6}, 1)
			}
		}
		s.traced[series.InTraces()], s.keys = s.sought[series], append(s.keys, keys[i])
	}
	return nil
}

func (s *sampleSearch) times() shard.TimeRange { return s.within[0] }

func (s *sampleSearch) isDone() bool { return false }

func (s *sampleSearch) plan(b storedBlock) func(context.Context) error {
	mayHave := b.IsSamples() && (b.isStripped() || slices.ContainsFunc(s.keys, b.Keys.Has))
	if !mayHave && !b.Blob.IsUnstored() || !b.mayHaveJustDeleted() {
		return nil
	}
	return func(ctx context.Context) error { return s.search(ctx, b) }
}

func (s *sampleSearch) search(ctx context.Context, stored storedBlock) error {
	done, err := s.client.awaitTurn(ctx, s.tenant, int(stored.Rows))
	if err != nil {
		return err
	}
	defer done()
	b, err := s.client.readWhole(ctx, stored)
	if err != nil {
		return err
	}
	return s.client.Planning(ctx, s.tenant, func() error {
		rows, sought, err := s.findRows(b, stored.isStripped())
		if err != nil || len(rows) == 0 {
			return err
		}
		var presences []presence
		if stored.tombstone != nil {
			s.client.OnTombstone(len(rows))
		} else {
			presences, err = s.client.presencesIn(ctx, b, stored)
		}
		if err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		for i, row := range rows {
			if presences == nil || presences[row] == justDeleted {
				s.deleted = append(s.deleted, sought[i])
			}
		}
		return nil
	})
}

// findRows returns the rows of a block that have a sought sample, and the request's row for each.
func (s *sampleSearch) findRows(b *block.Block, isTraces bool) (rows []int, sought []uint32, _ error) {
	table, err := b.ReadSeries(b.Data())
	if err != nil {
		return nil, nil, err
	}
	bySeries := s.sought
	if isTraces {
		bySeries = s.traced
	}
	var samples block.Samples
	for i, series := range table.IDs {
		if bySeries[series] == nil {
			continue
		}
		samples.Truncate(0)
		chunk := table.Chunk(i)
		if err := chunk.AppendTo(&samples); err != nil {
			return nil, nil, err
		}
		for _, sample := range bySeries[series] {
			if n, found := slices.BinarySearch(samples.Times, sample.millis); found {
				rows, sought = append(rows, table.Rows(i).From+n), append(sought, sample.row)
			}
		}
	}
	return rows, sought, nil
}
