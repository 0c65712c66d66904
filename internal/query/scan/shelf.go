package scan

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// member says which rows of one block are in a bundle: those in a range of time
// that deletes did not hide. As with a block's own result, the number of hidden
// rows tells which they were.
type member struct {
	id     shard.BlockID
	within sql.Range // inside the block's own times
	// through is the last delete that applied to the block, or zero.
	through order.Position
	hidden  int
}

// bundle is a plan's result over several blocks. It is immutable, and says in
// full what it is the result of. So it needs no invalidation: a scan checks it
// against its own view and window, and passes it over if they differ.
type bundle struct {
	fingerprint sql.Fingerprint
	members     []member // by id
	result      engine.Frozen
	level       uint8 // of its blocks
	// rank is how many rounds of merging lie behind it.
	rank int
	// final is set if merging gained nothing, so that more would not either.
	final bool
	// once is set if it was made for the next query only.
	once bool
}

func (b *bundle) size() int64 {
	const overhead, perMember = 160, 40
	return int64(overhead + perMember*len(b.members) + b.result.Size())
}

// Shelf holds the bundles of one repeating query. Any number of scans may read
// it, while one rehearsal at a time fills it. The zero value is empty.
type Shelf struct {
	mu     sync.Mutex
	shards map[order.Shard]shelved
	bytes  int64
}

// shelved is a shelf's part for one shard. It is replaced, never changed.
type shelved struct {
	bundles []*bundle // those with most members first
	// rehearsed and deleted are the newest block and delete that a rehearsal has seen.
	rehearsed shard.BlockID
	deleted   order.Position
}

// Size is the memory that the shelf holds, in bytes.
func (s *Shelf) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Drop forgets a shard.
func (s *Shelf) Drop(id order.Shard) { s.put(id, shelved{}) }

func (s *Shelf) get(id order.Shard) shelved {
	if s == nil {
		return shelved{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shards[id]
}

func (s *Shelf) put(id order.Shard, part shelved) {
	slices.SortStableFunc(part.bundles, func(a, b *bundle) int { return cmp.Compare(len(b.members), len(a.members)) })
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.shards[id].bundles {
		s.bytes -= b.size()
	}
	for _, b := range part.bundles {
		s.bytes += b.size()
	}
	if s.shards == nil {
		s.shards = map[order.Shard]shelved{}
	}
	if s.shards[id] = part; part.rehearsed == 0 && len(part.bundles) == 0 {
		delete(s.shards, id)
	}
}

// windowIn returns the times in a range that retention has left of a block.
func windowIn(v *View, b *shard.Block, within sql.Range) sql.Range {
	if v.ExpiredIn(b) {
		within.Min = max(within.Min, int64(v.Expiry.Before))
	}
	return within
}

// pick chooses bundles of a view that have no block in common. taken has, for
// each of the view's blocks, what they hold of it; it is nil if they hold nothing.
func (r *run) pick(v *View, bundles []*bundle) (picked []*bundle, taken []*member) {
	if len(bundles) == 0 {
		return nil, nil
	}
	taken = make([]*member, len(v.Blocks))
	var places []int
	for _, b := range bundles {
		var ok bool
		if places, ok = r.fits(v, b, r.Plan.Range, taken, places[:0]); ok {
			picked = append(picked, b)
			for i, at := range places {
				taken[at] = &b.members[i]
			}
		}
	}
	return picked, taken
}

// fits reports whether the bundle's rows are just those that the view shows of
// its members, and all lie in the window. It appends where the members are among
// the view's blocks. None may be taken already.
func (r *run) fits(v *View, b *bundle, window sql.Range, taken []*member, places []int) ([]int, bool) {
	if b.fingerprint != r.shared.Fingerprint() {
		return places, false
	}
	at := 0
	for i := range b.members {
		m := &b.members[i]
		if at = seek(v.Blocks, at, m.id); at < 0 || taken != nil && taken[at] != nil {
			return places, false
		}
		if block := v.Blocks[at]; !windowIn(v, block, window).Covers(m.within.Min, m.within.Max) || !r.hidesSame(v, block, m) {
			return places, false
		}
		places = append(places, at)
	}
	return places, true
}

// seek returns the place of a block at or after from, which is likely near, or -1.
func seek(blocks []*shard.Block, from int, id shard.BlockID) int {
	end := from + 1
	for step := 2; end < len(blocks) && blocks[end-1].ID < id; step *= 2 {
		from, end = end, end+step
	}
	at, ok := slices.BinarySearchFunc(blocks[from:min(end, len(blocks))], id, func(b *shard.Block, id shard.BlockID) int { return cmp.Compare(b.ID, id) })
	if !ok {
		return -1
	}
	return from + at
}

// hidesSame reports whether the view is known to hide the rows that were hidden from m.
func (r *run) hidesSame(v *View, b *shard.Block, m *member) bool {
	deletes := v.DeletesFor(b)
	if len(deletes) == 0 {
		return m.hidden == 0
	}
	if deletes[len(deletes)-1].Position == m.through {
		return true
	}
	hidden, pending := knownHidden(r.group(v).Block(b, v.Position), deletes)
	return len(pending) == 0 && hidden.count == m.hidden
}

// outside returns the parts of a window before and after what a member holds.
func (m *member) outside(window sql.Range) [2]sql.Range {
	return [2]sql.Range{
		window.Intersect(sql.Range{Min: math.MinInt64, Max: m.within.Min - 1}),
		window.Intersect(sql.Range{Min: m.within.Max + 1, Max: math.MaxInt64}),
	}
}
