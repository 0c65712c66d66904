package ingest

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/quota"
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
	err := n.Take(t, quota.EventsPerSecond, 0)
	if err != nil {
		return err
	}
	return n.Take(t, quota.BatchesPerSecond, 0)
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
	err := n.Take(t, quota.BatchesPerSecond, batches)
	if err != nil {
		return err
	}
	err = n.Take(t, quota.EventsPerSecond, events)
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

// reportUse runs until ctx ends. A report that is lost is not sent again, since
// its peer then counts as silent and keeps its share.
func (n *Node) reportUse(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var silence silence
	for {
		peers := *n.peers.Load()
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(reportEvery, reportGap*time.Duration(len(peers)))):
		}
		silent := silence.among(peers)
		n.rates.SetPeers(len(peers), silent)
		report := n.rates.Drain(time.Now())
		if kept := n.datasets.DrainUse(); n.datasets.ClusterVersion() >= version.V3 {
			report = append(report, kept...)
		}
		message := encodeUse(n.cfg.Name, report)
		for _, peer := range peers {
			if len(report) == 0 && !silent[peer.Name] {
				continue
			}
			calls.Go(func() {
				limited, cancel := context.WithTimeout(ctx, reportTimeout)
				defer cancel()
				_, err := n.cfg.Peers.Call(limited, peer.Addr, methodReportUse, message)
				// A port that refuses connections has no process behind it to serve anyone.
				silence.set(peer.Name, err != nil && !errors.Is(err, syscall.ECONNREFUSED))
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
