package ingest

import (
	"fmt"
	"testing"

	"github.com/klauspost/compress/snappy"

	"github.com/lanternwatch/shardlog/internal/event"
)

func TestAShippersRequestIsForwardedAsItWasSent(t *testing.T) {
	c := newCluster(t)
	gatherer, _, other := c.pair()
	for _, encoding := range []Encoding{Gzip, Zstd, Snappy} {
		id := fmt.Sprint("k", encoding)
		text := []byte(`{"streams":[{"stream":{"id":"` + id + `"},"values":[["0","line"]]}]}`)
		sent := snappy.Encode(nil, text)
		if encoding != Snappy {
			sent = compressed(encoding, text)
		}
		r := encoded(id, encoding, sent)
		r.Format, r.Text = event.LokiJSON, text
		receipt, err := other.Ingest(t.Context(), acme, r)
		c.must(err)
		if spots, _ := c.saved(); len(spots[id]) != 1 || receipt.Events != 1 || lastArrival(gatherer).Before(lastArrival(other)) {
			t.Errorf("encoding %d: saved at %v with receipt %v, or not by the gatherer", encoding, spots[id], receipt)
		}
	}
}
