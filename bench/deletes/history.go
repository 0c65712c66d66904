package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

const (
	users, services = 1_000_000, 8
	batchRows       = 50_000
	// recent is how long before the run the history ends, so that all its hours are closed.
	recent = 3 * time.Hour
)

// history keeps totals by user and service, from which it knows the panel's answer.
type history struct {
	totals  [][services]struct{ events, bytes atomic.Int64 }
	deleted []bool
}

func newUsers(rng *rand.Rand) *rand.Zipf { return rand.NewZipf(rng, 1.05, 1, users-1) }

func (r *run) fill(ctx context.Context) (string, error) {
	r.history = &history{totals: make([][services]struct{ events, bytes atomic.Int64 }, users), deleted: make([]bool, users)}
	if err := r.client.JSON(ctx, http.MethodPut, "/v1/datasets/d", r.token, map[string]any{"autoscale": false}, nil); err != nil {
		return "", err
	}
	batches, first := r.Millions*1_000_000/batchRows, time.Now().Add(-r.Span-recent)
	each := r.Span / time.Duration(batches)
	g, sending := errgroup.WithContext(ctx)
	g.SetLimit(4)
	for i := range batches {
		rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
		g.Go(func() error {
			_, err := r.client.Insist(sending, &cluster.Request{
				Method: http.MethodPost, Path: "/v1/datasets/d/events", Token: r.token, Key: strconv.Itoa(i),
				Type: "application/x-ndjson", Body: r.history.batch(rng, first.Add(time.Duration(i)*each), each),
			}, time.Time{})
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return "", err
	}
	return fmt.Sprintf("%dM rows", r.Millions), r.converge(ctx, 35*time.Second)
}

func (h *history) batch(rng *rand.Rand, from time.Time, length time.Duration) []byte {
	text, zipf := make([]byte, 0, 90*batchRows), newUsers(rng)
	for i := range int64(batchRows) {
		user, service, bytes := zipf.Uint64(), rng.IntN(services), int64(1500*math.Exp(1.2*rng.NormFloat64()))
		h.totals[user][service].events.Add(1)
		h.totals[user][service].bytes.Add(bytes)
		text = strconv.AppendInt(append(text, `{"time":`...), from.UnixMilli()+length.Milliseconds()*i/batchRows, 10)
		text = strconv.AppendInt(append(text, `,"service":`...), int64(service), 10)
		text = strconv.AppendInt(append(text, `,"bytes":`...), bytes, 10)
		text = append(strconv.AppendUint(append(text, `,"user_id":"user-`...), user, 10), "\"}\n"...)
	}
	return text
}

// check compares the panel's rows with the events that have not been deleted.
func (h *history) check(rows [][3]any) error {
	var want [services][2]float64 // exact, being whole and below 2^53
	for user := range h.totals {
		for service := 0; service < services && !h.deleted[user]; service++ {
			want[service][0] += float64(h.totals[user][service].events.Load())
			want[service][1] += float64(h.totals[user][service].bytes.Load())
		}
	}
	var got [services][2]float64
	for _, row := range rows {
		service, _ := row[0].(float64)
		got[int(service)][0], _ = row[1].(float64)
		got[int(service)][1], _ = row[2].(float64)
	}
	if got != want || len(rows) != services {
		return fmt.Errorf("WRONG ANSWER: got %v, want %v", got, want)
	}
	return nil
}
