package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
)

// readAll does the execution on every shard of its dataset.
//
// Only the home shard can say which those are, and only a snapshot taken for
// this very query is sure to list the shards of all acknowledged batches. Asking
// it first would cost a round trip, so the last known span is read at once, home
// included, and the home's reply then says whether that was right.
// With allowPartial, a survey of the other shards can stand in for that reply.
func (e *execution) readAll(ctx context.Context, allowPartial bool) (*leaf.Reply, error) {
	id, layout := e.req.Dataset, e.node.layout
	span, guessed := e.node.spans.Get(id)
	if err := e.admitWidth(span); err != nil {
		return nil, err
	}
	// With ifWhole, a node that is asked for all of the guessed shards scans them only if
	// they prove to be the whole dataset. Otherwise it just reports the true span, and all
	// shards are then read at once. That is used when there is no guess, and one shard is
	// assumed, and for a query that may use views, since those cover the whole dataset.
	span, ifWhole := max(span, 1), !guessed || mayUseViews(&e.req, e.plan)
	for {
		got, err := e.gather(ctx, ifWhole, layout.ReadSet(id, span))
		if err != nil {
			return nil, err
		}
		declined := ifWhole && slices.ContainsFunc(got.Replies, func(p nodeReply) bool { return p.Home != nil && p.Home.Span != span })
		ifWhole = false
		for _, p := range got.Replies {
			if p.Result != nil { // One node had every shard that the home shard lists, and finished the query.
				return p.Reply, cmp.Or(checkCover(p.Reply, layout.ReadSet(id, p.Home.Span)), checkGenerations(p.Read))
			}
		}
		home := homeAmong(got)
		if home == nil {
			return e.readWithoutHome(ctx, allowPartial, got, span)
		}
		if !home.Exists {
			e.node.spans.Put(id, 1, 1)
			return nil, access.NoDataset(id.Name)
		}
		e.node.spans.Put(id, home.Span, 1)
		if !declined && home.Span >= span {
			return e.readRest(ctx, got, layout.ReadSet(id, home.Span), span)
		}
		span = home.Span // If it shrank, the replies cannot be taken apart.
	}
}

// homeAmong returns the latest that the replies have from the home shard, or nil.
func homeAmong(got nodeReplies) (home *leaf.Home) {
	for _, p := range got.Replies {
		home = home.Later(p.Home)
	}
	return home
}

// readRest reads the shards after the first asked ones, whose replies are in got, and merges all replies.
func (e *execution) readRest(ctx context.Context, got nodeReplies, shards []logtypes.Shard, asked uint32) (*leaf.Reply, error) {
	if int(asked) < len(shards) {
		rest, err := e.gather(ctx, false, shards[asked:])
		if err != nil {
			return nil, err
		}
		got.Add(rest)
	}
	reply, err := e.merge(ctx, got, shards)
	if err != nil {
		return nil, err
	}
	return reply, checkGenerations(reply.Read)
}

// readWithoutHome goes on after the home shard's log has failed to answer, if the answer may be partial.
func (e *execution) readWithoutHome(ctx context.Context, allowPartial bool, got nodeReplies, asked uint32) (*leaf.Reply, error) {
	if allowPartial {
		if s := e.surveyShards(ctx, slices.Concat(got.Missing, e.givenUp)); s != nil {
			return e.readSurveyed(ctx, s, got, asked)
		}
	}
	f := missing(got.Missing)
	f.Message = "the shard that lists the dataset's shards cannot be read: try again"
	return nil, f
}
