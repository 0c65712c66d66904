package volume

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/disk"
	stored "github.com/lanternwatch/shardlog/test/fixture"
)

// objectsOfRound are enough to be written past the page cache in two rounds of three.
func objectsOfRound(round int) (objects []Object, names []string) {
	r := rand.New(rand.NewPCG(uint64(round), 3))
	for i := range []int{9, 10, 2}[round%3] {
		name := nameOf(round*10+i, 11_000+r.IntN(8000))
		objects, names = append(objects, Object{Name: name, Span: checksum.Seal(name, contentOf(name))}), append(names, name)
	}
	return objects, names
}

func TestBatchesWithGapsSurviveACrashAtEveryStepAndAreErased(t *testing.T) {
	f := open(t, newDisk(4))
	f.cfg.SegmentBytes = 500 << 10
	var kept []string
	images := map[*disk.Fake][]string{}
	f.dir.SetHook(func(op disk.Op, _ string) error {
		if op != disk.OpRead {
			images[f.dir.Clone()], images[f.dir.Crash()] = slices.Clip(kept), slices.Clip(kept)
		}
		return nil
	})
	for round := range 8 {
		objects, names := objectsOfRound(round)
		f.PutAll(objects)
		if o := objects[0]; o.Err != nil || o.Uncached != (len(objects) > 2) {
			t.Fatalf("round %d: %v, uncached %v", round, o.Err, o.Uncached)
		}
		kept = append(kept, names...)
		f.mustHave(kept...)
	}
	f.dir.SetHook(nil)
	for dir, names := range images {
		g := open(t, dir)
		g.mustHave(names...)
		g.upkeepAfter(2 * testEraseAfter)
		open(t, dir.Crash()).mustHave(names...)
	}

	f.Close()
	g := open(t, f.dir)
	g.Delete(kept[8:10]) // on either side of a gap
	g.upkeepAfter(2 * testEraseAfter)
	if g.onDisk(kept[8]) || g.onDisk(kept[9]) || g.Stats().MovedBytes > 0 {
		t.Errorf("deleted bytes are left, or the tables of contents were not believed: %+v", g.Stats())
	}
	open(t, f.dir).mustHave(slices.Delete(slices.Clone(kept), 8, 10)...)
}

func TestRecordsLieAsTheirPutsDoInARequest(t *testing.T) {
	f := open(t, newDisk(5))
	f.fill(1, 100)
	objects, _ := objectsOfRound(0)
	var puts protocol.Puts
	for _, o := range objects {
		puts = append(puts, protocol.Put{Name: o.Name, Object: o.Span})
	}
	request := bytes.Join(puts.Encode(), nil)
	f.PutAll(objects)
	for _, o := range objects {
		at, _, _ := f.locate(o.Name)
		segment, _ := f.readSidecar(at.fileName())
		if apart := bytes.Index(segment, o.Data) - bytes.Index(request, o.Data); apart != disk.PageBytes {
			t.Errorf("%s lies %d bytes later in its segment, and so would be copied", o.Name, apart)
		}
	}
}

func TestStoredSegmentWithGaps(t *testing.T) {
	content := func(name string) []byte { return bytes.Repeat([]byte(name), 50_001) }
	v := openFolder(t, stored.Dir(t, "gaps", func(path string) {
		v := openFolder(t, path)
		defer v.Close()
		v.cfg.SegmentBytes = 1 << 20
		for _, name := range []string{"a", "bb", "c"} {
			if err := v.Put(name, checksum.Seal(name, content(name))); err != nil {
				t.Fatal(err)
			}
		}
	}))
	defer v.Close()
	for _, name := range []string{"a", "bb", "c"} {
		if got, err := v.Read(name, 0, blob.ToEnd); err != nil || !bytes.Equal(got.Data, content(name)) {
			t.Errorf("%s: %v, or wrong bytes", name, err)
		}
	}
	if _, err := v.Read("", 0, blob.ToEnd); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("a gap was taken for an object: %v", err)
	}
}
