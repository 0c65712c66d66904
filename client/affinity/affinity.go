// Package affinity follows a cluster's hints on which node a call is cheapest to send to.
// Any node gives the same answer, so nothing but cost depends on them.
// Package client uses it by itself. It is public for other clients and proxies.
package affinity

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Header holds a Hint in a reply.
const Header = "Shardlog-Affinity"

// MaxBodyBytes is the largest body that is worth steering. Any node does all the work for a larger one.
const MaxBodyBytes = 128 << 10

const (
	// maxHints bounds those that a Router remembers, and maxHintBytes each one.
	maxHints, maxHintBytes = 1 << 16, 256
	// No call is steered for shunFor to an address at which one has failed, or that was tried and named no node. That
	// ends once it gives a hint again: one lost connection must not scatter a node's batches, which costs it more.
	shunFor = 30 * time.Second
)

// Hint says that calls like the one that node From has answered should go to node To.
type Hint struct {
	To, From string
	// Parts is how many parts such calls fall into, by their Idempotency-Key. The hint is for this call's part.
	Parts uint32
}

// String returns the value for Header.
func (h Hint) String() string {
	return h.To + " " + h.From + " " + strconv.FormatUint(uint64(h.Parts), 10)
}

func parseHint(text string) (Hint, bool) {
	fields := strings.Fields(text)
	if len(fields) < 3 || len(text) > maxHintBytes {
		return Hint{}, false
	}
	parts, err := strconv.ParseUint(fields[2], 10, 32)
	return Hint{fields[0], fields[1], uint32(parts)}, err == nil && parts > 0
}

// Call is what a Router needs to know of a request.
type Call struct {
	// stream is the same for requests with the same token, path, dataset and source.
	stream uint64
	key    uint32
}

var seed = maphash.MakeSeed()

// CallOf describes a request.
func CallOf(token, path string, h http.Header) Call {
	key := sha256.Sum256([]byte(h.Get("Idempotency-Key")))
	return Call{
		stream: maphash.Comparable(seed, [...]string{token, path, h.Get("Shardlog-Dataset"), h.Get("Shardlog-Source")}),
		key:    binary.LittleEndian.Uint32(key[:]),
	}
}

// Router remembers hints. The zero Router is ready, and safe for concurrent use.
type Router struct {
	mu    sync.Mutex
	parts map[uint64]uint32 // by stream
	nodes map[Call]string   // by stream and part
	// addresses has those that have answered or failed a call.
	addresses map[string]address
}

type address struct {
	// node is empty if it has never given a hint, as a proxy doesn't.
	node     string
	failedAt time.Time
}

func (r *Router) partOf(c Call) Call { return Call{c.stream, c.key % max(r.parts[c.stream], 1)} }

// Node returns the name of the node that a call should go to, or nothing.
func (r *Router) Node(c Call) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.nodes[r.partOf(c)]
}

// Learn takes the header of a call's reply, or nil if it got none. A reply without a hint ends the last one.
func (r *Router) Learn(c Call, reply http.Header) {
	hint, hinted := parseHint(reply.Get(Header))
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.nodes, r.partOf(c))
	if !hinted {
		return
	}
	if r.nodes == nil || max(len(r.nodes), len(r.parts)) >= maxHints {
		r.parts, r.nodes = map[uint64]uint32{}, map[Call]string{}
	}
	r.parts[c.stream] = hint.Parts
	r.nodes[r.partOf(c)] = hint.To
}

// Pick is Node for a caller that knows only addresses. It returns one of them, or nothing. Until
// it knows which is the node's, it tries those that have not named theirs. Call LearnFrom after each call.
func (r *Router) Pick(c Call, addresses []string) (picked string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	node := r.nodes[r.partOf(c)]
	if node == "" {
		return ""
	}
	for _, a := range addresses {
		switch known := r.addresses[a]; {
		case !known.failedAt.IsZero() && time.Since(known.failedAt) < shunFor:
		case known.node == node:
			return a
		case known.node == "":
			picked = a
		}
	}
	return picked
}

// LearnFrom is Learn for a call that went to an address. reply is also nil if the node failed the call.
func (r *Router) LearnFrom(from string, c Call, reply http.Header) {
	wanted := r.Node(c)
	r.Learn(c, reply)
	hint, hinted := parseHint(reply.Get(Header))
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.addresses[from]
	if hinted {
		known = address{node: hint.From}
	} else if reply == nil || wanted != "" && known.node == "" {
		known.failedAt = time.Now()
	}
	if r.addresses == nil {
		r.addresses = map[string]address{}
	}
	r.addresses[from] = known
}
