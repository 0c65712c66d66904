package writer

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Every block adds to its tenant's stored bytes and remembered keys, so those limits can't be
// checked by a survey each time, as those in admit.go are. A node adds what it has admitted to its
// last survey, and renews that in the background. A block waits for a survey only if the
// tenant would pass a limit were unseenNodes nodes each admitting as much as this one.

const (
	// A tenant is near a limit from one part in nearShare of it on.
	nearShare = 16
	// A survey is renewed after surveyLasts if its tenant is near a limit or a shard was silent, and otherwise after farSurveyLasts.
	farSurveyLasts = 10 * time.Minute
	// oldestNearSurvey is the age past which a survey near a limit is not used even until then.
	oldestNearSurvey = time.Minute
	// A node that goes longestRenewalGap without RenewSurveys has stood still, and may have missed what the others told.
	longestRenewalGap = 3 * time.Second
	// maxRenewals bounds the surveys that run in the background at once.
	maxRenewals = 8
	// voidsPerMinute bounds the records from this node that only void one tenant's earlier tries: AbortKey records without
	// a receipt, and the notes of calls that get 429. A shard remembers each for a request's life.
	voidsPerMinute = 16 << 10
)

// volume is an amount of what blocks add.
type volume struct{ bytes, keys, sources int64 }

func (v volume) plus(other volume, times int64) volume {
	return volume{v.bytes + times*other.bytes, v.keys + times*other.keys, v.sources + times*other.sources}
}

func volumeOf(b *Block) volume {
	v := volume{bytes: int64(len(b.Bytes)) - b.frees}
	for _, batch := range b.Batches {
		if batch.Keyed {
			v.keys++
		}
		if batch.Source != nil && batch.Source.Starts {
			v.sources++
		}
	}
	return v
}

func volumeLimits(limits quota.Limits) volume {
	return volume{limits.Get(quota.StoredBytes), limits.Get(quota.RememberedKeys), limits.Get(quota.Sources)}
}

// checkVolume checks only the limits that are added to, so batches without keys pass that on keys.
func checkVolume(limits quota.Limits, total, adding volume) error {
	if adding.keys == 0 {
		total.keys = 0
	}
	if adding.sources == 0 {
		total.sources = 0
	}
	return cmp.Or(limits.Check(quota.StoredBytes, total.bytes), limits.Check(quota.RememberedKeys, total.keys), limits.Check(quota.Sources, total.sources))
}

// volumeAccount is what this node knows of one tenant's volume.
type volumeAccount struct {
	// surveying is a mutex that a caller can give up on. It is held for a whole survey.
	surveying chan struct{}
	// held is the last survey's, and is guarded by surveying.
	held holdings

	mu sync.Mutex
	// surveyed was found by a survey that began at began, under those limits. began is zero until there is one.
	surveyed, limits volume
	began            moment
	heard            quota.Limits
	// partial is set if a shard was silent in that survey, so that the tenant may only seem far from its limits.
	partial bool
	// saving is on its way to the shards. saved has come there, or failed to, since the survey began.
	saving, saved volume
	// due asks for a survey in the background.
	due       bool
	refusedAt moment
	// voids counts towards voidsPerMinute, from voidsSince on.
	voids      int
	voidsSince time.Time
}

// admitAbortKey counts what an AbortKey leaves in its shard. A receipt is never refused, since its request has saved
// items and could not be answered otherwise. But it takes a key, so the next request meets the limits on those.
func (c *Client) admitAbortKey(ctx context.Context, to logtypes.Shard, r *shard.AbortKey) error {
	if r.Selection == 0 {
		return c.AdmitVoids(r.Dataset.Tenant, 1)
	}
	_ = c.admitKeys(ctx, r.Dataset.Tenant, to, 1) // only so that a full log node is noticed
	a := &c.account(r.Dataset.Tenant).volume
	a.mu.Lock()
	defer a.mu.Unlock()
	a.saved.keys++
	return nil
}

// AdmitVoids counts records towards voidsPerMinute. Past that a refusal can't be made to bind other tries, so the outcome is unknown.
func (c *Client) AdmitVoids(tenant shard.TenantID, records int) error {
	a := &c.account(tenant).volume
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.voidsSince) >= time.Minute {
		a.voids, a.voidsSince = 0, time.Now()
	}
	if a.voids >= voidsPerMinute {
		return apierr.New(apierr.Unavailable, "quotas have refused too many of the tenant's requests in the last minute: send fewer, or ask the admin to raise the limits")
	}
	a.voids += records
	return nil
}

// admitVolume returns an apierr.QuotaExceeded unless a block fits, and otherwise a
// function to call once the block's record has a verdict or is given up.
func (c *Client) admitVolume(ctx context.Context, tenant shard.TenantID, adding volume) (end func(), err error) {
	if c.Limits == nil {
		return func() {}, nil
	}
	asked, account, limits := now(), c.account(tenant), c.Limits(tenant)
	a := &account.volume
	if !a.admitIfFar(limits, adding, account) {
		if err := c.surveyVolume(ctx, tenant, a, asked); err != nil {
			return nil, err
		}
		if err := a.admitIfFits(limits, adding); err != nil {
			return nil, err
		}
	}
	room := a.room(limits)
	c.noteUse(tenant, account, quota.StoredBytes, adding.bytes, room.bytes)
	c.noteUse(tenant, account, quota.RememberedKeys, adding.keys, room.keys)
	c.noteUse(tenant, account, quota.Sources, adding.sources, room.sources)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.saving, a.saved = a.saving.plus(adding, -1), a.saved.plus(adding, 1)
	}, nil
}

