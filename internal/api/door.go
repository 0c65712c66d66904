package api

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Shedder is an ingest node's admission.
type Shedder interface {
	IsShedding() bool
	RefusalGap() time.Duration
	Shed(id shard.DatasetID, key string) (retryAfter time.Duration, hint *affinity.Hint, refused bool)
}

// door refuses the batches that ingest would shed, before their tokens are verified. That tells a
// sender nothing but to try again, and asks no log. It implements httpserver.Door.
type door struct {
	Config
	refused prometheus.Counter
	reply   []byte
}

func (s *server) newDoor() *door {
	var reply errorReply
	reply.Error.Code, reply.Error.Message = ingest.ErrTooMany.Code, ingest.ErrTooMany.Message
	text, _ := json.Marshal(reply) // which has only strings
	return &door{s.Config, s.requests.WithLabelValues(ingestRoute, string(apierr.OverLimit)), append(text, '\n')}
}

func (d *door) IsShedding() bool { return d.Shedder.IsShedding() }

func (d *door) RefusalGap() time.Duration { return d.Shedder.RefusalGap() }

func (d *door) Refuse(h *fasthttp.RequestHeader) (httpserver.Refusal, bool) {
	rest, isDataset := bytes.CutPrefix(h.RequestURI(), []byte("/v1/datasets/"))
	name, isBatch := bytes.CutSuffix(rest, []byte("/events"))
	token, hasToken := bytes.CutPrefix(h.Peek("Authorization"), []byte("Bearer "))
	// The handler's reply tells of a cordon, and a source's hint is by its name.
	if !h.IsPost() || !isDataset || !isBatch || !hasToken || d.Cordon() != "" || len(h.Peek(sourceHeader)) > 0 {
		return httpserver.Refusal{}, false
	}
	tenant := d.View.LastKnownOwner(string(token))
	if tenant == 0 {
		return httpserver.Refusal{}, false
	}
	retryAfter, hint, refused := d.Shedder.Shed(shard.DatasetID{Tenant: tenant, Name: string(name)}, string(h.Peek("Idempotency-Key")))
	if !refused {
		return httpserver.Refusal{}, false
	}
	d.refused.Inc()
	return httpserver.Refusal{JSON: d.reply, RetrySeconds: retrySeconds(retryAfter), Hint: hint}, true
}
