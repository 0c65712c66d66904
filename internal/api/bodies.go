package api

import (
	"io"
	"math"
	"net/http"
	"sync"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/httpserver"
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
	memory *budget.Pool

	mu       sync.Mutex
	arriving map[shard.TenantID]int
}

func newSmallBodies(memoryBytes int64) *smallBodies {
	const unbounded = math.MaxInt64 / 2 // The tenants' sum is left to the ceiling.
	share := max(memoryBytes/bodyShare, minTenantBodyBytes)
	limits := budget.Limits{Size: unbounded, Share: share, Largest: share}
	return &smallBodies{memory: budget.New(limits), arriving: map[shard.TenantID]int{}}
}

// addArriving changes a tenant's count, unless that raises it past the limit.
func (s *smallBodies) addArriving(tenant shard.TenantID, more int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arriving[tenant]+more > maxArrivingBodies {
		return false
	}
	s.arriving[tenant] += more
	if s.arriving[tenant] == 0 {
		delete(s.arriving, tenant)
	}
	return true
}

// bodyAccount is one request's part of its tenant's use.
type bodyAccount struct {
	of      *smallBodies
	tenant  shard.TenantID
	ceiling *memory.Ceiling // may be nil
	memory  *budget.Account // nil until it is needed
	charged int
}

// chargedBody is the body of a tenant's request.
type chargedBody struct {
	io.ReadCloser
	account *bodyAccount
}

// charge has readCharged count the request's body against the tenant, until the account is closed.
func (s *smallBodies) charge(r *http.Request, tenant shard.TenantID) *bodyAccount {
	account := &bodyAccount{of: s, tenant: tenant, ceiling: httpserver.CeilingOf(r)}
	if r.ContentLength != 0 {
		r.Body = chargedBody{r.Body, account}
	}
	return account
}

// read is ReadSmall for a tenant. The bytes count until close.
func (a *bodyAccount) read(body io.Reader) ([]byte, error) {
	if !a.of.addArriving(a.tenant, 1) {
		return nil, errTooManyBodies
	}
	defer a.of.addArriving(a.tenant, -1)
	return ReadSmall(&chargedReader{from: body, account: a})
}

func (a *bodyAccount) close() {
	if a.memory != nil {
		a.memory.Close()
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
		if a.memory == nil {
			a.memory = a.of.memory.Open(admit.Tenant(a.tenant), admit.New, 0)
		}
		if !a.memory.ChargeAhead(int64(more)) {
			a.ceiling.Return(more)
			return 0, errTooManyBodies
		}
		a.charged += more
	}
	return n, err
}
