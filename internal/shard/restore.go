package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// AskSnapshot asks for all that the log's replicas hold of a shard, for a backup. The
// answer is what [Machine.Restore] takes.
type AskSnapshot struct{ Snapshot []byte }

func (*AskSnapshot) ask(*codec.Codec)       {}
func (q *AskSnapshot) answer(m *Machine)    { q.Snapshot = m.abridged(maxBackupBytes).Snapshot(nil) }
func (q *AskSnapshot) reply(c *codec.Codec) { c.Bytes(&q.Snapshot) }

// maxBackupBytes leaves room, within one reply and one blob, for what listBytes does not count.
const maxBackupBytes = 224 << 20

// abridged returns a state that is only for encoding, without as many of the oldest receipts as it
// takes to fit. A cluster that is restored from it within the key window refuses the keys that those
// may have had, as after a salvage. They are taken from the datasets with the most, to spare the rest.
func (m *Machine) abridged(maxBytes int) *Machine {
	excess := (m.listBytes() - maxBytes + perReceipt - 1) / perReceipt
	if excess <= 0 {
		return m
	}
	short := *m
	short.memories = maps.Clone(m.memories)
	for _, id := range slices.SortedFunc(maps.Keys(m.memories), func(a, b DatasetID) int {
		return cmp.Or(cmp.Compare(len(m.memories[b].batches.receipts), len(m.memories[a].batches.receipts)), a.compare(b))
	}) {
		mem := *m.memories[id]
		count := min(excess, len(mem.batches.receipts))
		for _, r := range mem.batches.receipts[:count] {
			mem.keyless = max(mem.keyless, r.Kept)
		}
		mem.batches = keyTable{first: mem.batches.first + uint64(count), receipts: mem.batches.receipts[count:]}
		short.memories[id], excess = &mem, excess-count
	}
	return &short
}

// Abridged is the snapshot that a backup would get, if it could hold only so many bytes.
func (m *Machine) Abridged(maxBytes int) []byte { return m.abridged(maxBytes).Snapshot(nil) }

// Follow applies a log's next entry to a state from [AskSnapshot]. That may be abridged, so it takes the log's
// word for the two things that rest on receipts: whether a batch's key was new, and a mark's digest of the keys.
// In all else it must reach the log's verdict. After an error the machine must be discarded.
func (m *Machine) Follow(e logtypes.Entry) error {
	logged, err := DecodeVerdict(e.Verdict)
	if err != nil {
		return err
	}
	verdict, err := m.applyBy(func(record Record) Verdict {
		// A batch gets Busy or EpochRequired only once its key has been found new.
		if r := keysOf(record); r != nil && (logged.Outcome == Applied || logged.Outcome == KeyConflict || logged.Outcome == Busy || logged.Outcome == EpochRequired) {
			m.forgetKeys(r.Dataset, m.memory(r.Dataset), r.KeyWindow)
			if logged.Outcome != Applied {
				return logged
			}
			return m.saveBatches(r, record)
		}
		v := m.judge(record)
		v.Keys = logged.Keys
		return v
	}, e.Position, e.Time, e.Record)
	if err == nil && !bytes.Equal(verdict, e.Verdict) {
		err = fmt.Errorf("shard %d judged record %d differently: run the build that the cluster runs", m.catalog.shard, e.Position)
	}
	return err
}

// GaveUp reports whether the record at a position went in an accepted loss.
func (m *Machine) GaveUp(at logtypes.Position) bool { return m.wasLost(at) }

// Position returns the position and the time of the last record.
func (m *Machine) Position() (logtypes.Position, logtypes.Time) {
	return m.catalog.Position, m.catalog.Time
}

// Catalog returns the part of the state that readers derive. The machine must not be used once that has been changed.
func (m *Machine) Catalog() *Catalog { return m.catalog }

// Answer answers a question directly.
func (m *Machine) Answer(q Question) { q.answer(m) }

