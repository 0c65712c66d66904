package writer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This keeps the replay of a lost delete, drop or replacement from later events: see shard/rollback_replay.go.

// searchesAtOnce is low because each holds a whole block.
const searchesAtOnce = 4

var (
	ErrTakesLater = apierr.New(apierr.Conflict, "this call is from before a restore or an accepted loss, and it would take events that may have been sent after it. "+
		`To spare those during the replay period, send a delete with "acknowledged", or --acknowledged, and the time of its first answer. `+
		`After the period, send one under a new key, with a condition that spares them. `+
		`In place of a drop, also reset the dataset's settings, delete its sources, and send its files with --again: see docs/recovery.md. To take those events too, or if it never had an answer, use a new key`)
	ErrForgetsLater       = apierr.New(apierr.Conflict, "by its key this call is from before a restore or an accepted loss, and the source has taken batches since. To forget their offsets too, use a new key")
	ErrReplayWithoutEpoch = apierr.New(apierr.KeyExpired, "this may be the repeat of a call that a restore or an accepted loss undid before the upgrade, and the dataset has taken events since. "+
		"If it is meant for all that is there now, send it again: either without a key, or under a new UUIDv7")
	errSalvagedWithoutKey = apierr.New(apierr.KeyExpired, "this may be the repeat of a replacement that a recovery has brought back without its key, and the dataset has taken events since. "+
		"If it is meant for all that is there now, send it again: either without a key, or under a new UUIDv7")
	ErrPeriodOver = apierr.New(apierr.Conflict, `"acknowledged" is only for the replay period after a restore or an accepted loss. Leave it out, and under a new key give a condition that spares later events`)
	ErrMixed      = apierr.New(apierr.Conflict, "events from before and after that time have survived together, and some of them match. "+
		`Leave out "acknowledged", and under a new key give a condition that spares the later ones`)
	ErrMayHaveHad = apierr.New(apierr.Conflict, "a shard no longer knows whether it has had this delete, and has events that match and may be from before that time. "+
		`Use the key of its first try. If that has expired, leave out "acknowledged", and give a condition that spares later events`)
	errMayBeReplayed = apierr.New(apierr.Conflict, "events that match have been saved since the restore or the accepted loss, and by their keys they may be replays of ones that this delete took. "+
		`To spare them, give "force": true. To take them too, leave out "acknowledged", and use a new key`)
)

// vintage takes no sender's word for the epoch, since blocks of different ones are never merged.
func (c *Client) vintage(ctx context.Context, to logtypes.Shard, r *shard.Data) (*shard.Vintage, error) {
	e := r.Clearance.Epoch
	switch {
	case e == 0:
		return &shard.Vintage{}, nil
	case uint64(e) != c.epoch.Load():
		var q shard.AskGuard
		if _, err := shard.Ask(ctx, c.Log, to, &q); err != nil || q.Epoch != e {
			return &shard.Vintage{}, err
		}
		c.noteEpoch(q.ReplayGuard)
		c.epoch.Store(uint64(e))
	}
	batches := r.Batches
	if r.Replaces != nil {
		key := clock.ArrivalOf(ctx).Key
		batches = []shard.Batch{{Keyed: key != "", KeyTime: clock.KeyTime(key), Date: r.Replaces.Call.Date}}
	}
	v := shard.VintageOf(e, batches, c.LogTime())
	v.Arrived = c.begunBy(e, v.Arrived)
	return &v, nil
}

// seenEpoch is an epoch, and a time on the steady clock by which it had begun.
type seenEpoch struct {
	epoch shard.Epoch
	by    time.Time
}

func (c *Client) noteEpoch(guard shard.ReplayGuard) {
	if seen := c.epochSeen.Load(); seen != nil && seen.epoch == guard.Epoch {
		return
	}
	by := time.Now()
	if guard.Round == 0 { // a restore makes a new cluster, so it came before any of its nodes started
		by = c.started
	}
	c.epochSeen.Store(&seenEpoch{guard.Epoch, by})
}

// begunBy lowers a time by which an epoch had begun, if this node knows an earlier one. Stamps can't tell, since they may trail.
func (c *Client) begunBy(e shard.Epoch, t logtypes.Time) logtypes.Time {
	if seen := c.epochSeen.Load(); seen != nil && seen.epoch == e && c.Clock != nil {
		age := time.Since(seen.by)
		if now, known := c.Clock.Known(); known {
			return min(t, now.Add(shard.KeySlack-age))
		}
	}
	return t
}

func (c *Client) GuardOf(ctx context.Context, id shard.DatasetID) (shard.ReplayGuard, error) {
	var home shard.AskGuard
	_, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home)
	if err == nil {
		c.noteEpoch(home.ReplayGuard)
	}
	return home.ReplayGuard, err
}

