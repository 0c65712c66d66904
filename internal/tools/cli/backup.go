package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/backup"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/launch"
	"github.com/lanternwatch/shardlog/internal/node"
)

// Backup is `shardlog backup`.
type Backup struct {
	Cluster string `required:"" env:"SHARDLOG_CLUSTER" placeholder:"DIR|FILE" help:"The folder of 'up', or a cluster file."`
	To      string `required:"" placeholder:"FOLDER|s3://BUCKET/PREFIX" help:"Where this cluster's backups are kept. For S3, add ?endpoint=URL&region=NAME if need be."`
	Keep    int    `default:"1" help:"How many backups to keep, this one included. What only older ones needed is removed."`
	Verify  bool   `help:"Also read the blocks that earlier runs copied, copy any again that is damaged, and fail if an older backup stays damaged."`
	Rewind  bool   `help:"For a cluster whose stamps have followed clocks that were ahead: a restore of this backup takes them back to this machine's time."`
}

// Help is the longer text of --help.
func (*Backup) Help() string {
	return `It runs while the cluster serves, on a machine that can reach the log and blob nodes, and copies only the blocks that are new. The backup holds every tenant's events, unencrypted. docs/operations/backup.md has more.

    shardlog backup --cluster data --to /mnt/backups --keep 7`
}

// quietLogger is for commands that run parts of a node, whose chatter is not for the user.
func quietLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
}

// Run fails unless the backup is finished and the old ones are removed.
func (c *Backup) Run(ctx context.Context) error {
	if c.Keep < 1 {
		return errors.New("--keep must be at least 1")
	}
	to, err := backup.Open(c.To)
	if err != nil {
		return err
	}
	options := backup.Options{Keep: c.Keep, Verify: c.Verify, Rewind: c.Rewind, Progress: func(total int64) func(int64) {
		bar := newByteBar(max(total, 1), "backing up")
		return func(bytes int64) { _ = bar.Add64(bytes) }
	}}
	result, err := node.Backup(ctx, Connection{Cluster: c.Cluster}.filePath(), to, options, quietLogger())
	if result == nil {
		return fmt.Errorf("no backup was made, and the earlier ones are as they were: %w", err)
	}
	fmt.Printf("Backup %d holds everything that was acknowledged before %s: %s blocks, %s. Copied %s blocks, %s. Removed %s objects that no backup needs.\n",
		result.Number, result.Began.Format(time.RFC3339), humanize.Comma(result.Blocks), humanize.IBytes(uint64(result.Bytes)),
		humanize.Comma(result.CopiedBlocks), humanize.IBytes(uint64(result.CopiedBytes)), humanize.Comma(int64(result.Removed)))
	if err != nil {
		return fmt.Errorf("the backup is finished, but %w", err)
	}
	return nil
}

// Restore is `shardlog restore`.
type Restore struct {
	From       string `required:"" placeholder:"FOLDER|s3://BUCKET/PREFIX" help:"Where the backups are kept."`
	Dir        string `help:"An empty folder, for 'shardlog up'."`
	Backup     int    `placeholder:"NUMBER" help:"Which backup. The latest by default."`
	MuteAlerts bool   `help:"Have the restored cluster notify nobody, as a drill should. 'up --no-mute-alerts' ends that."`

	Cluster string `group:"Onto several hosts, in place of --dir" placeholder:"FILE" help:"A cluster file from 'shardlog plan --from'."`
	Host    string `group:"Onto several hosts, in place of --dir" help:"This host's name in it."`

	Replicas  int    `group:"The new cluster's shape, if not the backup's" help:"Copies of each log and blob."`
	Log       int    `group:"The new cluster's shape, if not the backup's" help:"Log nodes."`
	Blob      int    `group:"The new cluster's shape, if not the backup's" help:"Blob nodes."`
	Ingest    int    `group:"The new cluster's shape, if not the backup's" help:"Ingest nodes."`
	Query     int    `group:"The new cluster's shape, if not the backup's" help:"Query nodes."`
	Compactor int    `group:"The new cluster's shape, if not the backup's" help:"Compactors."`
	Retention int    `group:"The new cluster's shape, if not the backup's" help:"Retention workers."`
	BlobStore string `group:"The new cluster's shape, if not the backup's" placeholder:"s3://BUCKET/PREFIX" help:"Keep blobs in S3 instead of on blob nodes."`
}

