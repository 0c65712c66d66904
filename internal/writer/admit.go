package writer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Whatever adds to the shards' catalogs is checked against its tenant's quotas before
// its record is sent. The check adds this node's own additions to a survey of the shards.
// Other nodes' additions can't be seen, which is how racing requests overshoot a limit.
// A block that brings no new field to its shard is checked only as in volume.go.

const (
	// surveyLasts is how long a survey may be used while the tenant is far from its limits.
	surveyLasts = 10 * time.Second
	// unseenNodes is how many nodes may each be claiming as much as this one. If
	// that would pass a limit, the check waits for a new survey.
	unseenNodes = 8
	// maxAdditions bounds the additions that one check adds up, by asking for a new survey.
	maxAdditions = 2048
	// restAfterRefusal keeps a tenant at its limit from having the shards surveyed without pause.
	restAfterRefusal = 200 * time.Millisecond
	// unsureFor is how long a check waits for silent shards that may put its tenant over a limit.
	unsureFor = 10 * time.Second
	// The limit on field bytes over all shards grows with each shardsPerFieldLimit of the cluster.
	shardsPerFieldLimit = 128
	// fewFieldBytes is about 1,600 usual names.
	fewFieldBytes = 64 << 10
	// cheapSpan is the most shards that a change may touch without counting against a rate.
	cheapSpan = 64
)

var errUnsure = apierr.New(apierr.Unavailable, "a shard is silent, and what it holds may put the tenant over its limit on datasets or partitions: try again")

// addition is what one request is about to add to the catalogs.
type addition struct {
	dataset string
	// creates is set if the dataset did not exist just now. span is the least that it will lie on.
	creates bool
	span    uint32
	// fields are new to the shard at, and take fieldBytes there.
	at         logtypes.Shard
	fields     []shard.FieldHash
	names      []string // of those
	fieldBytes int64
	// shardBytes is what that shard listed for the tenant just before, and shardFields for the dataset.
	shardBytes  int64
	shardFields []shard.FieldHash
	// shardAsked is when it was asked for those.
	shardAsked moment

	// step is how long its check gives each shard to answer.
	step time.Duration

	// ended is when the request's record was judged or given up. Later surveys show its effect.
	ended atomic.Uint64
}

// end must be called once the addition's record has a verdict, or will not be sent.
func (adding *addition) end() {
	if adding != nil {
		adding.ended.Store(now().order)
	}
}

func (adding *addition) shownBy(surveyBegan moment) bool {
	ended := adding.ended.Load()
	return ended != 0 && ended < surveyBegan.order
}

// moment is a time that is never equal to another in this process.
type moment struct {
	order uint64
	time  time.Time
}

var moments atomic.Uint64

func now() moment { return moment{moments.Add(1), time.Now()} }

func (m moment) after(other moment) bool { return m.order > other.order }

// account is what this node knows of one tenant's holdings.
type account struct {
	volume volumeAccount
	// untold and heard are as in peers_use.go. heard only grows.
	untold, heard amounts
	// spreading admits additions without the lock, and spreadBytes adds up those since the survey began.
	spreading   atomic.Pointer[spreading]
	spreadBytes atomic.Int64
	// lookingUp is held by a costly search: see lookup.go.
	lookingUp chan struct{}
	// lock is a mutex that a caller can give up on. It guards the fields below.
	lock   chan struct{}
	survey *survey
	// additions are those that the survey may not show.
	additions []*addition
	fields    map[string]*fieldSet // by dataset
	refusedAt moment
}

// fieldSet is a dataset's field names: those that a survey found, and those admitted here since.
type fieldSet struct {
	began    moment
	heard    quota.Limits
	surveyed int
	names    map[shard.FieldHash]bool
}

func (c *Client) account(tenant shard.TenantID) *account {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.accounts[tenant]
	if a == nil {
		if len(c.accounts) >= maxKnown {
			clear(c.accounts)
		}
		a = &account{lock: make(chan struct{}, 1), lookingUp: make(chan struct{}, 1), fields: map[string]*fieldSet{}}
		a.volume.surveying = make(chan struct{}, 1)
		c.accounts[tenant] = a
	}
	return a
}

