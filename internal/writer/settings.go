package writer

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

var validName = regexp.MustCompile(`^[a-z_][a-z0-9_.-]{0,62}$`)

// CheckName returns a fault unless a dataset may have that name.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return apierr.New(apierr.BadRequest, "the dataset name %.80q does not match %s", name, validName)
	}
	return nil
}

var notInNames = regexp.MustCompile(`[^a-z0-9_.-]`)

// NearestName returns a name that passes CheckName, and is the same if that does already.
func NearestName(name string) string {
	name = notInNames.ReplaceAllString(strings.ToLower(name), "_")
	if name == "" || !validName.MatchString(name[:1]) {
		name = "_" + name
	}
	return name[:min(len(name), 63)]
}

// Change names the settings to change. A nil one keeps its value.
type Change struct {
	Partitions  *shard.Width
	Retention   *time.Duration // zero keeps events for ever
	Autoscale   *bool
	EraseWithin *time.Duration // zero is the default
	// A change's JSON is the content under its key, so a later setting must not show in it unless it is named.
	KeepsEqual *bool `json:",omitempty"`
	// Derived replaces all of the derived fields, and an empty Weight ends weighting.
	Derived map[string]string `json:",omitzero"`
	Weight  *string           `json:",omitempty"`
	// MustExist refuses to create the dataset.
	MustExist bool
	// Caller, if set, is put in the dataset's audit trail.
	Caller string
}

// sets returns the settings that the change names. Their bits are stored, and so must keep their places.
func (ch Change) sets() (named idempotency.Aspects) {
	for i, isNamed := range []bool{ch.Partitions != nil, ch.Retention != nil, ch.Autoscale != nil, ch.EraseWithin != nil, ch.KeepsEqual != nil, ch.Derived != nil, ch.Weight != nil} {
		if isNamed {
			named |= idempotency.Existence << (1 + i)
		}
	}
	return named
}

func (ch Change) recordFor(id shard.DatasetID, s shard.Metadata) *shard.Configure {
	r := &shard.Configure{Dataset: id, Settings: s.Settings, Width: s.Route.To, Caller: ch.Caller}
	if ch.Partitions != nil {
		r.Width, r.Settings.Requested = *ch.Partitions, *ch.Partitions
	}
	if ch.Retention != nil {
		r.Settings.Retention, r.Settings.RetentionHeld = *ch.Retention, false
	}
	if ch.Autoscale != nil {
		r.Settings.Autoscale = *ch.Autoscale
	}
	if ch.EraseWithin != nil {
		r.Settings.EraseWithin = *ch.EraseWithin
	}
	if ch.KeepsEqual != nil {
		r.Settings.KeepsEqual = *ch.KeepsEqual
	}
	if ch.Derived != nil {
		r.Settings.Definitions.Derived = encodeDerived(ch.Derived)
	}
	if ch.Weight != nil {
		r.Settings.Definitions.Weight = *ch.Weight
	}
	return r
}

