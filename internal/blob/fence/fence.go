// Package fence lets only one cluster delete a store's blobs.
//
// A clone of a cluster's disks has its id and its secret, and logs that name none of the blobs written since. Nothing on
// those disks tells it from the original, but the store that they share can. A running cluster keeps making claims, each first
// in its control log and then in the store. So a claim in the store that the log lacks was made by another cluster, and
// whoever finds one stops: it deletes nothing, stores nothing that the other would delete, and makes no claim that would stop the other.
//
// See journal/bugs/a7-clone-of-a-whole-disk.md.
package fence

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
)

const (
	// ClaimEvery is about how often a cluster makes a claim.
	ClaimEvery = 10 * time.Second
	// quietPeriods is how many of those must pass without one before its store is taken over.
	quietPeriods = 3
	retryEvery   = time.Second
	stepTimeout  = 10 * time.Second
	// firstWait is how long puts wait for a process's first claim. They must go on while the control log is down.
	firstWait = 2 * time.Second
	// failuresToReport is more than a restart of the store causes.
	failuresToReport = 15
)

// ErrForeign means that the store has a claim which this cluster has not made.
var ErrForeign = fmt.Errorf("%w: another cluster has used the blob store, so this one neither stores nor deletes anything there. "+
	"Its log nodes run on clones of that cluster's disks, or have all been rolled back. Stop it, or, if the other will never run again, "+
	"run 'shardlog recover --original-is-gone'", blob.ErrUnavailable)

var errTakingOver = fmt.Errorf("%w: waiting to see that no other cluster uses the blob store", blob.ErrUnavailable)

// Log is the control log's part.
type Log interface {
	// Ready returns nil once Ownership has been loaded.
	Ready() error
	// Ownership is this process's copy, which may be behind the log, or ahead of one that was rolled back. Until active, the log takes no claims.
	Ownership() (_ blob.Ownership, active bool)
	// ReadOwnership is what the log itself says now. Nothing else shows whose a claim is.
	ReadOwnership(context.Context) (_ blob.Ownership, active bool, _ error)
	// Claim records one that is later than all before it. It is void if ownership has lapsed.
	Claim(context.Context, blob.Claim) error
	// TakeOver ends a lapse, and makes all claims up to a time the cluster's own.
	TakeOver(ctx context.Context, through logtypes.Time) error
}

// Config is what a Fence needs.
type Config struct {
	Store blob.Claimable
	Log   Log
	// Period is ClaimEvery, or less.
	Period time.Duration
	Now    func() time.Time
}

// Fence is one process's watch on the store. Run it.
type Fence struct {
	cfg Config
	run uint64
	// begun is closed once puts need wait no longer.
	begun chan struct{}
	// barred is whether the last look that could tell found ErrForeign.
	barred atomic.Bool
	// unclaimed is why the store takes no claims, if that has lasted.
	unclaimed atomic.Pointer[error]
	looks     singleflight.Group
	// looksBegun numbers those that deletes share.
	looksBegun atomic.Uint64
	// failures counts the claims in a row that the store has not taken. Only Run uses it.
	failures int
}

// New returns the fence of a process that has just started.
func New(cfg Config) *Fence { return &Fence{cfg: cfg, run: rand.Uint64(), begun: make(chan struct{})} }

// MayDelete goes by a look at the store that began after the call, and so after whatever showed a blob to be unused.
func (f *Fence) MayDelete(ctx context.Context) error {
	for before := f.looksBegun.Load(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-f.looks.DoChan("", func() (any, error) {
			number := f.looksBegun.Add(1)
			_, err := f.look(context.WithoutCancel(ctx))
			return number, err
		}):
			if result.Val.(uint64) > before {
				return result.Err
			}
		}
	}
}

// MayPut goes by the last look. It does not refuse in doubt, since a put harms no other cluster.
func (f *Fence) MayPut(ctx context.Context) error {
	if f.Ready() != nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-f.begun:
		}
	}
	return f.Problem()
}

// Ready fails while the process makes its first claim.
func (f *Fence) Ready() error {
	select {
	case <-f.begun:
	default:
		if f.cfg.Log.Ready() == nil {
			return errors.New("claiming the blob store")
		}
	}
	return nil
}

// Warning is empty unless claims keep failing. That stops no work.
func (f *Fence) Warning() string {
	if cause := f.unclaimed.Load(); cause != nil {
		return fmt.Sprintf("the blob store takes no claims, so nothing keeps a clone of this cluster from deleting its blobs: %v", *cause)
	}
	return ""
}

