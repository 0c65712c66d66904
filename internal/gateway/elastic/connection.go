package elastic

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

// rsyslog and syslog-ng send equal requests in any burst of equal lines, and do not send one again that was taken for a retry.
// But they use a connection again only once they have read its last reply, and never retry a success.
// So a request is new if an equal one has had its success on the same connection.
//
// Each of their workers has a connection of its own, and retries before it sends anything else.
// So a request that follows a success is new too if it looks like another of its sender's.
//
// Whoever holds the sender's connections remembers all this, which is the cluster's proxy or else the node.

const (
	// digestHeader is in a success, and stands for its request's bytes.
	digestHeader = "Shardlog-Digest"
	// answeredHeader has a word that is another after each success and on each connection, then the latest digests,
	// and then newMark if the request is known to be new.
	answeredHeader, newMark = "Shardlog-Answered", " new"
	mostAnswered            = 64
	// aloneMark precedes newMark if no request under way may need this one's plain key.
	aloneMark = " alone"
)

// proxyHeaders show that a connection is not the sender's own, so a reply that was written to it may have been lost further on.
var proxyHeaders = []string{"Shardlog-Waited", "Shardlog-Arrived", "Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// connection needs no lock, since HTTP/1 has one request at a time.
type connection struct {
	turn    string
	digests []string
	// succeeded is set if its last request did. marked is the look of the request that has had newMark in this turn.
	succeeded bool
	marked    uint64
}

type connectionKey struct{}

// WithConnection is for an http.Server's ConnContext.
func WithConnection(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectionKey{}, new(connection))
}

func sendersConnection(r *http.Request) *connection {
	if !IsBulk(r.URL.Path) || !ignoresItems(r) || r.ProtoMajor != 1 || slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header[name] != nil }) {
		return nil
	}
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	return c
}

// TellAnswered gives each request of a syslog daemon its answeredHeader. Its server needs WithConnection.
func TellAnswered(next http.Handler, peekBody func(*http.Request, int64) []byte) http.Handler {
	all := new(senders)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := sendersConnection(r)
		if c == nil {
			next.ServeHTTP(w, r)
			return
		}
		sender := senderOf(r)
		if c.turn == "" {
			*c = all.resume(sender)
		}
		look := lookOf(sender, r.ContentLength, peekBody(r, lookBytes))
		if all.begin(look) && c.succeeded {
			c.marked = look
		}
		answered := c.turn + " " + strings.Join(c.digests, " ")
		switch {
		case c.marked != look:
			all.addUnmarked(look, 1)
			defer all.addUnmarked(look, -1)
		case all.addUnmarked(look, 0) == 0:
			answered += aloneMark + newMark
		default:
			answered += newMark
		}
		r.Header.Set(answeredHeader, answered)

		next.ServeHTTP(w, r)

		digest, hungUp := w.Header().Get(digestHeader), r.Context().Err() != nil
		c.succeeded = digest != ""
		if !c.succeeded || hungUp {
			all.forget(look)
		}
		if c.succeeded {
			others := slices.DeleteFunc(c.digests, func(d string) bool { return d == digest })
			c.turn, c.digests, c.marked = rand.Text(), append(others[max(len(others)+1-mostAnswered, 0):], digest), 0
		} else if c.turn != "" && (hungUp || w.Header().Get("Connection") == "close") {
			all.suspend(sender, *c)
			*c = connection{}
		}
	})
}

func digestOf(key string) string {
	sum := sha256.Sum256([]byte(key))
	return hex.EncodeToString(sum[:8])
}

// keyAsNew returns a key for a request whose equal has succeeded on its connection, or else nothing. A retry there gets the same one.
func (b *request) keyAsNew() string {
	_, digests, _ := strings.Cut(b.answered, " ")
	whole := b.key
	if len(b.outerKeys) > 0 {
		whole = b.outerKeys[0]
	}
	if digests == "" || !strings.Contains(digests, digestOf(whole)) {
		return ""
	}
	return b.key + b.turnSuffix()
}

func (b *request) turnSuffix() string {
	turn, _, _ := strings.Cut(b.answered, " ")
	return "-" + digestOf(turn)
}

// takeKeyAsNew gives a request with newMark that key from the start, or it could take the key of an equal one that is under way.
// It reports whether a repeat of the request's key is sure to be a retry, as far as that is known yet.
func (b *request) takeKeyAsNew(ctx context.Context, items []item) (identified bool, err error) {
	// rsyslog retries the lines of a batch one by one, and comes back to a single one after the others' successes.
	if b.hasKey || b.maySlice || !strings.HasSuffix(b.answered, newMark) || b.isRsyslog && len(items) == 1 {
		return b.hasKey, nil
	}
	identified, err = b.identify(ctx, items)
	if err == nil && !identified {
		b.key += b.turnSuffix()
		err = b.waiver.Refusal()
	}
	return true, err
}

// takePlainKey follows the saving of such a request. If its reply is lost, its retry comes on another connection, and has that key.
// A failure is passed over, since that would cause just such a retry.
func (b *request) takePlainKey(ctx context.Context, batches map[string][]*item) {
	if !strings.HasSuffix(b.answered, aloneMark+newMark) {
		return
	}
	plain, wasNew := strings.CutSuffix(b.key, b.turnSuffix())
	for name, items := range batches {
		if wasNew && slices.ContainsFunc(items, (*item).saved) {
			batch := b.index(name, nil).batch
			batch.Key, batch.Selection = plain, intake.WithinLenient(b.limits)
			_ = b.in.ReserveKey(ctx, batch)
		}
	}
}
