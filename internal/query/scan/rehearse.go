package scan

import (
	"cmp"
	"context"
	"slices"
)

const (
	// Results are merged into a bundle once there are minFanIn of them that take
	// foldWork to merge, counting pieceWork for each besides its bytes.
	minFanIn  = 4
	foldWork  = 32 << 10
	pieceWork = 512
	// maxFoldBytes bounds what goes into one bundle.
	maxFoldBytes = 64 << 20
	// wholeWork takes some milliseconds to merge.
	wholeWork = 1 << 20
	// A standby leaves out blocks that compaction will merge again, which come to
	// about a million rows a shard, and merges results only once they are many.
	standbyBlockRows = 1 << 18
	standbyPieces    = 64
	// minUses is how many queries a bundle must outlast to be worth making.
	minUses = 3
)

// Rehearsal says how much of a query's work to do before it is asked.
type Rehearsal struct {
	// Step is how far the window's start moves from one query to the next, and
	// Slack is how far off the guess of either end may be.
	Step, Slack int64
	// Soon says that the query is about to come, so the blocks that the ends of
	// its window cross should be in memory.
	Soon bool
	// Fresh asks for the result over blocks that compaction has not seen yet.
	// They last only seconds, so that pays only if the query comes first.
	Fresh bool
	// Whole asks for all large results to be merged into one, for this query alone.
	Whole bool
	// Standby says that another node serves the query. Only enough is done to
	// bound the work of taking over.
	Standby bool
	// Room is by how many bytes the shelf may grow. Below zero it must shrink.
	Room int64
}

// Rehearse does work that the job's plan is expected to need, and leaves the
// results in the cache and on the job's shelf. Whatever it does or fails to do,
// later scans give the same answers.
func (s *Scanner) Rehearse(ctx context.Context, job *Job, v *View, how Rehearsal) error {
	r := s.newRun(job)
	r.rehearsal = &how
	part := job.Shelf.get(v.Shard)
	part.bundles = slices.Clone(part.bundles)
	err := r.rehearse(ctx, v, &part)
	// Even after an error, what has gone from the shard must go from the shelf.
	part.bundles = r.prune(v, part.bundles)
	if err == nil && len(r.failures) == 0 {
		part.bundles, err = r.fold(ctx, v, part.bundles)
	}
	job.Shelf.put(v.Shard, part)
	if err != nil || !how.Whole || how.Room <= 0 {
		return err
	}
	b, err := r.mergeAll(ctx, v, part.bundles)
	if b != nil {
		part.bundles = append(slices.Clip(part.bundles), b)
		job.Shelf.put(v.Shard, part)
	}
	return err
}

// owed lists the blocks that a rehearsal should scan, by id, and notes in part
// that they were seen.
func (r *run) owed(v *View, part *shelved) (settled, fresh []task) {
	_, taken := r.pick(v, part.bundles)
	spoiled := len(v.Deletes) > 0 && v.Deletes[len(v.Deletes)-1].Position > part.deleted
	if spoiled {
		part.deleted = v.Deletes[len(v.Deletes)-1].Position
	}
	for _, t := range r.appendBlocks(nil, v, taken) {
		switch t.hidden, t.pending = knownHidden(t.entry, v.DeletesFor(t.meta)); {
		case t.rest:
		case t.meta.Level == 0:
			fresh = append(fresh, t)
		case r.worthRehearsing(&t, t.meta.ID > part.rehearsed, spoiled):
			settled = append(settled, t)
		}
	}
	if len(v.Blocks) > 0 {
		part.rehearsed = v.Blocks[len(v.Blocks)-1].ID
	}
	return settled, fresh
}

func (r *run) rehearse(ctx context.Context, v *View, part *shelved) error {
	settled, fresh := r.owed(v, part)
	if len(settled) > 0 {
		r.discard = true
		if err := r.do(ctx, settled); err != nil {
			return err
		}
	}
	if !r.rehearsal.Fresh || r.rehearsal.Room <= 0 {
		return nil
	}
	b, err := r.bundleFresh(ctx, fresh)
	if b != nil {
		part.bundles = append(part.bundles, b)
	}
	return err
}

