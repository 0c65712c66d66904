package writer

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A markSearch is a lookup for some marks. The zero markSearch seeks nothing.
type markSearch struct {
	// timed has the marks whose rows' times are known. Those of the timeless ones are among arrivals.
	timed    []timedMark
	timeless []block.Mark
	arrivals shard.TimeRange
	aliases
	// onlyDeleted passes over visible rows.
	onlyDeleted bool

	client *Client
	tenant shard.TenantID

	mu sync.Mutex
	// found has the marks that are not absent, and sought counts the distinct marks that are not visible.
	found  map[block.Mark]sighting
	sought int
	// metUnmarked is set if a block that meets their times has rows without marks.
	metUnmarked bool
	earlier     earlierRows
}

type timedMark struct {
	time int64
	mark block.Mark
}

// A sighting says that a shard had a row with some mark at a position.
type sighting struct {
	presence presence
	shard    logtypes.Shard
	position logtypes.Position
}

// lookForMarks fills in s.found. distinct counts the marks in s, since the rows of a batch share one.
func (c *Client) lookForMarks(ctx context.Context, id shard.DatasetID, s *markSearch, distinct int, likely ...logtypes.Shard) error {
	if distinct == 0 {
		return nil
	}
	c.OnLookup()
	s.seekAliases()
	slices.SortFunc(s.timed, func(a, b timedMark) int { return cmp.Compare(a.time, b.time) })
	s.client, s.tenant, s.timed, s.found, s.sought = c, id.Tenant, slices.Compact(s.timed), map[block.Mark]sighting{}, distinct
	err := c.searchBlocks(ctx, id, s, likely...)
	if err := c.noteRepeated(ctx, id, s.earlier.notes, s.times()); err != nil {
		clear(s.found)
		return err
	}
	return err
}

// searchForDeleted returns the search that shows which of some ids of events without a time have just been deleted, whenever they
// arrived. It seeks nothing unless the dataset has had a delete or a replacement within the key window.
func (c *Client) searchForDeleted(ctx context.Context, id shard.DatasetID, timeless []block.Mark) (*markSearch, error) {
	s := &markSearch{arrivals: shard.AllTimes, onlyDeleted: true}
	if len(timeless) == 0 || !c.Protects() {
		return s, nil
	}
	home, _, err := c.recentRemovals(ctx, id)
	if err != nil {
		return nil, errCannotCheck(err)
	}
	if home.HasJustRemoved {
		s.timeless = timeless
	}
	return s, nil
}

func (s *markSearch) times() shard.TimeRange {
	if len(s.timed) == 0 {
		return s.arrivals
	}
	all := shard.TimeRange{First: s.timed[0].time, Last: s.timed[len(s.timed)-1].time}
	if len(s.timeless) > 0 {
		all = shard.TimeRange{First: min(all.First, s.arrivals.First), Last: max(all.Last, s.arrivals.Last)}
	}
	return all
}

func (s *markSearch) isDone() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sought == 0
}

// candidates are the marks that one block may have.
type candidates struct {
	timed    []timedMark
	timeless []block.Mark
}

func (c candidates) isEmpty() bool { return len(c.timed)+len(c.timeless) == 0 }

// passing returns those that pass a filter, if there is one.
func (c candidates) passing(filter *block.MarkFilter) (left candidates) {
	if filter == nil {
		return c
	}
	for i := range c.timed {
		if filter.MayHave(&c.timed[i].mark) {
			left.timed = append(left.timed, c.timed[i])
		}
	}
	for i := range c.timeless {
		if filter.MayHave(&c.timeless[i]) {
			left.timeless = append(left.timeless, c.timeless[i])
		}
	}
	return left
}

