package ingest

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A node can save events faster than the rest of the cluster can keep rules current over them. So while rules run
// late although the query nodes have shed all else, it lowers the rate of the tenant that is furthest above its
// usual one, and otherwise raises it again. Without a surge nobody is slowed, and the query nodes are not even asked.
//
// Nodes tell each other their tenants' rates, and a surge is one of their sum. Otherwise a
// node that stands in for another would take that one's ordinary load for a surge.

const methodRates = "ingest.rates.1"

const (
	// A tenant's usual rate is the median of those of the last usualSamples, of usualTicks each, in which it sent anything:
	// a pause says nothing of its rate. Nor do the first partialSamples, which lack some of their time or of the peers' reports.
	usualTicks, usualSamples, partialSamples = 10, 180, 2
	// What a tenant has lately sent below its usual rate may come later as a backlog, up to backlogSeconds of that rate.
	// Meanwhile a surge begins at backlogFactor times as much.
	backlogSeconds, backlogFactor = 30, 2
	// A tenant surges from surgeFactor times its usual rate plus surgeMargin events a second, and is never slowed below that.
	surgeFactor, surgeMargin = 2, 1000
	// Surges of under surgeShare of the node's events together are not why rules are late.
	surgeShare = 0.1
	// Rules are late from lateBy. If most tenants surge, there are few others to spare, and events count for more: then from allLateBy.
	lateBy, allLateBy = 50 * time.Millisecond, 500 * time.Millisecond
	// Each tick, a tenant's rate is cut by at most cutOfOwn, and all together by cutOfAll of the node's events. Or they rise by rise of those.
	cutOfOwn, cutOfAll, rise = 0.5, 0.1, 0.05
	// A peer's rates count for reportLasts. Those under leastReported are left out.
	reportLasts, leastReported = 15 * time.Second, 10
	// burstSeconds of its rate may come at once.
	burstSeconds = 0.5
)

var errSurge = apierr.New(apierr.OverLimit,
	"alert rules are running late, and this tenant is sending far more than usual, so it is being slowed: send the batch again shortly")

// surges has the tenants' rates of events at this node. It is safe for concurrent use.
type surges struct {
	slowed atomic.Int64

	mu      sync.Mutex
	tenants map[shard.TenantID]*tenantRate
	reports map[string]rateReport // by peer
	ticked  time.Time
	ticks   int
	// onTime counts the ticks since rules were last late.
	onTime int
}

// rateReport is a node's rates over its last sample.
type rateReport struct {
	at    time.Time
	rates map[shard.TenantID]float64
}

// tenantRate is one tenant's. Rates are in events a second.
type tenantRate struct {
	// saved and refused are since the last tick, and sampled is the sum of the rates since the last sample.
	saved, sampled float64
	refused        bool
	// rate is at this node, elsewhere at the others, and usual at all together, or zero if it has none.
	rate, elsewhere, usual float64
	samples                []float32
	// owed is how many events it may have as a backlog.
	owed float64

	// allowed is zero unless the tenant is being slowed. Its next batch then has to wait until paidUntil.
	allowed   float64
	paidUntil time.Time
}

// excess is how many times the start of a surge the tenant sends, or zero if it has none.
func (p *tenantRate) excess() float64 {
	times := (p.rate + p.elsewhere) / (surgeFactor*p.usual + surgeMargin)
	if p.usual == 0 || times <= 1 || p.rate < leastReported || p.owed > 0 && times <= backlogFactor {
		return 0
	}
	return times
}

// watchSurges runs until ctx ends.
func (n *Node) watchSurges(ctx context.Context) {
	const tick = time.Second
	var calls sync.WaitGroup
	defer calls.Wait()
	for beat.Sleep(ctx, tick) {
		surging, sampled := n.surges.measure(time.Now())
		if sampled != nil {
			n.reportRates(ctx, &calls, sampled)
		}
		slowed := 0
		if surging {
			limited, cancel := context.WithTimeout(ctx, tick/2)
			slowed = n.surges.adjust(n.cfg.RulesLate(limited, n.surges.slowed.Load() > 0))
			cancel()
		}
		n.surges.slowed.Store(int64(slowed))
		n.metrics.slowed.Set(float64(slowed))
	}
}

// reportRates does not send a report again if it is lost.
func (n *Node) reportRates(ctx context.Context, calls *sync.WaitGroup, rates map[shard.TenantID]float64) {
	message := wire.AppendUvarint(wire.AppendString(nil, n.cfg.Name), len(rates))
	for tenant, rate := range rates {
		message = wire.AppendUvarint(wire.AppendUvarint(message, tenant), uint64(rate))
	}
	for _, peer := range *n.peers.Load() {
		calls.Go(func() {
			limited, cancel := context.WithTimeout(ctx, reportTimeout)
			defer cancel()
			_, _ = n.cfg.Peers.Call(limited, peer.Addr, methodRates, message)
		})
	}
}

