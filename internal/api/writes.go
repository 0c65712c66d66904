package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Writes is what an ingest node does.
type Writes interface {
	Ingest(context.Context, ingest.Tenant, ingest.Request) (ingest.Receipt, error)
	Delete(context.Context, ingest.Tenant, ingest.Deletion) (map[logtypes.Shard]logtypes.Position, error)
	CheckDelete(context.Context, ingest.Tenant, ingest.Deletion) (shard.Meaning, error)
	Configure(ctx context.Context, t ingest.Tenant, dataset string, change dataset.Change) (shard.Metadata, error)
	Drop(ctx context.Context, t ingest.Tenant, dataset string) error
	CheckTenantDrop(context.Context, logtypes.Shard, shard.ReplayGuard) error
	ForgetSource(ctx context.Context, t ingest.Tenant, dataset, source string) error
}

const ingestRoute = "POST /v1/datasets/{dataset}/events"

// The calls that can remove events or offsets.
const (
	deleteRoute    = "POST /v1/datasets/{dataset}/deletes"
	configureRoute = "PUT /v1/datasets/{dataset}"
	replaceRoute   = "PUT /v1/datasets/{dataset}/events"
	dropRoute      = "DELETE /v1/datasets/{dataset}"
	forgetRoute    = "DELETE " + sourcePath
)

// shedUnread is for such a call that the node is too busy to read. The writer voids a call's earlier
// tries before it answers 429. Here that can't be done, so their outcome stays unknown.
func shedUnread(err error) error {
	if !apierr.Is(err, apierr.OverLimit) {
		return err
	}
	refusal := apierr.From(err)
	return apierr.New(apierr.Unavailable, "%s", refusal.Message).After(refusal.RetryAfter)
}

func (s *server) routeWrites() {
	s.handleGrant(ingestRoute, access.Ingest, s.ingest)
	s.handleGrant(replaceRoute, access.Manage, s.ingest)
	s.handleGrant(forgetRoute, access.Manage, s.forgetSource)
	s.handle(deleteRoute, s.authorizeAndDelete)
	s.handleGrant(configureRoute, access.Manage, s.configure)
	s.handleGrant(dropRoute, access.Manage, func(r *http.Request, grant control.Grant) (any, error) {
		return done{}, s.Writes.Drop(r.Context(), auditedTenant(grant), r.PathValue("dataset"))
	})
}

func ingestTenant(t control.Grant) ingest.Tenant {
	return ingest.Tenant{ID: t.ID, Datasets: t.Datasets}
}

func auditedTenant(grant control.Grant) ingest.Tenant {
	return ingest.Tenant{ID: grant.Tenant.ID, Datasets: grant.Datasets, TokenID: grant.Caller()}
}

var formats = map[string]event.Format{
	"application/x-ndjson":                event.NDJSON,
	"application/json":                    event.JSON,
	"application/vnd.apache.arrow.stream": event.Arrow,
}

var encodings = map[string]ingest.Encoding{
	"": ingest.Identity, "identity": ingest.Identity, "gzip": ingest.Gzip, "zstd": ingest.Zstd,
}

func (s *server) ingest(r *http.Request, t control.Grant) (any, error) {
	mediaType, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	format, ok := formats[strings.ToLower(strings.TrimSpace(mediaType))]
	if !ok {
		return nil, apierr.New(apierr.UnsupportedMediaType,
			"Content-Type must be application/x-ndjson, application/json or application/vnd.apache.arrow.stream")
	}
	encoding, ok := encodings[strings.ToLower(r.Header.Get("Content-Encoding"))]
	if !ok {
		return nil, apierr.New(apierr.UnsupportedMediaType, "Content-Encoding may be gzip or zstd")
	}
	key, err := idempotencyKey(r)
	if err != nil {
		return nil, err
	}
	req := ingest.Request{
		Dataset: r.PathValue("dataset"), Key: key, Format: format, Encoding: encoding, Body: r.Body, Length: r.ContentLength,
	}
	req.Source, req.Offsets, err = sourceOf(r.Header)
	if err != nil {
		return nil, err
	}
	if body := httpserver.BodyOf(r); body != nil {
		req.Interrupt = body.Interrupt
	}
	if r.Pattern == replaceRoute {
		if req.Offsets != nil {
			return nil, apierr.New(apierr.BadRequest, "a replacement is no part of a source: give it an Idempotency-Key")
		}
		req.Replaces, req.Origin = true, r.Header.Get("Shardlog-Origin")
		if !isPrintable(req.Origin, shard.MaxOrigin) {
			return nil, apierr.New(apierr.BadRequest, "Shardlog-Origin has up to %d characters of printable ASCII", shard.MaxOrigin)
		}
		return s.Writes.Ingest(r.Context(), auditedTenant(t), req)
	}
	return s.Writes.Ingest(r.Context(), ingestTenant(t), req)
}

