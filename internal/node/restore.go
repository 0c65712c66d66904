package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/backup"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob/blobserver"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logserver"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const concurrentRestores = 16

// UnfinishedName is in a folder while a restore fills it.
const UnfinishedName = "RESTORE-UNFINISHED"

// CheckRestoreFinished fails for a folder that may have only a part of a backup, and would pass for whole.
func CheckRestoreFinished(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, UnfinishedName)); err == nil {
		return fmt.Errorf("a restore into %s did not finish: empty it, and restore again", dir)
	}
	return nil
}

// Restored is what the operator must know of a restore.
type Restored struct {
	Epoch shard.Epoch
	// Tokens work again, even if they have been revoked since the backup.
	Tokens []control.Token
	// Ended names the tokens and groups that a rewind has ended.
	Ended []string
}

// FormatFrom is Format for those of a new cluster's founders that are on this machine, and fills their
// folders from a backup, less the revoked tokens. They may not run meanwhile. copied is told of each block's bytes.
//
// If the file was planned for the restore, what this writes depends only on that and the backup, so each host can do its own part.
func FormatFrom(ctx context.Context, file *cluster.File, nodes []cluster.Node, from *backup.Destination, m *backup.Manifest, revoked []string, copied func(int64), logger *slog.Logger) (Restored, error) {
	machines := make([]*shard.Machine, m.Shards)
	for s := range machines {
		var err error
		machines[s], err = from.Machine(ctx, m, logtypes.Shard(s))
		if err != nil {
			return Restored{}, err
		}
	}
	snapshot, err := from.ControlState(ctx, m)
	if err != nil {
		return Restored{}, err
	}
	tenants, err := control.ForNewCluster(snapshot)
	if err != nil {
		return Restored{}, err
	}
	tenants.EndRestored(revoked)
	if err := restoreBlocks(ctx, file, nodes, from, machines, copied, logger); err != nil {
		return Restored{}, err
	}

	var ended []string
	if !m.RewindTo.IsZero() {
		old := control.NewMachine()
		if err := old.Restore(snapshot); err != nil {
			return Restored{}, err
		}
		ended = rewind(logtypes.TimeOf(m.RewindTo), old, tenants, machines)
	}
	if m.ClusterVersion >= version.V5 { // It may have been finalized after the control log's snapshot, and before a shard's.
		tenants.ClusterVersion = max(tenants.ClusterVersion, m.ClusterVersion)
	}
	// The new cluster's id is random, and every host has it.
	epoch := shard.EpochFrom(file.ID)
	active := max(file.ClusterVersion, tenants.ClusterVersion)
	restoration := shard.Restoration{Epoch: epoch, KeyWindow: time.Duration(file.KeyWindow), KeepsLineage: active >= version.V4, FlagsBlocks: active >= version.V5}
	if file.Restores == nil { // this process fills every folder, so no other host must reach the same time
		restoration.Time = logtypes.TimeOf(time.Now())
	} else {
		restoration.Time = logtypes.TimeOf(file.Restores.Planned)
	}
	start := rollback.Restore(machines, restoration)
	initial := func(s logtypes.Shard) log.Initial {
		if s == logtypes.Control {
			return log.Initial{Position: m.Control, Machine: tenants}
		}
		_, at := machines[s].Position()
		return log.Initial{Position: start, Time: at, Machine: machines[s]}
	}
	for _, n := range nodes {
		if n.Role != cluster.Log {
			continue
		}
		dir, err := disk.OpenDir(n.Dir)
		if err == nil {
			err = logserver.FormatWith(dir, logCluster(file), n.Name, initial)
		}
		if err != nil {
			return Restored{}, fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return Restored{epoch, tenants.AllTokens(), ended}, ctx.Err()
}

// rewind takes a backup's states back to now. old is the control state as the backup has it.
func rewind(now logtypes.Time, old, tenants *control.Machine, machines []*shard.Machine) (ended []string) {
	for _, machine := range machines {
		machine.Rewind(now, old.Witnessed, machines)
		machine.RewindPurges(now, tenants.IsLostDrop)
	}
	return tenants.Rewind(now)
}

// restoreBlocks copies the blocks that the nodes are to have. To S3 it copies them all, so that
// they are there as soon as any log can name them.
func restoreBlocks(ctx context.Context, file *cluster.File, nodes []cluster.Node, from *backup.Destination, machines []*shard.Machine, copied func(int64), logger *slog.Logger) (err error) {
	var put func(ctx context.Context, name string, data []byte) error
	wanted := func(string) bool { return true }
	if file.BlobStore != "" {
		bucket, err := (&node{file: file}).openBlobs()
		if err != nil {
			return err
		}
		put = func(ctx context.Context, name string, data []byte) error {
			return backup.Retry(ctx, func(ctx context.Context) error { return bucket.Put(ctx, name, data) })
		}
	} else {
		dirs := map[string]disk.Dir{}
		for _, n := range nodes {
			if n.Role == cluster.Blob {
				dirs[n.Name], err = disk.OpenDir(n.Dir)
				if err != nil {
					return err
				}
			}
		}
		loader, loadErr := blobserver.NewLoader(file.ID, blobMembers.founders(file), file.Replicas, dirs, logger)
		if loadErr != nil {
			return loadErr
		}
		defer func() { err = errors.Join(err, loader.Close()) }()
		put, wanted = loader.Put, loader.Holds
	}
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(concurrentRestores)
	for s, machine := range machines {
		for _, u := range machine.LiveBlocks() {
			copies.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				defer copied(int64(u.Bytes))
				if !wanted(u.Blob.Name(logtypes.Shard(s))) {
					return nil
				}
				data, err := from.Block(ctx, logtypes.Shard(s), u)
				if err != nil {
					return err
				}
				return put(ctx, u.Blob.Name(logtypes.Shard(s)), data)
			})
		}
	}
	return copies.Wait()
}
