package volume

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/disk"
	stored "github.com/lanternwatch/shardlog/test/fixture"
)

func openFolder(t *testing.T, path string) *Volume {
	t.Helper()
	dir, err := disk.OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Dir: dir, SegmentBytes: 32 << 10, LargeBytes: testLargeBytes, EraseAfter: time.Hour, Now: time.Now}
	v, err := Open(cfg, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// The volume has closed segments with their indexes, an open one, a large object and a deleted one.
func TestStoredVolumeOfVersion1(t *testing.T) {
	const deleted = "o/02"
	sizes := []int{0, 1, 9000, 15_000, 12_000, 3 * testLargeBytes, 14_000, 700, 19_000, 33}
	name := func(i int) string { return fmt.Sprintf("o/%02d", i) }
	content := func(i int) []byte { return bytes.Repeat([]byte(name(i)+"."), sizes[i])[:sizes[i]] }

	v := openFolder(t, stored.Dir(t, "v1", func(path string) {
		v := openFolder(t, path)
		var err error
		for i := range sizes {
			err = errors.Join(err, v.Put(name(i), checksum.Seal(name(i), content(i))))
		}
		v.Delete([]string{deleted})
		err = errors.Join(err, v.Upkeep(t.Context()))
		v.Close()
		if err != nil {
			t.Fatal(err)
		}
	}))
	defer v.Close()
	for i := range sizes {
		got, err := v.Read(name(i), 0, blob.ToEnd)
		if name(i) == deleted {
			if err == nil {
				t.Error("the deleted object is back")
			}
		} else if err != nil || !bytes.Equal(got.Data, content(i)) {
			t.Errorf("%s: %v, or wrong bytes", name(i), err)
		}
	}
}

func TestStoredDeletesThatAPeerMissed(t *testing.T) {
	v := openFolder(t, stored.Dir(t, "deletes", func(path string) {
		v := openFolder(t, path)
		defer v.Close()
		v.HoldDeletes(true)
		v.Delete([]string{"o/deleted"})
		if err := v.Upkeep(t.Context()); err != nil {
			t.Fatal(err)
		}
	}))
	defer v.Close()
	if !v.deleted.has("o/deleted") || v.deleted.has("o/other") {
		t.Error("the stored deletes are misread")
	}
}

func TestStoredDeletesThatWereSpilled(t *testing.T) {
	v := openFolder(t, stored.Dir(t, "spilled", func(path string) {
		v := openFolder(t, path)
		defer v.Close()
		v.HoldDeletes(true)
		for spill := range 3 {
			v.Delete([]string{fmt.Sprint("o/", 2*spill), fmt.Sprint("o/", 2*spill+1)})
			v.deleted.evicted, v.deleted.newer, v.deleted.unsaved = append(v.deleted.evicted, v.deleted.newer), nil, nil
			if err := v.Upkeep(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}))
	defer v.Close()
	for i := range 12 {
		if v.Deleted(fmt.Sprint("o/", i)) != (i < 6) {
			t.Errorf("o/%d is misread", i)
		}
	}
}