func (r *run) worthRehearsing(t *task, isNew, spoiled bool) bool {
	if r.rehearsal.Standby && t.meta.Rows < standbyBlockRows {
		return false
	}
	if all := whole(t); t.window.Covers(all.within.Min, all.within.Max) {
		// A result that was evicted is left until the query is near. Making it again at
		// every change would, in a small cache, cost more than never working ahead.
		_, keep := r.lookUp(t, all)
		return (keep || len(t.pending) > 0) && (isNew || spoiled || r.rehearsal.Soon)
	}
	if t.meta.Rows >= 2*sliceRows {
		// A new block's columns are in memory now, for the dataset's other plans.
		return r.rehearsal.Soon || isNew && !r.rehearsal.Standby
	}
	return r.rehearsal.Soon && !r.prepare(t)
}

// bundleFresh scans fresh blocks into one result. A few stray events stretch most
// of them past any window, so it keeps clear of the window's ends, and leaves the
// rows there to the query.
func (r *run) bundleFresh(ctx context.Context, tasks []task) (*bundle, error) {
	b := &bundle{fingerprint: r.shared.Fingerprint(), rank: 1}
	kept := tasks[:0]
	for _, t := range tasks {
		within := whole(&t).within
		if within.Min < t.window.Min {
			within.Min = t.window.Min + r.rehearsal.Slack
		}
		if within.Max > t.window.Max {
			within.Max = t.window.Max - r.rehearsal.Slack
		}
		if t.window = within; !within.Empty() && len(t.pending) == 0 {
			kept, b.members = append(kept, t), append(b.members, t.member())
		}
	}
	if len(kept) == 0 {
		return nil, nil
	}
	r.discard = false
	if err := r.do(ctx, kept); err != nil || r.total == nil {
		return nil, err
	}
	defer r.total.Release()
	if len(r.failures) > 0 {
		return nil, nil
	}
	slot := r.CPU.Slot()
	if err := slot.Acquire(ctx); err != nil {
		return nil, err
	}
	defer slot.Release()
	var err error
	if b.result, err = r.total.Freeze(); err != nil {
		return nil, err
	}
	r.rehearsal.Room -= b.size()
	return b, nil
}

// member describes the task's rows. It must have no pending deletes.
func (t *task) member() member {
	return member{id: t.meta.ID, within: t.window.Intersect(whole(t).within), through: t.hidden.through, hidden: t.hidden.count}
}

// prune drops the bundles that no query can use any more. Those inside larger
// ones are kept for when the window's start reaches them, if there is room.
func (r *run) prune(v *View, bundles []*bundle) []*bundle {
	window := r.Plan.Range
	window.Min -= r.rehearsal.Step // The next query may come early.
	var places []int
	bundles = slices.DeleteFunc(bundles, func(b *bundle) (ok bool) {
		places, ok = r.fits(v, b, window, nil, places[:0])
		return !ok || b.once && (r.rehearsal.Whole || !r.rehearsal.Soon)
	})
	if r.rehearsal.Room >= 0 {
		return bundles
	}
	picked, _ := r.pick(v, bundles)
	if len(picked) == len(bundles) && len(picked) > 0 {
		return picked[:len(picked)-1]
	}
	return picked
}

// fold merges neighbouring results into bundles, and those into larger ones, so
// that a query over n blocks merges about log n things.
func (r *run) fold(ctx context.Context, v *View, bundles []*bundle) ([]*bundle, error) {
	lasting := slices.DeleteFunc(slices.Clone(bundles), func(b *bundle) bool { return b.once })
	pieces := r.pieces(v, lasting, (minUses-1)*r.rehearsal.Step)
	if r.rehearsal.Standby && len(pieces) < standbyPieces {
		return bundles, nil
	}
	for rank := 0; len(pieces) >= minFanIn && slices.ContainsFunc(pieces, func(b *bundle) bool { return b.rank >= rank }); rank++ {
		// From the newest back, so that what is left over lies at the window's
		// start, where a bundle would soon be broken.
		for end := len(pieces); end > 0 && r.rehearsal.Room > 0; {
			start, full := foldable(pieces[:end], rank)
			if full {
				b, err := r.merge(ctx, pieces[start:end], rank+1)
				if err != nil {
					return bundles, err
				}
				r.rehearsal.Room -= b.size()
				bundles, pieces = append(bundles, b), slices.Replace(pieces, start, end, b)
			}
			end = start
		}
	}
	return bundles, nil
}

