package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// strideRows is how many rows' columns are counted on to stay in the cache
	// while all of a party's plans pass over them.
	strideRows = 1 << 20
	// A standby leaves out blocks that compaction will merge again, which come to
	// about a million rows a shard, and merges pieces only once they are many.
	standbyBlockRows = 1 << 18
	standbyPieces    = 64
	// It repays a debt standbyBlocks at a time. All at once would swamp a machine
	// that has only just become idle enough to stand by.
	standbyBlocks = 2
	// minUses is how many queries a merged piece must outlast to be worth making.
	minUses = 3
)

// Effort is how much of a query's work to do before it is asked.
type Effort uint8

// The efforts. Each does all that the one before does.
const (
	// Tidy only drops the pieces that can no longer be used as they are.
	Tidy Effort = iota
	// Mend carries the others through deletes and compaction, but scans nothing new.
	Mend
	// Standby is for a query that another node serves. It bounds the work of taking over.
	Standby
	// Settled covers all that compaction has written.
	Settled
	// Fresh is for a query that is about to come. It also covers fresh blocks, which
	// last only seconds, and brings the rows at the window's ends to hand.
	Fresh
	// Joined also merges all large pieces into one, for that query alone.
	Joined
)

// Rehearsal is work for a query that is expected.
type Rehearsal struct {
	// Job has the plan of that query. Its Room is not used.
	Job
	Effort Effort
	// Step is how far the window's start moves from one query to the next, and
	// Slack is how far off the guess of either end may be.
	Step, Slack int64
	// Soon says that the query is about to come, and so what was made for it alone must stay.
	Soon bool
	// Tight asks for memory to be spared at the cost of later work.
	Tight bool
	// Err is set if the rehearsal fails. It is then left out of later calls.
	Err error
}

// Rehearse does work that a party of queries on one dataset is expected to need,
// and leaves the results on their shelves. It takes a few blocks at a time for
// all of them, newest first, so that each column is fetched and decoded once. Before
// each step for a member it asks by how much that one's shelf may grow; below zero
// it must shrink. Whatever it does or fails to do, later scans give the same answers.
func (s *Scanner) Rehearse(ctx context.Context, party []*Rehearsal, v *View, room func(i int) int64) {
	var company []string
	for _, h := range party {
		if h.Effort > Tidy && len(v.Deletes) > 0 {
			company = append(company, h.Plan.Fields...)
		}
	}
	slices.Sort(company)
	company = slices.Compact(company)

	players := make([]player, len(party))
	for i, h := range party {
		r := s.newRun(&h.Job, stocking)
		r.step, r.slack, r.company, r.inPassing = h.Step, h.Slack, company, h.Effort < Fresh
		players[i] = player{run: r, how: h, view: v}
	}
	each := func(step func(*player) error) {
		for i := range players {
			if p := &players[i]; p.how.Err == nil {
				p.room.Store(room(i))
				p.how.Err = guard.Run(func() error { return step(p) })
			}
		}
	}
	var blocks []*shard.Block
	each(func(p *player) error {
		err := p.refresh(ctx)
		p.findOwed()
		for _, g := range p.owed {
			blocks = append(blocks, g.Block)
		}
		return err
	})
	for _, first := range strides(blocks, s.workers/2) {
		each(func(p *player) error { return p.stock(ctx, first) })
	}
	each(func(p *player) error { return p.finish(ctx) })
}

// strides cuts blocks into runs of strideRows, with at least so many blocks each to
// keep workers busy. It returns the first block of each run, the last run first.
func strides(blocks []*shard.Block, least int) (starts []shard.BlockID) {
	slices.SortFunc(blocks, func(a, b *shard.Block) int { return cmp.Compare(a.ID, b.ID) })
	var rows, count int
	for i, b := range slices.Backward(slices.Compact(blocks)) {
		if rows, count = rows+int(b.Rows), count+1; i == 0 || rows >= strideRows && count >= least {
			starts, rows, count = append(starts, b.ID), 0, 0
		}
	}
	return starts
}

// player is one query's part in a call to Rehearse.
type player struct {
	*run
	how  *Rehearsal
	view *View
	// owed are the gaps still to scan, by block, as of seen.
	owed []shelf.Gap
	seen []*shelf.Piece
}

