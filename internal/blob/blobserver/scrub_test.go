package blobserver

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// A thousandth of a pass is paced on a simulated clock, with a spinning disk's reads.
func TestAScrubCoversALargeNodeInTwoWeeks(t *testing.T) {
	const nodeBytes, parts = 64e12, 1000
	const seek, diskBytesPerSecond = 15 * time.Millisecond, 120e6
	for _, size := range []uint32{3 << 20, 30 << 20, 96 << 20} {
		simtime.Test(t, func(t *testing.T) {
			held := volume.Stats{Bytes: nodeBytes, Copies: nodeBytes / int(size)}
			limit, began := scrubRate(usualPace.ScrubBytesPerSecond, held), time.Now()
			for range held.Copies / parts {
				_ = limit.wait(t.Context(), size)
				time.Sleep(seek + time.Duration(size)*time.Second/diskBytesPerSecond)
			}
			if pass := parts * time.Since(began); pass > 13*24*time.Hour {
				t.Errorf("with copies of %d MiB, a pass takes %.1f days", size>>20, pass.Hours()/24)
			}
		})
	}
}

func TestAScrubKeepsItsPlace(t *testing.T) {
	dir := disk.NewFake(rand.New(rand.NewPCG(1, 1)))
	before := loadCursor(dir)
	saveCursor(dir, "s/00011/x")
	if before != "" || loadCursor(dir) != "s/00011/x" {
		t.Errorf("the cursor was %q, and is %q", before, loadCursor(dir))
	}
}

func TestAPassScrubsEveryCopyOnce(t *testing.T) {
	v := must(volume.Open(volume.Config{Dir: disk.NewFake(rand.New(rand.NewPCG(1, 1)))}, slog.New(slog.DiscardHandler)))
	objects := make([]volume.Object, 1000)
	for i := range objects {
		name := fmt.Sprintf("s/%05x/%021x%03x", i%7, i, i%3*0x7ff+i%2) // some groups have several pages
		if i%2 == 0 {
			name = name[:len(name)-3] + "fff"
		}
		objects[i] = volume.Object{Name: name, Span: checksum.Seal(name, []byte("x"))}
	}
	v.PutAll(objects)
	seen, visits := map[string]bool{}, 0
	for page := nextToScrub(v, ""); len(page) > 0; page = nextToScrub(v, page[len(page)-1].Name) {
		for _, e := range page {
			seen[e.Name] = true
			visits++
		}
	}
	if len(seen) != len(objects) || visits != len(objects) {
		t.Errorf("%d visits to %d of %d copies", visits, len(seen), len(objects))
	}
}

// The node is never up for as long as a pass takes.
func TestTheScrubGetsThroughANodeThatRestarts(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const copies, perRead, uptime = 100, time.Second, 45 * time.Second
		dir := emptyDisk()
		cfg := Config{Name: "a", Dir: dir, Members: []blob.Member{{Name: "a", Addr: "a"}}, Replicas: 1}
		s := must(New(cfg, quiet, nil))
		for i := range copies {
			name := fmt.Sprint("o/", i)
			if err := s.volume.Put(name, checksum.Seal(name, []byte("x"))); err != nil {
				t.Fatal(err)
			}
		}
		dir.SetHook(func(op disk.Op, _ string) error {
			if op == disk.OpRead {
				time.Sleep(perRead)
			}
			return nil
		})
		for range 4 {
			ctx, stop := context.WithTimeout(t.Context(), uptime)
			s.scrub(ctx, make(chan struct{}))
			stop()
		}
		if counterValue(s.metrics.scrubPasses) == 0 {
			t.Error("no pass has ended")
		}
	})
}

// rottingDir is a disk whose damage shows only once a file has left the page cache.
type rottingDir struct{ *disk.Fake }

type rottingFile struct {
	disk.File
	rot func()
}

func (d rottingDir) Open(name string) (disk.File, error) {
	f, err := d.Fake.Open(name)
	return rottingFile{f, func() { d.FlipBit(name, 8*100) }}, err
}

func (f rottingFile) Uncache(_, _ int64) { f.rot() }

func TestTheScrubReadsPastThePageCache(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := must(New(Config{Name: "a", Dir: rottingDir{emptyDisk()}, Members: []blob.Member{{Name: "a", Addr: "a"}}, Replicas: 1}, quiet, nil))
		if err := s.volume.Put("a", checksum.Seal("a", make([]byte, 1000))); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithTimeout(t.Context(), 24*time.Hour)
		defer stop()
		s.scrub(ctx, make(chan struct{}))
		if s.volume.DamageFound() == 0 {
			t.Error("the damage was not found in a day")
		}
	})
}

// K9: with Hurry, 15 nodes that each read thousands of copies every second took a core from a starved fleet.
func TestAHurriedScrubDoesNotReadMoreAsCopiesPileUp(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const copies, seconds, mostPerSecond = 5000, 20, 1000
		s := must(New(Config{Name: "a", Dir: emptyDisk(), Members: []blob.Member{{Name: "a", Addr: "a"}}, Replicas: 1, Hurry: true}, quiet, nil))
		objects := make([]volume.Object, copies)
		for i := range objects {
			name := fmt.Sprint("o/", i)
			objects[i] = volume.Object{Name: name, Span: checksum.Seal(name, []byte("x"))}
		}
		s.volume.PutAll(objects)
		ctx, stop := context.WithTimeout(t.Context(), seconds*time.Second-1)
		defer stop()
		s.scrub(ctx, make(chan struct{}))
		if passes := counterValue(s.metrics.scrubPasses); passes < 2 || passes*copies > seconds*mostPerSecond {
			t.Errorf("%v passes over %d copies in %d s", passes, copies, seconds)
		}
	})
}
