package views

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A slice is some views' results for one shard and a closed range of time, saved as a blob
// (shard.Slice). It is of a fixed list of blocks, and not of "the rows so far": events come days
// late, and once compaction has mixed them with others nothing says which came after the slice.
// Blocks never change, so a slice is right for as long as its blocks are live, which the shard sees
// to. A reader adds the blocks that it does not list, and subtracts what later deletes hide.
//
//	slice.go    the format, and which rows come from slices and which from blocks
//	restore.go  fetches slices and adds them to a result
//	save.go     decides which shard's turn it is; saveplan.go picks its next slice, and slicemaker.go makes that

// A series is the slices of the views whose windows reach about as far back.
type series struct {
	// reach is the most that a window's start lies before now.
	reach int64
	// resolution is the width of the buckets that results are saved in, and so of restored panes.
	resolution int64
	// widest bounds a slice. Narrower ones are merged into those of mergeFrom or more, unless that is zero.
	widest, mergeFrom int64
}

// maxBytes bounds the results over so many rows that are worth saving. One of 8 bytes a row is no quicker to read than its blocks, but may
// shrink as buckets are merged. One that stays as it is must be several times quicker, since making it takes a scan too.
func (s *series) maxBytes(plan *sql.Plan, rows int64) int64 {
	const alwaysWorthSaving = 64 << 10
	most := max(8*rows, alwaysWorthSaving)
	if s.mergeFrom == 0 {
		most = max(2*rows, alwaysWorthSaving)
	}
	if slices.ContainsFunc(plan.Aggs, func(a *sql.Agg) bool { return a.Func == sql.AggApproxCountDistinct }) {
		return 2 * most // Half of a sketch is its notes, which are quick to read.
	}
	return most
}

// seriesOf returns nil for a window that is too short to be worth saving.
func (z *sizes) seriesOf(reach int64) *series {
	if reach < z.minSavedReach {
		return nil
	}
	return &z.series[slices.IndexFunc(z.series, func(s series) bool { return reach <= s.reach })]
}

// A resultID names a view's result in any slice, whichever build saved it. The shard knows only the key.
type resultID struct {
	plan sql.Fingerprint
	key  uint64
}

func resultOf(plan *sql.Plan, s *series) resultID {
	return resultID{plan.Fingerprint, xxh3.HashSeed(append([]byte(engine.Meaning()), plan.Fingerprint[:]...), uint64(s.resolution))}
}

func timesOf(s *shard.Slice) sql.Range {
	return sql.Range{Min: int64(s.Times.From), Max: int64(s.Times.To) - 1}
}

// A bucket is a plan's result over one of a slice's buckets of time, as engine.Partial.Append wrote it.
type bucket struct {
	start   int64
	partial []byte
}

const sliceVersion = 1

var errBadResult = errors.New("a saved result is damaged, or is not the one that the shard names")

// resultHeader ties a result to its plan and its slice, so that other bytes are never taken for it.
func resultHeader(id resultID, s *shard.Slice) []byte {
	header := append([]byte{sliceVersion}, id.plan[:]...)
	for _, n := range []int64{int64(s.Position), int64(s.Times.From), int64(s.Times.To), int64(s.Width)} {
		header = wire.AppendVarint(header, n)
	}
	return header
}

// appendResult takes the buckets that are not empty, in order.
func appendResult(dst []byte, id resultID, s *shard.Slice, buckets []bucket) []byte {
	start := len(dst)
	dst = wire.AppendUvarint(append(dst, resultHeader(id, s)...), len(buckets))
	for _, b := range buckets {
		dst = wire.AppendBytes(wire.AppendUvarint(dst, uint64((b.start-int64(s.Times.From))/int64(s.Width))), b.partial)
	}
	return binary.LittleEndian.AppendUint64(dst, xxh3.Hash(dst[start:]))
}

func decodeResult(data []byte, id resultID, s *shard.Slice) (buckets []bucket, err error) {
	const sumBytes = 8
	header, end := resultHeader(id, s), len(data)-sumBytes
	if end < len(header) || xxh3.Hash(data[:end]) != binary.LittleEndian.Uint64(data[end:]) || !slices.Equal(data[:len(header)], header) {
		return nil, errBadResult
	}
	in := wire.NewReader(data[len(header):end])
	for range in.Count(2) {
		start := int64(s.Times.From) + int64(in.Uvarint32())*int64(s.Width)
		buckets = append(buckets, bucket{start, in.Bytes()})
	}
	if in.Done() != nil {
		return nil, errBadResult
	}
	return buckets, nil
}

// unusableKey names a result that could not be read, or with a zero blob one that could not be saved.
type unusableKey struct {
	dataset shard.DatasetID
	blob    shard.BlobID
	result  uint64
}

// allResults stands for each of a blob's.
const allResults = 0

func (m *Manager) isUnusable(key unusableKey) bool {
	until, known := m.unusable.Get(key)
	return known && time.Now().Before(until)
}

func (m *Manager) markUnusable(key unusableKey, d time.Duration) {
	m.unusable.Put(key, time.Now().Add(d), 1)
	m.counts.add(SliceUnusable, 1)
}

// saved is the slices that have a view's results: for each snapshot, the newest first.
type saved [][]*shard.Slice

