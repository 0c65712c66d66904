package api

import (
	"io"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// maxArrivingBodies bounds a tenant's requests whose small body the node is waiting for.
	maxArrivingBodies = 256
	// The small bodies of a tenant's requests in progress may take one part in bodyShare of the
	// node's memory, since each is copied a few times, and in any case minTenantBodyBytes.
	// The first freeBodyBytes of each cost less than its connection, and don't count.
	bodyShare          = 48
	minTenantBodyBytes = MaxSmallBytes + 1<<20
	freeBodyBytes      = 16 << 10
)

var errTooManyBodies = apierr.New(apierr.OverLimit, "the tenant has too many slow or large requests in progress: send this one again shortly")

// smallBodies keeps one tenant from filling a node's connections or memory with
// queries and other JSON calls before any role has seen them. Ingest meters batches itself.
type smallBodies struct {
	memoryBytes int64

	mu      sync.Mutex
	tenants map[shard.TenantID]bodyUse
}

type bodyUse struct{ arriving, bytes int }

// add changes a tenant's use, unless that raises it past a limit.
func (s *smallBodies) add(tenant shard.TenantID, more bodyUse) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	use := s.tenants[tenant]
	use.arriving += more.arriving
	use.bytes += more.bytes
	if more.arriving > 0 && use.arriving > maxArrivingBodies || more.bytes > 0 && use.bytes > max(int(s.memoryBytes/bodyShare), minTenantBodyBytes) {
		return errTooManyBodies
	}
	if s.tenants == nil {
		s.tenants = map[shard.TenantID]bodyUse{}
	}
	s.tenants[tenant] = use
	if use == (bodyUse{}) {
		delete(s.tenants, tenant)
	}
	return nil
}

// bodyAccount is one request's part of its tenant's use.
type bodyAccount struct {
	of      *smallBodies
	tenant  shard.TenantID
	ceiling *memory.Ceiling // may be nil
	charged int
}

// read is ReadSmall for a tenant. The bytes count until close.
func (a *bodyAccount) read(body io.Reader) ([]byte, error) {
	err := a.of.add(a.tenant, bodyUse{arriving: 1})
	if err != nil {
		return nil, err
	}
	defer a.of.add(a.tenant, bodyUse{arriving: -1})
	return ReadSmall(&chargedReader{from: body, account: a})
}

func (a *bodyAccount) close() {
	if a.charged > 0 {
		_ = a.of.add(a.tenant, bodyUse{bytes: -a.charged}) // less never passes a limit
		a.ceiling.Return(a.charged)
	}
}

type chargedReader struct {
	from    io.Reader
	account *bodyAccount
	bytes   int
}

func (r *chargedReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.bytes += n
	a := r.account
	if more := r.bytes - freeBodyBytes - a.charged; more > 0 {
		if !a.ceiling.Take(more, a.charged) {
			return 0, memory.ErrExhausted
		}
		refusal := a.of.add(a.tenant, bodyUse{bytes: more})
		if refusal != nil {
			a.ceiling.Return(more)
			return 0, refusal
		}
		a.charged += more
	}
	return n, err
}
