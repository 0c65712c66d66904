package launch

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestACopyOfAFolderCannotReachTheOriginalsBlobs(t *testing.T) {
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(dir, blobStore string, originalIsGone bool) (*cluster.File, error) {
		reserved := portReservations{}
		defer reserved.release()
		counts := map[cluster.Role]int{cluster.Log: 1, cluster.Blob: 1}
		shape := cluster.Shape{Shards: 1, Replicas: 1, KeyWindow: time.Hour, Counts: counts, BlobStore: blobStore}
		return openTopology(t.Context(), dir, UpConfig{Shape: shape, OriginalIsGone: originalIsGone}, reserved, slog.New(slog.DiscardHandler))
	}
	copyTo := func(from, to string) string {
		ok(os.CopyFS(to, os.DirFS(from)))
		return to
	}
	copiers := map[string]func(dir string) string{
		"beside it": func(dir string) string { return copyTo(dir, dir+"-copy") },
		"by an earlier build": func(dir string) string {
			ok(os.Remove(filepath.Join(dir, folderName)))
			return copyTo(dir, dir+"-copy")
		},
		"at the same path, as in a container": func(dir string) string {
			ok(os.Rename(dir, dir+"-original"))
			return copyTo(dir+"-original", dir)
		},
	}
	for how, copyFolder := range copiers {
		for _, shares := range []string{"a blob store", "a joined node", "nothing"} {
			dir, blobStore := filepath.Join(t.TempDir(), "data"), ""
			ok(os.Mkdir(dir, 0o700))
			if shares == "a blob store" {
				blobStore = "s3://bucket/prefix"
			}
			original, err := open(dir, blobStore, false)
			ok(err)
			if shares == "a joined node" {
				joined := cluster.Member{Name: "blob-2", Role: cluster.Blob, Host: "blob-2", HTTP: "127.0.0.1:0", RPC: "127.0.0.1:0"}
				original.Nodes = append(original.Nodes, cluster.Node{Member: joined, Dir: "blob-2", Joins: true})
				ok(original.Save(filepath.Join(dir, TopologyName)))
			}
			ok(os.Rename(dir, dir+"-renamed"))
			dir += "-renamed"
			if renamed, err := open(dir, "", false); err != nil || renamed.Secret != original.Secret {
				t.Fatalf("a renamed folder that shares %s is taken for a copy: %v", shares, err)
			}

			dir = copyFolder(dir)
			copied, err := open(dir, "", false)
			if shares == "nothing" {
				if err != nil || copied.Secret == original.Secret || copied.Copy == "" {
					t.Errorf("a copy made %s can pass for the original: %v", how, err)
				}
				continue
			}
			if err == nil || !strings.Contains(err.Error(), "--original-is-gone") {
				t.Errorf("a copy made %s, which shares %s, got %v", how, shares, err)
			}
			for _, originalIsGone := range []bool{true, false} { // it need be said only once
				if moved, err := open(dir, "", originalIsGone); err != nil || moved.Secret != original.Secret {
					t.Errorf("a cluster that has moved is not the same: %v", err)
				}
			}
		}
	}
}

func openFolder(t *testing.T, dir string) (*cluster.File, error) {
	reserved := portReservations{}
	defer reserved.release()
	shape := cluster.Shape{Shards: 1, Replicas: 1, KeyWindow: time.Hour, Counts: map[cluster.Role]int{cluster.Log: 1, cluster.Blob: 1}}
	return openTopology(t.Context(), dir, UpConfig{Shape: shape}, reserved, slog.New(slog.DiscardHandler))
}

func TestACopyThatSharesANodesFilesIsRefused(t *testing.T) {
	sharers := map[string]func(original, copied string) error{
		"a linked folder": func(original, copied string) error {
			return errors.Join(os.RemoveAll(copied), os.Symlink(original, copied))
		},
		"linked files": func(original, copied string) error {
			return errors.Join(os.Remove(copied+"/IDENTITY"), os.Symlink(original+"/IDENTITY", copied+"/IDENTITY"))
		},
		"hard links": func(original, copied string) error {
			return errors.Join(os.Remove(copied+"/IDENTITY"), os.Link(original+"/IDENTITY", copied+"/IDENTITY"))
		},
		"the very folder, as a mount does": func(original, copied string) error {
			return errors.Join(os.RemoveAll(copied), os.Rename(original, copied))
		},
	}
	for how, share := range sharers {
		original, copied := t.TempDir(), t.TempDir()
		_, err := openFolder(t, original)
		if err := errors.Join(err, os.CopyFS(copied, os.DirFS(original)), share(original+"/blob-1", copied+"/blob-1")); err != nil {
			t.Fatal(err)
		}
		if _, err := openFolder(t, copied); err == nil || !strings.Contains(err.Error(), "may share blob-1") {
			t.Errorf("a copy that has %s got %v", how, err)
		}
		if _, err := openFolder(t, original); err != nil {
			t.Errorf("beside a copy that has %s, the original got %v", how, err)
		}
	}
}
