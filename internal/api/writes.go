package api

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/api/otlp"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Writes is what an ingest node does.
type Writes interface {
	Ingest(context.Context, ingest.Tenant, ingest.Request) (ingest.Receipt, error)
	Delete(ctx context.Context, t ingest.Tenant, dataset, where, key string) (map[order.Shard]order.Position, error)
	Configure(ctx context.Context, t ingest.Tenant, dataset string, change dataset.Change) (shard.Standing, error)
	Drop(ctx context.Context, t ingest.Tenant, dataset string) error
}

func (s *server) routeWrites() {
	s.handleTenant("POST /v1/datasets/{dataset}/events", control.ScopeIngest, s.ingest)
	s.handleTenant("POST /v1/datasets/{dataset}/deletes", control.ScopeManage, s.delete)
	s.handleTenant("PUT /v1/datasets/{dataset}", control.ScopeManage, s.configure)
	s.handleTenant("DELETE /v1/datasets/{dataset}", control.ScopeManage, func(r *http.Request, t control.Tenant) (any, error) {
		return done{}, s.Writes.Drop(r.Context(), writer(t), r.PathValue("dataset"))
	})
}

func (s *server) routeOTLP() {
	for _, signal := range otlp.Signals {
		for _, route := range signal.Routes {
			s.handleWith(route, func(r *http.Request) (any, error) {
				t, err := s.authorize(r, control.ScopeIngest)
				if err != nil {
					return nil, err
				}
				return s.OTLP.Export(signal, r, writer(t))
			}, otlp.WriteError)
		}
	}
}

func writer(t control.Tenant) ingest.Tenant {
	return ingest.Tenant{ID: t.ID, EventsPerSecond: t.Limits.EventsPerSecond}
}

var formats = map[string]event.Format{
	"application/x-ndjson":                event.NDJSON,
	"application/json":                    event.JSON,
	"application/vnd.apache.arrow.stream": event.Arrow,
}

var encodings = map[string]ingest.Encoding{
	"": ingest.Identity, "identity": ingest.Identity, "gzip": ingest.Gzip, "zstd": ingest.Zstd,
}

func (s *server) ingest(r *http.Request, t control.Tenant) (any, error) {
	mediaType, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	format, ok := formats[strings.ToLower(strings.TrimSpace(mediaType))]
	if !ok {
		return nil, fault.New(fault.UnsupportedMediaType,
			"Content-Type must be application/x-ndjson, application/json or application/vnd.apache.arrow.stream")
	}
	encoding, ok := encodings[strings.ToLower(r.Header.Get("Content-Encoding"))]
	if !ok {
		return nil, fault.New(fault.UnsupportedMediaType, "Content-Encoding may be gzip or zstd")
	}
	key, err := idempotencyKey(r)
	if err != nil {
		return nil, err
	}
	req := ingest.Request{
		Dataset: r.PathValue("dataset"), Key: key, Format: format, Encoding: encoding, Body: r.Body, Length: r.ContentLength,
	}
	if body, ok := r.Body.(*pacedBody); ok {
		req.Interrupt = body.interrupt
	}
	return s.Writes.Ingest(r.Context(), writer(t), req)
}

// idempotencyKey refuses an empty key, whose sender believes that retries are safe.
func idempotencyKey(r *http.Request) (string, error) {
	switch keys := r.Header["Idempotency-Key"]; {
	case len(keys) == 0:
		return "", nil
	case len(keys) > 1 || keys[0] == "":
		return "", fault.New(fault.BadRequest, "give one Idempotency-Key that is not empty, or none")
	default:
		return keys[0], nil
	}
}

func (s *server) delete(r *http.Request, t control.Tenant) (any, error) {
	var body struct {
		Where string `json:"where"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	if body.Where == "" {
		return nil, fault.New(fault.BadRequest, `a delete needs a "where"; to delete every event, say "true"`)
	}
	key, err := idempotencyKey(r)
	if err != nil {
		return nil, err
	}
	positions, err := s.Writes.Delete(r.Context(), writer(t), r.PathValue("dataset"), body.Where, key)
	return map[string]any{"positions": positions}, err
}

func (s *server) configure(r *http.Request, t control.Tenant) (any, error) {
	var body struct {
		Partitions *shard.Width `json:"partitions"`
		Retention  *string      `json:"retention"`
		Autoscale  *bool        `json:"autoscale"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	change := dataset.Change{Partitions: body.Partitions, Autoscale: body.Autoscale}
	if body.Retention != nil {
		retention, err := parseRetention(*body.Retention)
		if err != nil {
			return nil, err
		}
		change.Retention = &retention
	}
	name := r.PathValue("dataset")
	now, err := s.Writes.Configure(r.Context(), writer(t), name, change)
	return settingsReply{name, int(now.Route.To), formatRetention(now.Settings.Retention), now.Settings.Autoscale}, err
}

// parseRetention refuses zero, which some would mean as "nothing" and others as "everything".
func parseRetention(text string) (time.Duration, error) {
	if text == forever {
		return 0, nil
	}
	d, err := time.ParseDuration(text)
	if err != nil || d <= 0 {
		return 0, fault.New(fault.BadRequest, `retention must be a positive duration such as "336h", or %q`, forever)
	}
	return d, nil
}
