package prom

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/prometheus/storage"
)

// BND3. A newer engine may no longer make its contexts by the tracer.
func TestTheEnginePausesAtEachStep(t *testing.T) {
	const steps, stopAt = 1000, 500
	q, err := new(Engine).engineFor(1<<20, false).NewRangeQuery(t.Context(), &storage.MockQueryable{MockQuerier: storage.NoopQuerier()}, nil,
		"time()", time.Unix(0, 0), time.Unix(steps, 0), time.Second)
	if err != nil {
		t.Fatal(err)
	}
	pauses, stop := 0, errors.New("stop")
	out := q.Exec(withPause(t.Context(), func() error {
		pauses++
		if pauses >= stopAt {
			return stop
		}
		return nil
	}))
	if out.Err != stop || pauses != stopAt {
		t.Errorf("%v after %d pauses", out.Err, pauses)
	}
}
