package blobserver

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/disk"
)

func TestRecentObjectIsReadFromMemoryUntilItIsDeleted(t *testing.T) {
	c, want := newCluster(t, 1, 1, testPace), blobtest.Content("a", 200_000)
	if err := c.client.Put(t.Context(), "a", want); err != nil {
		t.Fatal(err)
	}
	c.nodes[0].dir.SetHook(failing(disk.OpRead))
	for _, r := range [][2]int64{{0, 200_000}, {5, 9}, {8191, 8193}, {190_000, 200_000}, {200_000, 200_000}} {
		if got, err := c.client.Get(t.Context(), "a", r[0], r[1]-r[0]); err != nil || !bytes.Equal(got, want[r[0]:r[1]]) {
			t.Errorf("%v: %v, or wrong bytes", r, err)
		}
	}
	if err := c.client.Delete(t.Context(), []string{"a"}); err != nil {
		t.Fatal(err)
	}
	if _, err := c.nodes[0].read("a", 0, blob.ToEnd); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("after its delete: %v", err)
	}
}

func TestRecentObjectsAreBoundedAndOutliveTheirReaders(t *testing.T) {
	const size = 128 << 10
	r, now := recent{limit: 5 * size}, time.Unix(1e9, 0)
	keep := func(name string) volume.Entry {
		o := volume.Object{Name: name, Span: checksum.Seal(name, blobtest.Content(name, size))}
		r.keep(o, now)
		clear(o.Data)
		return volume.Entry{Name: name, Sum: o.Sum()}
	}
	first := keep("first")
	held, ok := r.get(first)
	if _, other := r.get(volume.Entry{Name: "first", Sum: first.Sum + 1}); !ok || other {
		t.Fatalf("found: %v, and under another sum: %v", ok, other)
	}
	for i := range 20 {
		keep(fmt.Sprint(i))
	}
	if _, still := r.get(first); still || r.bytes > r.limit || !held.Intact("first") {
		t.Errorf("%d bytes are kept, the oldest: %v; or what a reader holds has been reused", r.bytes, still)
	}
	r.noteMerging("19", now)
	r.trim(now.Add(afterMerge + 1))
	if merged, waiting := r.objects["19"] != nil, r.objects["18"] != nil; merged || !waiting {
		t.Errorf("kept after its merge: %v, and before: %v", merged, waiting)
	}
	r.trim(now.Add(recentFor + 1))
	if r.bytes != 0 || len(r.objects) > 0 {
		t.Errorf("%d bytes stay", r.bytes)
	}
}

func TestRecentObjectsMemoryIsReusedOnceItsLastReaderIsDone(t *testing.T) {
	r, now := recent{limit: 1 << 20}, time.Unix(1e9, 0)
	o := volume.Object{Name: "a", Span: checksum.Seal("a", blobtest.Content("a", 100_000))}
	r.keep(o, now)
	kept := r.objects["a"]
	held, _ := r.get(volume.Entry{Name: "a", Sum: o.Sum()})
	r.trim(now.Add(recentFor + 1))
	if holders := kept.holders.Load(); holders != 1 {
		t.Fatalf("it has %d holders while it is read", holders)
	}
	held.release()
	if holders := kept.holders.Load(); holders != 0 {
		t.Errorf("it still has %d holders", holders)
	}
}
