// Package standin has local stand-ins for outside services. Each refuses what its service's documents say that it would.
package standin

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"
)

// rateLimit answers 429 to some calls.
type rateLimit struct {
	mu      sync.Mutex
	toLimit int
}

// Limit has the next calls refused, with a Retry-After of a second.
func (l *rateLimit) Limit(calls int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.toLimit = calls
}

// serve calls take with mu held.
func (l *rateLimit) serve(t testing.TB, status int, take func(*http.Request) (problem string)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.toLimit > 0 {
			l.toLimit--
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		} else if problem := take(r); problem == "" {
			w.WriteHeader(status)
		} else {
			w.WriteHeader(http.StatusBadRequest)
			if problem != cutOff {
				t.Errorf("a stand-in refused a call: %s", problem)
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// cutOff is the problem with a body whose sender may have been killed.
const cutOff = "the body is not whole"

func decode(r *http.Request, limit int64, into any) (problem string) {
	if r.Method != http.MethodPost || r.Header.Get("Content-Type") != "application/json" || r.ContentLength > limit {
		return "it is not a POST of JSON, or is too large"
	}
	if json.NewDecoder(r.Body).Decode(into) != nil {
		return cutOff
	}
	return ""
}

// Slack is an incoming webhook.
type Slack struct {
	rateLimit
	URL   string
	texts []string
}

// NewSlack serves until the test ends.
func NewSlack(t testing.TB) *Slack {
	const path = "/T0/B0/hush"
	s := new(Slack)
	s.URL = s.serve(t, http.StatusOK, func(r *http.Request) string {
		var message struct{ Text string }
		if problem := decode(r, 1<<20, &message); problem != "" {
			return problem
		}
		if r.URL.Path != path || message.Text == "" || utf8.RuneCountInString(message.Text) > 40_000 {
			return "its path is wrong, or its text is empty or too long"
		}
		s.texts = append(s.texts, message.Text)
		return ""
	}) + path
	return s
}

// Channel returns the messages so far, each followed by an empty line.
func (s *Slack) Channel() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Join(append(slices.Clone(s.texts), ""), "\n\n")
}

// RoutingKey is the one that a PagerDuty takes.
const RoutingKey = "0123456789abcdef0123456789abcdef"

// PagerDuty is the Events API v2 of one service.
type PagerDuty struct {
	rateLimit
	URL    string
	open   map[string]Event
	opened int
}

// Event is what PagerDuty is sent.
type Event struct {
	RoutingKey string `json:"routing_key"`
	Action     string `json:"event_action"`
	DedupKey   string `json:"dedup_key"`
	Links      []struct{ Href string }
	Payload    struct {
		Summary, Source, Severity string
		Timestamp                 time.Time
	}
}

// NewPagerDuty serves until the test ends.
func NewPagerDuty(t testing.TB) *PagerDuty {
	p := &PagerDuty{open: map[string]Event{}}
	p.URL = p.serve(t, http.StatusAccepted, func(r *http.Request) string {
		var e Event
		switch problem := decode(r, 512_000, &e); {
		case problem != "":
			return problem
		case e.RoutingKey != RoutingKey || e.DedupKey == "" || len(e.DedupKey) > 255:
			return "a key is wrong"
		case e.Action == "resolve":
			delete(p.open, e.DedupKey)
		case e.Action != "trigger" || e.Payload.Source == "" || e.Payload.Summary == "" || utf8.RuneCountInString(e.Payload.Summary) > 1024 ||
			!slices.Contains([]string{"critical", "error", "warning", "info"}, e.Payload.Severity):
			return "it is not a valid trigger"
		case p.open[e.DedupKey].Action == "":
			p.open[e.DedupKey] = e
			p.opened++
		}
		return ""
	}) + "/v2/enqueue"
	return p
}

// Alerts returns the triggers of those that are open, by summary, and how many have ever been opened.
func (p *PagerDuty) Alerts() (open []Event, opened int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.SortedFunc(maps.Values(p.open), func(a, b Event) int { return strings.Compare(a.Payload.Summary, b.Payload.Summary) }), p.opened
}
