// Package budget accounts for the working memory of queries.
package budget

import (
	"errors"
	"sync"
)

var (
	// ErrTooLarge means that a query passed its own limit. It would do so again.
	ErrTooLarge = errors.New("the query needs more memory than it may have")
	// ErrBusy means that other queries hold the memory. Try again later.
	ErrBusy = errors.New("other queries hold the memory that this one needs")
)

// Pool is the memory that all queries on a node share. A quarter of it is kept
// for small queries, so that large ones can make only each other fail.
type Pool struct {
	size int64

	mu   sync.Mutex
	used int64
}

// NewPool returns a pool of size bytes.
func NewPool(size int64) *Pool { return &Pool{size: size} }

// Used returns the bytes that are charged now.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Largest is the most that one query can ever get.
func (p *Pool) Largest() int64 { return p.size - p.size/4 }

// Account is one query's share. It is safe for concurrent use.
type Account struct {
	pool   *Pool
	limit  int64
	used   int64
	closed bool
}

// Open starts an account, which the caller must Close. Zero asks for the
// highest limit there is.
func (p *Pool) Open(limit int64) *Account {
	if limit <= 0 || limit > p.Largest() {
		limit = p.Largest()
	}
	return &Account{pool: p, limit: limit}
}

// Limit returns the most that the account may hold.
func (a *Account) Limit() int64 { return a.limit }

// Grow charges n bytes, or returns them if n is negative. After an error the
// query must stop; the bytes stay charged until then, as they are in use.
func (a *Account) Grow(n int64) error {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.closed {
		return nil // A cancelled straggler, about to notice.
	}
	a.used += n
	p.used += n
	switch small := a.used <= p.size/128; {
	case n <= 0:
		return nil
	case a.used > a.limit:
		return ErrTooLarge
	case p.used > p.size, !small && p.used > p.Largest():
		return ErrBusy
	}
	return nil
}

// Close returns all that the account holds.
func (a *Account) Close() {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	a.pool.used -= a.used
	a.used, a.closed = 0, true
}
