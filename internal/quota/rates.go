package quota

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

const (
	// maxBorrowed is how far other nodes' use can put a bucket in debt. Nodes that
	// overshoot together repay it, but not by refusing everything for long.
	maxBorrowed = 30 * time.Second
	// shareHalfLife is how fast old use stops counting toward a node's share.
	shareHalfLife = 5 * time.Second
	// idleAfter is how long a full bucket is remembered, and sweepEvery how often such buckets are looked for.
	idleAfter, sweepEvery = time.Minute, 15 * time.Second
	// longestPeriod is the most time that one report is taken to cover.
	longestPeriod = 4 * time.Second
)

// Tenant is a tenant's number.
type Tenant uint64

// Use is an amount that one node has granted to a tenant.
type Use struct {
	Tenant Tenant
	Limit  Limit
	Amount float64
}

// Rates holds tenants to their rates across nodes, with no call on a request's path.
//
// Each node keeps its own copy of the tenant's token bucket. It charges that copy
// for what it grants, and for what its peers report that they have granted. So any
// one node can serve the whole limit, and together they overshoot only by what is
// granted between reports. While some peers can't be heard, a bucket refills
// without their last share.
//
// It is safe for concurrent use.
type Rates struct {
	limits func(Tenant) Limits

	mu      sync.Mutex
	buckets map[bucketKey]*bucket
	// nodes counts this node and its peers, and silent names the peers that may be serving unheard.
	nodes  int
	silent map[string]bool
	// unreported is what this node has granted since the last Drain.
	unreported map[bucketKey]float64
	// drained is when Drain was last called, and swept when it last removed idle buckets.
	drained, swept time.Time
	// halfLives is the time for which no peer has been silent, in units of shareHalfLife.
	halfLives float64
}

type bucketKey struct {
	tenant Tenant
	limit  Limit
}

type bucket struct {
	perSecond, burst float64
	// tokens is the level at refilled. Below zero it is a debt.
	tokens   float64
	refilled time.Time
	lastUsed time.Time
	// recent is each node's use, decayed up to halfLives. This node's name is "".
	recent    map[string]float64
	halfLives float64
}

// NewRates returns the limiter of a node that has no peers until SetPeers.
func NewRates(limits func(Tenant) Limits) *Rates {
	return &Rates{limits: limits, buckets: map[bucketKey]*bucket{}, unreported: map[bucketKey]float64{}, nodes: 1}
}

// shape returns how fast a limit's bucket refills, and what it holds when full.
func shape(ls Limits, l Limit) (perSecond, burst float64) {
	amount := float64(ls.Get(l))
	switch l {
	case DeletesPerSecond:
		return amount, float64(ls.Get(DeletesAtOnce))
	case DatasetChangesPerMinute, DefinitionChangesPerMinute, AlertQueriesPerMinute:
		return amount / 60, amount
	}
	return amount, amount
}

// Take charges an amount, unless the tenant's bucket is empty. The error is then a
// apierr.OverLimit that says how long to wait. An amount larger than the bucket is
// granted and repaid afterwards, so that no request is refused for ever. Zero only asks.
func (r *Rates) Take(t Tenant, l Limit, amount int64, now time.Time) error {
	return r.TakeWithin(r.limits(t), t, l, amount, now)
}

// TakeWithin is Take for a caller that has the tenant's limits. If it is all that is called, NewRates may be given nil.
func (r *Rates) TakeWithin(limits Limits, t Tenant, l Limit, amount int64, now time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := bucketKey{t, l}
	b := r.refill(key, limits, now)
	if b.tokens <= 0 {
		wait := time.Duration((min(1, b.burst) - b.tokens) / b.perSecond * float64(time.Second))
		return apierr.New(apierr.OverLimit, "the tenant is over its limit %s of %d %s", l, limits.Get(l), table[l].what).After(wait)
	}
	r.charge(key, b, float64(amount), now)
	return nil
}

// Refund takes back a charge for something that turned out to be a repeat, or was refused.
func (r *Rates) Refund(t Tenant, l Limit, amount int64, now time.Time) {
	limits := r.limits(t)
	r.mu.Lock()
	defer r.mu.Unlock()
	key := bucketKey{t, l}
	r.charge(key, r.refill(key, limits, now), -float64(amount), now)
}