// Configure creates the dataset if need be, and returns once the change is in
// force in every shard. The width is Route.To.
func (c *Client) Configure(ctx context.Context, id shard.DatasetID, ch Change) (shard.Metadata, error) {
	if ch.Partitions != nil && !ch.Partitions.Valid() {
		return shard.Metadata{}, apierr.New(apierr.BadRequest, "partitions must be a power of two from 1 to %d", shard.MaxWidth)
	}
	if ch.Retention != nil && *ch.Retention < 0 {
		return shard.Metadata{}, apierr.New(apierr.BadRequest, "retention must not be negative")
	}
	if e := ch.EraseWithin; e != nil && *e != 0 && *e < shard.MinEraseWithin {
		return shard.Metadata{}, apierr.New(apierr.BadRequest, "erase_within must be at least %.0f minutes", shard.MinEraseWithin.Minutes())
	}
	if err := c.checkDefinitions(ctx, id, ch); err != nil {
		return shard.Metadata{}, err
	}
	asked := ch
	asked.Caller = ""
	content, _ := json.Marshal(asked) // its types all encode
	call, err := c.callOn(ctx, id, string(content), ch.sets())
	if err != nil {
		return shard.Metadata{}, err
	}
	var refusal error // once it is noted
	for metered, waited := true, false; ; {
		s, err := c.Converge(ctx, id)
		if err != nil {
			return s, err
		}
		r, missing := ch.recordFor(id, s), ch.MustExist && !s.Exists
		// A first try that set a retention, and had no key, would expire what is to be kept from here on.
		if !waited && (keepsLonger(s.Settings, r.Settings) || missing && r.Settings.Retention != 0 && call.Key == shard.Key{}) {
			if err := c.outwait(ctx, &call); err != nil {
				return s, err
			}
			waited = true
			continue
		}
		if missing {
			return s, c.noteCall(ctx, id, call, true)
		}
		if s.Exists && r.Settings == s.Settings && r.Width == s.Route.To {
			err := c.noteJobDone(ctx, id, &call, s.Settings, false, waited)
			if errors.Is(err, errOvertaken) {
				continue
			}
			return s, err
		}
		if refusal != nil {
			return c.unlessMade(ctx, id, call, refusal)
		}
		if err := c.checkDerivedNames(ctx, id, s, ch); err != nil {
			return c.unlessMade(ctx, id, call, err)
		}
		changes := ch.sets()
		if !s.Exists {
			changes = idempotency.AllAspects
		}
		if held, err := c.awaitKeyless(ctx, id, &call, changes, !waited); err != nil {
			return s, err
		} else if held {
			continue
		}
		if metered {
			cl, err := c.admitChange(ctx, id, s, r.Width)
			if apierr.Is(err, apierr.OverLimit) {
				if s, err := c.unlessMade(ctx, id, call, err); !apierr.Is(err, apierr.OverLimit) {
					return s, err
				}
				return c.unlessMade(ctx, id, call, c.Shed(ctx, id, err))
			}
			if err != nil {
				if s, err := c.unlessMade(ctx, id, call, err); !apierr.Is(err, apierr.QuotaExceeded) {
					return s, err
				}
				refusal = err
				if err := c.noteRefusedChange(ctx, id, call, waited); err != nil {
					return s, err
				}
				continue // another try may have got in before the note
			}
			defer cl.end()
			metered = false // once is enough, also if this try is overtaken
		}
		if !s.Exists {
			if err := c.enlist(ctx, id); err != nil {
				return s, err
			}
		}
		if err := c.prepareShards(ctx, id, s, r.Width); err != nil {
			return s, err
		}
		r.Settings.Version++
		r.Call = call
		switch err := c.stepOfCall(ctx, id, r); {
		case err == nil:
			return c.Converge(ctx, id)
		case !errors.Is(err, errOvertaken):
			return s, err
		}
	}
}

func keepsLonger(before, after shard.Settings) bool {
	return before.Retention != 0 && (after.Retention == 0 || after.Retention > before.Retention)
}

// prepareShards comes before a dataset grows. A shard that had left the read set before a drop
// still has the old dataset's fields and expiry, and must lose those before any query reads it.
//
// A shard that has never had the dataset is told only its name, and hears the rest after the home has taken the change.
// So a round of reconciliation finds the dataset, and skips its versions, before a paused node can bring settings or word
// of a drop that the home has lost. Otherwise those could outrank the next dataset of that name, and expire or clear it.
// A shard that has had the dataset may have got it only after such a round. So the home is asked again: if it
// still has the drop, any round that follows its loss comes later, and finds the dataset in that shard.
func (c *Client) prepareShards(ctx context.Context, id shard.DatasetID, s shard.Metadata, w shard.Width) error {
	if c.Layout.Span(w) <= s.Span {
		return nil
	}
	tailed, err := c.mayBeTailed(ctx, id)
	if err != nil {
		return err
	}
	return forEach(c.Layout.ReadSet(id, c.Layout.Span(w))[max(s.Span, 1):], func(_ int, to logtypes.Shard) error {
		there := shard.AskMetadata{Dataset: id}
		end, err := shard.Ask(ctx, c.Log, to, &there)
		if err == nil && tailed {
			err = c.pinForTails(ctx, to, end)
		}
		if err != nil {
			return err
		}
		adopt := shard.Adopt{Dataset: id, Settings: s.Settings, Route: s.Route}
		switch {
		case there.Metadata.Settings.Version == 0:
			// This may come late too, so it has no version that could tie with real settings.
			adopt.Settings, adopt.Route = shard.DefaultSettings, there.Metadata.Route
		case s.Settings.LastDrop == 0:
			return nil
		default:
			home, err := c.Metadata(ctx, id)
			if err != nil || home.Settings.Version != s.Settings.Version || home.Settings.LastDrop != s.Settings.LastDrop {
				return err // the home will refuse the change of width too
			}
		}
		_, err = c.Append(ctx, to, &adopt) // void only if it has later ones
		return err
	})
}

