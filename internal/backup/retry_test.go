package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobs3"
)

func TestRefusedCredentialsAreNotWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for failure, patient := range map[error]bool{blobs3.ErrDenied: false, blob.ErrUnavailable: true} {
			began := time.Now()
			err := Retry(t.Context(), func(context.Context) error { return failure })
			if took := time.Since(began); err != failure || (took > 5*time.Second) != patient {
				t.Errorf("%v: got %v after %v", failure, err, took)
			}
		}
	})
}