// Problem returns ErrForeign or nil.
func (f *Fence) Problem() error {
	if !f.barred.Load() {
		return nil
	}
	if own, active := f.cfg.Log.Ownership(); active && own.Lapsed { // since that look
		return nil
	}
	return ErrForeign
}

// A sight is the store's claims, and what the log said after they were read.
type sight struct {
	stored, foreign blob.Claims
	own             blob.Ownership
	active          bool
}

// look fails unless all claims in the store are this cluster's own.
func (f *Fence) look(ctx context.Context) (s sight, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	s.stored, err = f.cfg.Store.Claims(ctx)
	if err != nil {
		return sight{}, fmt.Errorf("reading whose the blob store is: %w", err)
	}
	if _, active := f.cfg.Log.Ownership(); active || len(s.stored) > 0 {
		s.own, s.active, err = f.cfg.Log.ReadOwnership(ctx)
		if err != nil {
			return sight{}, fmt.Errorf("%w: cannot tell whose the blob store is: %v", blob.ErrUnavailable, err)
		}
	}
	s.foreign = s.own.Foreign(s.stored)
	switch {
	case len(s.foreign) == 0:
	case s.active && s.own.Lapsed:
		err = errTakingOver
	default:
		err = ErrForeign
	}
	f.barred.Store(err == ErrForeign)
	return s, err
}

// Run keeps the store claimed until ctx ends.
func (f *Fence) Run(ctx context.Context) error {
	for f.cfg.Log.Ready() != nil {
		if !beat.Sleep(ctx, 20*time.Millisecond) {
			return nil
		}
	}
	begin := sync.OnceFunc(func() { close(f.begun) })
	defer time.AfterFunc(firstWait, begin).Stop()
	var last blob.Claim
	for {
		rest := min(retryEvery, f.cfg.Period)
		if latest, err := f.renew(ctx, last); err == nil {
			last, rest = latest, f.cfg.Period/2+rand.N(f.cfg.Period/2)
		}
		begin()
		if !beat.Sleep(ctx, rest) {
			return nil
		}
	}
}

// renew makes a claim, unless some process has since this one's last round. It returns the latest, once the store has it.
func (f *Fence) renew(ctx context.Context, last blob.Claim) (blob.Claim, error) {
	s, err := f.look(ctx)
	if s.active && s.own.Lapsed {
		err = f.takeOver(ctx, s.foreign)
		if err == nil {
			s, err = f.look(ctx)
		}
	}
	if err != nil || !s.active {
		return last, err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if last == (blob.Claim{}) || last == s.own.Claims.Latest() {
		if err := f.cfg.Log.Claim(ctx, blob.Claim{Time: logtypes.TimeOf(f.cfg.Now()), Run: f.run}); err != nil {
			return last, err
		}
		s.own, _, err = f.cfg.Log.ReadOwnership(ctx)
		if err != nil {
			return last, err
		}
	}
	latest := s.own.Claims.Latest()
	if len(s.own.Claims) > 0 && !slices.Contains(s.stored, latest) {
		// The one before stays, so that a listing which is under way finds one of the two.
		err = f.cfg.Store.AddClaim(ctx, latest, s.stored[min(1, len(s.stored)):])
	}
	f.noteStored(err)
	return latest, err
}

// noteStored takes the outcome of storing a claim.
func (f *Fence) noteStored(err error) {
	if err == nil {
		f.failures = 0
		f.unclaimed.Store(nil)
		return
	}
	f.failures++
	if f.failures >= failuresToReport {
		f.unclaimed.Store(&err)
	}
}

// takeOver adopts the foreign claims if no more of them come. Those that the log has lost are from no cluster that still runs.
func (f *Fence) takeOver(ctx context.Context, foreign blob.Claims) error {
	for range 2 { // one more may have been held up, or be on a blob node that has come back
		latest := foreign.Latest()
		through := max(logtypes.TimeOf(f.cfg.Now()), latest.Time) // a blob node that is away may have a later one
		if len(foreign) > 0 {
			beat.Sleep(ctx, quietPeriods*f.cfg.Period)
			s, err := f.look(ctx)
			if err != errTakingOver {
				return err
			}
			foreign = s.foreign
		}
		if foreign.Latest() == latest {
			return f.cfg.Log.TakeOver(ctx, through)
		}
	}
	return f.cfg.Log.TakeOver(ctx, 0)
}