// LiveBlocks returns the blobs that a restore of this state needs.
func (m *Machine) LiveBlocks() (blocks []Upload) {
	for _, id := range m.catalog.Datasets() {
		for _, b := range m.catalog.datasets[id].Blocks {
			blocks = append(blocks, b.Upload)
		}
	}
	return blocks
}

// StartHistory turns the snapshots of all of a cluster's shards, in order, into the states
// that a new cluster starts from, and returns the position at which its logs start.
//
// The snapshots were taken one after another while the cluster ran. Each is a true state of
// its shard, but together they may be no state that the cluster was ever in: a dataset's home
// can be from before a change of width, and its other shards from after it. So whatever spans
// shards is worked out again from what the shards hold. Their events are not touched,
// unless another shard knows that they were dropped: see drops.go.
//
// Positions skip to a new history. A shard may remember a delete that its home's snapshot is
// too early for, by its position in the home. If the home used that position again, for a new
// delete, the shard would take it for a repeat and not apply it.
func StartHistory(machines []*Machine, epoch Epoch, keyWindow time.Duration) logtypes.Position {
	var history uint64
	var now logtypes.Time
	holders := map[DatasetID][]*Machine{}
	for _, m := range machines {
		history, now = max(history, m.catalog.Position.History()), max(now, m.catalog.Time)
		for id := range m.memories {
			if m.catalog.datasets[id] == nil {
				holders[id] = append(holders[id], m)
			}
		}
		for id := range m.catalog.datasets {
			holders[id] = append(holders[id], m)
		}
	}
	start := logtypes.StartOfHistory(history + 1)
	for id, held := range holders {
		reconcile(machines, id, held, start, now)
	}
	for _, m := range machines {
		slices.SortFunc(m.reconciliation.homeLosses, func(a, b Loss) int { // they were added in no fixed order
			return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Kept, b.Kept), cmp.Compare(a.Resumed, b.Resumed))
		})
		m.startAt(start)
		m.beginEpoch(epoch, 0, keyWindow)
	}
	return start
}

// reconcile leaves a dataset settled, with every block in its read set, and with each key
// remembered in the shard that accepts it just if the key's batch is in the snapshots.
func reconcile(machines []*Machine, id DatasetID, holders []*Machine, start logtypes.Position, now logtypes.Time) {
	layout := machines[0].catalog.layout
	home := machines[layout.Home(id)]
	latest := home.catalog.lookup(id).Metadata
	for _, m := range holders {
		if d := m.catalog.lookup(id); d.Settings.Version > latest.Settings.Version {
			latest = d.Metadata
		}
	}
	homePredates := home.part(id).Predates(latest.Settings)
	for _, m := range holders {
		if m.part(id).Predates(latest.Settings) {
			m.catalog.clear(m.catalog.lookup(id))
		}
		m.noteDeletesAheadOf(home, id, start)
	}
	if homePredates {
		home.noteCarriedDrop(id, latest.Settings, start)
		home.recallDrop(latest.Settings, now)
	}
	metadata := settledMetadata(home, id, holders, latest, now)
	receipts, horizon := heldReceipts(machines, id, holders)

	concerned := map[*Machine]bool{}
	var keyless logtypes.Time
	for _, m := range holders {
		concerned[m], keyless = true, max(keyless, m.keyless(id))
		if !m.part(id).IsNameOnly() {
			home.memory(id).extent = max(home.memory(id).extent, layout.Offset(id, m.catalog.shard)+1)
		}
	}
	for _, s := range layout.ReadSet(id, metadata.Span) {
		concerned[machines[s]] = true
	}
	for m := range concerned {
		d := m.catalog.lookup(id)
		d.Settings, d.Route, d.opened = metadata.Settings, metadata.Route, nil
		if m == home {
			d.Exists, d.Span, d.Settled = metadata.Exists, metadata.Span, metadata.Settings.Version
		}
		m.catalog.commit(id, d)
		m.catalog.Changed = max(m.catalog.Changed, 1) // also in a shard that had had no record
		mem := m.memory(id)
		mem.batches, mem.horizon, mem.keyless = keyTable{}, horizon, keyless
	}
	for _, r := range receipts {
		owner := machines[layout.Owner(id, r.Key, metadata.Route.To)]
		if owner.catalog.shard != r.Shard && owner.service.Started() {
			r.Kept = max(r.Kept, now) // as in a handover: the owner's service has not aged it
		}
		owner.memory(id).batches.add(r)
	}
	restoreSources(machines, id, holders, metadata.Route.To)
	if metadata.Exists {
		directory := machines[layout.Directory(id.Tenant)].catalog
		(&Enlist{Dataset: id}).apply(directory)
		directory.Changed = max(directory.Changed, 1)
	}
}

