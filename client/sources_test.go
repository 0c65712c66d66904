package client

import (
	"cmp"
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
	// stalls has the number of the try at an offset that a stalled node refuses, and tries counts them.
	stalls, tries     map[uint64]int
	metadata, started string
	saves             int
}

func (s *scriptedSource) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		s.mu.Lock()
		defer s.mu.Unlock()
		reply := httptest.NewRecorder()
		fmt.Fprintf(reply, `{"next": %d, "metadata": %q, "started": %q}`, s.next, s.metadata, s.started)
		return reply.Result(), nil
	}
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
	if s.stalls != nil {
		s.tries[from]++
		if s.tries[from] == s.stalls[from] {
			reply.WriteHeader(http.StatusConflict)
			fmt.Fprint(reply, `{"error": {"code": "offset_mismatch", "first": 0, "next": 0}}`)
			return reply.Result(), nil
		}
	}
	if starts := s.next == 0 && r.Header.Get("Shardlog-Source-Follows") == ""; from != s.next && !starts {
		reply.WriteHeader(http.StatusConflict)
		fmt.Fprintf(reply, `{"error": {"code": "offset_mismatch", "first": 0, "next": %d}}`, s.next)
		return reply.Result(), nil
	}
	s.next, s.metadata = to, r.Header.Get("Shardlog-Source-Metadata")
	s.saves++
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

func stallingSource(t *testing.T, stalls map[uint64]int) (*scriptedSource, *Client) {
	cluster := &scriptedSource{stalls: stalls, tries: map[uint64]int{}}
	c, err := New(Config{URLs: []string{"http://cluster"}, HTTPClient: &http.Client{Transport: cluster}})
	if err != nil {
		t.Fatal(err)
	}
	return cluster, c
}

func TestASourceWriterGoesOnPastAStalledNodesRefusals(t *testing.T) {
	for _, first := range []uint64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			cluster, c := stallingSource(t, map[uint64]int{0: 1, 1: 1, 2: 1, 3: 1, 8: 2})
			cluster.unheard = map[uint64]bool{8: true}
			saved := 0
			w := c.NewSourceWriter("d", "s", Source{}, SourceWriterConfig{OnSaved: func(SourceBatch, Receipt) { saved++ }})
			for from := first; from < first+12; from++ {
				if err := w.Send(t.Context(), SourceBatch{From: from, To: from + 1, Metadata: fmt.Sprint("m", from)}); err != nil {
					t.Fatal(err)
				}
			}
			if err := w.Flush(t.Context()); err != nil || saved != 12 || cluster.saves != 12 {
				t.Errorf("%d batches were saved and %d reported, and then: %v", cluster.saves, saved, err)
			}
		})
	}
}

func TestABatchThatWasRefusedWithoutOffsetsGoesAgainOnlyToItsOwnSource(t *testing.T) {
	for follows, isCurrent := range map[string]bool{"new": true, "old": false, "*": false, "": false} {
		synctest.Test(t, func(t *testing.T) {
			cluster, c := stallingSource(t, map[uint64]int{0: 1, 1: 1})
			if _, err := c.SendSource(t.Context(), "d", "s", SourceBatch{To: 1, Metadata: "new"}); err != nil {
				t.Fatal(err)
			}
			_, err := c.SendSource(t.Context(), "d", "s", SourceBatch{From: 1, To: 2, Follows: follows})
			if at, refused := OffsetMismatch(err); refused == isCurrent || at.Exists() || (cluster.next == 2) != isCurrent {
				t.Errorf("a batch that follows %q got %v, and left the source at %d", follows, err, cluster.next)
			}
		})
	}
}

// COR6.
func TestASourceWriterWithoutMetadataTellsItsSourceByItsStart(t *testing.T) {
	for _, startedBy := range []string{"this writer", "another"} {
		synctest.Test(t, func(t *testing.T) {
			cluster, c := stallingSource(t, map[uint64]int{2: 1})
			cluster.started = "this writer"
			w := c.NewSourceWriter("d", "s", Source{}, SourceWriterConfig{})
			var err error
			for from := range uint64(3) {
				if from == 2 {
					cluster.started = startedBy
				}
				err = cmp.Or(w.Send(t.Context(), SourceBatch{From: from, To: from + 1}), w.Flush(t.Context()))
			}
			if isOwn := startedBy == "this writer"; (err == nil) != isOwn || (cluster.next == 3) != isOwn {
				t.Errorf("a source that %s started is at %d: %v", startedBy, cluster.next, err)
			}
		})
	}
}
