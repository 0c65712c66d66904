package writer

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A receipt shows that a batch was saved once, and not that its events are there now. They may have been removed
// since, or have been left to another batch that is lost. This file finds out, for a sender that repeats them:
//
//   - An event whose row is visible is Kept.
//   - Otherwise it is Removed if something within the key window may have taken it: see removals.go.
//   - Otherwise it is Unsaved.
//
// An event without an id needs no lookup while its batch has a receipt, unless something may have taken it.

// Fate is what has become of an event that a sender repeats.
type Fate uint8

const (
	// Kept events are in the dataset, as far as its retention allows.
	Kept Fate = iota
	// Removed ones were saved, and a delete, a replacement, a drop or a shorter retention may have taken them since.
	Removed
	// Unsaved ones have an id, and have never been saved, or went in a restore or an accepted loss.
	Unsaved
)

// Repeat is some events that may have been saved before.
type Repeat struct {
	// Block has a row for each, and Events the id of each row, or zero.
	Block  *Block
	Events []shard.EventID
	// Aliases has the id that each row has under the other cluster version that this build reads, or zero if that is the same.
	Aliases []shard.EventID
	// WasSaved is set if their request is known to have been saved. Own is then its batch, unless the receipt
	// has gone, and Marks are those that the batch's rows without an id may have.
	WasSaved bool
	Own      *Holder
	Marks    []block.Mark
}

// Fates returns that of each of a repeat's rows.
func (c *Client) Fates(ctx context.Context, id shard.DatasetID, r Repeat) ([]Fate, error) {
	rivals, err := c.stopRivals(ctx, id, withoutZeros(r.Events, r.Aliases), firstPatience, nil)
	if err != nil {
		return nil, err
	}
	f, err := c.newFates(id, r, rivals)
	if err == nil {
		err = f.find(ctx)
	}
	if err == nil && r.WasSaved {
		err = f.screenUnsaved(ctx)
	}
	if err != nil {
		return nil, err
	}
	fates := make([]Fate, len(f.rows))
	for i, row := range f.rows {
		fates[i] = row.fate
	}
	return fates, nil
}

// fateFinder works out the fates of a repeat's rows.
type fateFinder struct {
	*Client
	Repeat
	id     shard.DatasetID
	opened *block.Block
	rows   []repeatedRow
	// try is as in shard.AskDrops. forgetsDrops makes Unsaved what a drop before that try has taken.
	try          idempotency.Date
	forgetsDrops bool
}

type repeatedRow struct {
	number int
	id     shard.EventID
	// time is the one that the row was saved with. If it isTimeless, that is its holder's arrival, or else anyArrival.
	time       int64
	isTimeless bool
	// holder is the batch that has claimed the event, if that has a receipt.
	holder *Holder
	// mayBeThinned is set if a thinned claim of cluster version 3 may have had the event.
	mayBeThinned bool
	removal      removal

	// isOpen is set until the row has its fate. savedAt may then say where it was saved.
	isOpen  bool
	fate    Fate
	savedAt shard.Receipt
}

func (r *repeatedRow) hasID() bool { return r.id != shard.EventID{} }

// isUnmarked reports whether the event's block is known to be from before cluster version 4.
func (r *repeatedRow) isUnmarked() bool { return r.holder != nil && !r.holder.claim.Marked }

func (r *repeatedRow) settle(fate Fate) { r.isOpen, r.fate = false, fate }

