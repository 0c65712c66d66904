package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// blocksOf returns a finished backup's blocks, by shard.
func (d *Destination) blocksOf(ctx context.Context, number int) (*Manifest, [][]shard.Upload, error) {
	m, err := d.Manifest(ctx, number)
	if err != nil {
		return nil, nil, err
	}
	blocks := make([][]shard.Upload, m.Shards)
	for s := range blocks {
		machine, err := d.Machine(ctx, m, logtypes.Shard(s))
		if err != nil {
			return nil, nil, err
		}
		blocks[s] = machine.LiveBlocks()
	}
	return m, blocks, nil
}

// closingPrefix begins the mark that a run leaves while it puts its manifest.
const closingPrefix = "closing/"

// removeLeftovers removes the blocks that only failed runs needed. They may take the room that this one needs.
// A run that got as far as its manifest has not surely failed until another takes its number: its put may take effect late.
func (r *run) removeLeftovers(ctx context.Context) (removed int, _ error) {
	closing, err := r.to.list(ctx, closingPrefix)
	if err != nil || len(closing) > 0 {
		return 0, err
	}
	numbers, _, err := r.to.finished(ctx)
	if err != nil {
		return 0, err
	}
	needed := map[string]bool{}
	markNeeded(needed, r.manifest, r.blocks)
	for _, number := range numbers {
		m, blocks, err := r.to.blocksOf(ctx, number)
		if err != nil {
			return 0, nil // Nothing tells what that backup needs, and this run may be about to replace it.
		}
		markNeeded(needed, m, blocks)
	}
	return r.removeAllBut(ctx, needed, blockPrefix)
}

// freeIfFull gives up a failed run's own blocks too if they fill a folder's disk. The next run needs room before it knows which to keep.
func (r *run) freeIfFull(ctx context.Context, failure error) {
	if errors.Is(failure, syscall.ENOSPC) || errors.Is(failure, syscall.EDQUOT) {
		_ = r.to.remove(ctx, []string{closingPrefix + r.lease.run}) // a folder takes no put late
		clear(r.blocks)
		_, _ = r.removeLeftovers(ctx)
	}
}

// verifyEarlier reads the blocks that only earlier backups need. The cluster has given those up, so they can't be copied again.
func (r *run) verifyEarlier(ctx context.Context) error {
	numbers, _, err := r.to.finished(ctx)
	if err != nil {
		return err
	}
	sound := map[string]bool{}
	markNeeded(sound, r.manifest, r.blocks)
	var failures []error
	for _, number := range slices.DeleteFunc(numbers, func(number int) bool { return number == r.manifest.Number }) {
		m, blocks, err := r.to.blocksOf(ctx, number)
		var reads errgroup.Group
		reads.SetLimit(concurrentCopies)
		for s := range logtypes.Shard(len(blocks)) {
			for _, u := range blocks[s] {
				if !sound[blockName(s, u.Blob)] {
					reads.Go(func() error {
						_, err := r.to.Block(ctx, s, u)
						return err
					})
				}
			}
		}
		if err := cmp.Or(err, reads.Wait()); err != nil {
			failures = append(failures, fmt.Errorf("backup %d can't be restored: %w", number, err))
		} else {
			markNeeded(sound, m, blocks)
		}
	}
	return errors.Join(failures...)
}