// savedOf returns nil if there are none.
func (m *Manager) savedOf(id shard.DatasetID, snapshots []scan.Snapshot, result resultID) (all saved) {
	for i := range snapshots {
		for _, s := range slices.Backward(snapshots[i].Slices) {
			_, length := s.Locate(result.key)
			if length == 0 || m.isUnusable(unusableKey{id, s.Blob, allResults}) || m.isUnusable(unusableKey{id, s.Blob, result.key}) {
				continue
			}
			if all == nil {
				all = make(saved, len(snapshots))
			}
			all[i] = append(all[i], s)
		}
	}
	return all
}

func (a saved) equal(b saved) bool { return slices.EqualFunc(a, b, slices.Equal) }

func (a saved) overlaps(r sql.Range) bool {
	return slices.ContainsFunc(a, func(list []*shard.Slice) bool {
		return slices.ContainsFunc(list, func(s *shard.Slice) bool { return overlap(timesOf(s), r) })
	})
}

// within returns those of the slices that have times in a range.
func (a saved) within(r sql.Range) (some saved) {
	if !a.overlaps(r) {
		return nil
	}
	for _, list := range a {
		some = append(some, slices.DeleteFunc(slices.Clone(list), func(s *shard.Slice) bool { return !overlap(timesOf(s), r) }))
	}
	return some
}

// after returns the part of a range that is later than every slice in it.
func (a saved) after(r sql.Range) sql.Range {
	for _, s := range slices.Concat(a...) {
		if overlap(timesOf(s), r) {
			r.Min = timesOf(s).Max + 1
		}
	}
	return r
}

// A tile is some whole buckets of a slice.
type tile struct {
	snapshot int
	slice    *shard.Slice
	times    sql.Range
}

// tilesOf returns tiles within a range that have no time in common, in order. Earlier slices are preferred.
func tilesOf(snapshot int, list []*shard.Slice, r sql.Range) (tiles []tile) {
	free := []sql.Range{r}
	for _, s := range list {
		if !overlap(timesOf(s), r) {
			continue
		}
		var left []sql.Range
		for _, f := range free {
			taken := wholeBuckets(s, f)
			if taken.Empty() {
				left = append(left, f)
				continue
			}
			tiles = append(tiles, tile{snapshot, s, taken})
			if taken.Min > f.Min {
				left = append(left, sql.Range{Min: f.Min, Max: taken.Min - 1})
			}
			if taken.Max < f.Max {
				left = append(left, sql.Range{Min: taken.Max + 1, Max: f.Max})
			}
		}
		free = left
	}
	slices.SortFunc(tiles, func(a, b tile) int { return cmp.Compare(a.times.Min, b.times.Min) })
	return tiles
}

// wholeBuckets returns the times of a slice's buckets that lie within a range.
func wholeBuckets(s *shard.Slice, r sql.Range) sql.Range {
	all, width := timesOf(s), int64(s.Width)
	r = r.Intersect(all)
	if r.Empty() {
		return sql.NoTime
	}
	r.Min += (width - (r.Min-all.Min)%width) % width
	r.Max -= (r.Max + 1 - all.Min) % width
	return r
}

// A recipe says where the rows of some blocks in a range of time come from.
//
// Invariant: each row is in exactly one of its tiles or of its parts. A row is in a tile if the
// tile's slice lists its block and the tile has its time.
type recipe struct {
	tiles []tile
	parts []scan.Part
	// savedRows and scannedRows are guesses at the rows in each.
	savedRows, scannedRows int64
}

// recipeFor needs the blocks to include all that the slices list, if they have times in the range.
func recipeFor(snapshots []scan.Snapshot, blocks []onTime, from saved, r sql.Range) *recipe {
	plan, bySnapshot := &recipe{}, make([][]tile, len(snapshots))
	for i, list := range from {
		bySnapshot[i] = tilesOf(i, list, r)
		plan.tiles = append(plan.tiles, bySnapshot[i]...)
	}
	for i := range blocks {
		b := &blocks[i]
		addPart := func(within sql.Range) {
			if !within.Empty() {
				plan.parts = append(plan.parts, scan.Part{Snapshot: &snapshots[b.snapshot], Block: b.block, Within: within})
				plan.scannedRows += b.rowsIn(within)
			}
		}
		rest := b.times.Intersect(r)
		for _, t := range bySnapshot[b.snapshot] {
			if overlap(t.times, rest) && t.slice.Lists(b.block.ID) {
				addPart(sql.Range{Min: rest.Min, Max: t.times.Min - 1})
				plan.savedRows += b.rowsIn(t.times.Intersect(rest))
				rest.Min = t.times.Max + 1
			}
		}
		addPart(rest)
	}
	return plan
}

// savedBytes guesses how much of the tiles' blobs a result takes.
func (r *recipe) savedBytes(id resultID) (bytes int64) {
	for _, t := range r.tiles {
		_, length := t.slice.Locate(id.key)
		bytes += int64(float64(length) * secondsOf(t.times) / secondsOf(timesOf(t.slice)))
	}
	return bytes
}

// deletesSince returns a snapshot's deletes that came after a slice was made.
func deletesSince(s *shard.Slice, in *scan.Snapshot) []shard.Predicate {
	return in.DeletesFor(&shard.Block{Stamp: s.Position})
}
