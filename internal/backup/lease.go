package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/blob"
)

const (
	leasePrefix = "leases/"
	renewEvery  = 30 * time.Second
	// A holder stops after leaseHeldFor without a renewal, long before others may take over. The
	// gap is for clocks that differ, and for a call that was under way.
	leaseHeldFor = 3 * time.Minute
	leaseExpires = 15 * time.Minute
	leaseTries   = 5
)

// lease keeps two runs from working in one destination at once, where one's pruning would take
// blocks that the other counts on. A run writes its own, and then looks for others. Objects
// cannot be changed, so a renewal is a new one.
//
// Clocks that differ can make a live run's lease look expired. So a run that takes over first removes
// the other's, and a run whose lease has been removed neither finishes its backup nor prunes.
type lease struct {
	to  *Destination
	run string

	mu      sync.Mutex // held through a renewal, so that check never reads a name that has been replaced
	name    string
	renewed time.Time
	lost    bool
}

type leaseHolder struct {
	Host    string
	PID     int
	Renewed time.Time
}

// alive need not wait for the lease of a run that was killed on this machine to expire.
func (h leaseHolder) alive() bool {
	if time.Since(h.Renewed) > leaseExpires {
		return false
	}
	return h.Host != thisHost() || !errors.Is(syscall.Kill(h.PID, 0), syscall.ESRCH)
}

// thisHost also tells containers apart, whose process ids mean nothing to each other.
func thisHost() string {
	host, _ := os.Hostname()
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return strings.TrimSpace(host + " " + namespace)
}

func acquireLease(ctx context.Context, to *Destination) (*lease, error) {
	l := &lease{to: to, run: rand.Text()}
	for try := 1; ; try++ {
		err := l.renew(ctx)
		if err != nil {
			return nil, err
		}
		err = l.checkAlone(ctx)
		if err == nil {
			return l, nil
		}
		// Two runs that start together see each other, and one comes back first.
		l.release(ctx)
		if try == leaseTries || !beat.Sleep(ctx, mathrand.N(time.Second)) {
			return nil, err
		}
	}
}

func (l *lease) checkAlone(ctx context.Context) error {
	names, err := l.to.list(ctx, leasePrefix)
	if err != nil {
		return err
	}
	var expired []string
	for _, name := range names {
		if name == l.name || strings.HasPrefix(path.Base(name), partialPrefix) {
			continue
		}
		text, err := l.to.read(ctx, name)
		if errors.Is(err, blob.ErrNotFound) {
			return errors.New("another backup to the same place is running") // and has just renewed, or has just ended
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		var holder leaseHolder
		if json.Unmarshal(text, &holder) == nil && holder.alive() {
			return fmt.Errorf("another backup to the same place is running, as process %d on %s; if it has died, its lease ends by %s",
				holder.PID, holder.Host, holder.Renewed.Add(leaseExpires).Format(time.RFC3339))
		}
		expired = append(expired, name)
	}
	if len(expired) == 0 {
		return nil
	}
	if err := l.to.remove(ctx, expired); err != nil {
		return err
	}
	return l.checkAlone(ctx) // its holder may have renewed it meanwhile
}

func (l *lease) renew(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	// Round leaves out the monotonic clock, which stands still while a machine sleeps.
	now := time.Now().Round(0)
	name := fmt.Sprintf("%s%s-%d", leasePrefix, l.run, now.UnixNano())
	text, _ := json.Marshal(leaseHolder{thisHost(), os.Getpid(), now})
	if err := l.to.write(ctx, name, text); err != nil {
		return err
	}
	replaced := l.name
	if replaced == "" {
		l.name, l.renewed = name, now
		return nil
	}
	// The old one must still be there now that the new one is, or there was a moment with neither.
	if err := l.confirm(ctx); err != nil {
		return errors.Join(err, l.to.remove(ctx, []string{name}))
	}
	l.name, l.renewed = name, now
	return l.to.remove(ctx, []string{replaced})
}

// confirm needs l.mu. A lease that has lapsed stays so.
func (l *lease) confirm(ctx context.Context) error {
	_, err := l.to.get(ctx, l.name)
	l.lost = l.lost || errors.Is(err, blob.ErrNotFound) || time.Since(l.renewed) > leaseHeldFor
	if l.lost {
		return errors.New("another run may have taken over, since this one was held up or their clocks differ: run it again")
	}
	return err
}

// keep renews the lease until ctx ends.
func (l *lease) keep(ctx context.Context) {
	for beat.Sleep(ctx, renewEvery) {
		_ = l.renew(ctx) // check notices if that goes on failing
	}
}

// check must pass before a run finishes a backup, or removes anything.
func (l *lease) check(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.confirm(ctx)
}

func (l *lease) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_ = l.to.remove(ctx, []string{l.name}) // or else it expires
	l.name = ""
}
