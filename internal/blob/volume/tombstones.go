package volume

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

const (
	tombstoneLife    = 10 * time.Minute
	tombstonesPerAge = 1 << 18
	// tombstonesName has the hashes of the names back to back. A damaged one matches no name.
	tombstonesName, tombstoneBytes = "DELETES", 16
)

// tombstones remember recent deletes, so that a late copy or a node that missed
// the delete does not bring the object back. Forgetting one costs only space,
// until the object is deleted again, so they are bounded.
type tombstones struct {
	newer, older map[xxh3.Uint128]struct{}
	turnedAt     time.Time
	// held keeps them from ageing, and has them saved. Of those added since, unsaved are not in the file.
	held    bool
	unsaved []xxh3.Uint128
}

func (t *tombstones) add(name string) { t.addKey(xxh3.HashString128(name)) }

func (t *tombstones) addKey(key xxh3.Uint128) {
	if len(t.newer) >= tombstonesPerAge {
		t.newer, t.older = nil, t.newer
	}
	if t.newer == nil {
		t.newer = map[xxh3.Uint128]struct{}{}
	}
	t.newer[key] = struct{}{}
	if t.held && len(t.unsaved) < 2*tombstonesPerAge {
		t.unsaved = append(t.unsaved, key)
	}
}

func (t *tombstones) has(name string) bool {
	key := xxh3.HashString128(name)
	_, inNewer := t.newer[key]
	_, inOlder := t.older[key]
	return inNewer || inOlder
}

func (t *tombstones) age(now time.Time) {
	if t.held {
		t.turnedAt = now
	} else if now.Sub(t.turnedAt) >= tombstoneLife {
		t.newer, t.older, t.turnedAt = nil, t.newer, now
	}
}

func (t *tombstones) all() []xxh3.Uint128 {
	return slices.AppendSeq(slices.Collect(maps.Keys(t.older)), maps.Keys(t.newer))
}

// HoldDeletes says whether some node may have missed deletes. While it is set, they are
// remembered however old they get, and across restarts. It is set by Open if it was before.
func (v *Volume) HoldDeletes(hold bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch t := &v.deleted; {
	case hold && !t.held:
		t.held, t.unsaved = true, t.all()
	case !hold:
		t.held, t.unsaved = false, nil
	}
}

func (v *Volume) loadTombstones() {
	content, _ := v.readSidecar(tombstonesName)
	for r := wire.NewReader(content); r.Len() >= tombstoneBytes; {
		v.deleted.addKey(xxh3.Uint128{Lo: r.Uint64(), Hi: r.Uint64()})
	}
	v.deleted.held, v.savedTombstones = len(content) > 0, len(content)/tombstoneBytes
}

// saveTombstones runs under upkeepMu. On a full disk they wait in memory.
func (v *Volume) saveTombstones(hasRoom bool) error {
	v.mu.Lock()
	held, keys := v.deleted.held, v.deleted.unsaved
	afresh := v.savedTombstones == 0 || v.savedTombstones+len(keys) > 4*tombstonesPerAge
	if hasRoom && len(keys) > 0 {
		v.deleted.unsaved = nil
		if afresh {
			keys = v.deleted.all()
		}
	}
	v.mu.Unlock()
	if !held && v.savedTombstones > 0 {
		v.savedTombstones = 0
		if err := v.cfg.Dir.Remove(tombstonesName); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if !hasRoom || len(keys) == 0 {
		return nil
	}
	open := v.cfg.Dir.Open
	if afresh {
		open, v.savedTombstones = v.cfg.Dir.Create, 0
	}
	f, err := open(tombstonesName)
	if err == nil {
		var b []byte
		for _, key := range keys {
			b = wire.AppendUint64(wire.AppendUint64(b, key.Lo), key.Hi)
		}
		_, err = f.WriteAt(b, int64(v.savedTombstones)*tombstoneBytes)
		err = errors.Join(err, f.Close())
	}
	v.savedTombstones += len(keys)
	if err != nil { // the next save begins the file again
		v.savedTombstones = 4 * tombstonesPerAge
	}
	return err
}
