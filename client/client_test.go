package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

func serve(t *testing.T, h http.HandlerFunc) string {
	s := httptest.NewServer(h)
	t.Cleanup(s.Close)
	return s.URL
}

func connect(t *testing.T, urls ...string) *Client {
	c, err := New(Config{URLs: urls})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"error": {"code": %q, "message": "no"}}`, code)
}

func TestWriterSavesEachEventOnceThroughFailures(t *testing.T) {
	var mu sync.Mutex
	saved, calls := map[string][]byte{}, 0
	flaky := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Header.Get("Content-Encoding") == "zstd" {
			body, _ = zstd.DecodeTo(nil, body)
		}
		mu.Lock()
		defer mu.Unlock()
		calls++
		if calls%5 == 0 {
			refuse(w, 429, "over_limit")
			return
		}
		saved[r.Header.Get("Idempotency-Key")] = body
		if calls%5 == 1 {
			panic(http.ErrAbortHandler) // saved, and the reply is lost
		}
		fmt.Fprint(w, `{}`)
	})
	w := connect(t, "http://127.0.0.1:1", flaky).NewWriter("d", WriterConfig{MaxEvents: 200})
	var writers sync.WaitGroup
	for g := range 4 {
		writers.Go(func() {
			for i := range 1001 {
				if err := w.Write(t.Context(), map[string]int{"g": g, "i": i}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if err := w.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	seen, lines := map[string]bool{}, 0
	for _, body := range saved {
		for line := range bytes.Lines(body) {
			seen[string(line)] = true
			lines++
		}
	}
	if lines != 4004 || len(seen) != 4004 {
		t.Fatalf("saved %d events, %d of them different", lines, len(seen))
	}
}

func TestWriterSendsAfterLingerAndReportsRefusals(t *testing.T) {
	arrived := make(chan struct{})
	w := connect(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		close(arrived) // a retry would panic here
		refuse(w, 400, "bad_event")
	})).NewWriter("d", WriterConfig{Linger: time.Millisecond})
	if err := w.WriteJSON(t.Context(), []byte("{\n\"a\": 1}")); err != nil {
		t.Fatal(err)
	}
	<-arrived
	err := w.Close(t.Context())
	batch, ok := errors.AsType[*BatchError](err)
	if !ok || string(batch.Batch.Body) != "{\"a\":1}\n" || errors.Is(err, ErrOutcomeUnknown) {
		t.Fatalf("got %v", err)
	}
}

func TestRefusalAfterLostReplyIsNotDefinite(t *testing.T) {
	var calls atomic.Int32
	c := connect(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			refuse(w, 503, "unavailable")
		} else {
			refuse(w, 422, "key_expired")
		}
	}))
	_, err := c.Send(t.Context(), "d", Batch{Body: []byte("{}")})
	if e, ok := errors.AsType[*Error](err); !ok || e.Code != "key_expired" || !errors.Is(err, ErrOutcomeUnknown) {
		t.Fatalf("got %v", err)
	}
}

func TestCloseGivesUpWithItsContext(t *testing.T) {
	w := connect(t, "http://127.0.0.1:1").NewWriter("d", WriterConfig{})
	if err := w.Write(t.Context(), struct{}{}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if err := w.Close(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
}
