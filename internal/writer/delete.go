package writer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Deletion is a request to delete.
type Deletion struct {
	Where string
	// Key is the idempotency key, or empty. KeyTime is as in shard.Batch.
	Key     string
	KeyTime logtypes.Time
	// Acknowledged, unless zero, makes it the replay of a delete that was answered then, before the last rollback.
	Acknowledged logtypes.Time
	// Force accepts fields, and types of fields, that are not known, and matches that are in doubt.
	Force  bool
	Limits quota.Limits
	// Caller, if set, is put in the dataset's audit trail.
	Caller string
	// Charge, if set, is called for a delete that is new and sound. It may refuse it, or return its own undoing.
	Charge func() (refund func(), err error)
	// ChargeRefusal, if set, is called before a refusal is remembered. Its error is returned in the refusal's place.
	ChargeRefusal func() error
	// Rehearse, if set, runs the condition of a new delete as a query, and may refuse it. It is called
	// only for one whose result is inexact for some values, since a delete can't be refused once it meets them.
	Rehearse func(context.Context, shard.Meaning) error
	// WasRehearsed, if set, is called for the repeat of such a delete.
	WasRehearsed func(shard.Meaning)
	// Count, if set, counts the events that match some other condition.
	Count func(ctx context.Context, where string, meaning shard.Meaning) (int64, error)
	// CountInDoubt, if set, counts the matching events that PostgreSQL may keep.
	CountInDoubt func(context.Context, shard.Meaning) (count int64, reasons []string, err error)
}

// Positions are where a delete is in each shard.
type Positions = map[logtypes.Shard]logtypes.Position

// checkOwner keeps a cluster on cloned or old disks from acknowledging a removal, which the current disks would not have.
func (c *Client) checkOwner(ctx context.Context) error {
	if store, ok := c.Blobs.(blob.Fenced); ok {
		return store.CheckOwner(ctx)
	}
	return nil
}

// Delete returns the delete's position in each shard, once all of them have it.
func (c *Client) Delete(ctx context.Context, id shard.DatasetID, d Deletion) (Positions, error) {
	if err := c.checkOwner(ctx); err != nil {
		return nil, err
	}
	record := shard.Delete{Dataset: id, Where: d.Where, Key: shard.KeyOf(d.Key), KeyTime: d.KeyTime, KeyWindow: c.KeyWindow, Caller: d.Caller, WholeHash: true, Epoch: NamedEpoch(ctx)}
	date, err := c.Date(ctx)
	if err != nil {
		return nil, err
	}
	record.Call = shard.NewCall(date, id.Tenant, "delete", id.Name+" "+d.Where, "", "")
	record.Call.Independent, record.RenewsSpan = d.Key != "", d.Key == ""
	if d.Key == "" {
		rand.Read(record.Key[:]) // the log may order this one call twice
	} else if first, known, err := c.recall(ctx, c.Layout.Home(id), &record); known || err != nil {
		return c.finishRepeat(ctx, d, record, first, err)
	}
	refund, refused := c.admitDelete(ctx, d, &record)
	if refused == nil {
		home, err := c.AppendCall(ctx, c.Layout.Home(id), &record)
		if err == nil && (home.Outcome != shard.Applied || home.First != 0 && !home.Resent) {
			refund()
		}
		gaveWay := home.Outcome == shard.Busy && record.UnlessAfter != 0
		record.UnlessAfter = 0
		if home.First != 0 && record.Before == 0 {
			return c.finishRepeat(ctx, Deletion{}, record, home, err) // d has passed its checks
		}
		if err != nil || home.Resent || !gaveWay && home.Outcome != shard.NoDataset {
			return c.finishDelete(ctx, record, home, err)
		}
		// A void record leaves no trace, so these are noted like the checks' refusals.
		refused = notFound(id) // it was dropped since the check
		if gaveWay {
			refused = apierr.New(apierr.OverLimit, "most of the dataset's shards are slow or down, and another delete has just begun: send this one again shortly").After(crowdedRetry)
		}
	}
	refused = c.noteRefusal(ctx, d, &record, refused)
	if d.Key != "" {
		// Another try under this key may have been accepted meanwhile, and may still be on its way to other shards.
		if first, known, err := c.recall(ctx, c.Layout.Home(id), &record); known || err != nil {
			return c.finishRepeat(ctx, d, record, first, err)
		}
	}
	return nil, refused
}

