package client

import (
	"context"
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

func TestWriteAddsNoEscapes(t *testing.T) {
	var got atomic.Value
	c := connect(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		got.Store(string(body))
		_, _ = io.WriteString(w, "{}")
	}))
	w := c.NewWriter("d", WriterConfig{})
	err := errors.Join(w.Write(t.Context(), map[string]any{"to": []string{"<a> R&D\u2028", `\u0026`}}), w.Close(t.Context()))
	if want := "{\"to\":[\"<a> R&D\u2028\",\"\\\\u0026\"]}\n"; err != nil || got.Load() != want {
		t.Errorf("sent %q, want %q: %v", got.Load(), want, err)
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
