package dataset

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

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
			if errors.Is(err, writer.ErrOvertaken) {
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
			end, err := c.AdmitChange(ctx, id, s, r.Width)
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
				if err := c.NoteRefusedChange(ctx, id, call, waited); err != nil {
					return s, err
				}
				continue // another try may have got in before the note
			}
			defer end()
			metered = false // once is enough, also if this try is overtaken
		}
		if !s.Exists {
			if err := c.Enlist(ctx, id); err != nil {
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
		case !errors.Is(err, writer.ErrOvertaken):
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
	joining := c.Layout.ReadSet(id, c.Layout.Span(w))[max(s.Span, 1):]
	defer c.MakeWay(id, len(joining))()
	return writer.ForEach(joining, func(_ int, to logtypes.Shard) error {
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

// Narrow takes out of the read set the shards that a shrunken dataset has no
// more blocks in. s must be a converged metadata from the home shard.
func (c *Client) Narrow(ctx context.Context, id shard.DatasetID, s shard.Metadata) error {
	span, needed := s.Span, c.Layout.Span(s.Route.To)
	for stride := uint32(1); span > needed; stride = min(2*stride, writer.FanOut) {
		from := span - min(stride, span-needed)
		inUse := make([]bool, span-from)
		err := writer.ForEach(c.Layout.ReadSet(id, span)[from:], func(i int, at logtypes.Shard) error {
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
			err = c.Step(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: s.Settings, Width: s.Route.To})
		}
		if err == nil || errors.Is(err, writer.ErrOvertaken) {
			s, err = c.Converge(ctx, id)
		}
		if err != nil || !s.Exists || !*flag(&s.Settings) {
			return err
		}
	}
}
