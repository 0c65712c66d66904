package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A partial answer can do without the dataset's home shard. A survey of all other shards then takes the place of the
// home's reply. It asks every shard of the cluster, because a growth can put acknowledged events in a shard before
// the others have heard of it. See journal/partial-answers-without-the-home-shard.md.

// survey is what a dataset's other shards say about it.
type survey struct {
	// home stands in for the home shard's reply.
	home *leaf.Home
	// silent are the shards that could not be asked, the home included. Any of them may hold events.
	silent []logtypes.Shard
}

// surveyShards asks every shard but those that are known to be unreadable. It returns nil if no partial answer is safe.
func (e *execution) surveyShards(ctx context.Context, unreadable []logtypes.Shard) *survey {
	// A shard gets as long to answer as for a read, but half of the query's time must be left for the scan.
	timeout := e.req.ReadTimeout
	if deadline, limited := ctx.Deadline(); limited {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	layout := e.node.layout
	shards := layout.ReadSet(e.req.Dataset, layout.Shards)
	replies := make([]*shard.AskMetadata, len(shards))
	ask := func(offset int) {
		q := &shard.AskMetadata{Dataset: e.req.Dataset}
		if slices.Contains(unreadable, shards[offset]) {
			return
		}
		if _, err := shard.Ask(ctx, e.node.datasets.Log, shards[offset], q); err == nil {
			replies[offset] = q
		}
	}
	var asking sync.WaitGroup
	for offset := 1; offset < len(shards); offset++ {
		asking.Go(func() { ask(offset) })
	}
	asking.Wait()

	s := &survey{home: homeBy(layout, replies)}
	if s.home == nil {
		return nil
	}
	for offset, reply := range replies {
		if reply == nil {
			s.silent = append(s.silent, shards[offset])
		}
	}
	return s
}

// homeBy works out the home shard's reply from the other shards', which are by their offset from it, and nil where one
// did not answer. It returns nil unless they have every acknowledged change of settings.
//
// A change is acknowledged only once the whole read set has it. A shard that has left the read set keeps old settings,
// so at least one that answers must be sure to be in it: one that has blocks, or that its own route includes.
func homeBy(layout shard.Layout, replies []*shard.AskMetadata) *leaf.Home {
	var latest shard.Metadata
	span := uint32(0)
	for offset, reply := range replies {
		if reply == nil {
			continue
		}
		if reply.Blocks > 0 || uint32(offset) < layout.Span(reply.Metadata.Route.To) {
			span = uint32(offset) + 1
		}
		if reply.Metadata.Settings.Version > latest.Settings.Version {
			latest = reply.Metadata
		}
	}
	// Only the home knows whether a drop or a replacement that has begun has already taken the events.
	if span == 0 || latest.Settings.Dropping || latest.Settings.BarsBatches {
		return nil
	}
	return &leaf.Home{Exists: true, Span: span, Retention: latest.Settings.Retention, Definitions: latest.Settings.Definitions}
}

// readSurveyed does the execution on the shards that a survey has found, and names the silent ones as failed.
// got has the replies for the first asked shards of the read set.
func (e *execution) readSurveyed(ctx context.Context, s *survey, got nodeReplies, asked uint32) (*leaf.Reply, error) {
	without := *e // A try that lost to a hedge may still be reading e.
	without.givenUp = s.silent
	if s.home.Span < asked {
		got, asked = nodeReplies{}, 0 // The replies cannot be taken apart.
	}
	shards := e.node.layout.ReadSet(e.req.Dataset, s.home.Span)
	reply, err := without.readRest(ctx, got, shards, asked)
	if err != nil {
		return nil, err
	}
	reply.Home = s.home
	for _, silent := range s.silent {
		if e.node.layout.Offset(e.req.Dataset, silent) >= s.home.Span {
			reply.Failed = append(reply.Failed, silent)
		}
	}
	return reply, nil
}
