package export

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/replay"
)

// A block that does not fit in memory is cut into pieces by the survey. Each is read by its pages, and is a group by itself.

func (s source) isPiece() bool { return s.piece.Len() > 0 }

func (s source) span() block.Span {
	if s.isPiece() {
		return s.piece
	}
	return block.Span{To: int(s.Rows)}
}

// pieces halves a group's one block.
func (g group) pieces() []group {
	first, second, rows := g.blocks[0], g.blocks[0], g.blocks[0].span()
	if rows.Len() < 2 {
		return nil
	}
	middle := rows.From + rows.Len()/2
	first.piece, second.piece = block.Span{From: rows.From, To: middle}, block.Span{From: middle, To: rows.To}
	return []group{wholeBlocks([]source{first}), wholeBlocks([]source{second})}
}

// fetchPiece leaves its result charged to memory.
func (e *Export) fetchPiece(ctx context.Context, s source, memory *budget.Account) (*block.Block, error) {
	scratch := memory.Part()
	b, err := e.pick(ctx, s, scratch)
	scratch.Close()
	if err != nil {
		return nil, err
	}
	return b, memory.Grow(b.Bytes)
}

func (e *Export) pick(ctx context.Context, s source, memory *budget.Account) (*block.Block, error) {
	get := func(offset, length int64) ([]byte, error) {
		if err := memory.Grow(length); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		return e.exporter.Blobs.Get(ctx, s.Blob.Name(s.shard), offset, length)
	}
	data, err := get(0, int64(s.HeaderBytes))
	if err != nil {
		return nil, err
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		return nil, err
	}
	if err := replay.CheckHeader(header, s.Block); err != nil {
		return nil, err
	}
	if err := memory.Grow(pickingBytes(header, s.piece.Len())); err != nil {
		return nil, err
	}
	picker, err := header.NewPicker(numbers[uint32](s.piece.From, s.piece.To), numbers[int](0, header.NumColumns()))
	if err != nil {
		return nil, err
	}
	for _, column := range picker.Columns() {
		if err := picker.Fetch(column, get); err != nil {
			return nil, err
		}
	}
	if err := e.slot.Yield(ctx); err != nil {
		return nil, err
	}
	return picker.Block()
}

// pickingBytes is about what a Picker holds for so many rows, if they are like the others.
func pickingBytes(h *block.Header, rows int) (bytes int64) {
	const textCopies, bytesPerValue = 4, 16
	for i := range h.NumColumns() {
		info := h.Info(i)
		bytes += textCopies*int64(info.TextBytes) + bytesPerValue*int64(info.Count)
	}
	return bytes * int64(rows) / int64(h.Rows)
}

func numbers[N int | uint32](from, to int) []N {
	all := make([]N, to-from)
	for i := range all {
		all[i] = N(from + i)
	}
	return all
}
