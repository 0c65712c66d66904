package volume

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

// The manifest describes large objects' files, so that Open need not read a header from
// each of millions, and knows a file whose header is damaged. It is never fsynced. An entry can't be out of
// date, because a file never changes and its id is never used again. The folder's listing
// says which files exist, and Open reads the header of any that the manifest lacks.
const (
	manifestName      = "MANIFEST"
	manifestDraftName = "MANIFEST.new"
	// manifestSliceBytes is about how much of a new manifest is held in memory at once.
	manifestSliceBytes = 1 << 20
)

// manifest is what the volume knows of that file. It is guarded by upkeepMu.
type manifest struct {
	// bytes is where the intact entries end, and entries counts them, those of removed files too.
	bytes   int64
	entries int
	// absent is set if there is surely no file. One that a power cut has emptied has no entries either.
	absent bool
}

func appendManifestEntry(b []byte, name string, at location) []byte {
	start := len(b)
	b = wire.AppendUint64(b, uint64(at.file))
	b = appendDescription(b, name, at)
	return wire.AppendUint32(b, checksum.CRC(0, b[start:]))
}

// parseManifest visits the entries before the first that is damaged.
func parseManifest(b []byte, visit func(record)) (m manifest) {
	r := wire.NewReader(b)
	for r.Len() > 0 {
		rec := readDescription(r, fileID(r.Uint64()), 0)
		rec.at.large = true
		entry := b[m.bytes : len(b)-r.Len()]
		stored := r.Uint32()
		if r.Err() != nil || stored != checksum.CRC(0, entry) {
			break
		}
		visit(rec)
		m.bytes = int64(len(b) - r.Len())
		m.entries++
	}
	return m
}

// loadManifest adopts the objects that it describes, and takes their files out of unread.
func (v *Volume) loadManifest(unread map[fileID]struct{}) {
	content, _ := v.readSidecar(manifestName)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.manifest = parseManifest(content, func(rec record) {
		_, exists := unread[rec.at.file]
		if exists {
			delete(unread, rec.at.file)
			v.adopt(rec)
		}
	})
}

// updateManifest adds the large objects that have come since the last time. If the file
// would then be mostly about removed objects, or missed some, it writes it anew.
func (v *Volume) updateManifest() error {
	v.mu.Lock()
	added, live := v.unlisted, v.largeCopies
	v.unlisted = nil
	v.mu.Unlock()
	entries := v.manifest.entries + len(added)
	switch {
	case live == 0 && v.manifest.absent:
		return nil
	case live == 0:
		v.filesMu.Lock()
		defer v.filesMu.Unlock()
		err := v.remove(manifestName)
		v.manifest = manifest{absent: err == nil}
		return err
	case v.manifest.entries == 0 || entries < live || entries > 2*live+v.cfg.ManifestSlack:
		return v.rewriteManifest()
	case len(added) == 0:
		return nil
	}
	var b []byte
	for _, rec := range added {
		b = appendManifestEntry(b, rec.name, rec.at)
	}
	f, err := v.cfg.Dir.Open(manifestName)
	if err == nil {
		_, err = f.WriteAt(b, v.manifest.bytes)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		v.manifest = manifest{} // so the next upkeep writes it anew
		return err
	}
	v.manifest = manifest{bytes: v.manifest.bytes + int64(len(b)), entries: entries}
	return nil
}

// rewriteManifest lists the objects in the order of the index, which is the quickest to load.
func (v *Volume) rewriteManifest() error {
	v.manifest = manifest{}
	f, err := v.cfg.Dir.Create(manifestDraftName)
	if err != nil {
		return err
	}
	var written manifest
	var slice []byte
	for g := placement.Group(0); g < placement.Groups && err == nil; {
		for slice = slice[:0]; g < placement.Groups && len(slice) < manifestSliceBytes; g++ {
			v.walkGroup(g, func(name []byte, at location) {
				if at.large {
					slice = appendManifestEntry(slice, string(name), at)
					written.entries++
				}
			})
		}
		_, err = f.WriteAt(slice, written.bytes)
		written.bytes += int64(len(slice))
	}
	err = errors.Join(err, f.Close())
	if err == nil {
		err = v.cfg.Dir.Rename(manifestDraftName, manifestName)
	}
	if err != nil {
		_ = v.cfg.Dir.Remove(manifestDraftName)
		return err
	}
	v.manifest = written
	return nil
}
