package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// moveWithoutCapacity empties a segment whose live records can't all be copied first. It frees what
// is dead where it lies. Then it frees each step's records as soon as their copies are durable,
// so it needs room for only one step, and stopping half way has cost none.
//
// The steps go from the segment's end to its start, because a file system without holes can only shorten a file.
func (v *Volume) moveWithoutCapacity(ctx context.Context, seg *segment, records []record) error {
	slices.SortFunc(records, func(a, b record) int { return byOffset(b, a) })
	if _, live := prefixOf(records, v.sizeOf(seg)); live != seg.hollowedAt {
		if err := v.freeFrom(seg, 0, records); err != nil {
			return err
		}
		seg.hollowedAt = live
	}
	var stayed []record // could not be read, and must be stepped around
	for len(records) > 0 {
		count, err := v.nextStep(records)
		if errors.Is(err, disk.ErrFull) && v.dropBallast() {
			count, err = v.nextStep(records)
		}
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		step := slices.Clone(records[:count])
		if err := v.moveBatch(step); err != nil {
			return err
		}
		_ = v.syncMarks() // without them, a restart has to find out which of two records is intact
		stayed = append(stayed, slices.DeleteFunc(step, func(rec record) bool { return !v.isAt(rec) })...)
		records = records[count:]
		from := int64(0)
		if len(records) > 0 {
			from = records[0].end()
		}
		if err := v.freeFrom(seg, from, stayed); err != nil {
			return err
		}
	}
	return nil
}

func (rec record) end() int64 { return int64(rec.at.offset) + recordBytes(rec.name, rec.at.size) }

func (v *Volume) sizeOf(seg *segment) int64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return seg.size
}

// nextStep returns how many of the records there is room to move at once.
func (v *Volume) nextStep(records []record) (int, error) {
	space, err := v.cfg.Dir.Space()
	if err != nil {
		return 0, err
	}
	count, bytes := prefixOf(records, min(v.segmentBytes.Load()/stepsPerSegment, space.Free/maxSharers))
	if space.Free < bytes+disk.PageBytes {
		return 0, fmt.Errorf("%w: %d bytes free, and %d to copy out of the emptiest segment", disk.ErrFull, space.Free, bytes)
	}
	return count, nil
}

// isAt reports whether the index still points at a record.
func (v *Volume) isAt(rec record) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	at, ok := v.index.get(rec.name)
	return ok && at.samePlace(rec.at)
}

// freeFrom frees a closed segment from an offset on, except for the records to keep, which come last first.
// Without holes, it frees only what lies behind the last of them.
//
// That gives up no more than removing the segment would, once those had been moved. A dead
// record whose mark is lost in a power cut comes back as a damaged copy, as it does after erase.
func (v *Volume) freeFrom(seg *segment, from int64, keep []record) error {
	f, err := v.cfg.Dir.Open(seg.id.name(segmentSuffix))
	if err != nil {
		return err
	}
	defer f.Close()
	err = v.punchAround(f, seg.id, from, v.sizeOf(seg), keep)
	if errors.Is(err, errors.ErrUnsupported) {
		if len(keep) > 0 {
			from = keep[0].end()
		}
		err = v.shorten(seg, f, from)
	}
	if err != nil {
		return err
	}
	return v.sync(f) // some file systems hand the pages out again only after this
}

func (v *Volume) punchAround(f disk.File, id fileID, from, end int64, keep []record) error {
	for _, rec := range slices.Backward(keep) {
		if err := v.punchAroundEchoes(f, id, from, int64(rec.at.offset)); err != nil {
			return err
		}
		from = rec.end()
	}
	return v.punchAroundEchoes(f, id, from, end)
}

// punchAroundEchoes frees a range except for the echoes of live records, since a full disk may have no table of contents.
func (v *Volume) punchAroundEchoes(f disk.File, id fileID, from, end int64) error {
	if end <= from {
		return nil
	}
	content, start := make([]byte, end-from), from
	n, _ := f.ReadAt(content, from) // an echo that can't be read is of no use
	for at, rec := range echoesIn(content[:n], id) {
		if !v.isAt(rec) {
			continue
		}
		to := start + int64(at)
		if to > from {
			if err := f.Punch(from, to-from); err != nil {
				return err
			}
		}
		from = to + echoBytes(rec.name)
	}
	if end > from {
		return f.Punch(from, end-from)
	}
	return nil
}

// shorten cuts a segment's file at a size. Its table of contents still describes the records that are left.
// The segment takes the size only once that is durable, since the dead records beyond it then count as erased.
func (v *Volume) shorten(seg *segment, f disk.File, size int64) error {
	if size >= v.sizeOf(seg) {
		return nil
	}
	if err := f.Truncate(size); err != nil {
		return err
	}
	if err := v.sync(f); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	seg.size = size
	return nil
}
