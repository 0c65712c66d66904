package writer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A node that follows the control log hears of a change of members within about a second.
const laterListWithin, laterListPollEvery = 1500 * time.Millisecond, 20 * time.Millisecond

// ErrOldList is for a record that a shard has judged shard.OldList.
var ErrOldList = fmt.Errorf("%w: this node's list of blob nodes is older than the shards require: see that it can reach the control log. "+
	"If that came back on old disks, 'shardlog recover' says what to do", blob.ErrUnavailable)

// ListVersion returns the ListVersion for a record whose blobs are about to be put (see shard/bloblist.go).
// It must be read before the first put begins: afterwards it may be later than the list that a put went by.
func (c *Client) ListVersion() logtypes.Position { return blob.ListVersionOf(c.Blobs) }

// RequireList has every shard refuse blobs that were put by a list of members from before a version.
// After an error some shards may still take them, so call it again.
func (c *Client) RequireList(ctx context.Context, version logtypes.Position) error {
	return ForEach(make([]struct{}, c.Layout.Shards), func(s int, _ struct{}) error {
		return c.Step(ctx, logtypes.Shard(s), &shard.RequireList{Version: version})
	})
}

// RequiredList returns the highest version that any shard requires.
func (c *Client) RequiredList(ctx context.Context) (logtypes.Position, error) {
	versions := make([]logtypes.Position, c.Layout.Shards)
	err := ForEach(make([]struct{}, c.Layout.Shards), func(s int, _ struct{}) error {
		var q shard.AskRequiredList
		_, err := shard.Ask(ctx, c.Log, logtypes.Shard(s), &q)
		versions[s] = q.Version
		return err
	})
	return slices.Max(versions), err
}

// awaitLaterList gives the store a moment to hear of a later list than the one that a shard has refused.
// If it does not, another put is still worth a try, since a blob node that has heard will tell it.
func (c *Client) awaitLaterList(ctx context.Context, refused logtypes.Position) {
	ctx, cancel := context.WithTimeout(ctx, laterListWithin)
	defer cancel()
	for c.ListVersion() <= refused && beat.Sleep(ctx, laterListPollEvery) {
	}
}