// CheckRemoval is CheckLater for a drop or a replacement that the home does not know.
func (c *Client) CheckRemoval(ctx context.Context, id shard.DatasetID, guard shard.ReplayGuard) error {
	return c.CheckLater(ctx, guard, Replay{KeyTime: clock.KeyTime(clock.ArrivalOf(ctx).Key)}, &shard.Delete{Dataset: id})
}

// checkReplacement leaves it to the home to ask for the epoch.
func (c *Client) checkReplacement(ctx context.Context, id shard.DatasetID) error {
	if NamedEpoch(ctx) == 0 && clock.KeyTime(clock.ArrivalOf(ctx).Key) == 0 {
		return nil
	}
	guard, err := c.GuardOf(ctx, id)
	if err != nil || guard.Active && NamedEpoch(ctx) == 0 {
		return err
	}
	if err := c.CheckRemoval(ctx, id, guard); err != nil {
		return err
	}
	return c.checkSalvaged(ctx, id, guard)
}

// checkForget is CheckRemoval for the offsets of a source. Its later batches would be saved twice.
func (c *Client) checkForget(ctx context.Context, id shard.DatasetID, owner logtypes.Shard, key shard.Key, guard shard.ReplayGuard) error {
	if !c.KeyMayPredate(ctx, guard) {
		return nil
	}
	q, err := askSource(ctx, c.Log, owner, id, key)
	if err != nil || q.Source == nil || q.Source.Active <= clock.KeyTime(clock.ArrivalOf(ctx).Key) && guard.IsInOrder(q.Source, owner) {
		return err
	}
	if err := c.CheckRemoval(ctx, id, guard); err != ErrTakesLater {
		return err
	}
	return ErrForgetsLater
}

// KeyMayPredate is false unless ctx's request has a UUIDv7 that may be from before the last rollback.
func (c *Client) KeyMayPredate(ctx context.Context, guard shard.ReplayGuard) bool {
	c.noteEpoch(guard)
	t := clock.KeyTime(clock.ArrivalOf(ctx).Key)
	return t != 0 && guard.MayFollow(t) && t < c.begunBy(guard.Epoch, t+1)
}

// Replay is what a delete's sender has said about its age. The fields are as in dataset.Deletion.
type Replay struct {
	Key                   string
	KeyTime, Acknowledged logtypes.Time
	Force                 bool
}

// CheckLater refuses a call that is known to be from before the last rollback, unless it would take just the events that it took then.
// It sets the record's Before. A record without a condition takes all.
func (c *Client) CheckLater(ctx context.Context, guard shard.ReplayGuard, d Replay, record *shard.Delete) error {
	spares, first := d.Acknowledged != 0, cmp.Or(d.Acknowledged, d.KeyTime)
	if first == 0 && d.Key != "" {
		var err error
		first, err = c.firstTry(ctx, guard, record)
		if err != nil {
			return err
		}
	}
	switch {
	case spares && !guard.Active:
		return ErrPeriodOver
	case spares:
		record.Before, record.Acknowledged = guard.Epoch, d.Acknowledged
	case first == 0 || !guard.MayFollow(first):
		return nil
	}
	s, err := c.Metadata(ctx, record.Dataset)
	if err != nil {
		return err
	}
	shards := c.Layout.ReadSet(record.Dataset, max(s.Span, 1))
	answers := make([]shard.AskLater, len(shards))
	err = ForEach(shards, func(i int, at logtypes.Shard) error {
		answers[i] = record.LaterQuestion(first)
		_, err := shard.Ask(ctx, c.Log, at, &answers[i])
		return err
	})
	if err != nil || !spares && guard.Active && !c.predatesEpoch(first, guard.Epoch, answers) {
		return err
	}
	// A delete that the backup has in part is from before the restore, whatever its sender's clock says. The backup has
	// all that was acknowledged before it, and each later batch that matches has had to name the epoch. So it spares those.
	underWay := guard.Active && guard.Round == 0 && slices.ContainsFunc(answers, func(q shard.AskLater) bool { return q.Survived })
	var matched atomic.Bool
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(searchesAtOnce)
	search := func(at logtypes.Shard, in *shard.Dataset, b *shard.Block, ifMatched error) {
		searches.Go(func() error {
			if matches, err := c.takesRowOf(ctx, record, at, b, in.DeletesFor(b)); !matches {
				return err
			}
			matched.Store(true)
			return ifMatched
		})
	}
	for i, q := range answers {
		for _, b := range q.Doubted.Blocks {
			if spares {
				search(shards[i], &q.Doubted, b, ErrMayHaveHad)
			}
		}
		for _, b := range q.Later.Blocks {
			var ifMatched error
			switch ofEpoch := b.Vintage.Epoch == guard.Epoch; {
			case !spares && ofEpoch && b.Vintage.Latest > first && underWay: // a match is spared
			case !spares && (b.Vintage.Latest > first || b.Vintage.Epoch == 0 && !q.InOrder):
				ifMatched = ErrTakesLater
			case spares && !ofEpoch && !q.IsPast:
				ifMatched = ErrMixed
			case spares && ofEpoch && b.Vintage.Earliest <= first && !d.Force:
				ifMatched = errMayBeReplayed
			default:
				continue
			}
			search(shards[i], &q.Later, b, ifMatched)
		}
	}
	err = searches.Wait()
	if err == nil && matched.Load() {
		record.Before = guard.Epoch
	}
	return err
}

