package backup

import (
	"cmp"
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

// step is a batch, a call or a call's copy, in the log after a snapshot.
type step struct {
	dataset       shard.DatasetID
	position      logtypes.Position
	round         int
	before, after heard
	// isCall is set for a call's own record, in the home.
	isCall bool
	// needs has, by shard, the last position that the sources which this step takes over count on.
	needs map[logtypes.Shard]logtypes.Position
	// makes are a Claim's claims, and uses is the one that this step had to wait for, if it has ids.
	makes []claim
	uses  claim
}

// claim names one by its block, or by its batch's key if that has no block.
type claim struct {
	blob shard.BlobID
	key  shard.Key
}

func claimsOf(record shard.Record) (makes []claim, uses claim) {
	switch r := record.(type) {
	case *shard.Data:
		uses.blob = r.Block.Blob
	case *shard.AbortKey:
		uses.key = r.Key
	case *shard.Claim:
		for _, b := range r.Batches {
			if b.Blob == (shard.BlobID{}) {
				makes = append(makes, claim{key: b.Key})
			} else {
				makes = append(makes, claim{blob: b.Blob})
			}
		}
	}
	return slices.Compact(makes), uses
}

// tail follows one shard from its snapshot.
type tail struct {
	catalog *shard.Catalog
	from    logtypes.Position
	through logtypes.Position
	deletes map[shard.DatasetID]logtypes.Position
	steps   []step
	// held is how many of the steps are in the cut.
	held int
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
	needed, used := map[logtypes.Shard]logtypes.Position{}, map[claim]bool{}
	for _, t := range tails {
		for _, s := range t.steps[:t.held] {
			k := known[s.dataset]
			known[s.dataset] = heard{max(k.version, s.after.version), max(k.delete, s.after.delete)}
			used[s.uses] = true
			if s.isCall {
				lastCall[s.dataset] = s
			}
			for at, position := range s.needs {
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
			isNeeded = isNeeded && s.position <= through || slices.ContainsFunc(s.makes, func(c claim) bool { return used[c] })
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
	t, layout := r.tails[s], shard.Layout{Shards: uint32(len(r.tails))}
	err = r.read(ctx, s, t.through, committed, func(e logtypes.Entry) error {
		record, err := shard.Decode(e.Record)
		if err != nil {
			return err
		}
		id, isStep, changes := datasetOf(record)
		isHome := isStep && layout.Home(id) == s
		before := heard{t.catalog.Dataset(id).Settings.Version, t.deletes[id]}
		if isHome { // Its snapshot has every delete up to there.
			before.delete = max(before.delete, t.from)
		}
		if applied, err := t.catalog.Replay(e); applied == nil || !isStep {
			return err
		}
		after := heard{t.catalog.Dataset(id).Settings.Version, before.delete}
		if d, ok := record.(*shard.Delete); ok {
			after.delete = max(after.delete, cmp.Or(d.Origin, e.Position))
			t.deletes[id] = after.delete
		}
		makes, uses := claimsOf(record)
		t.steps = append(t.steps, step{id, e.Position, round, before, after, isHome && changes, needsOf(record), makes, uses})
		return nil
	})
	t.through = max(t.through, committed)
	return err
}

func needsOf(record shard.Record) map[logtypes.Shard]logtypes.Position {
	take, ok := record.(*shard.TakeSources)
	if !ok {
		return nil
	}
	needs := map[logtypes.Shard]logtypes.Position{}
	for _, source := range take.Sources {
		last := source.Last()
		needs[last.Shard] = max(needs[last.Shard], last.Position)
	}
	return needs
}

// datasetOf reports whether a record is a step, and whether it would be a call in the home.
func datasetOf(record shard.Record) (id shard.DatasetID, isStep, changes bool) {
	switch r := record.(type) {
	case *shard.Data:
		return r.Dataset, true, r.Replaces != nil
	case *shard.Claim:
		return r.Dataset, true, false
	case *shard.AbortKey:
		return r.Dataset, true, false
	case *shard.Advance:
		return r.Dataset, true, false
	case *shard.TakeSources:
		return r.Dataset, true, false
	case *shard.ForgetSource:
		return r.Dataset, true, false
	case *shard.Adopt:
		return r.Dataset, true, false
	case *shard.Open:
		return r.Dataset, true, false
	case *shard.Delete:
		return r.Dataset, true, true
	case *shard.Configure:
		return r.Dataset, true, true
	case *shard.Drop:
		return r.Dataset, true, true
	}
	return id, false, false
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