// pieces lists the results that the next queries would merge, with each block's
// own as a bundle of rank zero. Blocks of one level are alike in their spread of
// times and in how long they live, so the list is by level, and then by age.
// It leaves out those that begin within margin of the window's start.
func (r *run) pieces(v *View, bundles []*bundle, margin int64) []*bundle {
	pieces, taken := r.pick(v, bundles)
	for _, t := range r.appendBlocks(nil, v, taken) {
		if t.rest || t.meta.Level == 0 {
			continue
		}
		t.hidden, t.pending = knownHidden(t.entry, v.DeletesFor(t.meta))
		if known, _ := r.lookUp(&t, whole(&t)); known != nil && len(t.pending) == 0 {
			pieces = append(pieces, &bundle{members: []member{t.member()}, result: *known, level: t.meta.Level})
		}
	}
	pieces = slices.DeleteFunc(pieces, func(b *bundle) bool { return b.members[0].within.Min < r.Plan.Range.Min+margin })
	slices.SortFunc(pieces, func(a, b *bundle) int {
		return cmp.Or(cmp.Compare(a.level, b.level), cmp.Compare(a.members[0].id, b.members[0].id))
	})
	return pieces
}

// foldable returns where the last run of pieces up to a rank starts, and whether
// it is enough for a bundle. The run is never empty.
func foldable(pieces []*bundle, rank int) (start int, full bool) {
	last := pieces[len(pieces)-1]
	if last.rank != rank || last.final {
		return len(pieces) - 1, false
	}
	var count, work, bytes int
	for i, b := range slices.Backward(pieces) {
		if bytes += b.result.Size(); b != last && (b.level != last.level || b.rank > rank || b.final || bytes > maxFoldBytes) {
			return i + 1, false
		}
		if work += b.result.Work() + pieceWork; b.rank == rank {
			count++
		}
		if count >= minFanIn && work >= foldWork {
			return i, true
		}
	}
	return 0, false
}

// mergeAll returns one bundle for all that is known of the window, or nil if the
// query would do about as well without.
func (r *run) mergeAll(ctx context.Context, v *View, bundles []*bundle) (*bundle, error) {
	pieces := r.pieces(v, bundles, 0)
	// Fresh blocks may be compacted before the query comes, which would spoil it all.
	pieces = slices.DeleteFunc(pieces, func(b *bundle) bool { return b.level == 0 })
	var work, bytes int
	for _, b := range pieces {
		work, bytes = work+b.result.Work(), bytes+b.result.Size()
	}
	// Much of what a merge leaves in place would have to be read to freeze it.
	if len(pieces) < minFanIn || work < wholeWork || bytes > min(2*work, maxFoldBytes) {
		return nil, nil
	}
	b, err := r.merge(ctx, pieces, 1)
	if err != nil {
		return nil, err
	}
	b.once = true
	return b, nil
}

func (r *run) merge(ctx context.Context, pieces []*bundle, rank int) (*bundle, error) {
	slot, partial := r.CPU.Slot(), r.shared.NewPartial(r.Memory)
	defer slot.Release()
	defer partial.Release()
	merged, work := &bundle{fingerprint: r.shared.Fingerprint(), level: pieces[0].level, rank: rank}, 0
	for _, b := range pieces {
		if err := slot.Yield(ctx); err != nil {
			return nil, err
		}
		if err := partial.MergeFrozen(b.result); err != nil {
			return nil, err
		}
		merged.members, work = append(merged.members, b.members...), work+b.result.Work()+pieceWork
	}
	slices.SortFunc(merged.members, func(a, b member) int { return cmp.Compare(a.id, b.id) })
	var err error
	merged.result, err = partial.Freeze()
	merged.final = merged.result.Work() > work/10*9
	return merged, err
}
