package ingest

import (
	"testing"

	dto "github.com/prometheus/client_model/go"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// USR7.
func TestOnlyABadSampleCountsAsABadBatch(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n := newCluster(t).node(Config{})
		metadata := sampleRequest("a", 1)
		metadata.Text = []byte("\x1a\x02\x08\x02")
		for want, r := range []Request{metadata, sampleRequest("a", -1)} {
			_, err := n.Ingest(t.Context(), acme, r)
			var counted dto.Metric
			_ = n.metrics.batches.WithLabelValues(string(apierr.BadEvent)).Write(&counted) // A counter's never fails.
			if bad := counted.GetCounter().GetValue(); err != ErrNoSamples || int(bad) != want {
				t.Errorf("%v, and %v bad batches, want %d", err, bad, want)
			}
		}
	})
}
