//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/drive"
	"github.com/lanternwatch/shardlog/test/check/history"
)

const (
	// mostRestored bounds the time that restoring takes. They are picked evenly from the run's backups.
	mostRestored = 10
	// killedEvery is how often a backup is killed halfway, which must harm none of the others.
	killedEvery = 4
)

// backups plays an operator who takes one backup after another, whatever fault is in force.
type backups struct {
	binary, clusterFile, dir string
	record                   *history.Recorder

	finished []numberedBackup
	failed   int
	// repeats counts the deletes that were repeated in restored clusters, and took events there.
	repeats int
}

type numberedBackup struct {
	drive.Backup
	number int
}

func (b *backups) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, b.binary, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// start takes backups, with a pause before each, until stop is called.
func (b *backups) start(pause time.Duration) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for try := 1; ; try++ {
			select {
			case <-stopping:
				return
			case <-time.After(pause):
			}
			limit := drive.Timeout
			if try%killedEvery == 0 {
				limit = time.Duration(100+try*37%400) * time.Millisecond
			}
			err := b.take(limit)
			if err != nil {
				b.failed++
			}
			if err != nil && limit == drive.Timeout {
				fmt.Printf("%v a backup failed: %.300v\n", b.record.Now(), err)
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

func (b *backups) take(limit time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	taken := numberedBackup{Backup: drive.Backup{Sent: b.record.Now(), Positions: map[oracle.Shard]oracle.Position{}}}
	out, err := b.command(ctx, "backup", "--cluster", b.clusterFile, "--to", filepath.Join(b.dir, "store"), "--keep=1000").CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(out))
	}
	taken.Returned = b.record.Now()
	// The manifest is as internal/backup/format_doc.go describes it. Its checksum follows the JSON.
	paths, _ := filepath.Glob(filepath.Join(b.dir, "store", "manifests", "[0-9]*[0-9]")) // the pattern is valid
	if len(paths) == 0 {
		return errors.New("it left no manifest")
	}
	latest := paths[len(paths)-1]
	text, readErr := os.ReadFile(latest)
	taken.number, err = strconv.Atoi(filepath.Base(latest))
	var manifest struct{ Positions []oracle.Position }
	err = errors.Join(readErr, err, json.NewDecoder(bytes.NewReader(text)).Decode(&manifest))
	if err != nil {
		return err
	}
	for shard, position := range manifest.Positions {
		taken.Positions[oracle.Shard(shard)] = position
	}
	b.finished = append(b.finished, taken)
	return nil
}

// audit restores some of the backups, and has each restored cluster's answers recorded.
func (b *backups) audit(d *drive.Driver) {
	count := min(len(b.finished), mostRestored)
	if count == 0 {
		return // The judge knows whether any were asked for.
	}
	for i := range count {
		taken := b.finished[i*len(b.finished)/count]
		err := b.restore(d, taken)
		if err != nil {
			b.record.Lapse(history.Restorable, "backup %d, of %v: %v", taken.number, taken.Sent, err)
		}
	}
	fmt.Printf("%d backups finished and %d failed or were killed; %d were restored, and %d repeats of lost deletes took events\n",
		len(b.finished), b.failed, count, b.repeats)
}

func (b *backups) restore(d *drive.Driver, taken numberedBackup) error {
	dir := filepath.Join(b.dir, "restored")
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	out, err := b.command(ctx, "restore", "--from", filepath.Join(b.dir, "store"), "--dir", dir, "--backup", fmt.Sprint(taken.number), "--mute-alerts",
		"--replicas=1", "--log=1", "--blob=1", "--ingest=1", "--query=1", "--compactor=1", "--retention=1").CombinedOutput()
	if err != nil {
		return fmt.Errorf("restore: %w: %s", err, out)
	}
	up := b.command(ctx, "up", "--dir", dir, "--listen", "127.0.0.1:0")
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	err = up.Start()
	if err != nil {
		return err
	}
	defer func() {
		cancel()
		_ = up.Wait() // it was told to stop
	}()
	for deadline := time.Now().Add(drive.Timeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		text, _ := os.ReadFile(filepath.Join(dir, "cluster.json")) // it appears once the cluster serves
		var cluster struct{ URL string }
		if json.Unmarshal(text, &cluster) == nil {
			node := drive.Node{Name: fmt.Sprint("backup-", taken.number), URL: cluster.URL}
			d.AuditRestored(node, taken.Backup)
			b.repeats += d.RepeatDeletes(node, taken.Backup)
			return nil
		}
	}
	return errors.New("the restored cluster did not start")
}
