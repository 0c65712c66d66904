package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// The snapshots are taken at different moments, so one may have a delete, and another lack a batch that was
// acknowledged before that was sent. After a restore the batch would be sent again, and land above the delete.
// So each snapshot is brought forward, by replaying its log, to a causally consistent cut: with any delete, drop, replacement
// or change of settings (a call), the backup holds all of that dataset's records that were acknowledged before it.
//
// Stamps can't say which those are, since two logs' may differ by more than the time between two requests.
// Two other facts can. A record came too late to precede a call
//   - if its shard had heard of that call, or of a later one: the calls are their own markers, as in Chandy and Lamport; or
//   - if it was not yet committed in the round of reading after the one that found the call.
//
// Every other record of the dataset is taken in. That brings the records below it, and so perhaps more calls.
// A shard that has taken a source over also brings the source's last batch in the shard that saved it, or its offsets would have a gap.
// A batch with ids brings its claim in the home, and so the claims of the batches that it left events to.
// The cut only ever moves forward from the snapshots, and no clock has a say in it.

const (
	// mostCutRounds bounds the search. It goes on only while each call that is taken in overlaps the next.
	mostCutRounds   = 32
	concurrentReads = 64
	pageBytes       = 1 << 20
)

// heard says which of a dataset's calls a shard knows of. The home puts them in order,
// and raises the version with each change of settings or width, and with each drop.
type heard struct {
	version uint64
	// delete is a position in the home.
	delete logtypes.Position
}

func (h heard) within(o heard) bool { return h.version <= o.version && h.delete <= o.delete }

// step is one effect of a record in the log after a snapshot.
type step struct {
	dataset       shard.DatasetID
	position      logtypes.Position
	round         int
	before, after heard
	// isCall is set for a call's own record, in the home.
	isCall bool
	shard.Dependencies
}

// tail follows one shard from its snapshot.
type tail struct {
	catalog *shard.Catalog
	isHome  func(shard.DatasetID) bool
	from    logtypes.Position
	through logtypes.Position
	// heard has the calls that the shard knows of at through, by dataset.
	heard map[shard.DatasetID]heard
	steps []step
	// held is how many of the steps are in the cut.
	held int
}

func newTail(layout shard.Layout, s logtypes.Shard, catalog *shard.Catalog, position logtypes.Position) *tail {
	t := &tail{catalog: catalog, from: position, through: position, heard: map[shard.DatasetID]heard{}}
	t.isHome = func(id shard.DatasetID) bool { return layout.Home(id) == s }
	for _, id := range catalog.Datasets() {
		t.heard[id] = heard{version: catalog.Dataset(id).Settings.Version}
	}
	return t
}

// follow replays an entry, and adds a step for each of its effects.
func (t *tail) follow(e logtypes.Entry, round int) error {
	_, effects, err := t.catalog.ReplayEffects(e)
	if err != nil {
		return err
	}
	for _, effect := range effects {
		id := effect.Dataset
		before := t.heard[id]
		if t.isHome(id) { // Its snapshot has every delete up to there.
			before.delete = max(before.delete, t.from)
		}
		after := heard{t.catalog.Dataset(id).Settings.Version, max(before.delete, effect.Origin)}
		t.heard[id] = after
		isCall := t.isHome(id) && !after.within(before)
		t.steps = append(t.steps, step{id, e.Position, round, before, after, isCall, effect.Dependencies})
	}
	return nil
}

// cut brings the snapshots forward. After an error they must all be taken again.
func (r *run) cut(ctx context.Context) error {
	for round := range mostCutRounds {
		err := eachShard(ctx, r.allShards(), concurrentReads, func(ctx context.Context, s logtypes.Shard) error { return r.readTail(ctx, s, round) })
		if err != nil {
			return err
		}
		if round == 0 { // This has whatever preceded the calls that are in the snapshots.
			for _, t := range r.tails {
				t.held = len(t.steps)
			}
		}
		for extend(r.tails) {
		}
		if !slices.ContainsFunc(r.tails, func(t *tail) bool { return t.held > 0 && t.steps[t.held-1].round == round }) {
			return eachShard(ctx, r.allShards(), concurrentSnapshots, r.bringForward)
		}
	}
	return fmt.Errorf("deletes, drops or changes of settings overlapped throughout %d rounds of reading", mostCutRounds)
}

// extend takes in the steps that may have preceded those in the cut, and reports whether there were any.
func extend(tails []*tail) (moved bool) {
	known, lastCall := map[shard.DatasetID]heard{}, map[shard.DatasetID]step{}
	needed, used := map[logtypes.Shard]logtypes.Position{}, map[shard.ClaimName]bool{}
	for _, t := range tails {
		for _, s := range t.steps[:t.held] {
			k := known[s.dataset]
			known[s.dataset] = heard{max(k.version, s.after.version), max(k.delete, s.after.delete)}
			used[s.Uses] = true
			if s.isCall {
				lastCall[s.dataset] = s
			}
			for at, position := range s.Needs {
				needed[at] = max(needed[at], position)
			}
		}
	}
	for at, t := range tails {
		for i := t.held; i < len(t.steps); i++ {
			s := t.steps[i]
			call, called := lastCall[s.dataset]
			mayPrecede := called && s.round <= call.round+1 && s.after.within(call.before)
			heardOfElsewhere := s.isCall && !known[s.dataset].within(s.before)
			through, isNeeded := needed[logtypes.Shard(at)]
			isNeeded = isNeeded && s.position <= through || slices.ContainsFunc(s.Makes, func(c shard.ClaimName) bool { return used[c] })
			if mayPrecede || heardOfElsewhere || isNeeded {
				t.held, moved = i+1, true
			}
		}
	}
	return moved
}

// readTail notes a shard's steps, at least as far as it has committed by now.
func (r *run) readTail(ctx context.Context, s logtypes.Shard, round int) error {
	ctx, cancel := context.WithTimeout(ctx, retryFor)
	defer cancel()
	committed, err := r.from.Log.Committed(ctx, s)
	if err != nil {
		return err
	}
	t := r.tails[s]
	err = r.read(ctx, s, t.through, committed, func(e logtypes.Entry) error { return t.follow(e, round) })
	t.through = max(t.through, committed)
	return err
}

// read visits the records in (after, through].
func (r *run) read(ctx context.Context, s logtypes.Shard, after, through logtypes.Position, visit func(logtypes.Entry) error) error {
	if after.History() != through.History() {
		return fmt.Errorf("shard %d has been restarted from an earlier state", s)
	}
	for after < through {
		page, err := r.from.Log.Read(ctx, s, after, pageBytes)
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if e.Position > through {
				break
			}
			if err := visit(e); err != nil {
				return err
			}
		}
		after = page.Through
	}
	return nil
}

// bringForward replaces a shard's snapshot with its state at the cut. Its pin has kept the records, and every block since.
func (r *run) bringForward(ctx context.Context, s logtypes.Shard) error {
	t := r.tails[s]
	if t.held == 0 {
		return nil
	}
	position := t.steps[t.held-1].position
	machine, err := r.to.Machine(ctx, r.manifest, s)
	if err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, retryFor)
	defer cancel()
	if err := r.read(limited, s, t.from, position, machine.Follow); err != nil {
		return err
	}
	return r.keepState(ctx, s, position, machine, true)
}
