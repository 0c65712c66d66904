package backup

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobs3"
)

const (
	// retryFor is how long a run waits for a part of the cluster, or for a bucket, that is unavailable.
	retryFor = time.Minute
	// transferTimeout bounds one try at one object.
	transferTimeout = 10 * time.Minute
	retryPause      = 250 * time.Millisecond
)

// Retry repeats a call on a blob store while the store says that it is worth it.
func Retry(ctx context.Context, call func(context.Context) error) error {
	for began := time.Now(); ; {
		limited, cancel := context.WithTimeout(ctx, transferTimeout)
		err := call(limited)
		cancel()
		timeout := retryFor
		if errors.Is(err, blobs3.ErrDenied) {
			timeout = 2 * time.Second // enough to renew credentials that have just expired
		}
		if !errors.Is(err, blob.ErrUnavailable) || time.Since(began) > timeout || !beat.Sleep(ctx, retryPause) {
			return err
		}
	}
}

func fetch(ctx context.Context, store blob.Store, name string) (data []byte, err error) {
	err = Retry(ctx, func(ctx context.Context) error {
		data, err = store.Get(ctx, name, 0, blob.ToEnd)
		return err
	})
	return data, err
}