// noteDeletesAheadOf treats the records after the home's snapshot as lost, if this shard has a delete from them.
func (m *Machine) noteDeletesAheadOf(home *Machine, id DatasetID, start logtypes.Position) {
	loss, mem := Loss{home.catalog.shard, home.catalog.Position, start}, m.memories[id]
	if m == home || mem == nil || slices.Contains(m.reconciliation.homeLosses, loss) {
		return
	}
	if slices.ContainsFunc(mem.deletes.receipts, func(r Receipt) bool { return logtypes.Position(r.Content) > loss.Kept }) {
		m.reconciliation.homeLosses = append(m.reconciliation.homeLosses, loss)
	}
}

// settledMetadata returns a dataset's metadata with no change under way. Its version and the
// number of its route are the highest in any shard, so that each accepts the next change.
func settledMetadata(home *Machine, id DatasetID, holders []*Machine, latest Metadata, now logtypes.Time) Metadata {
	layout := home.catalog.layout
	metadata := home.catalog.lookup(id).Metadata
	lacksDrop := metadata.Settings.Version < latest.Settings.LastDrop
	var hasBlocks bool
	var change uint64
	for _, m := range holders {
		d := m.catalog.lookup(id)
		change = max(change, d.Route.Change)
		if len(d.Blocks) > 0 {
			offset := (uint32(m.catalog.shard) + layout.Shards - uint32(layout.Home(id))) % layout.Shards
			metadata.Span, hasBlocks = max(metadata.Span, offset+1), true
		}
	}
	if latest.Settings.Dropping {
		latest.Settings = latest.Settings.AfterDrop()
		latest.Settings.Version++
	}
	if lacksDrop || metadata.Settings.Dropping {
		metadata.Exists, metadata.Settings, metadata.Route.To = false, latest.Settings.AfterDrop(), 1
		if !hasBlocks {
			metadata.Span = 1
		}
	}
	if !metadata.Exists && hasBlocks {
		// It was created after the home's snapshot.
		metadata.Exists, metadata.Settings, metadata.Route = true, latest.Settings, latest.Route
	}
	metadata.Settings.RetentionHeld = metadata.Settings.Retention != 0
	metadata.Settings.Version = latest.Settings.Version
	metadata.Route = Route{Change: change, From: metadata.Route.To, To: metadata.Route.To}
	metadata.Span = max(metadata.Span, layout.Span(metadata.Route.To))
	return metadata
}