// refresh leaves only pieces that the next query can use, mended if need be.
func (p *player) refresh(ctx context.Context) error {
	v, window := p.view, p.Plan.Range
	window.Min -= p.how.Step // The next query may come early.
	var useless, stale []*shelf.Piece
	for _, piece := range p.Shelf.Get(v.Shard) {
		switch fit := shelf.FitOf(piece, &v.Dataset, window); {
		case piece.Fingerprint != p.shared.Fingerprint(), piece.Once && !p.how.Soon, fit == shelf.Unfit:
			useless = append(useless, piece)
		case fit != shelf.Current && (p.how.Effort == Tidy || piece.Level == 0):
			useless = append(useless, piece)
		case fit != shelf.Current:
			stale = append(stale, piece)
		}
	}
	spoiled, err := p.mend(ctx, v, stale)
	if err != nil {
		spoiled = stale // What has gone from the shard must go from the shelf.
	}
	p.drop(append(useless, spoiled...))
	return err
}

func (p *player) drop(pieces []*shelf.Piece) {
	p.Shelf.Change(p.view.Shard, pieces, nil)
	for _, piece := range pieces {
		p.room.Add(piece.Size())
	}
}

func (p *player) findOwed() {
	if p.owed, p.seen = nil, p.Shelf.Get(p.view.Shard); p.how.Effort < Standby {
		return
	}
	for g := range p.cover(p.view).Gaps() {
		spared := p.how.Effort == Standby && (g.Block.Rows < standbyBlockRows || !g.Whole())
		if g.Block.Level > 0 && !spared && len(p.keepable(g)) > 0 {
			p.owed = append(p.owed, g)
		}
	}
	if p.how.Effort == Standby {
		p.owed = p.owed[max(len(p.owed)-standbyBlocks, 0):]
	}
}

// stock scans what is owed from a block on.
func (p *player) stock(ctx context.Context, first shard.BlockID) error {
	if len(p.owed) == 0 || p.owed[len(p.owed)-1].Block.ID < first || len(p.failures) > 0 {
		return nil
	}
	if !slices.Equal(p.seen, p.Shelf.Get(p.view.Shard)) {
		p.findOwed() // The query has come meanwhile, and done some itself.
	}
	at, _ := slices.BinarySearchFunc(p.owed, first, func(g shelf.Gap, id shard.BlockID) int { return cmp.Compare(g.Block.ID, id) })
	tasks := p.tasksFor(p.owed[at:])
	if p.owed = p.owed[:at]; p.room.Load() <= 0 {
		return nil
	}
	err := p.do(ctx, tasks)
	p.seen = p.Shelf.Get(p.view.Shard)
	return err
}

func (p *player) tasksFor(gaps []shelf.Gap) []task {
	tasks := make([]task, len(gaps))
	for i, g := range gaps {
		tasks[i] = task{view: p.view, Gap: g}
	}
	return tasks
}

func (p *player) finish(ctx context.Context) error {
	if p.how.Effort < Standby || len(p.failures) > 0 {
		return nil
	}
	if p.how.Effort >= Fresh && p.room.Load() > 0 {
		if err := p.lastTouch(ctx); err != nil {
			return err
		}
	}
	if err := p.fold(ctx); err != nil {
		return err
	}
	if p.how.Tight || p.room.Load() < 0 {
		p.shrink()
	}
	if p.how.Effort < Joined || p.room.Load() <= 0 {
		return nil
	}
	// Fresh blocks may be compacted before the query comes, which would spoil it all.
	pieces := slices.DeleteFunc(p.cover(p.view).Pieces, func(piece *shelf.Piece) bool { return piece.Level == 0 })
	if !shelf.WorthJoining(pieces) {
		return nil
	}
	joined, err := p.merge(ctx, pieces)
	if err == nil {
		joined.Once = true
		p.Shelf.Change(p.view.Shard, nil, []*shelf.Piece{joined})
	}
	return err
}

