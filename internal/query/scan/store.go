package scan

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
)

const (
	// slowestByte stretches the timeout for a large read: 4 MB a second.
	slowestByte = 250 * time.Nanosecond
	retryPause  = 50 * time.Millisecond
)

// retryingStore is one scan's way to the blob service. It rides out brief
// failures, and makes sure that a lasting one is reported after one wait, not
// after one for each block.
type retryingStore struct {
	store       blockcache.Getter
	readTimeout time.Duration

	successes atomic.Int64
	// down is set once a read has run out of timeout with none succeeding meanwhile.
	down atomic.Bool
}

func (s *retryingStore) ReadTimeout(length int64) time.Duration {
	return s.readTimeout + time.Duration(length)*slowestByte
}

func (s *retryingStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if s.down.Load() {
		return nil, blob.ErrUnavailable
	}
	before := s.successes.Load()
	waiting, cancel := context.WithTimeout(ctx, s.ReadTimeout(length))
	defer cancel()
	for {
		data, err := s.store.Get(waiting, name, offset, length)
		switch {
		case err == nil:
			s.successes.Add(1)
			return data, nil
		case errors.Is(err, blob.ErrNotFound), errors.Is(err, blob.ErrDamaged), errors.Is(err, blob.ErrInvalid):
			return nil, err
		}
		select {
		case <-time.After(retryPause):
			continue
		case <-waiting.Done():
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if s.successes.Load() == before {
			s.down.Store(true)
		}
		return nil, fmt.Errorf("%w: %v", blob.ErrUnavailable, err)
	}
}
