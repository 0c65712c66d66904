package retention

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
)

type undeletingStore struct {
	blob.Store
	allowed atomic.Bool
}

func (s *undeletingStore) Delete(ctx context.Context, names []string) error {
	if !s.allowed.Load() {
		return blob.ErrUnavailable
	}
	return s.Store.Delete(ctx, names)
}

func TestAStoreThatRefusesDeletesIsAProblem(t *testing.T) {
	for name, heal := range map[string]func(*oneShard, *undeletingStore, *Node){
		"until it takes them": func(_ *oneShard, store *undeletingStore, _ *Node) { store.allowed.Store(true) },
		"until another worker has collected": func(s *oneShard, _ *undeletingStore, n *Node) {
			v, _ := n.worker.View(0)
			if _, err := s.writer.Append(s.Context(), 0, &shard.Collected{Through: v.Floor}); err != nil {
				s.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				s := newOneShard(t, nil)
				store := &undeletingStore{Store: s.store}
				s.config.Blobs = store
				n := New(s.config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
				ctx, cancel := context.WithCancel(t.Context())
				var running sync.WaitGroup
				defer running.Wait()
				defer cancel()
				running.Go(func() { _ = n.Run(ctx) })

				s.mustSave(10, 0)
				s.purge()
				time.Sleep(5 * time.Minute)
				if !errors.Is(n.Problem(), blob.ErrUnavailable) {
					t.Fatalf("while deletes are refused, the problem is %v", n.Problem())
				}
				heal(s, store, n)
				time.Sleep(3 * failureRest)
				if n.Problem() != nil {
					t.Errorf("afterwards, the problem is %v", n.Problem())
				}
			})
		})
	}
}
