package elastic

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
)

// rsyslog and syslog-ng send equal requests in any burst of equal lines, and can't be told that one was not saved.
// But they use a connection again only once they have read its last reply, and never retry a success.
// So a request is new if an equal one has had its success on the same connection.
//
// Whoever holds the sender's connection remembers those, which is the cluster's proxy or else the node.

const (
	// digestHeader is in a success, and stands for its request's bytes.
	digestHeader = "Shardlog-Digest"
	// answeredHeader has a word that is another after each success and on each connection, and then the latest digests.
	answeredHeader = "Shardlog-Answered"
	mostAnswered   = 64
)

// proxyHeaders show that a connection is not the sender's own, so a reply that was written to it may have been lost further on.
var proxyHeaders = []string{"Shardlog-Waited", "Shardlog-Arrived", "Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// connection needs no lock, since HTTP/1 has one request at a time.
type connection struct {
	turn    string
	digests []string
}

type connectionKey struct{}

// WithConnection is for an http.Server's ConnContext.
func WithConnection(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectionKey{}, new(connection))
}

func sendersConnection(r *http.Request) *connection {
	if !ignoresItems(r) || r.ProtoMajor != 1 || slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header[name] != nil }) {
		return nil
	}
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	return c
}

// TellAnswered adds to a request's header what has succeeded on its connection.
func TellAnswered(r *http.Request) {
	if c := sendersConnection(r); c != nil {
		r.Header.Set(answeredHeader, c.turn+" "+strings.Join(c.digests, " "))
	}
}

// NoteAnswer must see the header of each reply before its handler returns.
func NoteAnswer(r *http.Request, reply http.Header) {
	digest := reply.Get(digestHeader)
	if digest == "" {
		return
	}
	if c := sendersConnection(r); c != nil {
		others := slices.DeleteFunc(c.digests, func(d string) bool { return d == digest })
		c.turn, c.digests = rand.Text(), append(others[max(len(others)+1-mostAnswered, 0):], digest)
	}
}

func digestOf(key string) string {
	sum := sha256.Sum256([]byte(key))
	return hex.EncodeToString(sum[:8])
}

// keyAsNew returns a key for a request whose equal has succeeded on its connection, or else nothing. A retry there gets the same one.
func (b *request) keyAsNew() string {
	turn, digests, _ := strings.Cut(b.answered, " ")
	whole := b.key
	if len(b.outerKeys) > 0 {
		whole = b.outerKeys[0]
	}
	if digests == "" || !strings.Contains(digests, digestOf(whole)) {
		return ""
	}
	return b.key + "-" + digestOf(turn)
}