// firstTry dates a delete whose key tells no age by the shards that have had it since before the last rollback.
// It is zero if there are none, and during the replay period, when the call must name the epoch instead.
func (c *Client) firstTry(ctx context.Context, guard shard.ReplayGuard, record *shard.Delete) (first logtypes.Time, _ error) {
	if guard.Epoch == 0 || guard.Active {
		return 0, nil
	}
	question := shard.AskFirstTry{Dataset: record.Dataset, Key: record.Key, Where: record.Where, KeyWindow: c.KeyWindow}
	home := question
	if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(record.Dataset), &home); err != nil || home.Extent == 0 {
		return 0, err
	}
	answers := []shard.AskFirstTry{home}
	if !home.Survived {
		others := c.Layout.ReadSet(record.Dataset, home.Extent)[1:]
		answers = slices.Repeat([]shard.AskFirstTry{question}, len(others))
		err := ForEach(others, func(i int, at logtypes.Shard) error {
			_, err := shard.Ask(ctx, c.Log, at, &answers[i])
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	for _, q := range answers {
		if !q.Survived {
			continue
		}
		// A date allows for a stall before the node took the try in. No shard had the delete until after that.
		arrived := record.Call.ArrivalFor(q.Kept).Add(clock.UnnoticedStall)
		if q.Kept == 0 || !guard.MayFollow(arrived) {
			arrived = 1 // any event may be later
		}
		first = min(cmp.Or(first, arrived), arrived)
	}
	return first, nil
}

// predatesEpoch reports whether a time is before the last batch that came ahead of a replay period, or before the first sign of that period.
func (c *Client) predatesEpoch(t logtypes.Time, e shard.Epoch, answers []shard.AskLater) bool {
	var arrivals []logtypes.Time
	hasBatches := false
	for _, q := range answers {
		if t < q.LastPlain {
			return true
		}
		if q.BegunBy != 0 {
			arrivals = append(arrivals, q.BegunBy.Add(shard.KeySlack))
		}
		for _, b := range q.Later.Blocks {
			if b.Vintage.Epoch == e {
				arrivals, hasBatches = append(arrivals, b.Vintage.Arrived), true
			} else if !q.InOrder || b.Vintage.Epoch != 0 {
				arrivals, hasBatches = append(arrivals, max(b.SavedBy(), b.Vintage.Latest)), true
			}
		}
	}
	return hasBatches && t < c.begunBy(e, slices.Min(arrivals))
}

// takesRowOf reports whether a record's condition matches a row of b that its pending deletes leave.
func (c *Client) takesRowOf(ctx context.Context, record *shard.Delete, at logtypes.Shard, b *shard.Block, pending []shard.Predicate) (takes bool, _ error) {
	if record.Where == "" || record.Covers == shard.Always && len(pending) == 0 {
		return true, nil
	}
	data, err := c.Blobs.Get(ctx, b.Blob.Name(at), 0, blob.ToEnd)
	if err != nil {
		return false, apierr.New(apierr.Unavailable, "cannot tell whether the delete would take later events, so send it again: %v", err)
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		return false, err
	}
	events := engine.Block{Header: header, Columns: wholeBlock{header, data, map[int]*block.Column{}}}
	err = c.Planning(ctx, record.Dataset.Tenant, func() error {
		for _, p := range append(slices.Clip(pending), shard.Predicate{Where: record.Where, Meaning: record.Meaning}) {
			if p.Spares(b) {
				continue
			}
			condition, err := ParseCondition(p.Where, p.Meaning)
			if err != nil {
				return fmt.Errorf("this node cannot read the delete at %d: %v", p.Position, err) // not %w: it is not the sender's fault
			}
			before := events.Hidden.Count()
			events.Hidden, err = engine.Hide(ctx, events, condition)
			if err != nil {
				return err
			}
			takes = events.Hidden.Count() > before
		}
		return nil
	})
	return takes && err == nil, err
}