func (n *Node) handleRates(_ context.Context, message []byte) ([]byte, error) {
	r := wire.NewReader(message)
	from, rates := r.Text(), map[shard.TenantID]float64{}
	for range r.Count(2) {
		tenant := shard.TenantID(r.Uvarint())
		rates[tenant] = float64(r.Uvarint())
	}
	err := r.Done()
	if err == nil {
		n.surges.hear(from, rateReport{time.Now(), rates})
	}
	return nil, err
}

func newSurges(now time.Time) *surges {
	return &surges{tenants: map[shard.TenantID]*tenantRate{}, reports: map[string]rateReport{}, ticked: now}
}

func (s *surges) hear(peer string, report rateReport) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count(s.reports[peer], -1)
	s.count(report, 1)
	s.reports[peer] = report
}

// count needs s.mu, as does rateOf.
func (s *surges) count(report rateReport, sign float64) {
	for tenant, rate := range report.rates {
		s.rateOf(tenant).elsewhere += sign * rate
	}
}

func (s *surges) rateOf(tenant shard.TenantID) *tenantRate {
	if s.tenants[tenant] == nil {
		s.tenants[tenant] = new(tenantRate)
	}
	return s.tenants[tenant]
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
	p := s.rateOf(tenant)
	p.saved += float64(events)
	if p.allowed > 0 {
		credit := min(now.Sub(p.paidUntil).Seconds(), burstSeconds)
		p.paidUntil = now.Add(min(time.Duration((float64(events)/p.allowed-credit)*float64(time.Second)), calmAfter))
	}
}

// measure is called about once a second. It reports whether it matters if rules are late, and any rates to tell the peers.
func (s *surges) measure(now time.Time) (surging bool, sampled map[shard.TenantID]float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for peer, report := range s.reports {
		if now.Sub(report.at) > reportLasts {
			s.count(report, -1)
			delete(s.reports, peer)
		}
	}
	elapsed := max(now.Sub(s.ticked).Seconds(), 0.1)
	s.ticked = now
	s.ticks++
	var all, above float64
	for _, p := range s.tenants {
		p.owed = min(max(p.owed+(p.usual-p.elsewhere)*elapsed-p.saved, 0), backlogSeconds*p.usual)
		p.rate, p.sampled, p.saved = (p.rate+p.saved/elapsed)/2, p.sampled+p.saved/elapsed, 0
		all += p.rate
		if p.excess() > 0 {
			above += p.rate * (1 - p.usual/(p.rate+p.elsewhere))
		}
		surging = surging || p.allowed > 0
	}
	if s.ticks%usualTicks == 0 {
		sampled = s.sample()
	}
	return surging || above > surgeShare*all, sampled
}

// sample returns this node's rates since the last one, or nil if none is worth reporting.
// It forgets the tenants that have sent nothing for as long as is remembered.
func (s *surges) sample() map[shard.TenantID]float64 {
	rates := map[shard.TenantID]float64{}
	var sorted []float32
	for tenant, p := range s.tenants {
		rate := p.sampled / usualTicks
		if rate >= leastReported {
			rates[tenant] = rate
		}
		p.samples, p.sampled = append(p.samples[max(len(p.samples)+1-usualSamples, 0):], float32(rate+p.elsewhere)), 0
		sorted = slices.DeleteFunc(append(sorted[:0], p.samples...), func(rate float32) bool { return rate == 0 })
		switch {
		case len(sorted) == 0:
			delete(s.tenants, tenant)
		case len(sorted) <= partialSamples:
			p.usual = 0
		default:
			whole := sorted[partialSamples:]
			slices.Sort(whole)
			p.usual = float64(whole[len(whole)/2])
		}
	}
	if len(rates) == 0 {
		return nil
	}
	return rates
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
	var all, allowed float64
	for _, p := range s.tenants {
		all, allowed = all+max(p.rate, p.allowed), allowed+p.allowed
	}
	// The longer all is well, the faster rates rise, so that a backlog gets through soon after its surge.
	factor := 1 + min(rise*float64(s.onTime)*all/max(allowed, 1), 1)
	for _, p := range s.tenants {
		if p.allowed > 2*p.rate && !p.refused {
			p.allowed, p.paidUntil = 0, time.Time{}
		}
		p.allowed, p.refused = p.allowed*factor, false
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
		p.allowed = max(p.allowed*(1-min(cutOfOwn, cutOfAll*all/theirs)), p.rate/p.excess())
	}
}
