package query

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A replacement reaches a dataset's shards one after another, so snapshots that are taken meanwhile may
// have the new events beside old ones, or neither. Such a reading is discarded, and the statement runs again.

func checkGenerations(read []leaf.Reading) error {
	common := shard.AnyGeneration
	for _, r := range read {
		if !common.Narrow(r.Generations) {
			return shard.ErrBeingReplaced
		}
	}
	return nil
}

// betweenReplacements calls read until it has seen one generation. That takes
// milliseconds, unless the writer has died and left the rest to a retention worker.
func betweenReplacements(ctx context.Context, read func() error) error {
	const firstPause, longestPause = 2 * time.Millisecond, 250 * time.Millisecond
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := read()
		if !errors.Is(err, shard.ErrBeingReplaced) || !beat.Sleep(ctx, pause) {
			return err
		}
	}
}
