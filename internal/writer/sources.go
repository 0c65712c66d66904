package writer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// restartDelay is how long after a source's end a new batch is sure to be dated after that.
// Every date allows for a stall, and the rest allows for the difference between two nodes' agreed times.
const restartDelay = clock.UnnoticedStall + 250*time.Millisecond

// ErrNoSource says that a dataset has no source of some name.
var ErrNoSource = apierr.New(apierr.NotFound, "the dataset has no such source")

// ReadSource returns a source as the shard that accepts it has it, or ErrNoSource. While the source is moving, it waits.
func ReadSource(ctx context.Context, log shard.Inspector, layout shard.Layout, id shard.DatasetID, key shard.Key) (*shard.Source, error) {
	for {
		q, err := askSource(ctx, log, layout.Home(id), id, key)
		if err == nil && !q.Accepts {
			q, err = askSource(ctx, log, layout.Owner(id, key, q.Metadata.Route.To), id, key)
		}
		switch {
		case err != nil:
			return nil, err
		case q.Accepts && q.Source == nil:
			return nil, ErrNoSource
		case q.Accepts:
			return q.Source, nil
		case !beat.Sleep(ctx, movePoll):
			return nil, ctx.Err()
		}
	}
}

// ListSources returns every source that a dataset had when it was called. One that is moving may also be there as it was before.
// It need not wait for a change of width, since givers keep their copies. origin is as in shard.AskSource.
func ListSources(ctx context.Context, log shard.Inspector, layout shard.Layout, id shard.DatasetID) (_ []*shard.Source, origin string, _ error) {
	home, err := askSource(ctx, log, layout.Home(id), id, shard.Key{})
	if err != nil {
		return nil, "", err
	}
	route := home.Metadata.Route
	shards := layout.ReadSet(id, layout.Span(max(route.From, route.To)))
	found := make([][]*shard.Source, len(shards))
	err = ForEach(shards, func(i int, at logtypes.Shard) error {
		return eachSourcePage(ctx, log, id, at, func(page *shard.AskSources) error {
			for _, s := range page.Sources {
				if layout.Owner(id, s.Key, route.From) == at || layout.Owner(id, s.Key, route.To) == at {
					found[i] = append(found[i], s)
				}
			}
			return nil
		})
	})
	return slices.Concat(found...), home.Origin, err
}

func askSource(ctx context.Context, log shard.Inspector, at logtypes.Shard, id shard.DatasetID, key shard.Key) (*shard.AskSource, error) {
	q := &shard.AskSource{Dataset: id, Key: key}
	_, err := shard.Ask(ctx, log, at, q)
	return q, err
}

// AskSource reads a source in the shard that Route gave. If that does not accept it, route it again.
func (c *Client) AskSource(ctx context.Context, id shard.DatasetID, at logtypes.Shard, key shard.Key) (*shard.AskSource, error) {
	q, err := askSource(ctx, c.Log, at, id, key)
	c.recheckRoute(ctx, id, at, err)
	if err == nil && !q.Accepts {
		c.knowledge(id).route.Store(nil)
	}
	return q, err
}

// AllowStart lets a batch start its source, which its shard has just said it lacks, and reports whether it
// did. It does not if the try, which has that date, may have been on its way when the source was dropped or forgotten.
func (c *Client) AllowStart(ctx context.Context, lacking *shard.AskSource, o *shard.Offsets, try idempotency.Date) (bool, error) {
	id, at := lacking.Dataset, c.Layout.Home(lacking.Dataset)
	for !o.Continues && o.From < o.To && !shard.MayPredate(try, lacking.Ended) {
		home, err := askSource(ctx, c.Log, at, id, lacking.Key)
		if err != nil || shard.MayPredate(try, home.Ended) {
			return false, err
		}
		if settings := home.Metadata.Settings; !settings.Dropping {
			o.Starts, o.LastDrop, o.After = true, settings.LastDrop, max(lacking.Ended, home.Ended)
			return true, nil
		}
		if _, err := c.Converge(ctx, id); err != nil {
			return false, err
		}
	}
	return false, nil
}

