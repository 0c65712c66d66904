package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestRedirectsAreNotFollowed(t *testing.T) {
	for _, status := range []int{301, 302, 303, 307, 308} {
		var followed atomic.Bool
		url := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/elsewhere" {
				followed.Store(true)
				return
			}
			http.Redirect(w, r, "/elsewhere", status)
		})
		for _, own := range []*http.Client{nil, {}} {
			c, _ := New(Config{URLs: []string{url}, HTTPClient: own})
			if err := c.RevokeToken(t.Context(), "acme", "id"); err == nil || followed.Load() {
				t.Errorf("after a %d: got %v, followed: %t", status, err, followed.Load())
			}
		}
	}
}

func TestNamesCannotLeaveTheirPath(t *testing.T) {
	c := connect(t, serve(t, func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s %s was sent", r.Method, r.URL) }))
	for _, name := range []string{"", ".", ".."} {
		if c.RevokeToken(t.Context(), "acme", name) == nil || c.DropTenant(t.Context(), name) == nil {
			t.Errorf("%q was taken for a name", name)
		}
	}
}

// written returns what a Writer sends for an event.
func written(t *testing.T, event any) string {
	var got atomic.Value
	c := connect(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		got.Store(string(body))
		_, _ = io.WriteString(w, "{}")
	}))
	w := c.NewWriter("d", WriterConfig{})
	if err := errors.Join(w.Write(t.Context(), event), w.Close(t.Context())); err != nil {
		t.Fatal(err)
	}
	return got.Load().(string)
}

func TestWriteAddsNoEscapes(t *testing.T) {
	got := written(t, map[string]any{"to": []string{"<a> R&D\u2028", `\u0026`}})
	if want := "{\"to\":[\"<a> R&D\u2028\",\"\\\\u0026\"]}\n"; got != want {
		t.Errorf("sent %q, want %q", got, want)
	}
}

// The server would take a float's plain digits for an integer, and save those past int64 as a string.
func TestWriteKeepsALargeFloatAFloat(t *testing.T) {
	type event struct {
		Floats []any
		Nested map[string]*float32
		ID     uint64
		Exact  json.Number
		Text   string
		Cycle  *event `json:"-"`
	}
	e := &event{Floats: []any{9e18, 9.3e18, -1.2345e20, 1e21}, Nested: map[string]*float32{"a": new(float32(3e19))},
		ID: 1e19, Exact: "50000000000000000000", Text: `" 9300000000000000000`}
	e.Cycle = e
	const want = `{"Floats":[9000000000000000000,9300000000000000000.0,-123450000000000000000.0,1e+21],"Nested":{"a":30000000000000000000.0},` +
		`"ID":10000000000000000000,"Exact":50000000000000000000,"Text":"\" 9300000000000000000"}`
	if got := written(t, e); got != want+"\n" {
		t.Errorf("sent %s", got)
	}
}

// Two batches are with the server and never answered, and a third still waits for a slot.
func TestCloseHandsBackWhatItGivesUpOn(t *testing.T) {
	taken := make(chan struct{}, 100)
	c := connect(t, serve(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		taken <- struct{}{}
		<-r.Context().Done()
	}))
	w := c.NewWriter("d", WriterConfig{MaxEvents: 1, InFlight: 2, Linger: time.Hour})
	for n := range 3 {
		if err := w.Write(t.Context(), map[string]int{"n": n}); err != nil {
			t.Fatal(err)
		}
	}
	<-taken
	<-taken
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := w.Close(ctx)
	var bodies []string
	var collect func(err error)
	collect = func(err error) {
		if failed, ok := err.(*BatchError); ok && failed.Batch.Key != "" && errors.Is(err, ErrOutcomeUnknown) == (failed.First < 2) {
			bodies = append(bodies, string(failed.Batch.Body))
		} else if several, ok := err.(interface{ Unwrap() []error }); ok {
			for _, one := range several.Unwrap() {
				collect(one)
			}
		}
	}
	collect(err)
	slices.Sort(bodies)
	if strings.Join(bodies, "") != "{\"n\":0}\n{\"n\":1}\n{\"n\":2}\n" || !errors.Is(err, context.Canceled) {
		t.Errorf("got back %q in %v", bodies, err)
	}
}
