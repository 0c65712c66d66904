package dataset

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// versionTwoLog stores records as cluster version 2 wrote them. Upgraded clusters still have such state.
type versionTwoLog struct{ log.Log }

func (l versionTwoLog) Append(ctx context.Context, to logtypes.Shard, encoded []byte) (log.Appended, error) {
	record := must(shard.Decode(encoded))
	switch r := record.(type) {
	case *shard.Data:
		r.Vintage = nil
		if r.Replaces != nil {
			r.Replaces = &shard.Replacement{Call: r.Replaces.Call, Caller: r.Replaces.Caller, Fenced: true}
		}
	case *shard.Delete:
		r.VoidFrom = 0
	case *shard.BeginEpoch:
		r.Now, r.HasLostKeys = 0, false
	case *shard.EndReplays:
		r.Now = 0
	case *shard.Resume:
		r.BoundsPlain, r.MarksBlocks = false, false
	}
	return l.Log.Append(ctx, to, shard.Encode(record))
}

// writeVersionTwo has the story's records stored in that form until upgrade is called.
func (s *story) writeVersionTwo() (upgrade func()) {
	s.Log = versionTwoLog{s.logs}
	return func() { s.Log = s.logs }
}

func writesVersionTwo(c *Client) bool {
	_, is := c.Log.(versionTwoLog)
	return is
}
