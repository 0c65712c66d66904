package alert

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/query"
)

// TEA24. The row is there for the first 20 s of each minute, and so in every sample.
func TestAReplayCountsNoTimeThatItHasNotLookedAt(t *testing.T) {
	for hold, want := range map[string]int{"45s": 0, "90s": 0, "15s": 1} {
		synctest.Test(t, func(t *testing.T) {
			replay := Replay{Ask: func(ctx context.Context, now time.Time) (*query.Answer, error) {
				if now.Second() >= 20 {
					return new(query.Answer), nil
				}
				return oneRow{}.Query(ctx, query.Tenant{}, query.Request{})
			}}
			err := replay.Run(t.Context(), Definition{SQL: "SELECT 1", Every: "10s", For: hold}, time.Hour, 60)
			if err != nil || len(replay.Changes) != want {
				t.Errorf("for %s it has %d changes, want %d: %v", hold, len(replay.Changes), want, err)
			}
		})
	}
}

// USR3. The query fails for one evaluation, and later for five.
func TestAReplayIsUnknownWhereTheRuleWouldHaveBeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replay := Replay{Ask: func(_ context.Context, now time.Time) (*query.Answer, error) {
			if now.Minute() == 10 || now.Minute()/5 == 6 {
				return nil, ErrNoAnswer
			}
			return new(query.Answer), nil
		}}
		err := replay.Run(t.Context(), Definition{SQL: "SELECT 1"}, time.Hour, 60)
		if err != nil || len(replay.Changes) != 2 || replay.Changes[0].IsEnd() || replay.Changes[0].Happened().Std().Minute() != 31 {
			t.Errorf("it has %d changes: %v", len(replay.Changes), err)
		}
		broken := Replay{Ask: func(context.Context, time.Time) (*query.Answer, error) { return nil, ErrNoAnswer }}
		if broken.Run(t.Context(), Definition{SQL: "SELECT 1"}, time.Hour, 60) == nil {
			t.Error("a query that never has an answer is no error")
		}
	})
}
