package leaf

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// The logs answer one call at a time, in order. Ten queries over 2,000 shards each are two seconds of their work.
func TestWideRequestsDoNotHoldUpANarrowOne(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const perCall = 100 * time.Microsecond
		l, logs := New(Config{}, slog.New(slog.DiscardHandler)), make(chan struct{}, 1)
		request := func(shards int) *sync.WaitGroup {
			done := new(sync.WaitGroup)
			done.Add(shards)
			l.beginEach(t.Context(), shards, func(int) {
				logs <- struct{}{}
				time.Sleep(perCall)
				<-logs
				done.Done()
			})
			return done
		}
		began := time.Now()
		var wide []*sync.WaitGroup
		for range 10 {
			wide = append(wide, request(2000))
		}
		time.Sleep(100 * time.Millisecond)
		asked := time.Now()
		request(2).Wait()
		if took := time.Since(asked); took > 30*time.Millisecond {
			t.Errorf("the narrow request took %v", took)
		}
		for _, done := range wide {
			done.Wait()
		}
		if took := time.Since(began); took != 20_002*perCall {
			t.Errorf("all took %v, so the logs were left idle", took)
		}
	})
}

func TestLogsThatAreDownDoNotKeepAWideRequestFromTheRest(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const down = 1000
		l, reached := New(Config{}, slog.New(slog.DiscardHandler)), make(chan struct{})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		began := time.Now()
		l.beginEach(ctx, down+1, func(i int) {
			if i == down {
				close(reached)
			}
			<-ctx.Done()
		})
		<-reached
		if took := time.Since(began); took > 500*time.Millisecond {
			t.Errorf("the last shard was asked after %v", took)
		}
	})
}