// Advance is Save for a source's batch that has no events.
func (c *Client) Advance(ctx context.Context, id shard.DatasetID, to logtypes.Shard, b shard.Batch) (_ Saved, err error) {
	defer func() { c.recheckRoute(ctx, id, to, err) }()
	end, err := c.admitBlock(ctx, id.Tenant, to, &Block{Batches: []shard.Batch{b}})
	if err != nil {
		return Saved{}, err
	}
	defer end()
	result, err := c.Append(ctx, to, &shard.Advance{Dataset: id, Batch: c.lapseLate([]shard.Batch{b})[0]})
	switch {
	case err != nil:
		return Saved{}, err
	case result.Outcome == shard.Applied:
		return Saved{Position: result.Position}, nil
	case result.Resent: // It names no blob, by which the shard would have known a second copy.
		return Saved{}, errors.New("the log did not say whether the batch was saved")
	case result.Outcome == shard.WrongShard:
		c.knowledge(id).route.Store(nil)
	}
	return Saved{Conflicts: result.Conflicts}, nil
}

// ForgetSource removes every copy of a source, or returns ErrNoSource. A batch that is sent after it has returned can start the source again.
func (c *Client) ForgetSource(ctx context.Context, id shard.DatasetID, key shard.Key) error {
	date, err := c.Clock.DateOfCall(ctx, clock.LifeFor(c.KeyWindow))
	if err != nil {
		return err
	}
	call := shard.ForgetSourceCall(date, id, key, clock.ArrivalOf(ctx).Key)
	for {
		switch err := c.forgetCopies(ctx, id, key, call); {
		case err == nil:
			return c.awaitRestart(ctx, c.LogTime())
		case !errors.Is(err, ErrOvertaken):
			return err
		}
	}
}

// ShedForget is Shed for ForgetSource.
func (c *Client) ShedForget(ctx context.Context, id shard.DatasetID, key shard.Key, refusal error) error {
	return c.ShedIn(ctx, id.Tenant, c.ownersAtAnyWidth(id, key), shard.Call{Target: shard.RefusedForgetTarget(id, key)}, refusal)
}

// ownersAtAnyWidth returns the shards that a key can lie on.
func (c *Client) ownersAtAnyWidth(id shard.DatasetID, key shard.Key) (owners []logtypes.Shard) {
	for w := shard.Width(1); w <= shard.MaxWidth; w *= 2 {
		if at := c.Layout.Owner(id, key, w); !slices.Contains(owners, at) {
			owners = append(owners, at)
		}
	}
	return owners
}

func (c *Client) forgetCopies(ctx context.Context, id shard.DatasetID, key shard.Key, call shard.Call) error {
	s, err := c.Converge(ctx, id)
	if err != nil {
		return err
	}
	owner, record := c.Layout.Owner(id, key, s.Route.To), shard.ForgetSource{Dataset: id, Key: key, Change: s.Route.Change}
	var others []logtypes.Shard
	if s.Route.Change > 0 {
		others = slices.DeleteFunc(c.ownersAtAnyWidth(id, key), func(at logtypes.Shard) bool { return at == owner })
	}
	if known, err := c.recallForget(ctx, append(others, owner), call); known || err != nil {
		return err
	}
	var guard shard.AskGuard
	if _, err := shard.Ask(ctx, c.Log, owner, &guard); err != nil {
		return err
	}
	if err := CheckReplay(ctx, guard.ReplayGuard, call.Date); err != nil {
		return err
	}
	if err := c.CheckKeyTime(ctx, clock.KeyTime(clock.ArrivalOf(ctx).Key), guard.ReplayGuard, owner); err != nil {
		return err
	}
	err = ForEach(others, func(_ int, at logtypes.Shard) error {
		q, err := askSource(ctx, c.Log, at, id, key)
		if err != nil || q.Source == nil {
			return err
		}
		return c.Step(ctx, at, &record)
	})
	if err != nil {
		return err
	}
	record.Call, record.Ends = call, true
	result, err := c.AppendCall(ctx, owner, &record)
	switch {
	case err != nil || result.Outcome == shard.Applied:
		return err
	case result.Outcome == shard.NoDataset && call.Key != shard.Key{}:
		return c.noteNoSource(ctx, owner, call)
	case result.Outcome == shard.NoDataset && result.Resent:
		return nil
	case result.Outcome == shard.NoDataset:
		return ErrNoSource
	case result.Outcome == shard.Stale:
		return ErrOvertaken
	}
	return clock.ErrLate
}

