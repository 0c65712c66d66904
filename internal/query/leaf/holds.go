package leaf

import (
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Hold marks the requests of a statement that reads shards more than once. A
// node answers all of them from the snapshot that it took for the first.
//
// Holding only helps the statement to finish. What makes it right is that its
// coordinator compares the positions in all replies, and starts again if any differ.
type Hold struct {
	// ID is random, and new for each try at the statement. Zero means no hold.
	ID [16]byte
	// Datasets are all that the statement may read. A snapshot has them at one position.
	Datasets []string
}

// NewHold returns a hold for one try at a statement.
func NewHold(datasets ...string) Hold {
	h := Hold{Datasets: datasets}
	rand.Read(h.ID[:])
	return h
}

// IsSet reports whether there is a hold.
func (h *Hold) IsSet() bool { return h.ID != [16]byte{} }

const (
	// maxHolds bounds a tenant's statements that hold snapshots on one node. Past it the oldest loses its hold.
	maxHolds = 4096
	// holdLease is how long a hold lasts unless it is renewed.
	holdLease      = 30 * time.Second
	hurryHoldLease = 10 * time.Second
)

// HoldLease returns how long a hold lasts after it is taken or renewed.
func (l *Leaf) HoldLease() time.Duration {
	if l.cfg.Hurry {
		return hurryHoldLease
	}
	return holdLease
}

// IsHeld reports whether the request's statement has read here before, and still has its snapshots.
func (l *Leaf) IsHeld(req *Request) bool {
	l.holds.mu.Lock()
	defer l.holds.mu.Unlock()
	return req.Hold.IsSet() && l.holds.find(req) != nil
}

// holds has the held snapshots. They go when the coordinator releases them, or stops renewing them.
type holds struct {
	mu      sync.Mutex
	tenants map[shard.TenantID][]*heldStatement // oldest first
}

type heldStatement struct {
	id        [16]byte
	expires   time.Time
	snapshots map[logtypes.Shard]*replay.Snapshot
}

func (s *heldStatement) release() {
	for _, snapshot := range s.snapshots {
		snapshot.Release()
	}
}

func (h *holds) find(req *Request) *heldStatement {
	for _, s := range slices.Backward(h.tenants[req.Dataset.Tenant]) {
		if s.id == req.Hold.ID {
			return s
		}
	}
	return nil
}

// get returns the request's dataset from a held snapshot, for the caller to release, or nil.
func (h *holds) get(req *Request, of logtypes.Shard) *replay.Snapshot {
	if !req.Hold.IsSet() || !slices.Contains(req.Hold.Datasets, req.Dataset.Name) {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if s := h.find(req); s != nil && s.snapshots[of] != nil {
		return s.snapshots[of].Sibling(req.Dataset.Name)
	}
	return nil
}

// put holds a snapshot that has just been taken for a request, unless one is held already.
func (h *holds) put(req *Request, of logtypes.Shard, snapshot *replay.Snapshot, expires time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.find(req)
	if s == nil {
		s = &heldStatement{id: req.Hold.ID, expires: expires, snapshots: map[logtypes.Shard]*replay.Snapshot{}}
		statements := h.tenants[req.Dataset.Tenant]
		if len(statements) == maxHolds {
			statements[0].release()
			statements = slices.Delete(statements, 0, 1)
		}
		if h.tenants == nil {
			h.tenants = map[shard.TenantID][]*heldStatement{}
		}
		h.tenants[req.Dataset.Tenant] = append(statements, s)
	}
	if s.snapshots[of] == nil {
		s.snapshots[of] = snapshot.Sibling(req.Dataset.Name)
	}
}

// dropFrom releases those of a tenant's statements for which done is true. The caller holds the lock.
func (h *holds) dropFrom(tenant shard.TenantID, done func(*heldStatement) bool) {
	left := slices.DeleteFunc(h.tenants[tenant], func(s *heldStatement) bool {
		if !done(s) {
			return false
		}
		s.release()
		return true
	})
	if len(left) == 0 {
		delete(h.tenants, tenant)
	} else {
		h.tenants[tenant] = left
	}
}

func (h *holds) expire(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for tenant := range h.tenants {
		h.dropFrom(tenant, func(s *heldStatement) bool { return now.After(s.expires) })
	}
}

// Release lets go of the snapshots that are held for a statement.
func (l *Leaf) Release(tenant shard.TenantID, id [16]byte) {
	l.holds.mu.Lock()
	defer l.holds.mu.Unlock()
	l.holds.dropFrom(tenant, func(s *heldStatement) bool { return s.id == id })
}

// Renew starts the lease anew for those of the holds that this node has.
func (l *Leaf) Renew(ids map[[16]byte]bool) {
	expires := time.Now().Add(l.HoldLease())
	l.holds.mu.Lock()
	defer l.holds.mu.Unlock()
	for _, statements := range l.holds.tenants {
		for _, s := range statements {
			if ids[s.id] {
				s.expires = expires
			}
		}
	}
}

// HoldsFor reports whether snapshots are held for a request's statement.
func (l *Leaf) HoldsFor(req *Request) bool {
	l.holds.mu.Lock()
	defer l.holds.mu.Unlock()
	return l.holds.find(req) != nil
}

// Holds counts the statements for which snapshots are held.
func (l *Leaf) Holds() (n int) {
	l.holds.mu.Lock()
	defer l.holds.mu.Unlock()
	for _, statements := range l.holds.tenants {
		n += len(statements)
	}
	return n
}