// lastTouch scans fresh blocks into one piece. A few stray events stretch most of
// them past any window, so it keeps clear of the window's ends.
func (p *player) lastTouch(ctx context.Context) error {
	var fresh, edges []shelf.Gap
	piece := &shelf.Piece{Fingerprint: p.shared.Fingerprint(), Rank: 1}
	for g := range p.cover(p.view).Gaps() {
		if g.Block.Level > 0 {
			edges = append(edges, g)
			continue
		}
		all := shelf.Times(g.Block)
		if g.Within != shelf.WindowIn(&p.view.Dataset, g.Block, p.Plan.Range).Intersect(all) {
			continue // These are the ends that an earlier piece kept clear of.
		}
		if g.Within.Min > all.Min {
			g.Within.Min += p.slack + p.step*(freshLife/max(p.step, 1))
		}
		if g.Within.Max < all.Max {
			g.Within.Max -= p.slack
		}
		if !g.Within.Empty() && shelf.LastDelete(&p.view.Dataset, g.Block) == 0 {
			fresh, piece.Members = append(fresh, g), append(piece.Members, noneHidden.member(g))
			piece.Weight += int64(g.Block.Rows)
		}
	}
	warm := p.aside(warming)
	cold := slices.DeleteFunc(p.tasksFor(edges), func(t task) bool { return t.Rows() > 2*sliceRows || warm.prepare(&t) })
	if err := warm.do(ctx, cold); err != nil {
		return err
	}
	warm.release()

	r := p.aside(bundling)
	defer r.release()
	if err := r.do(ctx, p.tasksFor(fresh)); err != nil || r.sum == nil || len(r.failures) > 0 {
		return err
	}
	slot := r.CPU.Slot()
	defer slot.Release()
	err := slot.Acquire(ctx)
	if err == nil {
		piece.Result, err = r.sum.Freeze()
	}
	if err == nil {
		p.room.Add(-piece.Size())
		p.Shelf.Change(p.view.Shard, nil, []*shelf.Piece{piece})
	}
	return err
}

// freshLife is about how long a block stays fresh, in nanoseconds.
const freshLife = 15e9

func (p *player) fold(ctx context.Context) (err error) {
	lasting := slices.DeleteFunc(slices.Clone(p.Shelf.Get(p.view.Shard)), func(piece *shelf.Piece) bool { return piece.Once })
	pieces := shelf.NewCover(lasting, p.shared.Fingerprint(), &p.view.Dataset, p.Plan.Range).Pieces
	if p.how.Effort == Standby && len(pieces) < standbyPieces {
		return nil
	}
	pieces = slices.DeleteFunc(pieces, func(piece *shelf.Piece) bool {
		return piece.Final && piece.Rank == 0 || p.endsWithin(piece, minUses-1)
	})
	var made []*shelf.Piece
	shelf.Fold(pieces, func(run []*shelf.Piece) (merged *shelf.Piece) {
		if p.room.Load() > 0 {
			if merged, err = p.merge(ctx, run); err == nil {
				made = append(made, merged)
			}
		}
		return merged
	})
	p.Shelf.Change(p.view.Shard, nil, made)
	p.merged.Add(int64(len(made)))
	return err
}

// endsWithin reports whether the window's start will reach a piece within so many queries.
func (p *player) endsWithin(piece *shelf.Piece, queries int64) bool {
	return piece.Span().Min < p.Plan.Range.Min+queries*p.step
}

// shrink drops the bulky pieces that lie inside others, and which the window's
// start is not about to uncover. If that is not enough, the bulkiest of the rest goes.
func (p *player) shrink() {
	const bulkyBytes = 4 << 10
	used := map[*shelf.Piece]bool{}
	var bulkiest *shelf.Piece
	for _, piece := range p.cover(p.view).Pieces {
		if used[piece] = true; bulkiest == nil || piece.Size() > bulkiest.Size() {
			bulkiest = piece
		}
	}
	spare := slices.DeleteFunc(slices.Clone(p.Shelf.Get(p.view.Shard)), func(piece *shelf.Piece) bool {
		return used[piece] || piece.Size() < bulkyBytes || p.step > 0 && p.endsWithin(piece, minUses) && p.room.Load() >= 0
	})
	if len(spare) == 0 && bulkiest != nil && p.room.Load() < -bulkiest.Size() {
		spare = append(spare, bulkiest)
	}
	p.drop(spare)
}