func (c *Client) newFates(id shard.DatasetID, r Repeat, rivals []rival) (*fateFinder, error) {
	opened, err := block.Open(r.Block.Bytes)
	if err != nil {
		return nil, err
	}
	times, err := opened.Column(block.TimeColumn)
	if err != nil {
		return nil, err
	}
	claimedBy := map[shard.EventID]*rival{}
	for i := range rivals {
		for _, e := range rivals[i].Events {
			claimedBy[e] = &rivals[i]
		}
	}
	f := &fateFinder{Client: c, Repeat: r, id: id, opened: opened, rows: make([]repeatedRow, len(r.Events))}
	for i, e := range r.Events {
		row := &f.rows[i]
		*row = repeatedRow{number: i, id: e, time: times.Int(i), isTimeless: slices.Contains(r.Block.Arrivals, times.Int(i))}
		row.isOpen = row.hasID() || r.WasSaved
		claimant := claimedBy[e]
		if other := claimedBy[r.Aliases[i]]; claimant == nil || claimant.holder == nil && other != nil {
			claimant = other
		}
		if claimant == nil && row.hasID() {
			claimant = cmp.Or(thinnedNeighbour(r.Events, i, claimedBy, rivals), thinnedNeighbour(r.Aliases, i, claimedBy, rivals))
			row.mayBeThinned = claimant != nil
		} else if claimant != nil {
			row.holder = claimant.holder
		}
		if row.isTimeless {
			row.time = anyArrival
		}
		if claimant != nil && row.isTimeless {
			row.time = cmp.Or(claimant.Arrival, anyArrival)
		}
		if claimant != nil && claimant.holder != nil {
			row.savedAt = claimant.holder.Receipt
		}
	}
	return f, nil
}

// thinnedNeighbour returns the holder of a thinned claim on an event near the ith, or nil.
func thinnedNeighbour(events []shard.EventID, i int, claimedBy map[shard.EventID]*rival, rivals []rival) *rival {
	if !slices.ContainsFunc(rivals, func(r rival) bool { return r.Thinned }) {
		return nil
	}
	for _, e := range events[max(i+1-shard.ThinnedSpacing, 0):min(i+shard.ThinnedSpacing, len(events))] {
		if r := claimedBy[e]; r != nil && r.Thinned && r.holder != nil {
			return r
		}
	}
	return nil
}

// openRows returns the rows without a fate for which want holds.
func (f *fateFinder) openRows(want func(*repeatedRow) bool) (rows []*repeatedRow) {
	for i := range f.rows {
		if row := &f.rows[i]; row.isOpen && want(row) {
			rows = append(rows, row)
		}
	}
	return rows
}

func anyRow(*repeatedRow) bool { return true }

// find gives every open row its fate. The cheap steps come first.
func (f *fateFinder) find(ctx context.Context) error {
	steps := [...]func(context.Context) error{f.findByMarks, f.weighRemovals, f.trustReceipts, f.trustMark, f.findTimeless, f.findDeleted, f.findByValues}
	for _, step := range steps {
		if len(f.openRows(anyRow)) == 0 {
			break
		}
		if err := step(ctx); err != nil {
			return err
		}
	}
	for _, row := range f.openRows(anyRow) {
		f.settleMissing(row)
	}
	return nil
}

// settleMissing is for a row that is not visible in the dataset.
func (f *fateFinder) settleMissing(row *repeatedRow) {
	switch {
	case row.removal == expired:
		row.settle(Kept)
	case row.removal >= possiblyRemoved || !row.hasID():
		row.settle(Removed)
	default:
		row.settle(Unsaved)
	}
}

// findByMarks looks for the events with ids whose times are known.
func (f *fateFinder) findByMarks(ctx context.Context) error {
	var search markSearch
	var likely []logtypes.Shard
	rows := f.openRows(func(r *repeatedRow) bool { return r.hasID() && r.time != anyArrival && !r.isUnmarked() })
	for _, row := range rows {
		search.timed = append(search.timed, timedMark{row.time, row.id})
		if by := cmp.Or(row.holder, f.Own); by != nil && !slices.Contains(likely, by.Shard) {
			likely = append(likely, by.Shard)
		}
	}
	return f.settleByMarks(ctx, &search, rows, likely...)
}

func (f *fateFinder) settleByMarks(ctx context.Context, search *markSearch, rows []*repeatedRow, likely ...logtypes.Shard) error {
	distinct := make(map[shard.EventID]bool, len(rows))
	for _, row := range rows {
		distinct[row.id] = true
		search.addAlias(row.id, f.Aliases[row.number])
	}
	if err := f.lookForMarks(ctx, f.id, search, len(distinct), likely...); err != nil {
		return err
	}
	for _, row := range rows {
		switch seen := search.found[row.id]; seen.presence {
		case visible:
			row.settle(Kept)
			row.savedAt = shard.Receipt{Shard: seen.shard, Position: seen.position}
		case justDeleted:
			row.settle(Removed)
			row.savedAt = shard.Receipt{Shard: seen.shard, Position: seen.position}
		}
	}
	return nil
}