// finalRefusals may end a sender's tries of a delete, although an earlier one may have met another dataset or limit, and passed.
var finalRefusals = []apierr.Code{apierr.NotFound, apierr.BadQuery, apierr.QuotaExceeded, apierr.QueryTooLarge, apierr.NumericOverflow, apierr.OverLimit}

// noteRefusal has the home shard remember a delete that is refused for what the dataset lacks, by a
// quota, by a rate or in its rehearsal, or an earlier try of it would be applied later on. It returns the error for the caller.
func (c *Client) noteRefusal(ctx context.Context, d Deletion, record *shard.Delete, refusal error) error {
	final := slices.ContainsFunc(finalRefusals, func(code apierr.Code) bool { return apierr.Is(refusal, code) })
	_, byMeaning := errors.AsType[meaningFault](refusal)
	if _, ofSQL := errors.AsType[*sql.Error](refusal); ofSQL && !byMeaning || !final {
		return refusal
	}
	if d.ChargeRefusal != nil && !apierr.Is(refusal, apierr.OverLimit) {
		refusal = cmp.Or(d.ChargeRefusal(), refusal)
	}
	shed := apierr.Is(refusal, apierr.OverLimit)
	if shed {
		if err := c.admitVoids(record.Dataset.Tenant, 1); err != nil {
			return err
		}
	}
	call := record.RefusedCall()
	if err := c.outwait(ctx, &call); err != nil { // its key stays free, so only its arrival tells a repeat
		return err
	}
	if err := c.noteCall(ctx, record.Dataset, call, true); err != nil && !apierr.Is(err, apierr.NotFound) {
		return err
	}
	if d.Key != "" || call.Earliest == 0 {
		return refusal
	}
	if shed {
		return cmp.Or(c.voidCopies(ctx, record.Dataset, call), refusal)
	}
	// Another try may have got into the home since the check. Only a repeat that succeeds overtakes its copies, which end with its life.
	if q, _, err := c.askCall(ctx, c.Layout.Home(record.Dataset), call); err != nil || q.History.Keyless.Arrived.Add(call.Life) < call.Earliest {
		return cmp.Or(err, refusal)
	}
	if _, err := c.Check(ctx, record.Dataset, d); err != nil && !byMeaning && !leavesCopiesAlive(err) {
		return err
	}
	return apierr.New(apierr.Unavailable, "the dataset or a limit has changed while the delete was checked, and another try may have begun it: send it again")
}

// leavesCopiesAlive reports whether a check's refusal says nothing of the copies of an earlier try that passed.
// A missing dataset or field does, since it follows a drop, after which no shard takes them.
func leavesCopiesAlive(refusal error) bool {
	_, byMeaning := errors.AsType[meaningFault](refusal)
	return byMeaning || apierr.Is(refusal, apierr.QuotaExceeded) || apierr.Is(refusal, apierr.OverLimit)
}

// voidCopies follows the home's note of a refused delete without a key. An earlier try may have got into the home
// before that, so the note goes to every shard that its copies can reach. The same delete is often made several times
// over, and a rate must refuse that with 429 too, so it will not do to call the outcome unknown.
func (c *Client) voidCopies(ctx context.Context, id shard.DatasetID, call shard.Call) error {
	q, _, err := c.askCall(ctx, c.Layout.Home(id), call)
	if err != nil || q.Reach <= 1 {
		return err
	}
	others := c.Layout.ReadSet(id, q.Reach)[1:]
	if err := c.admitVoids(id.Tenant, len(others)); err != nil {
		return err
	}
	return c.noteArrival(ctx, others, call)
}

