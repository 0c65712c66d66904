package ingest

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Ingest nodes tell each other what they have granted, which makes a tenant's
// rates hold for the whole cluster: see quota.Rates. Limits on what is kept use that too: see writer.Client.DrainUse.

const (
	methodReportUse = "ingest.use.1"
	// Reports go every reportEvery, or more slowly in a fleet, at reportGap for each peer.
	reportEvery = 100 * time.Millisecond
	reportGap   = 4 * time.Millisecond
	// reportTimeout is how long a peer may take before it counts as cut off.
	reportTimeout = 2 * time.Second
	// LongDebt is the wait past which a key is always looked up before a rate refuses its batch. A flood of small batches owes less.
	LongDebt = 2 * time.Second
)

// Take charges one of a tenant's rates, or returns a apierr.OverLimit.
func (n *Node) Take(t Tenant, limit quota.Limit, amount int) error {
	return n.rates.Take(quota.Tenant(t.ID), limit, int64(amount), time.Now())
}

// Refund undoes Take, for a request that was a repeat or changed nothing.
func (n *Node) Refund(t Tenant, limit quota.Limit, amount int) {
	n.rates.Refund(quota.Tenant(t.ID), limit, int64(amount), time.Now())
}

// checkRates refuses a batch before its body is read, if the tenant has nothing left.
func (n *Node) checkRates(t Tenant) error {
	limits, now := n.cfg.Limits(t.ID), time.Now()
	if err := n.rates.TakeWithin(limits, quota.Tenant(t.ID), quota.EventsPerSecond, 0, now); err != nil {
		return err
	}
	return n.rates.TakeWithin(limits, quota.Tenant(t.ID), quota.BatchesPerSecond, 0, now)
}

// A Waiver keeps the refusal by a rate or a quota that a request was spared as a repeat. A nil one keeps nothing.
type Waiver struct{ refusal atomic.Pointer[apierr.Error] }

// Grant notes such a refusal.
func (w *Waiver) Grant(refusal error) {
	if w != nil {
		w.refusal.Store(apierr.From(refusal))
	}
}

// Refusal returns it, or nil. The request has not paid, so it gets this rather than a new key.
func (w *Waiver) Refusal() error {
	if w == nil || w.refusal.Load() == nil {
		return nil
	}
	return w.refusal.Load()
}

// repeatsInDebt reports whether a batch that a rate would hold off has a receipt. Its key could be forgotten meanwhile.
func (n *Node) repeatsInDebt(ctx context.Context, id shard.DatasetID, r *Request, refusal error) bool {
	if r.Waiver.Refusal() != nil { // an earlier batch of its request has found that
		return true
	}
	if r.Key == "" || r.Offsets != nil || !n.MayLookUp(id, r.Key, 1, refusal) {
		return false
	}
	if r.Replaces {
		ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
		defer cancel()
		known, _ := n.datasets.KnowsReplacement(ctx, id)
		return known
	}
	return n.hasReceipt(ctx, id, shard.KeyOf(r.Key))
}

// chargeRates is for a batch that has been parsed.
func (n *Node) chargeRates(b *batch) error {
	if b.prepaid {
		return nil
	}
	return n.Prepay(b.tenant, 1, b.rows)
}

// Prepay charges the tenant's rates for several batches together, or returns a apierr.OverLimit.
func (n *Node) Prepay(t Tenant, batches, events int) error {
	limits, now := n.cfg.Limits(t.ID), time.Now()
	err := n.rates.TakeWithin(limits, quota.Tenant(t.ID), quota.BatchesPerSecond, int64(batches), now)
	if err != nil {
		return err
	}
	err = n.rates.TakeWithin(limits, quota.Tenant(t.ID), quota.EventsPerSecond, int64(events), now)
	if err != nil {
		n.Refund(t, quota.BatchesPerSecond, batches)
	}
	return err
}

// silence records which peers did not take the latest report.
type silence struct {
	mu    sync.Mutex
	peers map[string]bool
}

func (s *silence) set(peer string, silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.peers == nil {
		s.peers = map[string]bool{}
	}
	s.peers[peer] = silent
}

// among returns the silent ones of the peers.
func (s *silence) among(peers []place.Node) map[string]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	silent := map[string]bool{}
	for _, p := range peers {
		if s.peers[p.Name] {
			silent[p.Name] = true
		}
	}
	return silent
}

// unheard sums, for each peer, the use of limits on what is kept that may not have reached it. To hear it twice costs only a survey.
type unheard struct {
	mu    sync.Mutex
	peers map[string]map[quota.Use]float64 // the keys have no Amount
}

func (u *unheard) add(peer string, uses []quota.Use) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.peers[peer] == nil {
		lazymap.Put(&u.peers, peer, map[quota.Use]float64{})
	}
	for _, use := range uses {
		u.peers[peer][quota.Use{Tenant: use.Tenant, Limit: use.Limit}] += use.Amount
	}
}

func (u *unheard) take(peer string) (uses []quota.Use) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for use, amount := range u.peers[peer] {
		use.Amount = amount
		uses = append(uses, use)
	}
	delete(u.peers, peer)
	return uses
}

// reportUse runs until ctx ends. The rates in a report that is lost are not sent again, since
// its peer then counts as silent and keeps its share.
func (n *Node) reportUse(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var silence silence
	var unheard unheard
	for {
		peers := *n.peers.Load()
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(reportEvery, reportGap*time.Duration(len(peers)))):
		}
		silent := silence.among(peers)
		n.rates.SetPeers(len(peers), silent)
		rates, kept := n.rates.Drain(time.Now()), n.datasets.DrainUse()
		for _, peer := range peers {
			owed := append(unheard.take(peer.Name), kept...)
			if len(rates)+len(owed) == 0 && !silent[peer.Name] {
				continue
			}
			calls.Go(func() {
				limited, cancel := context.WithTimeout(ctx, reportTimeout)
				defer cancel()
				_, err := n.cfg.Peers.Call(limited, peer.Addr, methodReportUse, encodeUse(n.cfg.Name, slices.Concat(rates, owed)))
				// A port that refuses connections has no process behind it to serve anyone.
				isSilent := err != nil && !errors.Is(err, syscall.ECONNREFUSED)
				silence.set(peer.Name, isSilent)
				if isSilent {
					unheard.add(peer.Name, owed)
				}
			})
		}
	}
}

func encodeUse(from string, report []quota.Use) []byte {
	message := wire.AppendUvarint(wire.AppendString(nil, from), len(report))
	for _, use := range report {
		message = append(wire.AppendUvarint(message, use.Tenant), byte(use.Limit))
		message = wire.AppendUvarint(message, math.Float64bits(use.Amount))
	}
	return message
}

func (n *Node) handleReportUse(_ context.Context, message []byte) ([]byte, error) {
	r := wire.NewReader(message)
	from := r.Text()
	var report []quota.Use
	for range r.Count(3) {
		use := quota.Use{Tenant: quota.Tenant(r.Uvarint()), Limit: quota.Limit(r.Byte()), Amount: math.Float64frombits(r.Uvarint())}
		if use.Limit.Valid() { // a later build may have more limits
			report = append(report, use)
		}
	}
	err := r.Done()
	if err == nil {
		n.rates.Hear(from, slices.DeleteFunc(report, n.datasets.HearUse), time.Now())
	}
	return nil, err
}
