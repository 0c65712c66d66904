package client

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
)

// SJ3. The first key is refused for good. Only one that the client made itself may be replaced.
func TestABatchThatWaitedOutARecoveryGetsANewKey(t *testing.T) {
	start := func(unsaved bool, then int) (c *Client, keys func() []string) {
		var mu sync.Mutex
		var seen []string
		c = connect(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			seen = append(seen, r.Header.Get("Idempotency-Key"))
			if seen[len(seen)-1] == seen[0] {
				w.WriteHeader(http.StatusUnprocessableEntity)
				fmt.Fprintf(w, `{"error": {"code": "key_expired", "unsaved": %v}}`, unsaved)
				return
			}
			w.WriteHeader(then)
			fmt.Fprint(w, `{}`)
		}))
		return c, func() []string { mu.Lock(); defer mu.Unlock(); return seen }
	}
	write := func(c *Client) error {
		w := c.NewWriter("d", WriterConfig{})
		return errors.Join(w.Write(t.Context(), struct{}{}), w.Close(t.Context()))
	}
	c, keys := start(true, http.StatusOK)
	if err := write(c); err != nil || len(keys()) != 2 {
		t.Errorf("a writer got %v under %v", err, keys())
	}
	c, keys = start(true, http.StatusOK)
	if _, err := c.Send(t.Context(), "d", Batch{}); err != nil || len(keys()) != 2 {
		t.Errorf("Send got %v under %v", err, keys())
	}
	c, keys = start(true, http.StatusBadRequest)
	if failed, ok := errors.AsType[*BatchError](write(c)); !ok || len(keys()) != 2 || failed.Batch.Key != keys()[1] {
		t.Errorf("after %v, the batch to send again is %+v", keys(), failed)
	}
	c, keys = start(true, http.StatusOK)
	if _, err := c.Send(t.Context(), "d", Batch{Key: NewKey()}); err == nil || len(keys()) != 1 {
		t.Errorf("the caller's key, which may have been acknowledged, got %v under %v", err, keys())
	}
	c, keys = start(false, http.StatusOK)
	if err := write(c); err == nil || len(keys()) != 1 {
		t.Errorf("a batch that may be saved got %v under %v", err, keys())
	}
}
