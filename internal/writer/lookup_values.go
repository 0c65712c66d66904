package writer

import (
	"context"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Two kinds of row have no mark of their own: those of a request without ids, which share one, and those from before
// cluster version 4. They are told apart by their times and values. An equal row with any other mark never stands in for one.

// anyArrival stands for the time of an event that had none, if its arrival is not known exactly.
const anyArrival = math.MinInt64

// A fingerprint is a row's time and a hash of its values.
type fingerprint struct {
	time   int64
	values uint64
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprints(b *block.Block) ([]fingerprint, error) {
	prints := make([]fingerprint, b.Rows)
	for i := range b.NumColumns() {
		column, err := b.Column(i)
		if err != nil {
			return nil, err
		}
		name, rows := b.Info(i).Name, make([]uint32, column.Count)
		for v := range rows {
			rows[v] = uint32(v)
		}
		if column.Present != nil {
			column.Present.RowsOf(rows)
		}
		for v, row := range rows {
			if i == block.TimeColumn {
				prints[row].time = column.Int(v)
			} else {
				prints[row].values += maphash.Comparable(fingerprintSeed, [2]any{name, column.Value(v)})
			}
		}
	}
	return prints, nil
}

// equalRows counts the visible rows that have a fingerprint: those with the request's mark, and those without any.
type equalRows struct{ marked, unmarked int }

// A valueSearch is a lookup for the rows that have some fingerprints.
type valueSearch struct {
	client *Client
	tenant shard.TenantID
	// marks are those that the request's rows may have.
	marks []block.Mark
	// exact has the sought times, ascending. arrivals has those that anyArrival stands for, or is empty.
	exact    []int64
	arrivals shard.TimeRanges

	mu     sync.Mutex
	counts map[fingerprint]equalRows
	// markedAt counts the visible rows with one of marks, by their times.
	markedAt map[int64]int
	// metMark is set if any row at those times has one of marks.
	metMark bool
	earlier earlierRows
}

// lookForValues takes at least one fingerprint.
func (c *Client) lookForValues(ctx context.Context, id shard.DatasetID, sought []fingerprint, marks []block.Mark, arrivals shard.TimeRange) (*valueSearch, error) {
	c.OnLookup()
	s := &valueSearch{client: c, tenant: id.Tenant, marks: marks, counts: map[fingerprint]equalRows{}, markedAt: map[int64]int{}}
	for _, p := range sought {
		s.counts[p] = equalRows{}
		if p.time != anyArrival {
			s.exact = append(s.exact, p.time)
		} else if s.arrivals == nil {
			s.arrivals = shard.TimeRanges{arrivals}
		}
	}
	slices.Sort(s.exact)
	if err := c.searchBlocks(ctx, id, s); err != nil {
		return nil, err
	}
	return s, c.noteRepeated(ctx, id, s.earlier.notes, s.times())
}

func (s *valueSearch) times() shard.TimeRange {
	all := slices.Clone(s.arrivals)
	if len(s.exact) > 0 {
		all.Add(shard.TimeRange{First: s.exact[0], Last: s.exact[len(s.exact)-1]}, 1)
	}
	return all[0]
}

func (s *valueSearch) isDone() bool { return false }

func (s *valueSearch) meets(r shard.TimeRange) bool {
	i, _ := slices.BinarySearch(s.exact, r.First)
	return i < len(s.exact) && s.exact[i] <= r.Last || s.arrivals.Meets(r)
}

func (s *valueSearch) plan(b storedBlock) func(context.Context) error {
	if b.tombstone != nil || !s.meets(b.times()) {
		return nil
	}
	known := s.client.filters.get(b)
	if known.filter != nil && !known.hasUnmarked && (candidates{timeless: s.marks}).passing(known.filter).isEmpty() {
		return nil
	}
	return func(ctx context.Context) error { return s.search(ctx, b) }
}

func (s *valueSearch) search(ctx context.Context, stored storedBlock) error {
	b, err := s.client.openBlock(ctx, stored)
	if err != nil || len(s.marks) == 0 && b.header.MarkedRows() == b.header.Rows {
		return err
	}
	done, err := s.client.awaitTurn(ctx, s.tenant, b.header.Rows)
	if err != nil {
		return err
	}
	defer done()
	rows, isMarked, err := s.candidates(b)
	if err != nil {
		return err
	}
	return s.client.eachPicked(ctx, s.tenant, b, rows, func(rows []uint32, picked *block.Block, presences []presence) error {
		prints, err := fingerprints(picked)
		isRepeated := false
		for i, p := range prints {
			s.count(p, isMarked[rows[i]], presences[i])
			isRepeated = isRepeated || isMarked[rows[i]] && presences[i] == visible
		}
		if isRepeated {
			s.earlier.add(stored, s.marks...)
		}
		return err
	})
}

// candidates returns the rows that have a sought time, and either no mark or one of the request's. isMarked tells those apart.
func (s *valueSearch) candidates(b *openBlock) (rows []uint32, isMarked []bool, err error) {
	info := b.header.Info(block.TimeColumn)
	data, err := b.get(info.Offset, info.Length)
	if err != nil {
		return nil, nil, err
	}
	times, err := b.header.Decode(block.TimeColumn, data)
	if err != nil {
		return nil, nil, err
	}
	isMarked, isOthers := make([]bool, times.Rows), make([]bool, times.Rows)
	err = b.header.EachMark(b.header.All(), b.get, func(row int, m block.Mark) {
		isMarked[row], isOthers[row] = true, !slices.Contains(s.marks, m)
	})
	for row := range times.Rows {
		if t := times.Int(row); !isOthers[row] && s.meets(shard.TimeRange{First: t, Last: t}) {
			rows = append(rows, uint32(row))
		}
	}
	return rows, isMarked, err
}

func (s *valueSearch) count(row fingerprint, isMarked bool, p presence) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.metMark = s.metMark || isMarked
	if isMarked && p == visible {
		s.markedAt[row.time]++
	}
	prints := []fingerprint{row}
	if s.arrivals.Has(row.time) {
		prints = append(prints, fingerprint{anyArrival, row.values})
	}
	for _, print := range prints {
		count, isSought := s.counts[print]
		if !isSought || p != visible {
			continue
		}
		if isMarked {
			count.marked++
		} else {
			count.unmarked++
		}
		s.counts[print] = count
	}
}
