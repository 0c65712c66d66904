package shelf

import (
	"cmp"
	"slices"
)

const (
	// Pieces are merged once there are minFanIn of them that take foldWork to
	// merge, counting pieceWork for each besides its bytes.
	minFanIn  = 4
	foldWork  = 32 << 10
	pieceWork = 512
	// maxFoldBytes bounds what goes into one piece.
	maxFoldBytes = 64 << 20
	// wholeWork takes some milliseconds to merge.
	wholeWork = 1 << 20
)

// Work is about what merging the piece costs, in bytes read.
func (p *Piece) Work() int { return p.Result.Work() + pieceWork }

// Fold merges neighbouring pieces, and those into larger ones, so that a query
// over n blocks merges about log n things. No two of the pieces may share a row,
// and Fold reorders them. It stops when merge returns nil.
func Fold(pieces []*Piece, merge func([]*Piece) *Piece) {
	if len(pieces) < minFanIn {
		return
	}
	// Blocks of one level are alike in their spread of times and in how long they live.
	slices.SortFunc(pieces, func(a, b *Piece) int {
		return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(a.Members[0].Within.Min, b.Members[0].Within.Min))
	})
	for rank := uint8(0); slices.ContainsFunc(pieces, func(p *Piece) bool { return p.Rank >= rank }); rank++ {
		// From the newest back, so that what is left over lies at the window's
		// start, where a merged piece would soon be broken.
		for end := len(pieces); end > 0; {
			start, full := foldable(pieces[:end], rank)
			if full {
				merged := merge(pieces[start:end])
				if merged == nil {
					return
				}
				pieces = slices.Replace(pieces, start, end, merged)
			}
			end = start
		}
	}
}

// foldable returns where the last run of pieces up to a rank starts, and whether
// it is enough to merge. The run is never empty.
func foldable(pieces []*Piece, rank uint8) (start int, full bool) {
	last := pieces[len(pieces)-1]
	if last.Rank != rank || last.Final {
		return len(pieces) - 1, false
	}
	var count, work, bytes int
	for i, p := range slices.Backward(pieces) {
		if bytes += p.Result.Size(); p != last && (p.Level != last.Level || p.Rank > rank || p.Final || bytes > maxFoldBytes) {
			return i + 1, false
		}
		if work += p.Work(); p.Rank == rank {
			count++
		}
		if count >= minFanIn && work >= foldWork {
			return i, true
		}
	}
	return 0, false
}

// WorthJoining reports whether merging all of the pieces ahead of one query would spare it much.
func WorthJoining(pieces []*Piece) bool {
	var work, bytes int
	for _, p := range pieces {
		work, bytes = work+p.Result.Work(), bytes+p.Result.Size()
	}
	// Much of what a merge leaves in place would have to be read to freeze it.
	return len(pieces) >= minFanIn && work >= wholeWork && bytes <= min(2*work, maxFoldBytes)
}