// restsOnOwn reports whether only its request's own receipt speaks for an event with an id. A claim under that key may be a later try's.
func (f *fateFinder) restsOnOwn(r *repeatedRow) bool {
	return r.hasID() && f.Own != nil && (r.holder == nil || r.holder.Key == f.Own.Key)
}

// trustReceipts settles the rows that need no further lookup. A receipt stands for those that have no mark of their own.
func (f *fateFinder) trustReceipts(ctx context.Context) error {
	var guard shard.ReplayGuard
	if len(f.openRows((*repeatedRow).isUnmarked)) > 0 {
		var err error
		guard, err = f.GuardOf(ctx, f.id)
		if err != nil {
			return err
		}
	}
	ownHasAll := false
	if len(f.openRows(f.restsOnOwn)) > 0 {
		var err error
		ownHasAll, err = f.savedAllUnmarked(ctx, f.id, f.Own)
		if err != nil {
			return err
		}
	}
	for _, row := range f.openRows(anyRow) {
		// After a rollback, a claim may be that of a batch which had left the event to a block that is lost.
		hasReceipt := !row.hasID() && f.Own != nil || f.restsOnOwn(row) && ownHasAll || row.isUnmarked() && !guard.Active
		if hasReceipt && row.removal <= expired && (row.hasID() || row.removal == expired || !f.Own.predatesRollback()) { // Or else a lookup notes it.
			row.settle(Kept)
		}
	}
	return nil
}

// trustMark settles the rows with neither an id nor a time, of a request that has no receipt. Nothing says when they
// arrived, so they are looked for only if some row of their request has just been deleted.
func (f *fateFinder) trustMark(ctx context.Context) error {
	rows := f.openRows(func(r *repeatedRow) bool { return !r.hasID() && r.isTimeless && f.Own == nil })
	if len(rows) == 0 {
		return nil
	}
	search, err := f.searchForDeleted(ctx, f.id, f.Marks)
	if err == nil {
		err = f.lookForMarks(ctx, f.id, search, len(search.timeless))
	}
	if err != nil || len(search.found) > 0 {
		return err
	}
	for _, row := range rows {
		row.settle(Kept)
	}
	return nil
}

// findTimeless looks for the events with ids that had no time, among all the arrivals of the key window. That is dear, so it
// does so only if their claims may have gone within their window, or if a receipt shows a batch with them, and nothing tells where they are.
func (f *fateFinder) findTimeless(ctx context.Context) error {
	rows := f.openRows(func(r *repeatedRow) bool { return r.hasID() && r.isTimeless && !r.isUnmarked() })
	if len(rows) == 0 {
		return nil
	}
	home, err := f.askForgotten(ctx, f.id, f.Layout.Home(f.id))
	isUnexplained := slices.ContainsFunc(rows, func(r *repeatedRow) bool {
		return r.holder == nil && f.WasSaved || r.holder != nil && r.removal == notRemoved
	})
	if err != nil || home.LastArrival == 0 && !isUnexplained {
		return err
	}
	search := markSearch{arrivals: forgottenArrivals(home)}
	if isUnexplained { // That batch may have left them to one that was a whole window older.
		search.arrivals = shard.TimeRange{First: int64(home.Horizon.Add(-f.KeyWindow - 2*arrivalSlack)), Last: shard.AllTimes.Last}
	}
	for _, row := range rows {
		search.timeless = append(search.timeless, row.id)
	}
	return f.settleByMarks(ctx, &search, rows)
}

