package api

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestUnfinishedBodiesCountAgainstTheirTenant(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		bodies := &smallBodies{memoryBytes: 512 << 20}
		ended := make(chan error, 100)
		send := func(tenant shard.TenantID, rest io.Reader) {
			account := &bodyAccount{of: bodies, tenant: tenant}
			defer account.close()
			start := strings.NewReader(strings.Repeat(" ", MaxSmallBytes-1))
			body := &pacedBody{src: io.NopCloser(io.MultiReader(start, rest)), control: http.NewResponseController(nil), start: func() {}, account: account}
			ended <- readJSON(&http.Request{Body: body}, new(struct{}))
		}
		never, end := io.Pipe()
		defer end.Close()
		for range 20 {
			go send(1, never)
			synctest.Wait()
		}
		if waiting := 20 - len(ended); waiting == 0 || waiting > 5 {
			t.Fatalf("%d bodies of 2 MiB are held", waiting)
		}
		for len(ended) > 0 {
			if err := <-ended; !apierr.Is(err, apierr.OverLimit) {
				t.Errorf("one too many: %v", err)
			}
		}
		send(2, http.NoBody)
		if err := <-ended; err != nil {
			t.Errorf("another tenant's: %v", err)
		}
	})
}