// TellOfDrop has a shard that has left the read set forget the dataset's fields, if that has been dropped since.
// there must have been read from the shard before the call, for the reason that prepareShards gives.
func (c *Client) TellOfDrop(ctx context.Context, id shard.DatasetID, to logtypes.Shard, there shard.Metadata) error {
	s, err := c.Metadata(ctx, id)
	if err != nil || s.Settings.LastDrop <= there.Settings.Version || there.Settings.Version == 0 {
		return err
	}
	if s.Converging() || s.Settings.Dropping || c.Layout.Offset(id, to) < s.Span {
		return nil // a change is under way, or the shard hears of changes anyway
	}
	_, err = c.Append(ctx, to, &shard.Adopt{Dataset: id, Settings: s.Settings, Route: s.Route}) // void only if it has later ones
	return err
}

// Resize changes the width for the autoscaler. It does nothing if the settings
// are no longer those that the decision rested on.
func (c *Client) Resize(ctx context.Context, id shard.DatasetID, seen shard.Settings, w shard.Width) error {
	s, err := c.Metadata(ctx, id)
	if err != nil || s.Settings != seen || s.Converging() {
		return err
	}
	if err := c.prepareShards(ctx, id, s, w); err != nil {
		return err
	}
	seen.Version++
	if _, err := c.Append(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: seen, Width: w}); err != nil {
		return err
	}
	_, err = c.Converge(ctx, id)
	return err
}

// Converge finishes any change of settings or width, or drop, whoever began it.
func (c *Client) Converge(ctx context.Context, id shard.DatasetID) (shard.Metadata, error) {
	return c.convergeThrough(ctx, id, math.MaxUint64)
}

// convergeThrough is Converge, but stops once every shard has a version of the settings.
func (c *Client) convergeThrough(ctx context.Context, id shard.DatasetID, version uint64) (shard.Metadata, error) {
	for {
		s, err := c.Metadata(ctx, id)
		switch {
		case err != nil || s.Converged >= version:
			return s, err
		case s.Converging():
			err = c.spread(ctx, id, s, c.Layout.ReadSet(id, s.Span))
			if err == nil {
				err = c.step(ctx, c.Layout.Home(id), &shard.Converge{Dataset: id, Version: s.Settings.Version})
			}
		case s.Settings.Dropping:
			err = c.finishDrop(ctx, id, s)
		default:
			return s, nil
		}
		if err != nil && !errors.Is(err, errOvertaken) {
			return s, err
		}
	}
}

// spread gives shards of the read set the settings and the route, and
// moves the keys. Each giver's keys move as soon as it is fenced.
func (c *Client) spread(ctx context.Context, id shard.DatasetID, s shard.Metadata, shards []logtypes.Shard) error {
	adopt := shard.Adopt{Dataset: id, Settings: s.Settings, Route: s.Route}
	takers, takes := c.moves(id, s.Route)
	return forEach(shards, func(_ int, to logtypes.Shard) error {
		// The home shard has them already, and an Open carries them too.
		if to != c.Layout.Home(id) && (len(takers[to]) > 0 || !takes[to]) {
			if err := c.step(ctx, to, &adopt); err != nil {
				return err
			}
		}
		if len(takers[to]) == 0 {
			return nil
		}
		if err := c.handOverSources(ctx, adopt, to, takers[to]); err != nil {
			return err
		}
		return c.handOver(ctx, adopt, to, takers[to])
	})
}

