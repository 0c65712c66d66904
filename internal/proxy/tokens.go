package proxy

import (
	"crypto/sha256"
	"net/http"
	"sync"

	"github.com/lanternwatch/shardlog/internal/httpserver"
)

// maxTokens bounds the tokens that are remembered.
const maxTokens = 1 << 16

// tokens remembers which credentials the nodes have accepted. The proxy checks no
// token itself: this decides only whose connections stay when there are too many.
type tokens struct {
	mu       sync.RWMutex
	accepted map[[sha256.Size]byte]bool
}

func credentialsOf(r *http.Request) [sha256.Size]byte {
	return sha256.Sum256([]byte(r.Header.Get("Authorization")))
}

func (t *tokens) wereAccepted(r *http.Request) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.accepted[credentialsOf(r)]
}

// learn notes a node's verdict on a request's credentials, and takes it out of the reply.
func (t *tokens) learn(r *http.Request, reply *http.Response) {
	accepted := reply.Header.Get(httpserver.AuthenticatedHeader) != ""
	reply.Header.Del(httpserver.AuthenticatedHeader)
	if accepted {
		httpserver.Authenticated(r.Context())
	}
	if !accepted && reply.StatusCode != http.StatusUnauthorized || accepted == t.wereAccepted(r) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.accepted == nil || len(t.accepted) >= maxTokens {
		t.accepted = map[[sha256.Size]byte]bool{}
	}
	t.accepted[credentialsOf(r)] = accepted
}