// admitFields checks what a block would add to its shard. The addition is nil if that is nothing.
func (c *Client) admitFields(ctx context.Context, id shard.DatasetID, to logtypes.Shard, fields []shard.Field) (*addition, error) {
	if c.Limits == nil {
		return nil, nil
	}
	q, asked := shard.AskHoldings{Tenant: id.Tenant, FieldsOf: id.Name}, now()
	_, err := shard.Ask(ctx, c.Log, to, &q)
	if err != nil {
		return nil, err
	}
	adding := &addition{dataset: id.Name, creates: to == c.Layout.Home(id), span: 1, at: to, shardFields: q.Fields, shardAsked: asked}
	for _, h := range q.Holdings {
		adding.shardBytes += h.FieldBytes
		adding.creates = adding.creates && (h.Name != id.Name || !h.Exists)
	}
	slices.SortFunc(q.Fields, shard.FieldHash.Compare)
	for _, f := range withinQuota(fields) {
		_, listed := slices.BinarySearchFunc(q.Fields, f.Hash(), shard.FieldHash.Compare)
		if !listed {
			adding.fields, adding.names = append(adding.fields, f.Hash()), append(adding.names, f.Name)
			adding.fieldBytes += f.Bytes()
		}
	}
	if !adding.creates && len(adding.fields) == 0 {
		return nil, nil
	}
	if err := c.admitBesideOthers(ctx, id.Tenant, adding); err != nil {
		return nil, err
	}
	if err := c.admitFieldBytes(ctx, id.Tenant, to, adding.fieldBytes); err != nil {
		return nil, err
	}
	err = adding.naming(c.admit(ctx, id.Tenant, adding), nil)
	if adding.creates && err != nil && !IsRefusal(err) {
		c.knowledge(id).route.Store(nil) // so that Find reads the home for the next try
	}
	adding.names = nil // which may be parts of a block's header
	return adding, err
}

// naming gives a refusal that has none a sample of the addition's names that are not known.
func (adding *addition) naming(err error, known map[shard.FieldHash]bool) error {
	const sampled = 32
	if !apierr.Is(err, apierr.QuotaExceeded) || apierr.From(err).NewFields != nil {
		return err
	}
	var names []string
	for i, name := range adding.names {
		if !known[adding.fields[i]] {
			names = append(names, name)
		}
	}
	refusal := *apierr.From(err)
	for i := 0; i < len(names); i += (len(names) + sampled - 1) / sampled {
		refusal.NewFields = append(refusal.NewFields, names[i])
	}
	return &refusal
}

// admitBesideOthers keeps tenants that are each within their quota from together making a shard's state
// too large for a checkpoint, or for the nodes that hold it. None of them could then read the shard.
// A tenant with few field names there is never refused, so that others can't shut it out. Nor
// is the bound ever below the tenant's own limit, which the admin may have raised.
func (c *Client) admitBesideOthers(ctx context.Context, tenant shard.TenantID, adding *addition) error {
	if c.ShardFieldBytes == 0 || adding.fieldBytes == 0 || adding.shardBytes+adding.fieldBytes <= fewFieldBytes {
		return nil
	}
	own := c.Limits(tenant).Get(quota.FieldBytes)
	if adding.shardBytes+adding.fieldBytes > own {
		return nil // admit refuses it, and names the tenant's limit
	}
	var all shard.AskFieldBytes
	if _, err := shard.Ask(ctx, c.Log, adding.at, &all); err != nil {
		return err
	}
	if most := max(c.ShardFieldBytes, own); all.Bytes+adding.fieldBytes > most {
		return apierr.New(apierr.QuotaExceeded, "the field names of all tenants would pass the %d KiB that shard %d may keep: "+
			"this batch has fields that are new there; ask the admin to have datasets with many fields dropped", most>>10, adding.at)
	}
	return nil
}

