package client

import "sync"

// A client may answer one refusal by trying another address at once for each callsPerRetry of its calls, and savedRetries in a row.
const callsPerRetry, savedRetries = 10, 10

// retryBudget keeps a client from multiplying its tries while a cluster is overloaded. The zero value is full.
type retryBudget struct {
	mu sync.Mutex
	// owed is in calls.
	owed int
}

// earn is for each call.
func (b *retryBudget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.owed = max(b.owed-1, 0)
}

// spend reports whether the budget allows a retry.
func (b *retryBudget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.owed+callsPerRetry > savedRetries*callsPerRetry {
		return false
	}
	b.owed += callsPerRetry
	return true
}