// admitDelete completes the record of a new delete, or says why it must not be written.
func (c *Client) admitDelete(ctx context.Context, d Deletion, record *shard.Delete) (refund func(), err error) {
	guard, err := c.checkEpoch(ctx, record.Dataset, d.ChargeRefusal)
	if err != nil {
		return nil, err
	}
	checked, err := c.Check(ctx, record.Dataset, d)
	if err != nil {
		return nil, err
	}
	if d.Key != "" && record.Epoch == 0 { // A rollback under cluster version 1 began no epoch.
		record.UnlessResumed = c.earliestTry(d.KeyTime)
		if guard.Epoch == 0 && len(checked.shards) > 1 {
			if err := c.checkCopiesWithoutEpoch(ctx, record, checked.shards, checked.at); err != nil {
				return nil, err
			}
		}
	}
	record.Meaning, record.Covers, record.LastDrop = checked.Meaning, checked.Covers, checked.finishedDrop
	if err := c.checkLater(ctx, guard, d, record); err != nil {
		return nil, err
	}
	refund = func() {}
	if d.Charge != nil {
		refund, err = d.Charge()
		if err != nil {
			return nil, err
		}
	}
	if checked.mayLoseDigits && d.Rehearse != nil {
		if err := d.Rehearse(ctx, checked.Meaning); err != nil {
			refund()
			return nil, err
		}
	}
	adding := record.Predicate(0, 0)
	loads, silent, err := c.checkBacklog(ctx, record.Dataset, checked.shards, &adding, d.Limits)
	if err != nil {
		refund()
		return nil, err
	}
	if isCrowded(len(loads), silent) {
		record.UnlessAfter = checked.at // and it announces no search, which would outlive a refusal
	} else if record.Before == 0 {
		c.searchAhead(ctx, record, checked.shards, loads)
	}
	return refund, nil
}

// recall returns the verdict that a shard would give a repeat, if it knows the key.
// Unlike an append, that writes nothing, and cannot count as a new delete.
func (c *Client) recall(ctx context.Context, at logtypes.Shard, record *shard.Delete) (r Result, known bool, err error) {
	q := record.Question()
	_, err = shard.Ask(ctx, c.Log, at, q)
	return Result{Verdict: q.Verdict, Position: q.Verdict.First}, q.Known && err == nil, err
}

// finishRepeat is finishDelete for a delete that the home has from another try.
func (c *Client) finishRepeat(ctx context.Context, d Deletion, record shard.Delete, home Result, err error) (Positions, error) {
	if err == nil && home.Outcome == shard.Applied && home.Span > 1 {
		err = c.checkCopies(ctx, d, &record, home)
		if apierr.Is(err, apierr.Conflict) {
			err = c.unlessCopied(ctx, record, home, err)
		}
	}
	positions, err := c.finishDelete(ctx, record, home, err)
	if err == nil && d.WasRehearsed != nil {
		_ = c.planning(ctx, record.Dataset.Tenant, func() error { // The delete is made, so nothing may fail it now.
			condition, err := parseCondition(d.Where, home.Meaning)
			if err == nil && condition.MayLoseDigits {
				d.WasRehearsed(home.Meaning)
			}
			return err
		})
	}
	return positions, err
}

// unlessCopied returns the refusal, unless every shard has the delete already.
func (c *Client) unlessCopied(ctx context.Context, record shard.Delete, home Result, refusal error) error {
	record.Origin = home.Position
	return forEach(c.Layout.ReadSet(record.Dataset, home.Span)[1:], func(_ int, at logtypes.Shard) error {
		if _, known, err := c.recall(ctx, at, &record); !known {
			return cmp.Or(err, refusal)
		}
		return nil
	})
}

