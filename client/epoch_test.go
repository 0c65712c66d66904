package client

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
)

// SJ3. A call whose key the client made has never been acknowledged. One under the caller's key may have been.
func TestTheClientNamesTheEpochOnlyUnderItsOwnKeys(t *testing.T) {
	var epoch, refusals atomic.Int64
	var refusedKey atomic.Value
	c := connect(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		key := r.Header.Get("Idempotency-Key")
		if r.Header.Get("Shardlog-Epoch") != fmt.Sprint(epoch.Load()) {
			refusals.Add(1)
			refusedKey.Store(key)
			w.WriteHeader(http.StatusConflict)
			fmt.Fprintf(w, `{"error": {"code": "epoch_required", "epoch": "%d"}}`, epoch.Load())
			return
		}
		if refused := refusedKey.Swap(""); refused != "" && refused != key {
			t.Errorf("the key %v became %s", refused, key)
		}
		fmt.Fprint(w, `{}`)
	}))
	send := func(c *Client, key string) error { _, err := c.Send(t.Context(), "d", Batch{Key: key}); return err }
	replace := func(c *Client, key string) error { _, err := c.Replace(t.Context(), "d", Batch{Key: key}); return err }
	remove := func(c *Client, key string) error { _, err := c.Delete(t.Context(), "d", "true", key); return err }
	for name, call := range map[string]func() error{
		"Send":        func() error { return send(c, "") },
		"Delete":      func() error { return remove(c, "") },
		"Replace":     func() error { return replace(c, "") },
		"DropDataset": func() error { return c.DropDataset(t.Context(), "d") },
		"a Writer": func() error {
			w := c.NewWriter("d", WriterConfig{})
			return errors.Join(w.Write(t.Context(), struct{}{}), w.Close(t.Context()))
		},
	} {
		epoch.Add(1)
		if err := errors.Join(call(), call()); err != nil || refusals.Swap(0) != 1 {
			t.Errorf("%s should be refused just once: %v", name, err)
		}
	}
	for _, call := range []func(*Client, string) error{send, replace, remove} {
		refusal, _ := errors.AsType[*Error](call(c, "the caller's"))
		if refusal == nil || refusal.Epoch != fmt.Sprint(epoch.Load()) {
			t.Fatalf("a call that may be a replay got %v", refusal)
		}
		if err := call(c.WithEpoch(refusal.Epoch), "the caller's"); err != nil {
			t.Error(err)
		}
	}
}