// moves returns the shards that each giver's keys go to, and all the takers.
func (c *Client) moves(id shard.DatasetID, r shard.Route) (takers map[logtypes.Shard][]logtypes.Shard, takes map[logtypes.Shard]bool) {
	takers, takes = map[logtypes.Shard][]logtypes.Shard{}, map[logtypes.Shard]bool{}
	for p := range uint32(max(r.From, r.To)) {
		giver, taker := c.Layout.Partition(id, p%uint32(r.From)), c.Layout.Partition(id, p%uint32(r.To))
		if giver != taker {
			takers[giver], takes[taker] = append(takers[giver], taker), true
		}
	}
	for giver, list := range takers {
		slices.Sort(list)
		takers[giver] = slices.Compact(list)
	}
	return takers, takes
}

// handOver copies a fenced giver's receipts to their takers, a page at a time.
//
// Any number of nodes may be at it, each for a limited time. If all began at the first page, and
// all sent every page, none might ever reach the last. So the first taker is told of each page, a
// node goes on from the last that it was told of, and only the one that got there first works.
func (c *Client) handOver(ctx context.Context, adopt shard.Adopt, giver logtypes.Shard, takers []logtypes.Shard) error {
	turn := handoverTurn{ask: shard.AskProgress{Dataset: adopt.Dataset, Change: adopt.Route.Change, Giver: giver}, taker: takers[0], timeout: helpAfter}
	var told logtypes.Position
	for cursor := uint64(0); ; {
		if err := turn.await(ctx, c.Log, told); err != nil {
			return err
		}
		cursor = max(cursor, turn.seen.Cursor)
		q := shard.AskHandover{Dataset: adopt.Dataset, Change: adopt.Route.Change, Cursor: cursor}
		if _, err := shard.Ask(ctx, c.Log, giver, &q); err != nil {
			return err
		}
		if !q.Fenced {
			return errOvertaken
		}
		receipts, last := map[logtypes.Shard][]shard.Receipt{}, q.Next == 0
		for _, r := range q.Receipts {
			taker := c.Layout.Owner(adopt.Dataset, r.Key, adopt.Route.To)
			receipts[taker] = append(receipts[taker], r)
		}
		err := forEach(takers, func(i int, taker logtypes.Shard) error {
			needed, err := c.lacking(ctx, adopt.Dataset, taker, receipts[taker], q.ServingSince)
			if err != nil || !last && len(needed) == 0 && i > 0 {
				return err
			}
			result, err := c.Append(ctx, taker, &shard.Open{
				Adopt: adopt, Giver: giver, Receipts: needed, Horizon: q.Horizon, Reached: q.Reached, Keyless: q.Keyless, Last: last, Cursor: cursor,
			})
			if err == nil && result.Outcome != shard.Applied {
				err = errOvertaken
			}
			if i == 0 {
				told = result.Position
			}
			return err
		})
		if err != nil || last {
			return err
		}
		cursor = q.Next
	}
}

// handoverTurn decides when this node works on a handover of several pages. Safety does not rest on it.
type handoverTurn struct {
	ask     shard.AskProgress
	taker   logtypes.Shard
	seen    shard.HandoverProgress
	timeout time.Duration
}

