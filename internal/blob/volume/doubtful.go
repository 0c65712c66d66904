package volume

import (
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
)

// A record that no table lists, and that fails its checks, is either a write that a power cut tore or an
// acknowledged one that has been damaged since. The disk has the same bytes in both cases, so it is kept
// as a doubtful copy. That is read, mended, replaced, deleted and erased as a damaged copy is, but the
// tallies count it neither as a copy nor as damage, so it raises no alarm.
//
// No file says which records are doubtful. They are moved only to segments that never get a table,
// so each start finds them as the first did.

// correctHeader is parseHeader for a place where a record should begin. It needs no magic, and it corrects any one
// other byte by the header's CRC. That starts from the file and the offset, so data can't be made to pass.
func correctHeader(b []byte, file fileID, offset uint32) (record, bool) {
	if rec, ok := parseHeader(b, file, offset); ok || len(b) < headerBytes {
		return rec, ok
	}
	b = slices.Clone(b[:min(len(b), headerBytes+blob.MaxNameBytes)])
	copy(b, recordMagic)
	for i := len(recordMagic); i < min(len(b), headerBytes+int(b[headerBytes-1])); i++ {
		for range 256 { // which ends with the byte as it was
			b[i]++
			if rec, ok := parseHeader(b, file, offset); ok {
				return rec, true
			}
		}
	}
	return record{}, false
}

// chunks has an entry for each chunk of an object, which is nil unless that chunk is intact.
type chunks []*checksum.Span

func chunksOf(name string, object checksum.Span) (all chunks) {
	for at := int64(0); at < int64(len(object.Data)); at += checksum.ChunkBytes {
		chunk := new(object.Around(at, at+1))
		if !chunk.Intact(name) {
			chunk = nil
		}
		all = append(all, chunk)
	}
	return all
}

func (c chunks) intact() int {
	return len(slices.DeleteFunc(slices.Clone(c), func(chunk *checksum.Span) bool { return chunk == nil }))
}

// unite chooses between two damaged records of a name, and reports whether the first is the one to keep.
// That is given any intact chunks which only the other has, since no other disk may have them.
func (v *Volume) unite(first, second record) (keepFirst bool, _ error) {
	if first.at.sum != second.at.sum || first.at.size != second.at.size {
		return second.at.doubtful, nil
	}
	a, errA := v.readUnchecked(first)
	b, errB := v.readUnchecked(second)
	if err := errors.Join(errA, errB); err != nil {
		return false, err
	}
	has, other := chunksOf(first.name, a), chunksOf(second.name, b)
	if has.intact() > other.intact() || has.intact() == other.intact() && !first.at.doubtful {
		return true, v.fillIn(first, has, other)
	}
	return false, v.fillIn(second, other, has)
}

// fillIn writes over those of a record's damaged chunks that are intact in another.
func (v *Volume) fillIn(rec record, has, other chunks) error {
	var missing chunks
	for i, chunk := range other {
		if has[i] == nil && chunk != nil {
			missing = append(missing, chunk)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	f, err := v.cfg.Dir.Open(rec.at.fileName())
	if err != nil {
		return err
	}
	defer f.Close()
	table := int64(extentOf(rec.name, rec.at).offset)
	for _, chunk := range missing {
		if _, err := f.WriteAt(chunk.Table, table+checksum.TableBytes(chunk.Start)); err != nil {
			return err
		}
		if _, err := f.WriteAt(chunk.Data, table+checksum.TableBytes(int64(rec.at.size))+chunk.Start); err != nil {
			return err
		}
	}
	return v.sync(f)
}