// finishDelete copies a delete to the other shards, given the home shard's reply.
func (c *Client) finishDelete(ctx context.Context, record shard.Delete, home Result, err error) (Positions, error) {
	if err != nil {
		return nil, err
	}
	if home.Outcome != shard.Applied {
		return nil, refusal(record.Dataset, home)
	}
	repeat := home.First != 0
	shards := c.Layout.ReadSet(record.Dataset, home.Span)
	if len(shards) > 1 && record.DropVersion == 0 {
		s, err := c.Metadata(ctx, record.Dataset)
		if err == nil {
			record.LastDrop, err = c.dropBefore(ctx, &record, home, s)
		}
		if err != nil {
			return nil, err
		}
		record.VoidFrom = c.generationAfter(home.Position, s.Settings)
	}
	record.Origin, record.Caller, record.Call.Seen = home.Position, "", 0
	record.ByKey = record.Call.Independent && record.DropVersion == 0
	if repeat && len(shards) > 1 && !record.ForgetFields {
		if err := takeMeaning(&record, home.Meaning); err != nil {
			return nil, err
		}
	}
	positions := make([]logtypes.Position, len(shards))
	positions[0] = home.Position
	err = forEach(shards[1:], func(i int, to logtypes.Shard) (err error) {
		positions[i+1], err = c.copyDelete(ctx, to, record, repeat)
		return err
	})
	if err != nil {
		return nil, err
	}
	if slices.Contains(positions, 0) {
		if err := c.finishSuccessor(ctx, &record); err != nil {
			return nil, err
		}
	}
	byShard := make(Positions, len(shards))
	for i, s := range shards {
		if positions[i] != 0 {
			byShard[s] = positions[i]
		}
	}
	return byShard, nil
}

// finishSuccessor is for a copy that is outdated. The drop or the replacement takes all that it would have, but only once that is finished.
func (c *Client) finishSuccessor(ctx context.Context, record *shard.Delete) error {
	s, err := c.Metadata(ctx, record.Dataset)
	switch {
	case err != nil:
	case !record.IsOutdatedBy(s.Settings):
		err = apierr.New(apierr.Unavailable, "the dataset's shards differ on whether it was dropped or replaced: send the delete again")
	case record.LastDrop < s.Settings.LastDrop:
		_, err = c.Converge(ctx, record.Dataset)
	default:
		_, err = c.convergeThrough(ctx, record.Dataset, s.Settings.Generation) // later replacements may never let up
	}
	return err
}

// generationAfter returns the VoidFrom for the copies of a delete that the home has at a position, given its settings since.
func (c *Client) generationAfter(at logtypes.Position, s shard.Settings) uint64 {
	switch {
	case c.ClusterVersion() < version.V3:
		return 0
	case s.Table.Value().Call.First > at:
		return s.Generation
	}
	return s.Generation + 1
}

// takeMeaning is for a repeat. Every shard must get the first try's meaning, whatever fields have appeared since.
func takeMeaning(record *shard.Delete, first shard.Meaning) error {
	condition, err := parseCondition(record.Where, first)
	if err != nil {
		return apierr.New(apierr.Unavailable, "this node cannot read the delete that it should finish: %v", err)
	}
	record.Meaning, record.Covers = first, covers(condition)
	return nil
}

// dropBefore returns the LastDrop for the copies of a delete that the home shard has. If the dataset
// has been dropped since, that is zero, so that no copy reaches the next dataset of that name.
func (c *Client) dropBefore(ctx context.Context, record *shard.Delete, home Result, s shard.Metadata) (uint64, error) {
	if s.Settings.LastDrop == 0 {
		return 0, nil
	}
	at := c.Layout.Home(record.Dataset)
	drop, known, err := c.recall(ctx, at, shard.DeleteOfDrop(record.Dataset, s.Settings.LastDrop))
	if err != nil || known && drop.Position > home.Position || !known && s.Settings.Dropping {
		return 0, err
	}
	// Without a key, a delete that got in before the drop had ended must copy nothing either. Its repeat
	// may be refused for want of the dataset, which only the home hears of, so nothing would overtake the copies.
	if !record.Call.Independent && record.LastDrop != s.Settings.LastDrop {
		if s.Settings.Dropping {
			return 0, nil // only the home has events that the drop does not take
		}
		return 0, clock.ErrLate // it may as well have got in after the end
	}
	if !known && home.First != 0 {
		// Deletes are forgotten in order, so the drop came first if this one is still known.
		if again, _, err := c.recall(ctx, at, record); again.Position != home.Position {
			return 0, cmp.Or[error](err, clock.ErrLate)
		}
	}
	return s.Settings.LastDrop, nil
}

