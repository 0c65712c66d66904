package disk

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestRemovalSparesWhoeverStillHasTheFile(t *testing.T) {
	root := t.TempDir()
	d, data := &osDir{root: root}, bytes.Repeat([]byte{7}, 3*freeStepBytes)
	for _, name := range []string{"open", "linked", "alone"} {
		must(t, os.WriteFile(filepath.Join(root, name), data, 0o600))
	}
	reader, err := os.Open(filepath.Join(root, "open"))
	must(t, err)
	defer reader.Close()
	must(t, os.Link(filepath.Join(root, "linked"), filepath.Join(root, "backup")))
	for _, name := range []string{"open", "linked", "alone"} {
		must(t, d.Remove(name))
	}

	time.Sleep(10 * freePause)
	held := d.removed.unsynced
	if info, err := held[2].Stat(); err != nil || info.Size() != int64(len(data)) {
		t.Fatalf("a file was cut before its removal was durable: %v, %v", info, err)
	}
	must(t, d.Sync())
	for _, err := held[2].Stat(); err == nil; _, err = held[2].Stat() { // until the last is closed
		time.Sleep(freePause)
	}
	if got, _ := io.ReadAll(reader); !bytes.Equal(got, data) {
		t.Errorf("a reader was left with %d bytes", len(got))
	}
	if got := content(t, d, "backup"); !bytes.Equal(got, data) {
		t.Errorf("a link was left with %d bytes", len(got))
	}
}

func TestARemovedFileIsClosedThoughItsFolderIsNeverSynced(t *testing.T) {
	root := t.TempDir()
	must(t, os.WriteFile(filepath.Join(root, "a"), make([]byte, 2*freeStepBytes), 0o600))
	synctest.Test(t, func(t *testing.T) {
		d, err := OpenDir(root)
		must(t, err)
		must(t, d.Remove("a"))
		removed := &d.(*osDir).removed
		removed.mu.Lock()
		held := removed.unsynced[0]
		removed.mu.Unlock()
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if _, err := held.Stat(); err == nil {
			t.Error("it is still open")
		}
	})
}

// DSK2. The file is all holes, so it can be larger than the disk.
func TestAFileThatHoldsMoreThanIsFreeIsFreedByTheSync(t *testing.T) {
	d := &osDir{root: t.TempDir()}
	space, err := d.Space()
	must(t, err)
	f, err := d.Create("a")
	must(t, err)
	defer f.Close()
	if err := f.Truncate(space.Capacity + 2*freeStepBytes); err != nil {
		t.Skipf("no file can be as large as this disk: %v", err)
	}
	must(t, f.Close())
	must(t, d.Remove("a"))
	held := d.removed.unsynced[0]
	defer held.Close()
	must(t, d.Sync())
	if _, err := held.Stat(); err == nil {
		t.Error("it is still open")
	}
}
