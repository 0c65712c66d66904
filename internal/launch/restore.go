package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/backup"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/node"
)

// RestoreConfig describes the cluster that a backup is restored to.
type RestoreConfig struct {
	From     *backup.Destination
	Manifest *backup.Manifest
	Dir      string
	// Replicas, Counts and BlobStore replace the backup's where they are set. Asking for
	// blob nodes replaces a BlobStore.
	Replicas   int
	Counts     map[cluster.Role]int
	BlobStore  string
	MuteAlerts bool
	// Copied is told of each block's bytes.
	Copied func(bytes int64)
}

func (cfg RestoreConfig) shape() cluster.Shape {
	m := cfg.Manifest
	shape := cluster.Shape{
		Shards: m.Shards, Replicas: cmp.Or(cfg.Replicas, m.Replicas), KeyWindow: time.Duration(m.KeyWindow),
		BlobStore: cfg.BlobStore, Counts: map[cluster.Role]int{},
	}
	if cfg.Counts[cluster.Blob] == 0 {
		shape.BlobStore = cmp.Or(cfg.BlobStore, m.BlobStore)
	}
	if m.TLS {
		shape.Network.TLSDir = cluster.DefaultTLSDir
	}
	for _, role := range cluster.Roles {
		least := 1
		if role.Stores() {
			least = shape.Replicas
		}
		shape.Counts[role] = cmp.Or(cfg.Counts[role], max(m.Nodes[role], least))
	}
	return shape
}

// Restore founds a cluster for Up in an empty folder, with a backup's contents. After a
// failure the folder is as it was.
func Restore(ctx context.Context, cfg RestoreConfig, log *slog.Logger) (restored node.Restored, err error) {
	dir, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return restored, err
	}
	_, statErr := os.Stat(dir)
	lock, err := lockDir(ctx, dir)
	if err != nil {
		return restored, err
	}
	defer lock.Close()
	if entries, err := contentsOf(dir); err != nil || len(entries) > 0 {
		return restored, cmp.Or(err, fmt.Errorf("%s is not empty, and a restore never replaces anything", dir))
	}

	// The new cluster has an id and a secret of its own, so that its nodes and the old one's refuse each other.
	file := cluster.New(cfg.shape(), dir)
	file.MuteAlerts = cfg.MuteAlerts
	cfg.Manifest.AdmitAdmin(file)
	topology, unfinished := filepath.Join(dir, TopologyName), filepath.Join(dir, node.UnfinishedName)
	defer func() {
		if err == nil {
			return
		}
		os.Remove(topology)
		os.Remove(filepath.Join(dir, folderName))
		for _, n := range file.Nodes {
			err = errors.Join(err, os.RemoveAll(n.Dir))
		}
		os.Remove(unfinished)
		if statErr != nil {
			os.Remove(dir)
		}
	}()
	reserved := portReservations{}
	defer reserved.release()
	if err := reserved.assign(file); err != nil {
		return restored, err
	}
	if err := file.Validate(); err != nil {
		return restored, err
	}
	if err := markUnfinished(dir); err != nil {
		return restored, err
	}
	revoked, err := cfg.From.RevokedSince(ctx, cfg.Manifest)
	if err != nil {
		return restored, err
	}
	restored, err = node.FormatFrom(ctx, file, file.Nodes, cfg.From, cfg.Manifest, revoked, cfg.Copied, log)
	if err != nil {
		return restored, err
	}
	if err := noteFolder(dir, file); err != nil {
		return restored, err
	}
	if err := file.Save(topology); err != nil {
		return restored, err
	}
	return restored, markFinished(dir)
}

// contentsOf leaves out what a new file system has.
func contentsOf(dir string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	return slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() == "lost+found" }), err
}

func markUnfinished(dir string) error {
	if _, err := disk.OpenDir(dir); err != nil { // which makes it
		return err
	}
	return cluster.WriteJSON(filepath.Join(dir, node.UnfinishedName), "A restore into this folder did not finish. Empty the folder, and restore again.")
}

func markFinished(dir string) error {
	d, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Remove(node.UnfinishedName), d.Sync())
}

// eachDir tries every node's folder.
func eachDir(nodes []cluster.Node, do func(dir string) error) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, do(n.Dir))
	}
	return err
}

// PlanRestore makes a new cluster's file one for the backup: RestoreHost then takes the place of Init.
// The file names the backup, since hosts that restored different ones would have logs that disagree.
func PlanRestore(file *cluster.File, m *backup.Manifest) {
	file.Shards, file.KeyWindow = m.Shards, m.KeyWindow
	m.AdmitAdmin(file)
	file.Restores = &cluster.Backup{Number: m.Number, Run: m.Run, Build: version.Current().Version, Planned: time.Now().UTC()}
}

// RestoreHost fills the empty folders of a host's founders from the backup that the cluster file
// names. After a failure they are empty again, and if it is cut off no node starts on them. progress is given the backup's size, and returns
// what is told of each block's bytes.
func RestoreHost(ctx context.Context, clusterPath, host string, from *backup.Destination, progress func(total int64) func(int64), log *slog.Logger) (_ *backup.Manifest, restored node.Restored, _ error) {
	file, nodes, err := nodesOn(clusterPath, host)
	if err != nil {
		return nil, restored, err
	}
	if file.Restores == nil {
		return nil, restored, fmt.Errorf("%s was not planned for a restore: make a new one with 'shardlog plan --from'", clusterPath)
	}
	if planner, own := file.Restores.Build, version.Current().Version; planner != own {
		return nil, restored, fmt.Errorf("%s was planned by %s, and this is %s: hosts that different builds restore have logs that disagree, "+
			"so run 'shardlog plan --from' and every host's restore with one build", clusterPath, cmp.Or(planner, "an earlier build"), own)
	}
	manifest, err := from.Manifest(ctx, file.Restores.Number)
	if err != nil {
		return nil, restored, err
	}
	if manifest.Run != file.Restores.Run {
		return nil, restored, fmt.Errorf("backup %d there is not the one that %s was planned for", manifest.Number, clusterPath)
	}
	err = checkNotFounded(ctx, clusterPath, file, nodes)
	if err != nil {
		return nil, restored, err
	}
	nodes = slices.DeleteFunc(nodes, func(n cluster.Node) bool { return !n.Role.Stores() || n.Joins })
	if err := eachDir(nodes, node.CheckRestoreFinished); err != nil {
		return nil, restored, err
	}
	for _, n := range nodes {
		entries, _ := contentsOf(n.Dir) // it need not exist yet
		if len(entries) > 0 {
			return nil, restored, fmt.Errorf("%s is not empty, and a restore never replaces anything", n.Dir)
		}
	}
	if len(nodes) == 0 {
		return manifest, restored, nil
	}
	if err := checkNeverFormatted(clusterPath, file, host); err != nil {
		return nil, restored, err
	}
	err = eachDir(nodes, markUnfinished)
	if err == nil {
		restored, err = node.FormatFrom(ctx, file, nodes, from, manifest, file.Restores.Revoked, progress(manifest.Bytes), log)
	}
	if err == nil {
		err = eachDir(nodes, markFinished)
	}
	if err == nil {
		noteFormatted(clusterPath, file, host)
		return manifest, restored, nil
	}
	for _, n := range nodes {
		entries, _ := contentsOf(n.Dir)
		for _, entry := range entries { // The folder itself may be a mount point.
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, entry.Name())))
		}
	}
	return nil, restored, err
}
