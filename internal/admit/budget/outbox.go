package budget

import (
	"context"
	"errors"
	"sync"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// ErrUnread means that a tenant's clients have yet to read its other answers.
var ErrUnread = errors.New("the tenant's other large answers have not been read yet")

// smallAnswerBytes is about what a connection's own buffers take anyway.
const smallAnswerBytes = 128 << 10

// Outbox bounds the answers that each tenant has on their way to clients. They are
// kept apart from the Pool, so that a slow reader holds up no other tenant.
type Outbox struct {
	share int64

	mu      sync.Mutex
	tenants map[admit.Tenant]int64
	// freed is closed and replaced whenever an answer leaves.
	freed chan struct{}
}

// NewOutbox returns an outbox in which a tenant may have share bytes, or one
// answer of any size and a quarter of share beside it.
func NewOutbox(share int64) *Outbox {
	return &Outbox{share: share, tenants: map[admit.Tenant]int64{}, freed: make(chan struct{})}
}

// Enter waits for room for an answer. If ctx ends first, the error is ErrUnread.
// Calling leave again does nothing.
func (o *Outbox) Enter(ctx context.Context, tenant admit.Tenant, bytes int64) (leave func(), err error) {
	if bytes <= smallAnswerBytes {
		return func() {}, nil
	}
	bytes = min(bytes, o.share/4*3)
	for {
		o.mu.Lock()
		fits, freed := o.tenants[tenant]+bytes <= o.share, o.freed
		if fits {
			o.tenants[tenant] += bytes
		}
		o.mu.Unlock()
		if fits {
			return sync.OnceFunc(func() { o.leave(tenant, bytes) }), nil
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return nil, ErrUnread
		}
	}
}

func (o *Outbox) leave(tenant admit.Tenant, bytes int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tenants[tenant] -= bytes
	if o.tenants[tenant] == 0 {
		delete(o.tenants, tenant)
	}
	close(o.freed)
	o.freed = make(chan struct{})
}