// copyDelete returns no position if the shard knows of a later drop or replacement.
func (c *Client) copyDelete(ctx context.Context, to logtypes.Shard, record shard.Delete, repeat bool) (logtypes.Position, error) {
	if repeat {
		first, known, err := c.recall(ctx, to, &record)
		if known || err != nil {
			return first.Position, err
		}
	}
	result, err := c.AppendCall(ctx, to, &record)
	if err == nil && result.Outcome == shard.EpochRequired {
		record.Epoch, err = c.epochForCopy(ctx, &record)
		if err == nil {
			result, err = c.AppendCall(ctx, to, &record)
		}
	}
	if err == nil && result.Outcome == shard.NoDataset {
		return 0, nil
	}
	if err == nil && (result.Outcome == shard.Late || result.Outcome == shard.EpochRequired) {
		return 0, clock.ErrLate
	}
	if err == nil && result.Outcome != shard.Applied {
		return 0, apierr.New(apierr.KeyExpired, "shard %d no longer knows whether it has this delete, and may have events that came after it. "+
			"Other shards may have it. Delete by a condition that spares those events, or if the delete is meant for all that is there now, send it again: either without a key, or under a new UUIDv7", to)
	}
	return result.Position, err
}

// Unerased returns the deletes whose rows may still be on the disks, oldest first.
// They have only their Time and Where.
func (c *Client) Unerased(ctx context.Context, id shard.DatasetID) ([]shard.Predicate, error) {
	s, err := c.Metadata(ctx, id)
	if err != nil {
		return nil, err
	}
	if !s.Exists {
		return nil, notFound(id)
	}
	var deletes []shard.Predicate
	var origins []logtypes.Position
	// Deletes from earlier builds have no origin, so their text must tell them apart.
	texts := map[string]bool{}
	// Shards mostly have the same deletes. The first few are asked on their own, so that the rest send little.
	shards := c.Layout.ReadSet(id, s.Span)
	for atOnce := 1; len(shards) > 0; atOnce = min(2*atOnce, fanOut) {
		questions := make([]shard.AskUnerased, min(atOnce, len(shards)))
		err := forEach(shards[:len(questions)], func(i int, at logtypes.Shard) error {
			questions[i] = shard.AskUnerased{Dataset: id, Except: origins}
			_, err := shard.Ask(ctx, c.Log, at, &questions[i])
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, q := range questions {
			for _, d := range q.Deletes {
				i, seen := slices.BinarySearch(origins, d.Origin)
				switch {
				case seen || d.Origin == 0 && texts[d.Where]:
					continue
				case d.Origin == 0:
					texts[d.Where] = true
				default:
					origins = slices.Insert(origins, i, d.Origin)
				}
				deletes = append(deletes, d)
			}
		}
		shards = shards[len(questions):]
	}
	slices.SortStableFunc(deletes, func(a, b shard.Predicate) int { return cmp.Compare(a.Time, b.Time) })
	return deletes, nil
}

func refusal(id shard.DatasetID, r Result) error {
	switch {
	case r.Outcome == shard.KeyConflict && r.Conflicts[0].Clash == shard.Reused:
		return apierr.New(apierr.KeyReused, "this key was used for a delete with another condition")
	case r.Outcome == shard.Late || r.Outcome == shard.EpochRequired: // an epoch has begun since the check
		return clock.ErrLate
	case r.Resent:
		// A copy that is still on its way may meet another state, and count.
		return apierr.New(apierr.Unavailable, "the delete's outcome is unknown: send it again")
	case r.Outcome == shard.KeyConflict:
		return apierr.New(apierr.KeyExpired, "this key's time is outside the key window")
	case r.Outcome == shard.Stale:
		return errReplayWithoutEpoch
	case r.Outcome == shard.NoDataset:
		return notFound(id)
	default:
		return apierr.New(apierr.OverLimit, "too many deletes are waiting to be compacted away").After(10 * time.Second)
	}
}

func notFound(id shard.DatasetID) error { return apierr.New(apierr.NotFound, "no dataset %q", id.Name) }

// Drop deletes a dataset's events and settings. A batch that arrives meanwhile
// is either deleted with the rest, or creates the dataset anew. The caller is as in Deletion.
//
// One record begins the drop, and from then on Converge finishes it, on whichever node.
func (c *Client) Drop(ctx context.Context, id shard.DatasetID, caller string) error {
	if err := c.checkOwner(ctx); err != nil {
		return err
	}
	call, err := c.callOn(ctx, id, shard.DropContent, idempotency.AllAspects)
	if err != nil {
		return err
	}
	guard, refused := c.checkEpoch(ctx, id, nil)
	if refused == nil && guard.Epoch == 0 {
		refused = c.checkWithoutEpoch(ctx, id, clock.ArrivalOf(ctx).Key)
	} else if refused == nil {
		refused = c.checkRemoval(ctx, id, guard)
	}
	if refused != nil {
		_, err := c.unlessMade(ctx, id, call, refused)
		return err
	}
	s, err := c.Metadata(ctx, id)
	// Without a key this may be a repeat. And a drop ends a retention, as a change in Configure may.
	outwaits := call.Key == shard.Key{} || s.Settings.Retention != 0
	if err == nil && outwaits {
		err = c.outwait(ctx, &call)
	} else if err == nil && s.Exists {
		_, err = c.awaitKeyless(ctx, id, &call, idempotency.AllAspects, true)
	}
	for existed := s.Exists; err == nil || errors.Is(err, errOvertaken); {
		// A drop that is under way may have passed events that this one must take.
		s, err = c.Converge(ctx, id)
		if err != nil {
			return err
		}
		if !s.Exists {
			if err := c.noteEmptyDrop(ctx, id, call); err != nil {
				return err
			}
			err = c.noteJobDone(ctx, id, &call, s.Settings, !existed, outwaits)
			if errors.Is(err, errOvertaken) {
				continue
			}
			if call.Key == (shard.Key{}) && (err == nil || apierr.Is(err, apierr.NotFound)) {
				// The note stops an identical call that has yet to begin. One that has begun since the last look would take later batches.
				_, unfinished := c.Converge(ctx, id)
				return cmp.Or(unfinished, err)
			}
			return err
		}
		// With one partition the home shard alone can tell whether anything is left.
		begin := &shard.Configure{Dataset: id, Settings: s.Settings, Width: 1, Call: call, Epoch: NamedEpoch(ctx)}
		begin.Settings.Version++
		begin.Settings.LastDrop, begin.Settings.Dropping, begin.Settings.DroppedBy = begin.Settings.Version, true, caller
		begin.Settings.DropKey = call.Key
		err = c.stepOfCall(ctx, id, begin)
		if err == nil {
			if _, err := c.Converge(ctx, id); err != nil {
				return apierr.New(apierr.Unavailable, "the drop has begun, and will be finished once all shards answer: %v", err)
			}
			return nil
		}
	}
	return err
}

// noteEmptyDrop is for a drop that finds no dataset. It voids a replacement that is held up, as the drop's own delete would have.
func (c *Client) noteEmptyDrop(ctx context.Context, id shard.DatasetID, call shard.Call) error {
	if call.Earliest == 0 {
		return nil
	}
	return c.noteArrival(ctx, []logtypes.Shard{c.Layout.Home(id)}, shard.DropCall(call.Date, id))
}

// finishDrop is for a converged dataset that is being dropped. All who help write the same delete,
// so each shard takes it once, and none takes it after the settings' version has moved on.
func (c *Client) finishDrop(ctx context.Context, id shard.DatasetID, s shard.Metadata) error {
	all := *shard.DeleteOfDrop(id, s.Settings.Version)
	all.KeyWindow, all.Caller = c.KeyWindow, s.Settings.DroppedBy
	if c.Clock != nil { // for the audit trail, by which rules' histories are erased, and to void late deletes
		now := c.LogTime()
		all.Call = shard.DropCall(idempotency.Date{Earliest: now, Latest: now, Life: clock.MaxLife}, id)
	}
	home, err := c.Append(ctx, c.Layout.Home(id), &all)
	if _, err := c.finishDelete(ctx, all, home, err); err != nil {
		if now, failure := c.Metadata(ctx, id); failure == nil && now.Settings.Version != s.Settings.Version {
			return errOvertaken
		}
		return apierr.New(apierr.Unavailable, "a drop of the dataset is unfinished: %v", err)
	}
	return c.step(ctx, c.Layout.Home(id), &shard.Drop{Dataset: id, Version: s.Settings.Version})
}
