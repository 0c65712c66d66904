package api

import (
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

func TestScrapesAtOnceShareAGatheringThatIsNoOlderThanThey(t *testing.T) {
	const scrapes = 100
	var gathered atomic.Int64
	page := new(metricsPage)
	page.from = prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		gathered.Add(1)
		for page.asked.Load() < scrapes {
			runtime.Gosched()
		}
		return nil, nil
	})
	var all sync.WaitGroup
	for range scrapes {
		all.Go(func() { page.ServeHTTP(httptest.NewRecorder(), nil) })
	}
	all.Wait()
	together := gathered.Load()
	page.ServeHTTP(httptest.NewRecorder(), nil)
	if together > 2 || gathered.Load() != together+1 {
		t.Errorf("%d scrapes at once gathered %d times, and with one more %d", scrapes, together, gathered.Load())
	}
}
