package retention

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

// TRM1
func TestATrimThatFailedIsMadeUpForInAShardAtRest(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		logs, healed := s.config.Log.(*logtest.Log), time.Now().Add(10*time.Minute)
		logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if call.Method == "Trim" && time.Now().Before(healed) {
				return log.ErrUnavailable
			}
			return nil
		})
		s.mustSave(10, 1)
		defer s.startWorker()()
		time.Sleep(time.Until(healed) + time.Minute)
		_, err := logs.Read(t.Context(), 0, 0, 1)
		if _, trimmed := errors.AsType[*log.GapError](err); !trimmed {
			t.Errorf("the log still has its first record: %v", err)
		}
	})
}