func (r *Rates) charge(key bucketKey, b *bucket, amount float64, now time.Time) {
	b.tokens = min(b.tokens-amount, b.burst)
	r.unreported[key] += amount
	b.lastUsed = now
}

// refill returns a bucket that is up to date. A changed limit starts afresh, so
// that raising one takes effect at once.
func (r *Rates) refill(key bucketKey, limits Limits, now time.Time) *bucket {
	perSecond, burst := shape(limits, key.limit)
	b := r.buckets[key]
	if b == nil || b.perSecond != perSecond || b.burst != burst {
		b = &bucket{perSecond: perSecond, burst: burst, tokens: burst, refilled: now, lastUsed: now, recent: map[string]float64{}}
		r.buckets[key] = b
		delete(r.unreported, key)
	}
	if now.After(b.refilled) {
		b.tokens = min(b.tokens+now.Sub(b.refilled).Seconds()*perSecond*r.heardShare(b), burst)
		b.refilled = now
	}
	return b
}

// heardShare is the part of the limit that is left to the nodes which hear each other.
// Each node counts as having used a little, so a tenant without history is shared evenly.
func (r *Rates) heardShare(b *bucket) float64 {
	if len(r.silent) == 0 {
		return 1
	}
	little := b.perSecond / float64(r.nodes)
	total, unheard := little*float64(r.nodes), little*float64(len(r.silent))
	for node, used := range r.shares(b) {
		total += used
		if r.silent[node] {
			unheard += used
		}
	}
	return 1 - unheard/total
}

// SetPeers says how many other nodes there are, and which of them may be serving
// tenants without being heard. A peer that is known to be stopped is not silent.
func (r *Rates) SetPeers(peers int, silent map[string]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodes, r.silent = max(peers, len(silent))+1, silent
}

// Drain returns what to report to every peer. It leaves out use that is too small
// to matter even if every node had as much, so tenants far below their limits cost no messages.
func (r *Rates) Drain(now time.Time) (report []Use) {
	r.mu.Lock()
	defer r.mu.Unlock()
	elapsed := min(now.Sub(r.drained), longestPeriod).Seconds()
	r.drained = now
	for key, amount := range r.unreported {
		if math.Abs(amount) >= r.buckets[key].perSecond*elapsed/float64(8*r.nodes) && amount != 0 {
			report = append(report, Use{key.tenant, key.limit, amount})
		}
		r.addShare(r.buckets[key], "", amount)
	}
	clear(r.unreported)
	if len(r.silent) == 0 { // otherwise the shares stay as they last were
		r.halfLives += elapsed / shareHalfLife.Seconds()
	}
	if now.Sub(r.swept) >= sweepEvery {
		r.swept = now
		maps.DeleteFunc(r.buckets, func(_ bucketKey, b *bucket) bool {
			full := b.tokens+now.Sub(b.refilled).Seconds()*b.perSecond >= b.burst
			return full && now.Sub(b.lastUsed) > idleAfter
		})
	}
	return report
}

// addShare counts use toward a node's share, unless some peer is silent.
func (r *Rates) addShare(b *bucket, node string, amount float64) {
	if len(r.silent) == 0 {
		r.shares(b)[node] += max(amount, 0)
	}
}

// shares returns a bucket's recent use by each node. It decays here, so that an idle bucket costs Drain nothing.
func (r *Rates) shares(b *bucket) map[string]float64 {
	if b.halfLives < r.halfLives {
		decay := math.Exp2(b.halfLives - r.halfLives)
		for node := range b.recent {
			b.recent[node] *= decay
		}
		b.halfLives = r.halfLives
	}
	return b.recent
}

// Hear charges what a peer reports that it has granted.
func (r *Rates) Hear(peer string, report []Use, now time.Time) {
	for _, use := range report {
		limits := r.limits(use.Tenant)
		r.mu.Lock()
		b := r.refill(bucketKey{use.Tenant, use.Limit}, limits, now)
		deepest := min(b.tokens, -maxBorrowed.Seconds()*b.perSecond)
		b.tokens = min(max(b.tokens-use.Amount, deepest), b.burst)
		r.addShare(b, peer, use.Amount)
		b.lastUsed = now
		r.mu.Unlock()
	}
}
