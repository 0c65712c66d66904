package retention

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
)

// pickyStore refuses every call that has the name "locked".
type pickyStore struct {
	blob.Store
	mu      sync.Mutex
	calls   int
	deleted []string
}

func (s *pickyStore) Delete(_ context.Context, names []string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls++
	if len(names) > deleteBatch || slices.Contains(names, "locked") {
		return errors.New("refused")
	}
	s.deleted = append(s.deleted, names...)
	return nil
}

func TestShardsShareCallsToDelete(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		store := new(pickyStore)
		d, began := &deleter{store: store, gap: time.Second}, time.Now()
		if err := d.delete(t.Context(), []string{"first"}); err != nil || time.Since(began) > 0 {
			t.Errorf("a lone delete took %v: %v", time.Since(began), err)
		}
		together := func(names ...string) {
			var shards sync.WaitGroup
			for _, name := range names {
				shards.Go(func() {
					if err := d.delete(t.Context(), []string{name}); (err != nil) != (name == "locked") {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			shards.Wait()
		}
		var names []string
		for i := range deleteBatch + 1 {
			names = append(names, strconv.Itoa(i))
		}
		together(names...)
		if store.calls != 3 || len(store.deleted) != 1+len(names) {
			t.Errorf("%d calls deleted %d blobs", store.calls, len(store.deleted))
		}
		together("locked", "beside it")
		if !slices.Contains(store.deleted, "beside it") {
			t.Error("one shard's refusal held up another's")
		}
	})
}
