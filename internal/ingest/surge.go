package ingest

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A node can save events faster than the rest of the cluster can keep rules current over them. So while
// rules run late, it lowers the rate of the tenant that is furthest above its usual one, and otherwise raises
// it again. Without a surge nobody is slowed, and the query nodes are not even asked.

const (
	// A tenant's usual rate at this node is the median of up to usualSamples, of usualTicks each. It has none before leastSamples.
	usualTicks, usualSamples, leastSamples = 10, 180, 3
	// A tenant surges from surgeFactor times its usual rate plus surgeMargin events a second, and is never slowed below that.
	surgeFactor, surgeMargin = 2, 1000
	// Surges of under surgeShare of the node's events together are not why rules are late.
	surgeShare = 0.1
	// Rules are late from lateBy. If most tenants surge, there are few others to spare, and events count for more: then from allLateBy.
	lateBy, allLateBy = 50 * time.Millisecond, 500 * time.Millisecond
	// Each tick, a tenant's rate is cut by at most cutOfOwn, and all together by cutOfAll of the node's events. Or it rises by rise.
	cutOfOwn, cutOfAll, rise = 0.5, 0.1, 0.05
	// burstSeconds of its rate may come at once.
	burstSeconds = 0.5
)

var errSurge = apierr.New(apierr.OverLimit,
	"alert rules are running late, and this tenant is sending far more than usual, so it is being slowed: send the batch again shortly")

// surges has the tenants' rates of events at this node. It is safe for concurrent use.
type surges struct {
	slowed atomic.Int64

	mu      sync.Mutex
	tenants map[shard.TenantID]*pace
	ticked  time.Time
	ticks   int
	// onTime counts the ticks since rules were last late.
	onTime int
}

// pace is one tenant's. Rates are in events a second.
type pace struct {
	// saved and refused are since the last tick, and sampled is the sum of the rates since the last sample.
	saved, sampled float64
	refused        bool
	rate, usual    float64
	samples        []float32

	// allowed is zero unless the tenant is being slowed. Its next batch then has to wait until paidUntil.
	allowed   float64
	paidUntil time.Time
}

func (p *pace) floor() float64 { return surgeFactor*p.usual + surgeMargin }

// excess is how many times its floor the tenant sends, or zero if it has no surge.
func (p *pace) excess() float64 {
	if len(p.samples) < leastSamples || p.rate <= p.floor() {
		return 0
	}
	return p.rate / p.floor()
}

// watchSurges runs until ctx ends.
func (n *Node) watchSurges(ctx context.Context) {
	const tick = time.Second
	for beat.Sleep(ctx, tick) {
		slowed := 0
		if n.surges.measure(time.Now()) {
			limited, cancel := context.WithTimeout(ctx, tick/2)
			slowed = n.surges.adjust(n.cfg.RulesLate(limited))
			cancel()
		}
		n.surges.slowed.Store(int64(slowed))
		n.metrics.slowed.Set(float64(slowed))
	}
}

// admits reports whether a tenant may send a batch now.
func (s *surges) admits(tenant shard.TenantID, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.tenants[tenant]
	if p == nil || p.allowed == 0 || !now.Before(p.paidUntil) {
		return true
	}
	p.refused = true
	return false
}

// noteSaved charges a batch, whose events are known only once it is saved.
func (s *surges) noteSaved(tenant shard.TenantID, events int, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.tenants[tenant]
	if p == nil {
		p = new(pace)
		s.tenants[tenant] = p
	}
	p.saved += float64(events)
	if p.allowed > 0 {
		credit := min(now.Sub(p.paidUntil).Seconds(), burstSeconds)
		p.paidUntil = now.Add(min(time.Duration((float64(events)/p.allowed-credit)*float64(time.Second)), calmAfter))
	}
}

// measure is called about once a second. It reports whether it matters if rules are late.
func (s *surges) measure(now time.Time) (surging bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	elapsed := max(now.Sub(s.ticked).Seconds(), 0.1)
	s.ticked = now
	s.ticks++
	var all, above float64
	for tenant, p := range s.tenants {
		p.rate, p.sampled, p.saved = (p.rate+p.saved/elapsed)/2, p.sampled+p.saved/elapsed, 0
		if s.ticks%usualTicks == 0 && !p.sample() {
			delete(s.tenants, tenant)
		}
		all += p.rate
		if p.excess() > 0 {
			above += p.rate - p.usual
		}
		surging = surging || p.allowed > 0
	}
	return surging || above > surgeShare*all
}

// sample reports false if the tenant has sent nothing for as long as is remembered.
func (p *pace) sample() bool {
	p.samples, p.sampled = append(p.samples[max(len(p.samples)+1-usualSamples, 0):], float32(p.sampled/usualTicks)), 0
	sorted := slices.Clone(p.samples)
	slices.Sort(sorted)
	p.usual = float64(sorted[(len(sorted)-1)/2])
	return sorted[len(sorted)-1] > 0
}

// adjust follows measure, and returns how many tenants are being slowed.
func (s *surges) adjust(rulesLate time.Duration) (slowed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onTime++
	if rulesLate >= allLateBy || rulesLate >= lateBy && !s.mostSurge() {
		s.onTime = 0
		s.cut()
	}
	for _, p := range s.tenants {
		if p.allowed > 2*p.rate && !p.refused {
			p.allowed, p.paidUntil = 0, time.Time{}
		}
		// The longer all is well, the faster it rises, so that a backlog gets through soon after its surge.
		p.allowed, p.refused = p.allowed*(1+rise*float64(s.onTime)), false
		if p.allowed > 0 {
			slowed++
		}
	}
	return slowed
}

func (s *surges) mostSurge() bool {
	lead := 0
	for _, p := range s.tenants {
		if p.excess() > 0 || p.allowed > 0 {
			lead++
		} else if p.usual > 0 {
			lead--
		}
	}
	return lead > 0
}

// cut slows the tenant that is furthest above its usual rate, and those that are over half as far.
func (s *surges) cut() {
	var all, furthest, theirs float64
	for _, p := range s.tenants {
		all, furthest = all+p.rate, max(furthest, p.excess())
	}
	for _, p := range s.tenants {
		if p.excess() > furthest/2 {
			theirs += p.rate
		}
	}
	for _, p := range s.tenants {
		if p.excess() <= furthest/2 {
			continue
		}
		if p.allowed == 0 || p.allowed > p.rate {
			p.allowed = p.rate
		}
		p.allowed = max(p.allowed*(1-min(cutOfOwn, cutOfAll*all/theirs)), p.floor())
	}
}
