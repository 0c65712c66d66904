package shard

import "github.com/lanternwatch/shardlog/internal/base/logtypes"

// data is the path of every batch. A record that any check stops adds nothing, and its other batches go again.
func (m *Machine) data(r *Data) Verdict {
	if r.Replaces != nil {
		return m.replace(r)
	}
	c := m.catalog
	d := c.lookup(r.Dataset)
	if v := m.judgeKeys(d, r); v.Outcome != Applied {
		return v
	}
	if v := m.judgeMarks(d, r); v.Outcome != Applied {
		return v
	}
	if conflicts := m.sourceConflicts(r.Dataset, r.Batches); conflicts != nil {
		return clash(conflicts...)
	}
	if conflicts := m.refusedSince(r); conflicts != nil {
		return clash(conflicts...)
	}
	if d.Settings.BarsBatches && !m.part(r.Dataset).Swept {
		return void(Busy)
	}
	if !d.isScreened(r) {
		return void(Stale)
	}
	if !m.isCleared(r) {
		return void(EpochRequired)
	}
	m.addReceipts(r)
	return r.apply(c)
}

// judgeKeys is Applied if all the keys belong here, and are sure to be new.
func (m *Machine) judgeKeys(d *Dataset, r *Data) Verdict {
	if o := r.admit(m.catalog, d); o != Applied {
		return void(o)
	}
	mem := m.memory(r.Dataset)
	m.forgetKeys(r.Dataset, mem, r.KeyWindow)
	for _, conflicts := range [...][]Conflict{m.keyConflicts(mem, r), m.reconciliation.keyless(r), d.Settings.doubts.conflicts(r.Batches)} {
		if conflicts != nil {
			return clash(conflicts...)
		}
	}
	return Verdict{}
}

func (m *Machine) keyConflicts(mem *memory, r *Data) (out []Conflict) {
	now := m.catalog.Time
	for i, b := range r.Batches {
		first, known := mem.batches.Find(b.Key)
		conflict := Conflict{Batch: uint32(i)}
		switch known := known && b.Keyed; {
		case known && first.IsOf(b.Content, b.Tail):
			conflict.Clash, conflict.Shard, conflict.Position = Duplicate, first.Shard, first.Position
		case known:
			conflict.Clash = Reused
		case b.Date.IsLate(max(now, mem.reached)):
			conflict.Clash = Outlived
		case b.Keyed && outOfWindow(b.KeyTime, max(mem.horizon, now.Add(-r.KeyWindow)), now, b.Date):
			conflict.Clash = Expired
		case b.Keyed && !b.Mark.Conclusive && m.mayLackReceipt(mem, b.KeyTime, r.KeyWindow):
			conflict.Clash = Keyless
		default:
			continue
		}
		out = append(out, conflict)
	}
	return out
}

// addReceipts is for a record whose keys are all new, or that renews a note.
func (m *Machine) addReceipts(record Record) {
	r := keysOf(record)
	c, mem := m.catalog, m.memory(r.Dataset)
	if _, hasEvents := record.(*Data); hasEvents {
		m.noteBatches(mem, r.Batches)
	}
	if r.Marks != nil && mem.forgotten.firstMarked == 0 {
		mem.forgotten.firstMarked = c.Position
	}
	for _, b := range r.Batches {
		if r.Finalized {
			b.Tail = b.Tail.Shortened()
		}
		if b.Keyed {
			mem.batches.Add(Receipt{Key: b.Key, Content: b.Content, Tail: b.Tail, Shard: c.shard, Position: c.Position, Kept: b.windowStart(c.Time)})
		}
		if b.Mark.Timed {
			mem.forgotten.remember(TimeRange{b.Mark.Time, b.Mark.Time}, b.windowStart(c.Time), r.KeyWindow)
		}
	}
}

// windowStart needs no margin for a key that tells its age, which is refused once it may have been forgotten.
func (b *Batch) windowStart(stamp logtypes.Time) logtypes.Time {
	if b.KeyTime != 0 {
		return max(stamp, b.KeyTime)
	}
	return b.Date.WindowStart(stamp)
}