// recallForget returns the answer to an earlier try under the call's key. That is remembered
// by the shard that had the source then, so all that it can lie on are asked.
func (c *Client) recallForget(ctx context.Context, shards []logtypes.Shard, call shard.Call) (known bool, err error) {
	if call.Key == (shard.Key{}) {
		return false, nil
	}
	answers := make([]shard.AskCall, len(shards))
	err = ForEach(shards, func(i int, at logtypes.Shard) (err error) {
		answers[i], _, err = c.AskCall(ctx, at, call)
		return err
	})
	known = slices.ContainsFunc(answers, func(q shard.AskCall) bool { return q.Known })
	if err == nil && known && !slices.ContainsFunc(answers, func(q shard.AskCall) bool { return q.Succeeded }) {
		err = ErrNoSource
	}
	return known, err
}

// noteNoSource has a shard remember the key of a call that found nothing to forget, so that its repeat spares a later source.
func (c *Client) noteNoSource(ctx context.Context, at logtypes.Shard, call shard.Call) error {
	call.Target = shard.KeyOf(string(call.Key[:])) // an arrival on its own target would count as the source's end
	result, err := c.AppendCall(ctx, at, &shard.NoteCall{Call: call, Missing: true})
	return cmp.Or(err, RefusalOfCall(result.Outcome, ErrNoSource))
}

// AwaitSourcesRestart follows a drop. If that took any sources, it returns once a new batch could start them again.
func (c *Client) AwaitSourcesRestart(ctx context.Context, id shard.DatasetID) error {
	home, err := askSource(ctx, c.Log, c.Layout.Home(id), id, shard.Key{})
	if err != nil {
		return err
	}
	return c.awaitRestart(ctx, home.Ended)
}

// awaitRestart holds back the answer to a call that ended sources. That is what lets
// AllowStart refuse every try that arrived before the end, and none that was sent after the answer.
func (c *Client) awaitRestart(ctx context.Context, ended logtypes.Time) error {
	wait := min(time.Duration(ended.Add(restartDelay)-c.LogTime()), restartDelay)
	if c.Clock != nil && wait > 0 && !beat.Sleep(ctx, wait) {
		return ctx.Err()
	}
	return nil
}

// handOverSources copies a fenced giver's sources, and the ends of earlier ones, to their takers.
func (c *Client) handOverSources(ctx context.Context, adopt shard.Adopt, giver logtypes.Shard, takers []logtypes.Shard) error {
	id, route := adopt.Dataset, adopt.Route
	return eachSourcePage(ctx, c.Log, id, giver, func(page *shard.AskSources) error {
		if page.Route != route {
			return ErrOvertaken
		}
		leaving := map[logtypes.Shard][]*shard.Source{}
		for _, s := range page.Sources {
			if taker := c.Layout.Owner(id, s.Key, route.To); taker != giver && c.Layout.Owner(id, s.Key, route.From) == giver {
				leaving[taker] = append(leaving[taker], s)
			}
		}
		return ForEach(takers, func(_ int, taker logtypes.Shard) error {
			ends := page.Ends.Only(func(key shard.Key) bool { return c.Layout.Owner(id, key, route.To) == taker })
			if len(leaving[taker]) == 0 && ends.IsZero() {
				return nil
			}
			return c.Step(ctx, taker, &shard.TakeSources{Adopt: adopt, Giver: giver, Sources: leaving[taker], Ends: ends})
		})
	})
}

func eachSourcePage(ctx context.Context, log shard.Inspector, id shard.DatasetID, at logtypes.Shard, visit func(*shard.AskSources) error) error {
	for cursor := (shard.Key{}); ; {
		page := shard.AskSources{Dataset: id, Cursor: cursor}
		if _, err := shard.Ask(ctx, log, at, &page); err != nil {
			return err
		}
		if err := visit(&page); err != nil || page.Next == (shard.Key{}) {
			return err
		}
		cursor = page.Next
	}
}

// expireSources forgets the old outlines of files that the tenant's last survey found, and reports whether there were any.
// Their other sources stay, since a file whose source is forgotten would be saved again.
func (c *Client) expireSources(ctx context.Context, tenant shard.TenantID) (found bool) {
	a := &c.account(tenant).volume
	select {
	case a.surveying <- struct{}{}:
		defer func() { <-a.surveying }()
	case <-ctx.Done():
		return false
	}
	for at, holdings := range a.held {
		for _, h := range holdings {
			if h.HasIdleSources {
				// If this fails, the batch is refused after all, and the next one tries again.
				_, _ = c.Append(ctx, at, &shard.ExpireSources{Dataset: shard.DatasetID{Tenant: tenant, Name: h.Name}, Witnessed: c.Clock.Witnessed(), OnlyOutlines: true})
				found = true
			}
		}
	}
	return found
}
