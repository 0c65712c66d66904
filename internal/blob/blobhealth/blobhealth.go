// Package blobhealth tells whether a blob store can be read and written, for a
// node's status. It watches the calls that the node makes anyway, and probes the
// store while those fail. It never refuses or delays a call.
package blobhealth

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
)

const (
	// probePrefix is outside every shard's names.
	probePrefix  = "probe/"
	probeTimeout = 5 * time.Second
	// retryEvery is the pause between probes while the store is failing.
	retryEvery = time.Second
	// maxProbeBytes bounds a probe that stands in for a put which failed.
	maxProbeBytes = 1 << 20
)

// Config says what a node needs of the store.
type Config struct {
	// Writes is set if the node cannot do its job on a store that is read-only.
	Writes bool
	// ProbeEvery, if set, has the store probed at the start and then this often, even
	// if no call has failed. It is for a store with no nodes that report on themselves.
	ProbeEvery time.Duration
}

// Monitor is a blob.Store that knows the health of the one inside it. Run it.
type Monitor struct {
	blob.Store
	cfg Config
	// failed is signalled by a call that failed. One failure proves little, so it only asks for a probe.
	failed chan struct{}
	// failedPutBytes is the size of the last put that failed. A disk with room for a few bytes is still full.
	failedPutBytes atomic.Int64
	probed         atomic.Bool
	problem        atomic.Pointer[error]
}

// New watches the calls to store that are made through the monitor.
func New(store blob.Store, cfg Config) *Monitor {
	return &Monitor{Store: store, cfg: cfg, failed: make(chan struct{}, 1)}
}

// Put implements blob.Store.
func (m *Monitor) Put(ctx context.Context, name string, data []byte) error {
	err := m.Store.Put(ctx, name, data)
	if blamesStore(err) {
		m.failedPutBytes.Store(int64(len(data)))
		m.askForProbe()
	}
	return err
}

// Get implements blob.Store.
func (m *Monitor) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := m.Store.Get(ctx, name, offset, length)
	if blamesStore(err) {
		m.askForProbe()
	}
	return data, err
}

// Advise implements blob.Advisor. For a store that has no preference, any ending will do.
func (m *Monitor) Advise(s logtypes.Shard) uint16 {
	advisor, ok := m.Store.(blob.Advisor)
	if ok {
		return advisor.Advise(s)
	}
	return uint16(time.Now().UnixNano() & 0xfff)
}

// ListVersion implements blob.Listed.
func (m *Monitor) ListVersion() logtypes.Position { return blob.ListVersionOf(m.Store) }

// IsFull implements blob.Gauged.
func (m *Monitor) IsFull(ctx context.Context) bool { return blob.IsFull(ctx, m.Store) }

// GetAll implements blob.BulkGetter.
func (m *Monitor) GetAll(ctx context.Context, objects []blob.Sized) [][]byte {
	return blob.GetAll(ctx, m.Store, objects)
}

// Survey implements blob.Surveyor.
func (m *Monitor) Survey(ctx context.Context, prefix string, names []string) ([]blob.Condition, error) {
	return blob.Survey(ctx, m.Store, prefix, names)
}

// HostsOf implements blob.Locator. A store that is not one has no host.
func (m *Monitor) HostsOf(name string) []string {
	locator, ok := m.Store.(blob.Locator)
	if !ok {
		return nil
	}
	return locator.HostsOf(name)
}

// blamesStore leaves out overload, which passes, and errors about one object.
func blamesStore(err error) bool {
	if errors.Is(err, blob.ErrBusy) {
		return false
	}
	return errors.Is(err, blob.ErrUnavailable) || errors.Is(err, blob.ErrFull) || errors.Is(err, context.DeadlineExceeded)
}

func (m *Monitor) askForProbe() {
	select {
	case m.failed <- struct{}{}:
	default:
	}
}

// Ready fails until the first probe has ended, if there is to be one at the start.
func (m *Monitor) Ready() error {
	if m.cfg.ProbeEvery > 0 && !m.probed.Load() {
		return errors.New("checking the blob store")
	}
	return nil
}

// Problem returns what the last probe found, or nil.
func (m *Monitor) Problem() error {
	problem := m.problem.Load()
	if problem == nil {
		return nil
	}
	return *problem
}

// Run probes until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	var periodic <-chan time.Time
	if m.cfg.ProbeEvery > 0 {
		periodic = time.Tick(m.cfg.ProbeEvery)
		m.askForProbe()
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.failed:
		case <-periodic:
		}
		problem := m.probe(ctx)
		m.problem.Store(&problem)
		m.probed.Store(true)
		if problem != nil {
			m.askForProbe()
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryEvery):
		}
	}
}

func (m *Monitor) probe(ctx context.Context) error {
	leftovers, err := m.probeReads(ctx)
	if blamesStore(err) {
		return fmt.Errorf("the blob store cannot be read: %w", err)
	}
	if !m.cfg.Writes {
		return nil
	}
	err = m.probeWrites(ctx, leftovers)
	if blamesStore(err) {
		return fmt.Errorf("the blob store can be read but not written: %w", err)
	}
	return nil
}

// probeReads returns the objects that interrupted probes have left.
func (m *Monitor) probeReads(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	page, err := m.Store.List(ctx, probePrefix, "", 100)
	if page.Few { // The host's own node answers even if no other can be called.
		return nil, fmt.Errorf("%w: few of its nodes answer", blob.ErrUnavailable)
	}
	// Names sort by time. A newer one may be another node's probe, whose put a delete would fail.
	old := probeName(time.Now().Add(-time.Minute))
	var leftovers []string
	for _, name := range page.Names {
		if name < old {
			leftovers = append(leftovers, name)
		}
	}
	return leftovers, err
}

func (m *Monitor) probeWrites(ctx context.Context, leftovers []string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	name := probeName(time.Now())
	err := m.Store.Put(ctx, name, make([]byte, min(1+m.failedPutBytes.Load(), maxProbeBytes)))
	if err == nil {
		m.failedPutBytes.Store(0)
	}
	if err == nil || errors.Is(err, blob.ErrFull) { // a node with more room than the others has kept its copy
		_ = m.Store.Delete(ctx, append(leftovers, name)) // a later probe removes what is left
	}
	return err
}

func probeName(t time.Time) string {
	return fmt.Sprintf("%s%016x-%x", probePrefix, t.Unix(), rand.Text()[:8])
}