// findDeleted looks for the events with ids that had no time among the rows that have just been deleted, whenever those arrived.
func (f *fateFinder) findDeleted(ctx context.Context) error {
	rows := f.openRows(func(r *repeatedRow) bool { return r.hasID() && r.isTimeless })
	ids := make([]block.Mark, len(rows))
	for i, row := range rows {
		ids[i] = row.id
	}
	search, err := f.searchForDeleted(ctx, f.id, ids)
	if err != nil || len(search.timeless) == 0 {
		return err
	}
	return f.settleByMarks(ctx, search, rows)
}

// findByValues looks for the rows that may have been saved without a mark of their own.
func (f *fateFinder) findByValues(ctx context.Context) error {
	rows := f.openRows(func(r *repeatedRow) bool {
		mayBeUnmarked := !r.hasID() || r.isUnmarked() || r.mayBeThinned || f.restsOnOwn(r)
		return mayBeUnmarked && r.removal != surelyRemoved && (r.time != anyArrival || f.Own != nil || !r.hasID())
	})
	if len(rows) == 0 {
		return nil
	}
	prints, err := fingerprints(f.opened)
	if err != nil {
		return err
	}
	sought, marks := make([]fingerprint, len(rows)), []block.Mark(nil)
	for i, row := range rows {
		sought[i] = fingerprint{row.time, prints[row.number].values}
		if !row.hasID() {
			marks = f.Marks
		}
	}
	arrivals := shard.AllTimes
	if f.Own != nil { // A handover starts a receipt's window anew.
		arrivals = shard.TimeRange{First: int64(f.Own.Kept.Add(-f.KeyWindow - arrivalSlack)), Last: int64(f.Own.Kept.Add(arrivalSlack))}
	}
	found, err := f.lookForValues(ctx, f.id, sought, marks, arrivals)
	if err != nil {
		return err
	}
	owed, owedAt := f.countEqualRows(prints), map[int64]int{}
	for _, row := range f.rows {
		if !row.hasID() {
			owedAt[row.time]++
		}
	}
	for i, row := range rows {
		count := found.counts[sought[i]]
		equal := count.unmarked
		if !row.hasID() && (found.metMark || row.isTimeless) { // Any timeless event with these values would prove nothing.
			equal = count.marked
		}
		isAllThere := !row.hasID() && found.markedAt[row.time] >= owedAt[row.time] // whatever a limit has made of their values
		if isAllThere || equal >= owed[equalRowsKey{sought[i], row.hasID()}] {
			row.settle(Kept)
		} else if equal > 0 { // Nothing tells whether it is this one that is gone.
			row.settle(Removed)
		}
	}
	return nil
}

type equalRowsKey struct {
	fingerprint
	hasID bool
}

// countEqualRows counts, for each fingerprint, the repeat's events that a lookup by values would find if none were gone.
func (f *fateFinder) countEqualRows(prints []fingerprint) map[equalRowsKey]int {
	owed, seen := map[equalRowsKey]int{}, map[shard.EventID]bool{}
	for _, row := range f.rows {
		if !seen[row.id] && (row.isOpen || row.fate == Kept && (!row.hasID() || row.isUnmarked())) {
			owed[equalRowsKey{fingerprint{row.time, prints[row.number].values}, row.hasID()}]++
		}
		seen[row.id] = row.hasID()
	}
	return owed
}

// screenUnsaved keeps a replay from bringing back an event that a rollback took, if a delete would have taken it since.
func (f *fateFinder) screenUnsaved(ctx context.Context) error {
	if !slices.ContainsFunc(f.rows, func(r repeatedRow) bool { return r.fate == Unsaved }) {
		return nil
	}
	if guard, err := f.GuardOf(ctx, f.id); err != nil || !guard.Active {
		return err
	}
	deletes, err := f.readScreen(ctx, f.id)
	if err != nil || deletes.matchesAll { // Such a dataset takes no batch until the period ends.
		return err
	}
	return f.Planning(ctx, f.id.Tenant, func() error {
		rows, err := deletes.matches(ctx, f.Block)
		for _, row := range rows {
			if f.rows[row].fate == Unsaved {
				f.rows[row].fate = Removed
			}
		}
		return err
	})
}
