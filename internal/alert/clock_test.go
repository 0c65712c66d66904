package alert

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// stampingLog stamps records with the true time, or with stuckAt if that is set. Its replies take the delays in turn.
type stampingLog struct {
	log.Log
	delays  []time.Duration
	stuckAt logtypes.Time
}

func (l *stampingLog) Append(context.Context, logtypes.Shard, []byte) (log.Appended, error) {
	stamp := logtypes.TimeOf(time.Now())
	if l.stuckAt != 0 {
		stamp = l.stuckAt
	}
	if len(l.delays) > 0 {
		time.Sleep(l.delays[0])
		l.delays = l.delays[1:]
	}
	return log.Appended{Time: stamp}, nil
}

func TestAWrongClockIsNeverUsedHoweverSlowTheLogIs(t *testing.T) {
	delays := []time.Duration{0, 400 * time.Millisecond, 3 * time.Second}
	for _, skew := range []time.Duration{-5 * time.Hour, 0, 5 * time.Hour} {
		for i := range len(delays) * len(delays) {
			synctest.Test(t, func(t *testing.T) {
				replies := []time.Duration{delays[i/len(delays)], delays[i%len(delays)]}
				c := &clock{local: func() time.Time { return time.Now().Add(skew) }, log: &stampingLog{delays: replies}}
				err := c.calibrate(t.Context(), 0)
				if err != nil {
					err = c.calibrate(t.Context(), 0) // now the replies are prompt
				}
				if off := time.Until(c.now().Std()); err != nil || off.Abs() > maxSkew {
					t.Errorf("with a skew of %v and replies after %v, now is off by %v: %v", skew, replies, off, err)
				}
			})
		}
	}
}

func TestStampsThatStandStillChangeNoCalibration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stamps := &stampingLog{stuckAt: logtypes.TimeOf(time.Now().Add(-time.Minute))}
		c := &clock{local: func() time.Time { return time.Now().Add(5 * time.Hour) }, log: stamps}
		if c.calibrate(t.Context(), 0) == nil {
			t.Error("a clock was trusted that could not be compared")
		}
		for _, stuckAt := range []logtypes.Time{0, logtypes.TimeOf(time.Now())} {
			stamps.stuckAt = stuckAt
			time.Sleep(2 * calibrateEvery)
			err := c.calibrate(t.Context(), 0)
			if off := time.Until(c.now().Std()); err != nil || off.Abs() > maxSkew {
				t.Errorf("now is off by %v: %v", off, err)
			}
		}
	})
}
