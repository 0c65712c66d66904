package blobclient

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

// A node refuses a range if any chunk in it is damaged. If all do, each chunk may yet be intact on one of them.

// severalDamaged is the error of a read that found two or more damaged copies or fragments, beside nodes that did not answer.
type severalDamaged struct{ error }

func (e severalDamaged) Unwrap() error { return e.error }

// getInPieces halves a range for as long as no node has all of it. It stops at the first chunk that none has.
func (c *Client) getInPieces(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := c.getWhole(ctx, name, offset, length)
	if _, several := errors.AsType[severalDamaged](err); !several && !errors.Is(err, blob.ErrDamaged) {
		return data, err
	}
	if length == blob.ToEnd {
		reply, unsized := c.find(ctx, protocol.Get{Name: name})
		if unsized != nil {
			return nil, err
		}
		length = max(reply.Size, int64(reply.Layout.Size)) - offset
	}
	first, last := offset/checksum.ChunkBytes, (offset+length-1)/checksum.ChunkBytes
	if first >= last {
		return nil, err
	}
	middle := (first + last + 1) / 2 * checksum.ChunkBytes
	head, err := c.getInPieces(ctx, name, offset, middle-offset)
	if err != nil {
		return nil, err
	}
	tail, err := c.getInPieces(ctx, name, middle, offset+length-middle)
	if err != nil {
		return nil, err
	}
	return append(head, tail...), nil
}

// readByChunks reads a fragment's share of one of those pieces. A fragment's chunks are not in step with the object's,
// so the share may lie in two, of which each needs other fragments to be rebuilt. getInPieces halves any longer range.
func (r *codedRead) readByChunks(ctx context.Context, part stripe.Range) ([]byte, error) {
	data, damaged, err := r.readOrRebuild(ctx, part)
	first := checksum.ChunkBytes - part.Offset%checksum.ChunkBytes
	if err == nil || damaged < 2 || part.Length <= first || part.Length >= 2*checksum.ChunkBytes {
		return data, err
	}
	head, err := r.readByChunks(ctx, stripe.Range{Index: part.Index, Offset: part.Offset, Length: first})
	if err != nil {
		return nil, err
	}
	tail, err := r.readByChunks(ctx, stripe.Range{Index: part.Index, Offset: part.Offset + first, Length: part.Length - first})
	return slices.Concat(head, tail), err
}