// AdmitChange checks a change of settings, and charges it to the tenant's rate if it is costly.
// end must be called once the change has a verdict, or will not be sent.
func (c *Client) AdmitChange(ctx context.Context, id shard.DatasetID, s shard.Metadata, to shard.Width) (end func(), _ error) {
	adding := &addition{dataset: id.Name, creates: !s.Exists, span: c.Layout.Span(to)}
	if adding.creates || adding.span > s.Span {
		err := c.admit(ctx, id.Tenant, adding)
		if err != nil {
			return nil, err
		}
	}
	// A dataset's first change of width is free, so that many can be set up at once.
	movesKeysAgain := to != s.Route.To && s.Route.Change > 0
	if c.Rates != nil && (movesKeysAgain || max(adding.span, s.Span) > cheapSpan) {
		err := c.Rates.Take(quota.Tenant(id.Tenant), quota.DatasetChangesPerMinute, 1, time.Now())
		if err != nil {
			adding.end()
			return nil, err
		}
	}
	return adding.end, nil
}

// admit returns a apierr.QuotaExceeded unless the addition fits. It refuses only on
// a survey that began after it was called, so what was dropped before is never counted.
func (c *Client) admit(ctx context.Context, tenant shard.TenantID, adding *addition) error {
	if c.Limits == nil {
		return nil
	}
	adding.step = surveyStep
	for began, asked := time.Now(), now(); ; adding.step = patientStep {
		err := c.admitOnce(ctx, tenant, adding, asked)
		// The time may have gone in waiting for other additions' surveys, so each addition gets one patient try.
		wasPatient := adding.step == patientStep
		// The account is unlocked between tries, so that the tenant's other additions get their turn.
		if !errors.Is(err, errUnsure) || wasPatient && time.Since(began)+patientStep > unsureFor || !beat.Sleep(ctx, restAfterRefusal) {
			return err
		}
		if wasPatient { // until then, any patient survey since the first try will do
			asked = now()
		}
	}
}

