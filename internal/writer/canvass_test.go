package writer

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Riders come at all points of a lap, with several topics and ranges of shards, and some give up or go ahead part of the way round.
func TestACanvassHasOnlyAnswersToItsOwnQuestionFromAfterItBegan(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		type answer struct {
			topic int
			from  logtypes.Shard
			at    time.Time
		}
		c, id := New(Config{Layout: shard.Layout{Shards: 1024}}), shard.DatasetID{Tenant: 1, Name: "events"}
		var riders sync.WaitGroup
		for rider := range 60 {
			riders.Go(func() {
				timeout := time.Minute
				if rider%3 == 1 {
					timeout = hastyLaps*17*convoyTick + time.Duration(rider)*time.Millisecond
				}
				ctx, giveUp := context.WithTimeout(t.Context(), timeout)
				defer giveUp()
				givesUp, topic, began := rider%3 == 0, rider%2, time.Now()
				if givesUp {
					time.AfterFunc(time.Duration(rider)*time.Millisecond, giveUp)
				}
				shards := c.Layout.ReadSet(id, []uint32{1024, 1024, 1024, 500, 1024}[rider%5])[rider%7/6:]
				canvass := Canvass[answer]{Dataset: id, Topic: topic, Ask: func(_ context.Context, at logtypes.Shard) (answer, error) {
					defer time.Sleep(40 * time.Millisecond)
					return answer{topic, at, time.Now()}, nil // even after ctx has ended
				}}
				for i, found := range canvass.Run(ctx, c, shards) {
					if a := found.Answer; found.Err != nil || a.topic != topic || a.from != shards[i] || a.at.Before(began) {
						t.Errorf("rider %d began at %v, and has %+v for shard %d", rider, began, found, shards[i])
						return
					}
				}
			})
			time.Sleep(11 * time.Millisecond)
		}
		riders.Wait()
		if left := len(c.traffic.of); left != 0 {
			t.Errorf("%d datasets still have convoys", left)
		}
	})
}
