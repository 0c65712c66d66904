package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
)

// readAll does the execution on every shard of its dataset.
//
// Only the home shard can say which those are, and only a snapshot taken for
// this very query is sure to list the shards of all acknowledged batches. Asking
// it first would cost a round trip, so the last known span is read at once, home
// included, and the home's reply then says whether that was right.
func (e *execution) readAll(ctx context.Context) (*leaf.Reply, error) {
	id, layout := e.req.Dataset, e.node.layout
	span, guessed := e.node.spans.Get(id)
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
		asked := span
		span, err = e.trueSpan(got)
		if err != nil {
			return nil, err
		}
		if declined || span < asked {
			continue // If it shrank, the replies cannot be taken apart.
		}
		shards := layout.ReadSet(id, span)
		if span > asked {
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
}

// trueSpan finds the span that the home shard reported among the replies, and remembers it.
func (e *execution) trueSpan(got nodeReplies) (uint32, error) {
	var home *leaf.Home
	for _, p := range got.Replies {
		home = home.Later(p.Home)
	}
	if home == nil {
		// Not even a partial answer can be given, as it could not name the rest.
		f := missing(got.Missing)
		f.Message = "the shard that lists the dataset's shards cannot be read: try again"
		return 0, f
	}
	if !home.Exists {
		e.node.spans.Put(e.req.Dataset, 1, 1)
		return 0, access.NoDataset(e.req.Dataset.Name)
	}
	e.node.spans.Put(e.req.Dataset, home.Span, 1)
	return home.Span, nil
}