func (c *Client) admitOnce(ctx context.Context, tenant shard.TenantID, adding *addition, asked moment) error {
	a, limits := c.account(tenant), c.Limits(tenant)
	if c.admitIfSpreading(a, adding, limits) {
		return nil
	}
	select {
	case a.lock <- struct{}{}:
		defer func() { <-a.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	err := c.admitTotals(ctx, tenant, a, adding, limits, asked)
	if err == nil {
		err = c.admitSpread(ctx, tenant, a, adding, limits)
	}
	if err == nil {
		err = c.admitNames(ctx, tenant, a, adding, limits, asked)
	}
	if err == nil {
		adding.shardFields = nil
		a.additions = append(a.additions, adding)
		a.noteSpreading(adding, limits)
		c.noteUse(tenant, a, quota.FieldBytes, adding.fieldBytes, limits.Get(quota.FieldBytes)-a.survey.fieldBytes/c.fieldLimitFactor())
		c.noteUse(tenant, a, quota.Partitions, int64(adding.span)-int64(a.survey.spans[adding.dataset]), 0)
	} else if apierr.Is(err, apierr.QuotaExceeded) {
		a.refusedAt = now()
	}
	return err
}

func (a *account) restSince(ctx context.Context, surveyBegan moment) {
	if a.refusedAt.after(surveyBegan) {
		beat.Sleep(ctx, time.Until(surveyBegan.time.Add(restAfterRefusal)))
	}
}

func (c *Client) admitTotals(ctx context.Context, tenant shard.TenantID, a *account, adding *addition, limits quota.Limits, asked moment) error {
	var last holdings
	if old := a.survey; old != nil {
		last = old.held
		if old.began.after(asked) && old.step >= adding.step {
			return c.checkTotals(a, adding, limits, 1)
		}
		usable := !adding.creates && time.Since(old.began.time) < surveyLasts && len(a.additions) < maxAdditions
		if usable && c.checkTotals(a, adding, limits, unseenNodes) == nil {
			return nil
		}
		a.restSince(ctx, old.began)
	}
	shown := a.spreadBytes.Load()
	s, err := c.surveyTenant(ctx, shard.AskHoldings{Tenant: tenant}, last, adding.step)
	if err != nil {
		return err
	}
	a.survey = s
	a.spreadBytes.Add(-shown)
	a.additions = slices.DeleteFunc(a.additions, func(adding *addition) bool { return adding.shownBy(s.began) })
	maps.DeleteFunc(a.fields, func(_ string, set *fieldSet) bool { return time.Since(set.began.time) > surveyLasts })
	return c.checkTotals(a, adding, limits, 1)
}

// checkTotals adds the additions, each taken weight times, to the survey. It checks only
// the limits that adding adds to, so a tenant over one limit can still work under the others.
// It returns errUnsure if the addition fits, but would not if silent shards held the most that they can.
func (c *Client) checkTotals(a *account, adding *addition, limits quota.Limits, weight int64) error {
	s, spans := a.survey, map[string]uint32{}
	fieldBytes, shardBytes := a.spreadBytes.Load(), int64(0)
	for _, other := range append(slices.Clip(a.additions), adding) {
		spans[other.dataset] = max(spans[other.dataset], other.span)
		fieldBytes += other.fieldBytes
		if other.at == adding.at && other.ended.Load() == 0 {
			shardBytes += other.fieldBytes
		}
	}
	var surveyedShards, newShards, newDatasets, newNames int64
	for _, span := range s.spans {
		surveyedShards += int64(span)
	}
	for name, span := range spans {
		newShards += max(int64(span)-int64(s.spans[name]), 0)
		if s.spans[name] == 0 {
			newDatasets++
		}
		if !s.listed[name] {
			newNames++
		}
	}
	datasets, partitions := int64(len(s.spans))+weight*newDatasets, surveyedShards+weight*newShards
	surveyedBytes := s.fieldBytes
	if weight > 1 { // the survey is old
		partitions += a.addedByOthers(quota.Partitions, &s.heard)
		surveyedBytes += a.addedByOthers(quota.FieldBytes, &s.heard)
	}
	takesShards := adding.creates || adding.span > 1
	for _, total := range []struct {
		adds   bool
		limit  quota.Limit
		amount int64
	}{
		{adding.creates, quota.Datasets, datasets},
		{adding.creates && !s.listed[adding.dataset], quota.DatasetNames, int64(len(s.listed)) + weight*newNames},
		{takesShards, quota.Partitions, partitions},
		{adding.fieldBytes > 0, quota.FieldBytes, adding.shardBytes + shardBytes},
		{adding.fieldBytes > 0, quota.FieldBytes, (surveyedBytes + weight*fieldBytes) / c.fieldLimitFactor()},
	} {
		err := limits.Check(total.limit, total.amount)
		if total.adds && err != nil {
			return err
		}
	}
	for _, name := range s.unsure {
		counted := max(s.spans[name], spans[name])
		if counted == 0 {
			datasets++
		}
		partitions += int64(c.Layout.Shards - counted)
	}
	if adding.creates && datasets > limits.Get(quota.Datasets) || takesShards && (s.unlisted || partitions > limits.Get(quota.Partitions)) {
		return errUnsure
	}
	return nil
}

// fieldLimitFactor is how many times the limit on a shard's field bytes all shards may have together.
func (c *Client) fieldLimitFactor() int64 { return max(int64(c.Layout.Shards)/shardsPerFieldLimit, 1) }

// admitSpread bounds the entries that a tenant's datasets leave in the shards' catalogs. A shard keeps
// one for every dataset that has lain on it, so that it can tell late records, and no directory says
// where those are. So a sample of all the shards is read, unless there are too few names to matter.
func (c *Client) admitSpread(ctx context.Context, tenant shard.TenantID, a *account, adding *addition, limits quota.Limits) error {
	names := int64(len(a.survey.listed) + len(a.additions) + 1)
	if adding.span <= 1 || names*int64(c.Layout.Shards) <= limits.Get(quota.PartitionsUsed) {
		return nil
	}
	question := shard.AskHoldings{Tenant: tenant}
	// estimate also returns how many of the shards are silent.
	estimate := func(shards []logtypes.Shard, count func([]shard.Holding) int) (total, silent int64) {
		sample := sampleOf(shards, sampledShards)
		for _, q := range c.askBriefly(ctx, sample, question, adding.step) {
			total += int64(count(q.Holdings))
			if q.Tenant != tenant {
				silent++
			}
		}
		return total * int64(len(shards)) / int64(len(sample)), silent * int64(len(shards)) / int64(len(sample))
	}
	id := shard.DatasetID{Tenant: tenant, Name: adding.dataset}
	kept, perhapsKept := estimate(c.Layout.ReadSet(id, adding.span), func(held []shard.Holding) int {
		if slices.ContainsFunc(held, func(h shard.Holding) bool { return h.Name == adding.dataset }) {
			return 1
		}
		return 0
	})
	added := int64(adding.span) - kept
	if added == 0 {
		return nil
	}
	// The directory has every name, and so would spoil a sample.
	others := slices.DeleteFunc(c.Layout.ReadSet(id, c.Layout.Shards), func(s logtypes.Shard) bool { return s == c.Layout.Directory(tenant) })
	used, silent := estimate(others, func(held []shard.Holding) int { return len(held) })
	used += int64(len(a.survey.listed))
	err := cmp.Or(ctx.Err(), limits.Check(quota.PartitionsUsed, used+added-perhapsKept))
	switch {
	case added <= perhapsKept && apierr.Is(err, apierr.QuotaExceeded): // it may only be growing back, which is free
		return errUnsure
	case err == nil && used+added+silent*names > limits.Get(quota.PartitionsUsed):
		return errUnsure
	}
	return err
}

// admitNames holds a dataset to its number of field names, over all of its shards.
func (c *Client) admitNames(ctx context.Context, tenant shard.TenantID, a *account, adding *addition, limits quota.Limits, asked moment) error {
	if len(adding.fields) == 0 {
		return nil
	}
	set := a.fields[adding.dataset]
	if set != nil {
		set.addSurveyed(adding.shardFields)
	}
	if set == nil || asked.after(set.began) && (adding.creates || !set.farFrom(limits, adding, a.addedByOthers(quota.FieldNames, &set.heard))) {
		if set != nil {
			a.restSince(ctx, set.began)
		}
		// A new dataset lies in its home alone, which has just been read. Reading
		// that again, with the account locked, would make creates take turns at the log.
		set = &fieldSet{began: adding.shardAsked, heard: a.heardSoFar(), names: map[shard.FieldHash]bool{}}
		if !adding.creates || a.survey.spans[adding.dataset] > 0 {
			set.began = now()
			var err error
			set.names, err = c.FieldNames(ctx, shard.DatasetID{Tenant: tenant, Name: adding.dataset})
			if err != nil {
				return err
			}
		}
		set.surveyed = len(set.names)
		set.addSurveyed(adding.shardFields)
		for _, other := range a.additions {
			if other.dataset == adding.dataset && !other.shownBy(set.began) {
				set.add(other)
			}
		}
		a.fields[adding.dataset] = set
	}
	if added := set.lacks(adding); added > 0 {
		err := limits.Check(quota.FieldNames, int64(len(set.names)+added))
		if err != nil {
			return adding.naming(err, set.names)
		}
		c.noteUse(tenant, a, quota.FieldNames, int64(added), limits.Get(quota.FieldNames)-int64(len(set.names)+added))
	}
	set.add(adding)
	return nil
}

func (set *fieldSet) farFrom(limits quota.Limits, adding *addition, byOthers int64) bool {
	lacking := set.lacks(adding)
	claimed := len(set.names) - set.surveyed + lacking
	return lacking == 0 || int64(set.surveyed+unseenNodes*claimed)+byOthers <= limits.Get(quota.FieldNames)
}

func (set *fieldSet) lacks(adding *addition) (lacking int) {
	for _, f := range adding.fields {
		if !set.names[f] {
			lacking++
		}
	}
	return lacking
}

func (set *fieldSet) addSurveyed(fields []shard.FieldHash) {
	for _, f := range fields {
		if !set.names[f] {
			set.names[f] = true
			set.surveyed++
		}
	}
}

func (set *fieldSet) add(adding *addition) {
	for _, f := range adding.fields {
		set.names[f] = true
	}
}
