package cli

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	shopRequestsPerSecond = 120
	incidentEvery         = 8 * time.Minute
	incidentLength        = 2 * time.Minute
)

// shop makes up requests and their traces. Now and then one checkout host gets a
// release that leaks database connections, until it is rolled back.
type shop struct {
	// firstIncident is the start of an incident that lies before all events.
	firstIncident time.Time
	// There is also an incident from prolongedFrom to prolongedUntil.
	prolongedFrom, prolongedUntil time.Time
}

// newShop returns a shop that is in the middle of an incident at now.
func newShop(now time.Time) shop {
	return shop{firstIncident: now.Add(-incidentLength/2 - 10*incidentEvery), prolongedFrom: now}
}

// prolong makes the incident that the shop began in last for a while after now,
// however long it took to make up the events before it.
func (s *shop) prolong(now time.Time) { s.prolongedUntil = now.Add(incidentLength / 2) }

func (s shop) hasIncident(at time.Time) bool {
	return at.Sub(s.firstIncident)%incidentEvery < incidentLength || at.After(s.prolongedFrom) && at.Before(s.prolongedUntil)
}

var shopServices = []struct {
	name   string
	routes []string
	// backend is the service that it calls.
	backend  string
	medianMS float64
}{
	{"catalog", []string{"/products", "/products/:id", "/categories"}, "redis", 9},
	{"checkout", []string{"/checkout", "/checkout/confirm"}, "postgres", 32},
	{"search", []string{"/search", "/suggest"}, "index", 18},
	{"cart", []string{"/cart", "/cart/items"}, "redis", 13},
	{"payments", []string{"/pay", "/refund"}, "bank", 55},
}

func oneOf(choices ...string) string { return choices[rand.N(len(choices))] }

// traffic returns the events of a short stretch of time.
func (s shop) traffic(from time.Time, length time.Duration) (requests, spans []map[string]any) {
	swell := 1 + 0.25*math.Sin(float64(from.UnixMilli())/50_000)
	for range int(swell * shopRequestsPerSecond * length.Seconds()) {
		request, trace := s.request(from.Add(rand.N(length)))
		requests = append(requests, request)
		spans = append(spans, trace...)
	}
	return requests, spans
}

// request returns one request, with its trace if it failed or was sampled.
func (s shop) request(at time.Time) (request map[string]any, spans []map[string]any) {
	service := shopServices[min(rand.N(len(shopServices)), rand.N(len(shopServices)))]
	host := fmt.Sprintf("%s-%d", service.name, 1+rand.N(4))
	route := oneOf(service.routes...)
	durationMS := service.medianMS * math.Exp(0.5*rand.NormFloat64())
	version, status, message := "2.3.8", 200, "request served"

	leaks := host == "checkout-3" && s.hasIncident(at)
	if leaks {
		version = "2.4.0"
		durationMS = 900 * math.Exp(0.3*rand.NormFloat64())
	}
	switch roll := rand.Float64(); {
	case leaks && roll < 0.6:
		status, message = 503, "connection pool exhausted"
	case roll < 0.008:
		status, message = 502, oneOf("upstream reset the connection", "upstream timed out")
	case roll > 0.97:
		status, message = 404, "not found"
	}
	request = map[string]any{
		"time": at.UnixMicro(), "message": message, "service": service.name, "host": host, "version": version, "route": route,
		"region": oneOf("eu-west", "us-east", "ap-south"), "status": status, "duration_ms": math.Round(durationMS*10) / 10,
		"user_id": fmt.Sprintf("u%d", int(rand.ExpFloat64()*2000)),
	}
	if status < 500 && rand.N(100) > 0 {
		return request, nil
	}

	traceID := fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
	request["trace_id"] = traceID
	// addSpan takes its start and end as fractions of the request.
	addSpan := func(parent, service, name string, start, end float64, failed bool) (id string) {
		id = fmt.Sprintf("%016x", rand.Uint64())
		span := map[string]any{
			"time": at.UnixMicro() + int64(start*durationMS*1000), "duration_ms": math.Round((end-start)*durationMS*100) / 100,
			"trace_id": traceID, "span_id": id, "service.name": service, "name": name, "status_code": "ok",
		}
		if parent != "" {
			span["parent_span_id"] = parent
		}
		if failed {
			span["status_code"], span["status_message"] = "error", message
		}
		spans = append(spans, span)
		return id
	}
	failed := status >= 500
	root := addSpan("", "gateway", route, 0, 1, failed)
	addSpan(root, "auth", "verify session", 0.01, 0.06, false)
	handler := addSpan(root, service.name, "handle "+route, 0.07, 0.98, failed)
	if leaks {
		addSpan(handler, service.backend, "wait for a connection", 0.09, 0.93, failed)
	} else {
		addSpan(handler, service.backend, "query", 0.15, 0.8, failed)
	}
	addSpan(handler, service.name, "render", 0.94, 0.97, false)
	return request, spans
}
