package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lanternwatch/shardlog/test/harness"
)

// OPR4. The bucket refuses each object more often than the S3 client tries by itself.
func TestARestoreOutlastsABucketsSlowDown(t *testing.T) {
	t.Parallel()
	const refusals = 4
	backend := s3mem.New()
	must(t, backend.CreateBucket("bucket"))
	fake := gofakes3.New(backend).Server()
	var mu sync.Mutex
	puts := map[string]int{}
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == http.MethodPut {
			puts[r.URL.Path]++
			if puts[r.URL.Path] <= refusals {
				_, _ = io.Copy(io.Discard, r.Body)
				http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
				return
			}
		}
		fake.ServeHTTP(w, r)
	}))
	t.Cleanup(s3.Close)

	c, to := harness.Start(t, "--shards", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1"), t.TempDir()
	_, err := c.Client(c.Tenant("acme")).Send(t.Context(), "d", (&batch{}).request())
	must(t, err)
	succeed(t, "backup", "--cluster", c.Dir, "--to", to)
	c.Kill()
	succeed(t, "restore", "--from", to, "--dir", t.TempDir(), "--blob-store", "s3://bucket/new?region=test&endpoint="+s3.URL)
	if stored, err := backend.ListBucket("bucket", nil, gofakes3.ListBucketPage{}); err != nil || len(stored.Contents) == 0 {
		t.Errorf("the bucket has no block: %v", err)
	}
}