// rowsIn returns the spans of a block in which they would be, and counts their rows.
func (c candidates) rowsIn(b *openBlock) (spans []block.Span, rows int) {
	h := b.header
	if len(c.timeless) > 0 || b.isStripped() {
		return []block.Span{h.All()}, h.Rows
	}
	for _, m := range c.timed {
		if span := h.Between(m.time, m.time); len(spans) == 0 || span != spans[len(spans)-1] {
			spans = append(spans, span)
		}
	}
	spans = h.Union(spans, 0)
	for _, span := range spans {
		rows += span.Len()
	}
	return spans, rows
}

func (s *markSearch) plan(b storedBlock) func(context.Context) error {
	times := b.times()
	from := sort.Search(len(s.timed), func(i int) bool { return s.timed[i].time >= times.First })
	to := sort.Search(len(s.timed), func(i int) bool { return s.timed[i].time > times.Last })
	sought := candidates{timed: s.timed[from:to]}
	if s.arrivals.First <= times.Last && times.First <= s.arrivals.Last {
		sought.timeless = s.timeless
	}
	if sought.isEmpty() || s.onlyDeleted && !b.mayHaveJustDeleted() || s.isDone() {
		return nil
	}
	known := s.client.filters.get(b)
	s.noteUnmarked(b, known.hasUnmarked)
	sought = sought.passing(known.filter)
	if sought.isEmpty() {
		return nil
	}
	return func(ctx context.Context) error { return s.search(ctx, b, sought) }
}

func (s *markSearch) noteUnmarked(b storedBlock, met bool) {
	if met && b.tombstone == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.metUnmarked = true
	}
}

func (s *markSearch) search(ctx context.Context, stored storedBlock, sought candidates) error {
	b, err := s.client.openBlock(ctx, stored)
	if err != nil {
		return err
	}
	s.noteUnmarked(stored, b.header.MarkedRows() < b.header.Rows)
	_, rows := sought.rowsIn(b)
	filter, err := s.client.filterFor(ctx, s.tenant, b, rows)
	sought = sought.passing(filter)
	if err != nil || sought.isEmpty() {
		return err
	}
	rowsFound, marks, err := s.findRows(ctx, b, sought)
	if err != nil {
		return err
	}
	if b.tombstone != nil {
		s.client.OnTombstone(len(marks))
		s.note(stored, marks, slices.Repeat([]presence{justDeleted}, len(marks)))
		return nil
	}
	if !b.mayHideRows() {
		s.note(stored, marks, slices.Repeat([]presence{visible}, len(marks)))
		return nil
	}
	return s.client.eachPicked(ctx, s.tenant, b, rowsFound, func(rows []uint32, _ *block.Block, presences []presence) error {
		s.note(stored, marks[:len(rows)], presences)
		marks = marks[len(rows):]
		return nil
	})
}

// findRows returns the rows that have one of the marks, and the mark of each.
func (s *markSearch) findRows(ctx context.Context, b *openBlock, sought candidates) (rows []uint32, marks []block.Mark, err error) {
	isSought := map[block.Mark]bool{}
	for _, m := range sought.timed {
		isSought[m.mark] = true
	}
	for _, m := range sought.timeless {
		isSought[m] = true
	}
	spans, toRead := sought.rowsIn(b)
	done, err := s.client.awaitTurn(ctx, s.tenant, toRead)
	if err != nil {
		return nil, nil, err
	}
	defer done()
	for _, span := range spans {
		err := b.header.EachMark(span, b.get, func(row int, m block.Mark) {
			if isSought[m] {
				rows, marks = append(rows, uint32(row)), append(marks, m)
			}
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return rows, marks, nil
}

func (s *markSearch) note(b storedBlock, marks []block.Mark, presences []presence) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, m := range marks {
		if presences[i] == visible && s.onlyDeleted {
			continue
		}
		if presences[i] == visible {
			s.earlier.add(b, m)
		}
		m = cmp.Or(s.idOf[m], m)
		if presences[i] > s.found[m].presence {
			s.found[m] = sighting{presences[i], b.shard, b.position}
			if presences[i] == visible {
				s.sought--
			}
		}
	}
}
