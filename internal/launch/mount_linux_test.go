package launch

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestACopyOnMountsIsRefusedIfTheOriginalNotedNoStores(t *testing.T) {
	original, mounted, plain := t.TempDir(), t.TempDir(), t.TempDir()
	_, err := openFolder(t, original)
	noted, _ := notedFolder(original)
	err = errors.Join(err, cluster.WriteJSON(filepath.Join(original, folderName), noted.folder),
		os.CopyFS(mounted, os.DirFS(original)), os.CopyFS(plain, os.DirFS(original)))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := openFolder(t, plain); err != nil {
		t.Errorf("a copy with files of its own got %v", err)
	}
	if err := unix.Mount(original+"/blob-1", mounted+"/blob-1", "", unix.MS_BIND, ""); err != nil {
		t.Skip("cannot mount:", err)
	}
	t.Cleanup(func() {
		if err := unix.Unmount(mounted+"/blob-1", unix.MNT_DETACH); err != nil {
			t.Error(err)
		}
	})
	if _, err := openFolder(t, mounted); err == nil || !strings.Contains(err.Error(), "may share blob-1") {
		t.Errorf("a copy on the original's disk got %v", err)
	}
}
