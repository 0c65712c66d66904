package launch

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lanternwatch/shardlog/internal/backup"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/node"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// emptyBackup is that of a cluster of one shard, which has had no record.
func emptyBackup(t *testing.T) (*backup.Destination, *backup.Manifest) {
	m := &backup.Manifest{Version: 1, Number: 1, Run: "A", AdminToken: cluster.NewSecret(), Shards: 1, Replicas: 1, KeyWindow: cluster.Duration(time.Hour)}
	text, err := json.Marshal(m)
	place, objects := t.TempDir(), fstest.MapFS{}
	for name, data := range map[string][]byte{
		"manifests/0000000001": text,
		"states/A-00000":       shard.NewMachine(shard.Layout{Shards: 1}, 0).Snapshot(nil),
		"states/A-control":     control.NewMachine().Snapshot(nil),
	} {
		sum := sha256.Sum256(append([]byte(name+"\x00"), data...))
		objects[name] = &fstest.MapFile{Data: append(data, sum[:]...)}
	}
	from, openErr := backup.Open(place)
	if err := errors.Join(err, openErr, os.CopyFS(place, objects)); err != nil {
		t.Fatal(err)
	}
	return from, m
}

func TestACopyOfARestoredFolderThatNeverRanIsACopy(t *testing.T) {
	from, m := emptyBackup(t)
	dir := filepath.Join(t.TempDir(), "data")
	cfg := RestoreConfig{From: from, Manifest: m, Dir: dir, BlobStore: "s3://bucket/prefix?anonymous=true&region=r&endpoint=" + fakeS3(t)}
	_, err := Restore(t.Context(), cfg, slog.New(slog.DiscardHandler))
	if err := errors.Join(err, os.Rename(dir, dir+"-original"), os.CopyFS(dir, os.DirFS(dir+"-original"))); err != nil {
		t.Fatal(err)
	}
	if _, err := openFolder(t, dir); err == nil || !strings.Contains(err.Error(), "--original-is-gone") {
		t.Errorf("the copy got %v", err)
	}
	if _, err := openFolder(t, dir+"-original"); err != nil {
		t.Errorf("the original got %v", err)
	}
}

func fakeS3(t *testing.T) (url string) {
	backend := s3mem.New()
	if err := backend.CreateBucket("bucket"); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(server.Close)
	return server.URL
}

func TestAHostWhoseRestoreWasCutOffDoesNotPassForRestored(t *testing.T) {
	const host = "127.0.0.1"
	from, m := emptyBackup(t)
	data, path, log := t.TempDir(), filepath.Join(t.TempDir(), "cluster.json"), slog.New(slog.DiscardHandler)
	file := cluster.New(RestoreConfig{Manifest: m}.shape(), data)
	file.Spread([]string{host}, nil, 1)
	PlanRestore(file, m)
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	restore := func(meanwhile func()) error {
		_, _, err := RestoreHost(t.Context(), path, host, from, func(int64) func(int64) { meanwhile(); return nil }, log)
		return err
	}
	var cutOff sync.WaitGroup
	cutOff.Go(func() { t.Error("the restore ended with", restore(runtime.Goexit)) })
	cutOff.Wait()

	if err := restore(func() {}); err == nil || !strings.Contains(err.Error(), "did not finish") {
		t.Fatalf("a second restore got %v", err)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if err := Host(stopped, HostConfig{ClusterPath: path, Host: host}, log); err == nil || !strings.Contains(err.Error(), "did not finish") {
		t.Errorf("the host got %v", err)
	}
	if err := errors.Join(os.RemoveAll(data), restore(func() {}), eachDir(file.Nodes, node.CheckRestoreFinished)); err != nil {
		t.Errorf("a restore onto the emptied folders got %v", err)
	}
}

func TestAHostCanBeRestoredUntilALogHasBegun(t *testing.T) {
	for epoch := range uint64(2) {
		restored := recovery.Replica{Last: recovery.EntryID{Epoch: epoch, Position: 100}}
		if err := checkNoLogHasBegun([]recovery.Survey{{Node: "log-1", Replicas: []recovery.Replica{restored}}}); (err != nil) != (epoch > 0) {
			t.Errorf("beside a restored log in epoch %d, the restore got %v", epoch, err)
		}
	}
}

func TestOnlyTheBuildThatPlannedARestoreCarriesItOut(t *testing.T) {
	const host = "127.0.0.1"
	from, m := emptyBackup(t)
	for _, planner := range []string{"", "v0.0.1"} {
		path, file := filepath.Join(t.TempDir(), "cluster.json"), cluster.New(RestoreConfig{Manifest: m}.shape(), t.TempDir())
		file.Spread([]string{host}, nil, 1)
		PlanRestore(file, m)
		file.Restores.Build = planner
		if err := file.Save(path); err != nil {
			t.Fatal(err)
		}
		_, _, err := RestoreHost(t.Context(), path, host, from, func(int64) func(int64) { return nil }, slog.New(slog.DiscardHandler))
		if err == nil || !strings.Contains(err.Error(), "with one build") {
			t.Errorf("with a plan of %q, got %v", planner, err)
		}
	}
}

// KEE5.
func TestARestoreTakesANewFileSystem(t *testing.T) {
	const host = "127.0.0.1"
	from, m := emptyBackup(t)
	dir, path, log := t.TempDir(), filepath.Join(t.TempDir(), "cluster.json"), slog.New(slog.DiscardHandler)
	file := cluster.New(RestoreConfig{Manifest: m}.shape(), t.TempDir())
	file.Spread([]string{host}, nil, 1)
	PlanRestore(file, m)
	mkfs := func(dir string) error { return os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700) }
	if err := errors.Join(file.Save(path), mkfs(dir), eachDir(file.Nodes, mkfs)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := RestoreHost(t.Context(), path, host, from, func(int64) func(int64) { return nil }, log); err != nil {
		t.Error("a host:", err)
	}
	if _, err := Restore(t.Context(), RestoreConfig{From: from, Manifest: m, Dir: dir}, log); err != nil {
		t.Error("a folder:", err)
	}
}
