package dataset

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// CQ1. The node has just started, so it has yet to learn the time. Stamps trail by an hour, as after a power cut.
func TestALossIsDatedByTheAgreedTime(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newStory(t)
		s.do("batch", 1)
		before, home := s.now(), s.Layout.Home(id)
		s.do("batch", 1)
		must(0, s.logs.Lose(home, before[home]))

		const trail = time.Hour
		knownFrom, config := time.Now().Add(3*time.Second), s.Config
		config.Clock = clock.New(time.Now, func(context.Context) (logtypes.Time, error) {
			if time.Now().Before(knownFrom) {
				return 0, errors.New("no log has answered")
			}
			return logtypes.TimeOf(time.Now().Add(trail)), nil
		})
		go config.Clock.Run(t.Context())
		lostAt := logtypes.TimeOf(time.Now().Add(trail))
		must(0, New(writer.New(config)).cluster().Reconcile(t.Context()))
		if holds := must(s.cluster().Aftermath(t.Context())).GivenUp[home]; len(holds) != 1 || holds[0].To <= shard.EraOf(lostAt) {
			t.Errorf("a loss at %v is noted as %+v", lostAt, holds)
		}
	})
}
