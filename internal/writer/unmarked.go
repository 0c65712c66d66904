package writer

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// The rows of a batch from before cluster version 4 have no marks, and the build that saved them may have read their
// values differently. So its receipt stands for its events, unless a note says that it left some to other batches.

// noteKey is that of a note about a batch. It begins as the batch's key does, and so always has the same shard.
func noteKey(key shard.Key, subject string) shard.Key {
	note := shard.KeyOf("\x00" + subject + " " + string(key[:])) // no header can hold that key
	copy(note[:4], key[:])
	return note
}

func leftOutKey(key shard.Key) shard.Key { return noteKey(key, "left out") }

// NoteLeftOut must precede the receipt of a batch that leaves all of its events to others.
func (c *Client) NoteLeftOut(ctx context.Context, id shard.DatasetID, key shard.Key) error {
	if _, known, err := c.Receipt(ctx, id, key); known || err != nil { // the other may be an earlier try, which has them all
		return err
	}
	_, err := c.AbortKey(ctx, id, leftOutKey(key), shard.NoteSelection)
	return err
}

// savedAllUnmarked reports whether a batch has itself saved all of its events, and without marks.
func (c *Client) savedAllUnmarked(ctx context.Context, id shard.DatasetID, h *Holder) (bool, error) {
	q := shard.AskForgotten{Dataset: id, KeyWindow: c.KeyWindow}
	if _, err := shard.Ask(ctx, c.Log, h.Shard, &q); err != nil || q.FirstMarked != 0 && q.FirstMarked <= h.Position {
		return false, err
	}
	_, leftOut, err := c.Receipt(ctx, id, leftOutKey(h.Key))
	return !leftOut && err == nil, err
}
