package api

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/valyala/fasthttp"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Shedder is an ingest node's admission.
type Shedder interface {
	IsShedding() bool
	RefusalGap() time.Duration
	Shed(id shard.DatasetID, key string) (retryAfter time.Duration, hint *affinity.Hint, refused bool)
}

// door implements httpserver.Door. It refuses the batches that ingest would shed before their tokens are verified,
// which tells a sender nothing but to try again, and asks no log. And it serves the batches that ask for nothing special.
type door struct {
	*server
	route                 meteredRoute
	refused, taken, paced prometheus.Counter
	refusal               []byte
}

func (s *server) newDoor() *door {
	var reply errorReply
	reply.Error.Code, reply.Error.Message = ingest.ErrTooMany.Code, ingest.ErrTooMany.Message
	text, _ := json.Marshal(reply) // which has only strings
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(s.metrics).NewCounter(prometheus.CounterOpts{Name: "shardlog_ingest_" + name, Help: help})
	}
	return &door{
		server: s, route: s.meter(ingestRoute), refusal: append(text, '\n'),
		refused: s.requests.WithLabelValues(ingestRoute, string(apierr.OverLimit)),
		taken:   counter("door_batches_total", "Batches that were served as soon as they were read, past the general HTTP server."),
		paced:   counter("paced_refusals_total", "Refusals that were held back, so that they leave the node time for batches."),
	}
}

func (d *door) RefusalGap() time.Duration { return d.Shedder.RefusalGap() }

func (d *door) NotePaced() { d.paced.Inc() }

// batchIn finds the dataset and the token of a request that posts a batch.
func batchIn(h *fasthttp.RequestHeader) (dataset, token string, isBatch bool) {
	rest, isDataset := bytes.CutPrefix(h.RequestURI(), []byte("/v1/datasets/"))
	name, isEvents := bytes.CutSuffix(rest, []byte("/events"))
	bearer, hasToken := bytes.CutPrefix(h.Peek("Authorization"), []byte("Bearer "))
	if !h.IsPost() || !isDataset || !isEvents || !hasToken {
		return "", "", false
	}
	return string(name), strings.TrimSpace(string(bearer)), true
}

func (d *door) Refuse(h *fasthttp.RequestHeader) (httpserver.Refusal, bool) {
	if !d.Shedder.IsShedding() || len(h.Peek(sourceHeader)) > 0 { // A source's hint is by its name.
		return httpserver.Refusal{}, false
	}
	name, token, isBatch := batchIn(h)
	if !isBatch {
		return httpserver.Refusal{}, false
	}
	tenant := d.View.LastKnownOwner(token)
	if tenant == 0 {
		return httpserver.Refusal{}, false
	}
	retryAfter, hint, refused := d.Shedder.Shed(shard.DatasetID{Tenant: tenant, Name: name}, string(h.Peek("Idempotency-Key")))
	if !refused {
		return httpserver.Refusal{}, false
	}
	d.refused.Inc()
	return httpserver.Refusal{JSON: d.refusal, RetrySeconds: retrySeconds(retryAfter), Hint: hint}, true
}

// Take leaves every request that is in any way odd to the handler, which says what is wrong with it.
func (d *door) Take(h *fasthttp.RequestHeader) func(httpserver.Call) {
	name, token, isBatch := batchIn(h)
	if !isBatch || token == "" || writer.CheckName(name) != nil || !hasPlainLines(h.RawHeaders()) {
		return nil
	}
	format, knowsFormat := formats[string(h.ContentType())]
	encoding, knowsEncoding := encodings[string(h.ContentEncoding())]
	if !knowsFormat || !knowsEncoding {
		return nil
	}
	key, epoch := string(h.Peek("Idempotency-Key")), string(h.Peek(epochHeader))
	return func(c httpserver.Call) {
		if epoch != "" {
			c.Context = writer.WithEpoch(c.Context, shard.ParseEpoch(epoch))
		}
		d.taken.Inc()
		d.route.serve(c.Reply, nil, func(*http.Request) (any, error) {
			grant, err := d.authorizeToken(c.Context, token, func(within access.Datasets) error { return within.CheckWrite(name) }, access.Ingest)
			if err != nil {
				return nil, err
			}
			return d.Writes.Ingest(c.Context, ingestTenant(grant), ingest.Request{
				Dataset: name, Key: key, Format: format, Encoding: encoding,
				Body: io.MultiReader(bytes.NewReader(c.Body), c.Rest), Length: int64(len(c.Body)) + c.Rest.N,
			})
		}, writeErrorOf)
	}
}

// plainLines are the lines of a header that Take reads, or that mean nothing to the handler.
var plainLines = []string{
	"Host", "Authorization", "Idempotency-Key", "Content-Type", "Content-Length", "Content-Encoding", epochHeader,
	"User-Agent", "Accept", "Accept-Encoding", "Connection", "Traceparent", "X-Forwarded-For", "X-Forwarded-Proto", "X-Request-Id",
}

// hasPlainLines reports whether a header has Host and otherwise only plainLines, each once and with a value of printable ASCII.
// So the door and the handler read the same key, whichever of them gets a retry.
func hasPlainLines(header []byte) bool {
	var seen uint
	for line := range bytes.Lines(bytes.TrimRight(header, "\r\n")) {
		name, value, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\r\n")), []byte(": "))
		i := slices.IndexFunc(plainLines, func(plain string) bool { return len(plain) == len(name) && strings.EqualFold(plain, string(name)) })
		if i < 0 || seen&(1<<i) != 0 || len(value) == 0 || len(bytes.TrimSpace(value)) < len(value) || slices.ContainsFunc(value, func(c byte) bool { return c < ' ' || c > '~' }) {
			return false
		}
		seen |= 1 << i
	}
	return seen&1 != 0
}
