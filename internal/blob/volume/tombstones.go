package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

const (
	tombstoneLife    = 10 * time.Minute
	tombstonesPerAge = 1 << 18
	// maxEvicted bounds the ages that wait in memory to be spilled.
	maxEvicted = 2
	// tombstonesName has the hashes of the names back to back. A damaged one matches no name.
	tombstonesName, tombstoneBytes = "DELETES", 16
)

// tombstones remember recent deletes, so that a late copy or a node that missed
// the delete does not bring the object back. Forgetting one costs only space,
// until the object is deleted again, so memory has only two ages of them. While
// they are held, earlier ones go to disk: see spill.go.
type tombstones struct {
	newer, older map[xxh3.Uint128]struct{}
	turnedAt     time.Time
	// held keeps them from ageing, and has them saved. Of those added since, unsaved are not in the file.
	held    bool
	unsaved []xxh3.Uint128
	// evicted are the ages that were pushed out while held, oldest first, until they are spilled. They never change.
	evicted []map[xxh3.Uint128]struct{}
	// roundsUnheld counts the turns of age since they were last held.
	roundsUnheld int
	// mark, if any, is saved with them, and says which VoidDeletes they all came after.
	mark []xxh3.Uint128
}

func (t *tombstones) add(name string) { t.addKey(xxh3.HashString128(name)) }

func (t *tombstones) addKey(key xxh3.Uint128) {
	if len(t.newer) >= tombstonesPerAge {
		if t.held && len(t.older) > 0 && len(t.evicted) < maxEvicted {
			t.evicted = append(t.evicted, t.older)
		}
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
	key := xxh3.HashString128(stripe.ObjectOf(name))
	_, inNewer := t.newer[key]
	_, inOlder := t.older[key]
	return inNewer || inOlder || slices.ContainsFunc(t.evicted, func(age map[xxh3.Uint128]struct{}) bool {
		_, in := age[key]
		return in
	})
}

func (t *tombstones) age(now time.Time) {
	if t.held {
		t.turnedAt, t.roundsUnheld = now, 0
	} else if now.Sub(t.turnedAt) >= tombstoneLife {
		t.newer, t.older, t.turnedAt = nil, t.newer, now
		t.roundsUnheld++
	}
	if t.lapsed() {
		t.evicted = nil
	}
}

// lapsed reports whether all that were held have aged out.
func (t *tombstones) lapsed() bool { return !t.held && t.roundsUnheld >= 2 }

func (t *tombstones) all() []xxh3.Uint128 {
	keys := slices.Clone(t.mark)
	for _, age := range append(slices.Clip(t.evicted), t.older, t.newer) {
		keys = slices.AppendSeq(keys, maps.Keys(age))
	}
	return keys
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

// VoidDeletes forgets all deletes for good, unless they came after an earlier call with the same number.
func (v *Volume) VoidDeletes(number uint64) (err error) {
	v.upkeepMu.Lock()
	defer v.upkeepMu.Unlock()
	mark := fmt.Sprint("\x00after ", number) // no object has that name
	if !v.Deleted(mark) {
		v.mu.Lock()
		v.deleted = tombstones{turnedAt: v.cfg.Now(), held: v.deleted.held}
		v.mu.Unlock()
		v.savedTombstones = 0
		err = v.cfg.Dir.Remove(tombstonesName)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		err = errors.Join(err, v.removeRuns(slices.Collect(maps.Keys(v.spilled.runs))), v.cfg.Dir.Sync())
	}
	if err == nil {
		v.mu.Lock()
		v.deleted.mark = []xxh3.Uint128{xxh3.HashString128(mark)}
		v.mu.Unlock()
	}
	return err
}

func (v *Volume) loadTombstones(names []string) {
	v.loadRuns(names)
	content, _ := v.readSidecar(tombstonesName)
	v.deleted.held = len(content) > 0 || len(v.spilled.runs) > 0
	for r := wire.NewReader(content); r.Len() >= tombstoneBytes; {
		v.deleted.addKey(xxh3.Uint128{Lo: r.Uint64(), Hi: r.Uint64()})
	}
	v.deleted.unsaved, v.savedTombstones = nil, len(content)/tombstoneBytes
}

// saveTombstones runs under upkeepMu. On a full disk they wait in memory.
func (v *Volume) saveTombstones(hasCapacity bool) error {
	v.mu.Lock()
	held, keys := v.deleted.held, v.deleted.unsaved
	overflowed := len(keys) >= 2*tombstonesPerAge
	afresh := v.savedTombstones == 0 || overflowed || v.savedTombstones+len(keys) > 4*tombstonesPerAge
	if hasCapacity && len(keys) > 0 {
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
	if !hasCapacity || len(keys) == 0 {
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