// await returns at once unless another node has moved the handover on. It then waits
// until that one has finished or stalled. own is the position of this node's last Open, if any.
func (t *handoverTurn) await(ctx context.Context, log shard.Inspector, own logtypes.Position) error {
	const poll, maxTimeout = 200 * time.Millisecond, 8 * time.Second
	for stalledAt := time.Now(); ; {
		q := t.ask
		if _, err := shard.Ask(ctx, log, t.taker, &q); err != nil {
			return err
		}
		moved := q.Progress != t.seen
		t.seen = q.Progress
		switch {
		case q.Progress.At == own || !q.Awaited:
			return nil
		case moved:
			stalledAt = time.Now().Add(t.timeout + rand.N(t.timeout))
		case !time.Now().Before(stalledAt):
			t.timeout = min(2*t.timeout, maxTimeout) // a page may just take that long
			return nil
		}
		if !beat.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
}

// lacking returns the receipts that a taker does not have. Without this, each change
// of width back and forth would write every key to the logs, and keep it, once more.
func (c *Client) lacking(ctx context.Context, id shard.DatasetID, taker logtypes.Shard, receipts []shard.Receipt, servingSince logtypes.Time) ([]shard.Receipt, error) {
	const worthAsking = 16
	if len(receipts) < worthAsking {
		return receipts, nil
	}
	q := shard.AskLacking{Dataset: id, Receipts: receipts, ServingSince: servingSince}
	_, err := shard.Ask(ctx, c.Log, taker, &q)
	if err != nil {
		return nil, err
	}
	needed := make([]shard.Receipt, len(q.Lacking))
	for i, at := range q.Lacking {
		needed[i] = receipts[at]
	}
	return needed, nil
}

// Narrow takes out of the read set the shards that a shrunken dataset has no
// more blocks in. s must be a converged metadata from the home shard.
func (c *Client) Narrow(ctx context.Context, id shard.DatasetID, s shard.Metadata) error {
	span, needed := s.Span, c.Layout.Span(s.Route.To)
	for stride := uint32(1); span > needed; stride = min(2*stride, fanOut) {
		from := span - min(stride, span-needed)
		inUse := make([]bool, span-from)
		err := forEach(c.Layout.ReadSet(id, span)[from:], func(i int, at logtypes.Shard) error {
			q := shard.AskMetadata{Dataset: id}
			_, err := shard.Ask(ctx, c.Log, at, &q)
			unerased := shard.AskUnerased{Dataset: id} // only the read set's deletes are listed
			if err == nil && q.Blocks == 0 {
				_, err = shard.Ask(ctx, c.Log, at, &unerased)
			}
			inUse[i] = q.Blocks > 0 || unerased.HadEvents && len(unerased.Deletes) > 0
			return err
		})
		if err != nil {
			return err
		}
		for span > from && !inUse[span-from-1] {
			span--
		}
		if span > from {
			break
		}
	}
	if span == s.Span {
		return nil
	}
	// Nothing can be added to those shards, so these are all the fields that they will have.
	fields, err := c.fieldsIn(ctx, id, c.Layout.ReadSet(id, s.Span)[span:])
	if err != nil {
		return err
	}
	fields = fields[:min(len(fields), shard.MaxFields+1)] // one more than fits marks the list as truncated
	_, err = c.Append(ctx, c.Layout.Home(id), &shard.Narrow{Dataset: id, Change: s.Route.Change, Span: span, Fields: fields, Version: s.Settings.Version})
	return err
}

// ResumeRetention puts a held retention in force as it stands.
func (c *Client) ResumeRetention(ctx context.Context, id shard.DatasetID) error {
	return c.clearFlag(ctx, id, func(s *shard.Settings) *bool { return &s.RetentionHeld })
}

// clearFlag clears one of a dataset's settings. It can't undo a change that is made meanwhile.
func (c *Client) clearFlag(ctx context.Context, id shard.DatasetID, flag func(*shard.Settings) *bool) error {
	for {
		// Converging comes last, so that a shard that is down keeps the flag set in no other.
		s, err := c.Metadata(ctx, id)
		if err == nil && s.Exists && *flag(&s.Settings) && !s.Settings.Dropping {
			s.Settings.Version, *flag(&s.Settings) = s.Settings.Version+1, false
			err = c.step(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: s.Settings, Width: s.Route.To})
		}
		if err == nil || errors.Is(err, errOvertaken) {
			s, err = c.Converge(ctx, id)
		}
		if err != nil || !s.Exists || !*flag(&s.Settings) {
			return err
		}
	}
}
