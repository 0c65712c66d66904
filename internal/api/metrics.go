package api

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
)

// metricsPage serves /metrics, which anyone may ask for. Gathering takes a megabyte or so, and so
// is done for one caller at a time. All who were waiting when it began share the result.
type metricsPage struct {
	from  prometheus.Gatherer
	asked atomic.Uint64

	mu sync.Mutex
	// text was gathered after the first covers requests had come.
	text   []byte
	covers uint64
}

var metricsFormat = expfmt.NewFormat(expfmt.TypeTextPlain)

func (p *metricsPage) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	text, err := p.current()
	if err != nil {
		http.Error(w, "cannot gather the metrics: "+err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(metricsFormat))
	_, _ = w.Write(text) // the client has left
}

func (p *metricsPage) current() ([]byte, error) {
	mine := p.asked.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if mine <= p.covers {
		return p.text, nil
	}
	covers := p.asked.Load()
	families, err := p.from.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	encoder := expfmt.NewEncoder(&text, metricsFormat)
	for _, family := range families {
		if err := encoder.Encode(family); err != nil {
			return nil, err
		}
	}
	p.text, p.covers = text.Bytes(), covers
	return p.text, nil
}
