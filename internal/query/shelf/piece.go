package shelf

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Member says which rows of one block are in a piece: those in a range of time
// that the deletes up to a position had not hidden.
type Member struct {
	ID     shard.BlockID
	Within sql.Range
	// Whole is set if that is all of the block's times.
	Whole bool
	// Through is the last delete that applied to the block, or zero.
	Through order.Position
	// Rows is the whole block's, and Hidden how many of those were hidden. Hidden
	// rows only ever grow in number along the log, so the number tells which they are.
	Rows, Hidden uint32
}

// Piece is a plan's result over some rows. It is immutable, and says in full
// which rows those are. So it needs no invalidation: whoever would use it checks
// it against their own snapshot and window.
type Piece struct {
	Fingerprint sql.Fingerprint
	Members     []Member // by ID
	Result      engine.Frozen
	// Weight is about how many rows it stands for.
	Weight int64
	// Level is that of its blocks, and Rank how many rounds of merging lie behind it.
	Level, Rank uint8
	// Final is set if merging it with others would gain nothing.
	Final bool
	// Once is set if it was made for the next query only.
	Once bool
}

// Size is the memory that the piece holds, in bytes.
func (p *Piece) Size() int64 {
	const overhead, perMember = 128, 48
	return int64(overhead + perMember*len(p.Members) + p.Result.Size())
}

// Span returns the least range that holds the times of all of the piece's rows.
func (p *Piece) Span() sql.Range {
	span := p.Members[0].Within
	for _, m := range p.Members[1:] {
		span = sql.Range{Min: min(span.Min, m.Within.Min), Max: max(span.Max, m.Within.Max)}
	}
	return span
}

// With returns a copy of the piece that stands for other members, which it takes over.
func (p *Piece) With(members []Member, result engine.Frozen) *Piece {
	next := *p
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	next.Members, next.Result = members, result
	return &next
}

// Times returns a block's range of times.
func Times(b *shard.Block) sql.Range { return sql.Range{Min: int64(b.MinTime), Max: int64(b.MaxTime)} }

// WindowIn returns the times in a window that retention has left of a block.
func WindowIn(d *shard.Dataset, b *shard.Block, window sql.Range) sql.Range {
	if d.ExpiredIn(b) {
		window.Min = max(window.Min, int64(d.Expiry.Before))
	}
	return window
}

// Fit is how a piece stands to a snapshot and a window. A later one is worse.
type Fit uint8

// The fits.
const (
	// Current pieces hold rows that the snapshot shows in the window, and no others.
	Current Fit = iota
	// Behind pieces would, but for deletes that came after they were made.
	Behind
	// Orphaned pieces have a block that is not in the snapshot.
	Orphaned
	// Unfit pieces reach outside the window, or know of deletes that the snapshot does not.
	Unfit
)

// FitOf returns how a piece stands.
func FitOf(p *Piece, d *shard.Dataset, window sql.Range) Fit {
	return place(p, d, window, func(int, *Member) bool { return true })
}

// place is FitOf. It shows each live member to accept, with where its block is
// in the snapshot, and a refusal makes the piece unfit.
func place(p *Piece, d *shard.Dataset, window sql.Range, accept func(at int, m *Member) bool) (fit Fit) {
	from := 0
	for i := range p.Members {
		m := &p.Members[i]
		at := seek(d.Blocks, from, m.ID)
		if at < 0 {
			return Orphaned
		}
		b := d.Blocks[at]
		if from = at; !WindowIn(d, b, window).Covers(m.Within.Min, m.Within.Max) || !accept(at, m) {
			return Unfit
		}
		switch last := LastDelete(d, b); {
		case last > m.Through:
			fit = Behind
		case last < m.Through && m.Hidden > 0:
			return Unfit
		}
	}
	return fit
}

// LastDelete returns the position of the last delete that applies to a block, or zero.
func LastDelete(d *shard.Dataset, b *shard.Block) order.Position {
	if n := len(d.Deletes); n > 0 && d.Deletes[n-1].Position > b.Stamp {
		return d.Deletes[n-1].Position
	}
	return 0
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