func (a *volumeAccount) room(limits quota.Limits) volume {
	a.mu.Lock()
	defer a.mu.Unlock()
	return volumeLimits(limits).plus(a.surveyed, -1).plus(a.saving, -1).plus(a.saved, -1)
}

// ReserveRoom admits a batch with this key to each of a tenant's datasets, all or none, so that no quota on
// datasets, bytes or keys refuses one after another is saved. Call end once they are saved or given up.
func (c *Client) ReserveRoom(ctx context.Context, ids []shard.DatasetID, key shard.Key, bytes int64) (end func(), err error) {
	endVolume, err := c.admitVolume(ctx, ids[0].Tenant, volume{bytes: bytes, keys: int64(len(ids))})
	if err != nil {
		return nil, err
	}
	creations := make([]addition, len(ids))
	end = func() {
		endVolume()
		for i := range creations {
			creations[i].end()
		}
	}
	err = ForEach(ids, func(i int, id shard.DatasetID) error {
		s, err := c.Metadata(ctx, id)
		if err == nil && !s.Exists {
			creations[i] = addition{dataset: id.Name, creates: true, span: 1}
			err = c.admit(ctx, id.Tenant, &creations[i])
		}
		if err != nil {
			return err
		}
		to, err := c.Route(ctx, id, key)
		if err != nil {
			return err
		}
		err = c.admitKeys(ctx, id.Tenant, to, 1)
		c.recheckRoute(ctx, id, to, err)
		return err
	})
	if err != nil {
		end()
		return nil, err
	}
	return end, nil
}

// admitIfFar admits a block if no new survey is needed to be sure of it.
func (a *volumeAccount) admitIfFar(limits quota.Limits, adding volume, of *account) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	most, unseen := volumeLimits(limits), a.saving.plus(a.saved, 1).plus(adding, 1)
	byOthers := func(limit quota.Limit) int64 { return of.addedByOthers(limit, &a.heard) }
	seen := a.surveyed.plus(volume{byOthers(quota.StoredBytes), byOthers(quota.RememberedKeys), byOthers(quota.Sources)}, 1)
	known, age := seen.plus(unseen, 1), time.Since(a.began.time)
	near := known.bytes > most.bytes/nearShare || known.keys > most.keys/nearShare || adding.sources > 0 && known.sources > most.sources/nearShare
	usable := a.limits == most && (!near || age < oldestNearSurvey)
	if a.began == (moment{}) {
		// A tenant's first block need not wait, unless the admin or a small budget has limited it, or it starts a source.
		usable = limits[quota.StoredBytes] == 0 && (adding.keys == 0 || limits[quota.RememberedKeys] == 0) && !near && adding.sources == 0
	}
	if !usable || checkVolume(limits, seen.plus(unseen, unseenNodes), adding) != nil {
		return false
	}
	a.due = a.due || age > farSurveyLasts || (near || a.partial) && age > surveyLasts
	a.saving = a.saving.plus(adding, 1)
	return true
}

func (a *volumeAccount) admitIfFits(limits quota.Limits, adding volume) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	err := checkVolume(limits, a.surveyed.plus(a.saving, 1).plus(a.saved, 1).plus(adding, 1), adding)
	if err != nil {
		a.refusedAt = now()
		return err
	}
	a.saving = a.saving.plus(adding, 1)
	return nil
}

// surveyVolume returns once the account has a survey that began after a moment.
func (c *Client) surveyVolume(ctx context.Context, tenant shard.TenantID, a *volumeAccount, after moment) error {
	select {
	case a.surveying <- struct{}{}:
		defer func() { <-a.surveying }()
	case <-ctx.Done():
		return ctx.Err()
	}
	a.mu.Lock()
	last, refusedAt := a.began, a.refusedAt
	a.mu.Unlock()
	if last.after(after) {
		return nil
	}
	if refusedAt.after(last) {
		beat.Sleep(ctx, time.Until(last.time.Add(restAfterRefusal)))
	}

	a.mu.Lock()
	shown := a.saved
	a.mu.Unlock()
	s, err := c.surveyTenant(ctx, shard.AskHoldings{Tenant: tenant, WithBlocks: true, KeysSince: c.LogTime().Add(-c.KeyWindow)}, a.held, surveyStep)
	if err != nil {
		return err
	}
	a.held = s.held
	limits := volumeLimits(c.Limits(tenant))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.surveyed, a.limits, a.began = volume{s.blockBytes, s.keys, s.sources}, limits, s.began
	a.saved, a.due, a.partial, a.heard = a.saved.plus(shown, -1), false, s.partial, s.heard
	return nil
}

// RenewSurveys does the surveys that Save has asked for. A client with Limits needs it about once a second.
func (c *Client) RenewSurveys(ctx context.Context) {
	c.mu.Lock()
	accounts := maps.Clone(c.accounts)
	stoodStill := !c.renewed.IsZero() && clock.Age(c.renewed) > longestRenewalGap
	c.mu.Unlock()
	var renewals errgroup.Group
	renewals.SetLimit(maxRenewals)
	for tenant, account := range accounts {
		a := &account.volume
		a.mu.Lock()
		if stoodStill {
			a.limits = volume{} // so its next block waits for a survey
		}
		due := a.due
		a.mu.Unlock()
		if due {
			renewals.Go(func() error { return c.surveyVolume(ctx, tenant, a, now()) })
		}
	}
	_ = renewals.Wait() // Those that failed are still due.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.renewed = time.Now()
}