// heldReceipts returns, oldest first, the receipts of the batches that the snapshots hold, and
// the time before which some shard had forgotten them.
//
// A shard keeps a receipt after it has handed the key over. So each held batch has one in the
// shard that saved it, unless it is older than that shard's horizon. A shard that took keys over
// may also have receipts for batches that came after their own shard's snapshot. Keeping those
// would answer a resend with "duplicate" for events that are not there.
func heldReceipts(machines []*Machine, id DatasetID, holders []*Machine) (receipts []Receipt, horizon logtypes.Time) {
	byKey := map[Key]Receipt{}
	for _, m := range holders {
		mem := m.memories[id]
		if mem == nil {
			continue
		}
		horizon = max(horizon, mem.horizon)
		for _, r := range mem.batches.receipts {
			held := int(r.Shard) < len(machines) && r.Position <= machines[r.Shard].catalog.Position
			if held && r.Kept >= byKey[r.Key].Kept {
				byKey[r.Key] = r
			}
		}
	}
	return slices.SortedFunc(maps.Values(byKey), func(a, b Receipt) int {
		return cmp.Or(cmp.Compare(a.Kept, b.Kept), bytes.Compare(a.Key[:], b.Key[:]))
	}), horizon
}

// startAt drops all that refers to the old cluster's readers, or to blobs that a backup lacks.
// With a floor and no checkpoint, readers ask the log for the catalog until retention writes one.
func (m *Machine) startAt(start logtypes.Position) {
	c := m.catalog
	c.Position, c.Floor = start, start
	if c.Changed != 0 {
		c.Changed = start
	}
	c.Checkpoints, c.Pins, c.Garbage, c.holds = nil, nil, nil, nil
	c.textDropped, c.textBound = 0, 0
	for _, d := range c.datasets {
		d.hidden, d.Retired, d.Slices = nil, nil, nil
		for i, b := range d.Blocks {
			bare := *b
			bare.Vector = nil // compactors search again
			d.Blocks[i] = &bare
		}
	}
	m.uploads, m.marks = nil, nil
	m.requiredList = 0 // the new cluster numbers its lists afresh
	m.reconciliation, m.sparing, m.salvage = Reconciliation{homeLosses: m.reconciliation.homeLosses}, sparing{}, nil
}

// Rewind takes a snapshot whose stamps followed clocks that were ahead back to the true time, before
// StartHistory. A running log can't do that, since its readers rely on stamps that never fall.
//
// Events keep their times. Those that were expired too early return if their blocks still hold them.
func (m *Machine) Rewind(now logtypes.Time) {
	c := m.catalog
	if c.Time <= now {
		return
	}
	back := func(times ...*logtypes.Time) {
		for _, t := range times {
			*t = min(*t, now)
		}
	}
	back(&c.Time, &c.ChangedAt, &c.Released)
	m.service.Rewind(now)
	c.OpenEra = min(c.OpenEra, EraOf(now))
	for _, d := range c.datasets {
		d.Expiry.Before = min(d.Expiry.Before, max(now.Add(-d.Settings.Retention), 0))
		d.Announcement = nil
		back(&d.sources.dropped, &d.Settings.doubts.batches)
		for i, b := range d.Blocks {
			rewound := *b
			back(&rewound.Added)
			d.Blocks[i] = &rewound
		}
		for i := range d.Deletes {
			back(&d.Deletes[i].Time)
		}
	}
	for _, mem := range m.memories {
		// Keys from before now may have been forgotten, so those that tell their age stay refused.
		back(&mem.horizon, &mem.deleteHorizon, &mem.reached, &mem.keyless)
	}
	for i := range m.reconciliation.Salvaged {
		back(&m.reconciliation.Salvaged[i].KeylessUntil)
	}
	for _, trail := range m.audits {
		for _, entries := range [][]AuditEntry{trail.deletes, trail.others} {
			for i := range entries {
				back(&entries[i].Time)
			}
		}
	}
	for _, t := range m.tenants {
		for _, rule := range t.rules {
			back(&rule.DefinedAt, &rule.Now)
			for i := range rule.Targets {
				rule.Targets[i].RepeatUntil = min(rule.Targets[i].RepeatUntil, now.Add(longestRepeat))
			}
			for i := range rule.ends {
				rule.ends[i].Until = min(rule.ends[i].Until, now.Add(longestRepeat))
			}
			for i := range rule.Alerts {
				back(&rule.Alerts[i].Since)
			}
		}
	}
}
