package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// scriptedSource is a cluster with one source. The first try at an offset may be held up, or lose its answer.
type scriptedSource struct {
	mu      sync.Mutex
	next    uint64
	heldUp  map[uint64]bool
	unheard map[uint64]bool
}

func (s *scriptedSource) RoundTrip(r *http.Request) (*http.Response, error) {
	var from, to uint64
	if _, err := fmt.Sscanf(r.Header.Get("Shardlog-Offsets"), "%d-%d", &from, &to); err != nil {
		return nil, err
	}
	if s.heldUp[from] {
		time.Sleep(time.Second)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := httptest.NewRecorder()
	if starts := s.next == 0 && r.Header.Get("Shardlog-Source-Follows") == ""; from != s.next && !starts {
		reply.WriteHeader(http.StatusConflict)
		fmt.Fprintf(reply, `{"error": {"code": "offset_mismatch", "first": 0, "next": %d}}`, s.next)
		return reply.Result(), nil
	}
	s.next = to
	if s.unheard[from] {
		reply.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprint(reply, "{}")
	return reply.Result(), nil
}

func TestASourceWriterSavesInOrderAndStopsOnceItsSourceIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &scriptedSource{heldUp: map[uint64]bool{0: true, 2: true}, unheard: map[uint64]bool{5: true}}
		c, err := New(Config{URLs: []string{"http://cluster"}, HTTPClient: &http.Client{Transport: cluster}})
		if err != nil {
			t.Fatal(err)
		}
		var saved []uint64
		w := c.NewSourceWriter("d", "s", Source{}, SourceWriterConfig{OnSaved: func(b SourceBatch, _ Receipt) { saved = append(saved, b.From) }})
		for from := range uint64(8) {
			if err := w.Send(t.Context(), SourceBatch{From: from, To: from + 1}); err != nil {
				t.Fatal(err)
			}
		}
		if err := w.Flush(t.Context()); err != nil || !slices.Equal(saved, []uint64{0, 1, 2, 3, 4, 5, 6, 7}) {
			t.Fatalf("saved %v, and then %v", saved, err)
		}

		cluster.next = 0
		if err := w.Send(t.Context(), SourceBatch{From: 8, To: 9}); err != nil {
			t.Fatal(err)
		}
		if at, refused := OffsetMismatch(w.Flush(t.Context())); !refused || at.Exists() || cluster.next != 0 {
			t.Errorf("after a drop the source is at %d", cluster.next)
		}
	})
}
