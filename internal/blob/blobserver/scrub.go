package blobserver

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// startupCheck is how long a starting node reads its copies at full speed before
// it compares them with its peers'. A small volume is checked whole in that time.
const startupCheck = 2 * time.Second

// longestPass is how long a pass may take, however much the node holds. It leaves some
// slack within two weeks for the time that the reads themselves take.
const longestPass = 12 * 24 * time.Hour

// pausesPerUncachedPass times Pace.ScrubEvery is the time between passes that read past the page cache. Copies
// that stay in memory, as all do on a small node, would otherwise rot unseen until every host had restarted.
const pausesPerUncachedPass = 30

// cursorFile has the name of the last copy scrubbed, so that a node which restarts more often
// than a pass takes still gets through. If it is lost or damaged, a pass begins elsewhere.
const cursorFile = "SCRUB"

// leastScrubBytes take about as long to check as a tiny copy does.
const leastScrubBytes = 32 << 10

// scrubRate paces a pass, at least by so many bytes a second. A small copy costs as much as one of leastScrubBytes.
func scrubRate(least int, held volume.Stats) byteRate {
	cost := held.Bytes + int64(held.Copies)*leastScrubBytes
	// The burst covers the time that reading a large copy takes, which would otherwise be lost to the pass.
	return newByteRate(max(least, int(cost/int64(longestPass/time.Second))), time.Second)
}

// scrubPause is the pause between passes. It grows with the copies held, or a node with
// Hurry would spend ever more of its time on reading thousands of small ones every second.
func scrubPause(least time.Duration, held volume.Stats) time.Duration {
	const perCopy, longest = time.Millisecond, 15 * time.Second
	return max(least, min(time.Duration(held.Copies)*perCopy, longest))
}

func loadCursor(dir disk.Dir) string {
	f, err := dir.Open(cursorFile)
	if err != nil {
		return ""
	}
	defer f.Close()
	b := make([]byte, blob.MaxNameBytes)
	n, _ := f.ReadAt(b, 0)
	name, _, _ := strings.Cut(string(b[:n]), "\n")
	return name
}

// saveCursor writes over the old name. A file that was emptied first could be found empty after a power cut.
func saveCursor(dir disk.Dir, name string) {
	f, err := dir.Open(cursorFile)
	if err != nil {
		f, err = dir.Create(cursorFile)
	}
	if err == nil {
		_, _ = f.WriteAt([]byte(name+"\n"), 0)
		f.Close()
	}
}

// nextToScrub returns the copies that follow a name, or none at the end of a pass. A pass
// goes through the placement groups one by one, which is the index's own order.
func nextToScrub(v *volume.Volume, after string) []volume.Entry {
	const pageCopies = 256
	first := placement.Group(0)
	if after != "" {
		first = placement.GroupOf(after)
	}
	for g := v.NextGroup(first); g < placement.Groups; g = v.NextGroup(g + 1) {
		if g != first {
			after = ""
		}
		var group placement.Set
		group.Add(g)
		if page := v.SelectOf(volume.Both, &group, after, "", pageCopies); len(page) > 0 {
			return page
		}
	}
	return nil
}

// scrub reads every copy over and over, so that damage is found while the other
// copies are still good. It closes checked when the startup check is over.
func (s *Server) scrub(ctx context.Context, checked chan<- struct{}) {
	endCheck := sync.OnceFunc(func() { close(checked) })
	defer endCheck()
	currentLimit := func() byteRate { return scrubRate(s.pace.ScrubBytesPerSecond, s.volume.Stats()) }
	limit, checkUntil, savedAt := currentLimit(), time.Now().Add(startupCheck), time.Now()
	after := loadCursor(s.cfg.Dir)
	saved := after != ""
	uncached, uncachedAt := false, time.Now()
	for {
		page := nextToScrub(s.volume, after)
		for _, e := range page {
			if time.Now().After(checkUntil) {
				endCheck()
				limit.wait(ctx, max(e.Size, leastScrubBytes))
			}
			if ctx.Err() != nil {
				return
			}
			if uncached {
				s.volume.Uncache(e.Name)
			}
			s.volume.Verify(e.Name)
			s.metrics.scrubbedBytes.Add(float64(e.Size))
			after = e.Name
			if time.Since(savedAt) > s.pace.CompareEvery {
				saveCursor(s.cfg.Dir, after)
				saved, savedAt = true, time.Now()
				limit.limiter.SetLimit(currentLimit().limiter.Limit())
			}
		}
		if len(page) == 0 {
			endCheck()
			s.metrics.scrubPasses.Inc()
			if saved {
				_ = s.cfg.Dir.Remove(cursorFile) // or else the next start takes up an old place
			}
			after, saved, checkUntil = "", false, (time.Time{})
			if !beat.Sleep(ctx, scrubPause(s.pace.ScrubEvery, s.volume.Stats())) {
				return
			}
			limit, savedAt = currentLimit(), time.Now()
			uncached = time.Since(uncachedAt) >= pausesPerUncachedPass*s.pace.ScrubEvery
			if uncached {
				uncachedAt = time.Now()
			}
		}
	}
}
