package volume

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/disk"
	stored "github.com/lanternwatch/shardlog/test/fixture"
)

// reopen counts the large objects' files that Open reads.
func reopen(t *testing.T, dir *disk.Fake) (f *fixture, headersRead int) {
	reads := make(chan struct{}, 1000)
	dir.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpRead && strings.HasSuffix(name, largeSuffix) {
			reads <- struct{}{}
		}
		return nil
	})
	f = open(t, dir)
	dir.SetHook(nil)
	f.cfg.ManifestSlack = 4
	return f, len(reads)
}

func TestManifestSparesOpenItsReadsAndNeverMisleadsIt(t *testing.T) {
	f, _ := reopen(t, newDisk(1))
	names := f.fill(10, testLargeBytes)
	f.upkeepAfter(time.Second)
	names = append(names, f.fill(3, testLargeBytes)...)
	f.upkeepAfter(time.Second)
	names = append(names, f.fill(2, testLargeBytes)...)
	f.Delete(names[:1])

	check := func(dir *disk.Fake) (headersRead int) {
		t.Helper()
		g, headersRead := reopen(t, dir)
		g.mustHave(names[1:]...)
		if g.Stats().Copies != len(names)-1 {
			t.Fatalf("it has %d copies", g.Stats().Copies)
		}
		g.upkeepAfter(time.Second)
		_, again := reopen(t, dir.Clone())
		if again != 0 {
			t.Fatalf("after an upkeep, Open still read %d headers", again)
		}
		return headersRead
	}
	read := check(f.dir.Clone())
	if read != 2 {
		t.Errorf("Open read %d headers, and only two objects came after the last upkeep", read)
	}
	for bit := int64(0); ; bit += 13 {
		damaged := f.dir.Clone()
		if !damaged.FlipBit(manifestName, bit) {
			break
		}
		check(damaged)
	}

	f.Delete(names[:12])
	f.upkeepAfter(time.Second)
	if f.manifest.entries != 3 {
		t.Errorf("the manifest has %d entries for 3 objects", f.manifest.entries)
	}
}

func TestAnEmptiedVolumeKeepsNoManifest(t *testing.T) {
	for _, torn := range []bool{false, true} {
		f := open(t, newDisk(1))
		names := f.fill(1, testLargeBytes)
		f.upkeepAfter(time.Second)
		if torn {
			f.dir.FlipBit(manifestName, 0)
		}
		f = open(t, f.dir.Clone())
		f.Delete(names)
		f.upkeepAfter(time.Second)
		if files, _ := f.dir.List(); len(files) > 0 {
			t.Errorf("torn: %v; it has %v", torn, files)
		}
	}
}

func TestStoredManifest(t *testing.T) {
	entry := appendManifestEntry(nil, "s/00001/name", location{file: 0x0102030405060709, size: 2 << 20, sum: 77})
	stored.Lines(t, "manifest.entry", []string{fmt.Sprintf("%x", entry)})
}

// BenchmarkOpenManyLarge opens a volume of SHARDLOG_COPIES objects that each have a file.
// As root it empties the page cache first. The objects are tiny, since Open reads no data.
func BenchmarkOpenManyLarge(b *testing.B) {
	copies, _ := strconv.Atoi(os.Getenv("SHARDLOG_COPIES"))
	path := b.TempDir()
	for range max(copies, 2000) {
		name := fmt.Sprintf("s/%05x/%08x/%024x", rand.IntN(16384), rand.Uint32(), rand.Uint64())
		w := write{name: name, object: checksum.Seal(name, []byte("x"))}
		w.sum = w.object.Sum()
		at := w.placedAt(newFileID(), 0)
		content := append(append(appendHeader(nil, name, at), w.object.Table...), w.object.Data...)
		err := os.WriteFile(filepath.Join(path, at.file.name(largeSuffix)), content, 0o600)
		if err != nil {
			b.Fatal(err)
		}
	}
	dir, err := disk.OpenDir(path)
	if err != nil {
		b.Fatal(err)
	}
	timeOpen := func() float64 {
		flushAndDropCaches()
		began := time.Now()
		v, err := Open(Config{Dir: dir}, slog.New(slog.DiscardHandler))
		took := time.Since(began)
		if err != nil || v.Stats().Copies != max(copies, 2000) || v.Upkeep(b.Context()) != nil {
			b.Fatal(err)
		}
		return took.Seconds()
	}
	for b.Loop() {
		_ = dir.Remove(manifestName)
		b.ReportMetric(timeOpen(), "s-without")
		b.ReportMetric(timeOpen(), "s-with")
	}
}

func flushAndDropCaches() {
	syscall.Sync()
	_ = os.WriteFile("/proc/sys/vm/drop_caches", []byte("3"), 0)
}