// Help is the longer text of --help.
func (*Restore) Help() string {
	return `It checks every byte, and leaves no cluster behind if it fails. Whatever was deleted or revoked after the backup is back.

    shardlog restore --from /mnt/backups --dir restored --mute-alerts
    shardlog up --dir restored

For several hosts, run 'shardlog plan --from …' once. Then run this on each, in place of init:

    shardlog restore --from /mnt/backups --cluster cluster.json --host a`
}

// Validate is called by the parser of flags.
func (c *Restore) Validate() error {
	forHosts := Restore{From: c.From, Cluster: c.Cluster, Host: c.Host}
	switch {
	case c.Dir != "" && c.Cluster == "" && c.Host == "":
		return nil
	case c.Dir != "" || c.Cluster == "" || c.Host == "":
		return errors.New("give --dir, or else --cluster and --host")
	case *c != forHosts:
		return errors.New("with --cluster, the file says which backup, what shape and whether alerts are muted: give those flags to 'shardlog plan'")
	}
	return nil
}

func reportRestored(manifest *backup.Manifest, restored node.Restored) {
	fmt.Printf("Restored backup %d, which began at %s.\n\n", manifest.Number, manifest.Began.Format(time.RFC3339))
	fmt.Println("This starts a new history. Later events are gone, and later deletes are undone, as are later revocations of tokens: repeat those.")
	if restored.Epoch == 0 {
		return // this host stores nothing
	}
	rows := [][]string{{"tenant", "token", "scopes", "created", "name"}}
	for _, t := range restored.Tokens {
		rows = append(rows, []string{t.Tenant, t.ID, strings.Trim(fmt.Sprint(t.Scopes), "[]"), t.Created.Std().Format(time.RFC3339), cmp.Or(t.Name, t.Person)})
	}
	fmt.Print("The backup's admin token works again, and so do these unless they have expired. 'shardlog token revoke TENANT TOKEN' ends one.\n\n")
	writeTable(os.Stdout, rows, nil)
	if len(restored.Ended) > 0 {
		fmt.Printf("\nThe rewind has ended these, since wrong clocks may have set their ends. Issue them again if they are needed:\n  %s\n",
			strings.Join(restored.Ended, "\n  "))
	}
	fmt.Println("\nNothing expires until you put a dataset's retention again, or run 'shardlog recover --confirm-retention'.")
	writeAftermath(os.Stdout, client.RecoveryPlan{Epoch: restored.Epoch.String()})
}

func (c *Restore) restoreHost(ctx context.Context, from *backup.Destination) error {
	progress := func(total int64) func(int64) {
		bar := newByteBar(max(total, 1), "restoring")
		return func(bytes int64) { _ = bar.Add64(bytes) }
	}
	manifest, restored, err := launch.RestoreHost(ctx, c.Cluster, c.Host, from, progress, quietLogger())
	if err != nil {
		return err
	}
	reportRestored(manifest, restored)
	fmt.Println("Unless the cluster file has mute_alerts, alert rules will notify their targets as soon as the cluster starts.")
	fmt.Printf("Once every host has been restored, run on each:\n\n  %s host --cluster %s --host %s\n", os.Args[0], c.Cluster, c.Host)
	return nil
}

// Run says what a restore undoes.
func (c *Restore) Run(ctx context.Context) error {
	from, err := backup.Open(c.From)
	if err != nil {
		return err
	}
	if c.Cluster != "" {
		return c.restoreHost(ctx, from)
	}
	manifest, err := from.Manifest(ctx, c.Backup)
	if err != nil {
		return err
	}
	bar := newByteBar(max(manifest.Bytes, 1), "restoring")
	restored, err := launch.Restore(ctx, launch.RestoreConfig{
		From: from, Manifest: manifest, Dir: c.Dir, Replicas: c.Replicas, BlobStore: c.BlobStore, MuteAlerts: c.MuteAlerts,
		Counts: map[cluster.Role]int{
			cluster.Log: c.Log, cluster.Blob: c.Blob, cluster.Ingest: c.Ingest,
			cluster.Query: c.Query, cluster.Compactor: c.Compactor, cluster.Retention: c.Retention,
		},
		Copied: func(bytes int64) { _ = bar.Add64(bytes) },
	}, quietLogger())
	_ = bar.Finish()
	if err != nil {
		return err
	}
	reportRestored(manifest, restored)
	if c.MuteAlerts {
		fmt.Println("Alerts are muted: rules are evaluated, and nobody is notified.")
	} else {
		fmt.Println("Alert rules will notify their targets as soon as the cluster starts. For a drill, start it with --mute-alerts.")
	}
	fmt.Printf("\n  %s up --dir %s\n", os.Args[0], c.Dir)
	return nil
}