// idempotencyKey refuses an empty key, whose sender believes that retries are safe.
func idempotencyKey(r *http.Request) (string, error) {
	switch keys := r.Header["Idempotency-Key"]; {
	case len(keys) == 0:
		return "", nil
	case len(keys) > 1 || keys[0] == "":
		return "", apierr.New(apierr.BadRequest, "give one Idempotency-Key that is not empty, or none")
	default:
		return keys[0], nil
	}
}

func (s *server) configure(r *http.Request, grant control.Grant) (any, error) {
	var body struct {
		Partitions    *shard.Width      `json:"partitions"`
		Retention     *string           `json:"retention"`
		Autoscale     *bool             `json:"autoscale"`
		EraseWithin   *string           `json:"erase_within"`
		EqualRequests *string           `json:"equal_requests"`
		Derived       map[string]string `json:"derived"`
		Weight        *string           `json:"weight"`
		Create        *bool             `json:"create"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, shedUnread(err)
	}
	change := dataset.Change{Partitions: body.Partitions, Autoscale: body.Autoscale, Derived: body.Derived, Weight: body.Weight, MustExist: body.Create != nil && !*body.Create}
	if body.EraseWithin != nil {
		bound, err := parseRetention(*body.EraseWithin)
		if err != nil || bound == 0 {
			return nil, apierr.New(apierr.BadRequest, `erase_within must be a duration such as "168h"`)
		}
		change.EraseWithin = &bound
	}
	if word := body.EqualRequests; word != nil {
		change.KeepsEqual = new(*word == "keep")
		if *word != "keep" && *word != "refuse" {
			return nil, apierr.New(apierr.BadRequest, `equal_requests must be "refuse" or "keep"`)
		}
	}
	if body.Retention != nil {
		retention, err := parseRetention(*body.Retention)
		if err != nil {
			return nil, err
		}
		change.Retention = &retention
	}
	name := r.PathValue("dataset")
	now, err := s.Writes.Configure(r.Context(), auditedTenant(grant), name, change)
	var reply struct {
		settingsReply
		Warning string `json:"warning,omitempty"`
	}
	reply.settingsReply = settingsReply{name, int(now.Route.To), duration.FormatLimit(now.Settings.Retention), now.Settings.Autoscale,
		duration.FormatLimit(now.Settings.ErasureBound()), equalRequests[now.Settings.KeepsEqual],
		json.RawMessage(now.Settings.Definitions.Derived), now.Settings.Definitions.Weight}
	if err == nil && reply.Partitions > s.Cluster.Shards {
		reply.Warning = fmt.Sprintf("the cluster has %d shards for life, so these %d partitions share those, and take no more load than %[1]d would", s.Cluster.Shards, reply.Partitions)
	}
	return reply, err
}

// equalRequests is shard.Settings.KeepsEqual in a reply, which leaves the default out.
var equalRequests = map[bool]string{true: "keep"}

// parseRetention refuses zero, which some would mean as "nothing" and others as "everything".
func parseRetention(text string) (time.Duration, error) {
	if text == duration.Forever {
		return 0, nil
	}
	d, err := duration.Parse(text)
	if err != nil || d <= 0 {
		return 0, apierr.New(apierr.BadRequest, `retention must be a positive duration such as "336h", or %q`, duration.Forever)
	}
	return d, nil
}
