package blobhealth

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
)

// smallStore refuses objects larger than its room.
type smallStore struct {
	blob.Store
	capacity atomic.Int64
	refusal  error
}

func (s *smallStore) Put(ctx context.Context, name string, data []byte) error {
	if int64(len(data)) > s.capacity.Load() {
		return s.refusal
	}
	return s.Store.Put(ctx, name, data)
}

func TestAFailedPutIsAProblemUntilOneOfItsSizeSucceeds(t *testing.T) {
	for name, c := range map[string]struct {
		cfg     Config
		refusal error
		want    error
	}{
		"a full store":              {Config{Writes: true}, blob.ErrFull, blob.ErrFull},
		"a busy store":              {Config{Writes: true}, blob.ErrBusy, nil},
		"a node that only reads it": {Config{}, blob.ErrFull, nil},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				store := &smallStore{Store: blobtest.NewStore(), refusal: c.refusal}
				store.capacity.Store(100)
				m := New(store, c.cfg)
				go m.Run(t.Context())

				if err := m.Put(t.Context(), "block", make([]byte, 1000)); !errors.Is(err, c.refusal) {
					t.Fatalf("the put returned %v", err)
				}
				time.Sleep(3 * retryEvery)
				if !errors.Is(m.Problem(), c.want) {
					t.Fatalf("the problem is %v, want %v", m.Problem(), c.want)
				}

				store.capacity.Store(10_000)
				time.Sleep(3 * retryEvery)
				left, _, err := blobtest.ListAll(t.Context(), store, probePrefix, 10)
				if m.Problem() != nil || len(left) > 0 || err != nil {
					t.Errorf("with room again the problem is %v, and probes left %q: %v", m.Problem(), left, err)
				}
			})
		})
	}
}

func TestAStoreThatMustBeProbedIsNotReadyBefore(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		m := New(blobtest.NewStore(), Config{Writes: true, ProbeEvery: time.Minute})
		if m.Ready() == nil {
			t.Error("ready before the first probe")
		}
		go m.Run(t.Context())
		time.Sleep(time.Second)
		if err := errors.Join(m.Ready(), m.Problem()); err != nil {
			t.Error(err)
		}
	})
}
