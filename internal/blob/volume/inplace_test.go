package volume

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// The other copies may be damaged too, so a copy's intact chunks must outlast a restart while its segment is being freed.
func TestADamagedCopyOutlivesTheShorteningOfItsSegment(t *testing.T) {
	f := openWithSegments(t, newDisk(1), 256<<10)
	names := f.fill(90, checksum.ChunkBytes+1000)
	f.upkeepAfter(0)
	last, _, _ := f.locate(names[len(names)-1])
	f.sealIfOpen(last.file)
	if err := f.dir.Sync(); err != nil {
		t.Fatal(err)
	}
	damaged := map[fileID]string{} // the first live record of each segment, which is the last to be moved
	for _, name := range f.deleteTwoOfThree(names) {
		if at, _, _ := f.locate(name); damaged[at.file] == "" {
			damaged[at.file] = name
			f.dir.FlipBit(at.fileName(), 8*(int64(at.offset)+1000))
		}
	}
	f.dir.SetCapacity(f.dir.Used())
	var killed []*disk.Fake
	f.dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpPunch {
			return errors.ErrUnsupported
		}
		if op == disk.OpSync {
			killed = append(killed, f.dir.Clone())
		}
		return nil
	})
	f.upkeepAfter(0)
	for i, dir := range killed {
		again := openWithSegments(t, dir, 256<<10)
		for _, name := range damaged {
			r, err := again.Read(name, checksum.ChunkBytes, blob.ToEnd)
			if err != nil || !bytes.Equal(r.Data, contentOf(name)[checksum.ChunkBytes:]) {
				t.Fatalf("after a kill before sync %d of %d, the intact chunk of %s is gone: %v", i+1, len(killed), name, err)
			}
		}
	}
}
