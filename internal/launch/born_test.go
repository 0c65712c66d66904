package launch

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

// The roots of two volumes that are mounted at one path, on two machines, agree in path, device and inode.
func TestACopyAtTheRootOfAnotherVolumeIsACopy(t *testing.T) {
	original := t.TempDir()
	if birthTime(original) == 0 {
		t.Skip("this file system keeps no birth times")
	}
	copied := t.TempDir()
	for birthTime(copied) == birthTime(original) { // the kernel's clock is coarse
		copied = t.TempDir()
	}
	file, log := &cluster.File{BlobStore: "s3://bucket/prefix"}, slog.New(slog.DiscardHandler)
	if err := noteFolder(original, file); err != nil {
		t.Fatal(err)
	}
	if err := separateCopy(original, file, log); err != nil {
		t.Fatalf("the original is taken for a copy: %v", err)
	}
	note, _ := notedFolder(original)
	here, err := folderAt(copied)
	if err != nil {
		t.Fatal(err)
	}
	note.Path, note.Device, note.Inode = here.Path, here.Device, here.Inode
	if err := cluster.WriteJSON(filepath.Join(copied, folderName), note); err != nil {
		t.Fatal(err)
	}
	if separateCopy(copied, file, log) == nil {
		t.Error("the copy may reach the original's blob store")
	}
}
