package query

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// trickling is a log whose records come one at a time, as if there were millions.
type trickling struct {
	log.Log
	test context.Context
}

func (trickling) Read(context.Context, logtypes.Shard, logtypes.Position, int) (log.Page, error) {
	return log.Page{}, log.ErrUnavailable
}

func (l trickling) Follow(s logtypes.Shard, after logtypes.Position, deliver func(log.Page, error)) func() {
	return l.Log.Follow(s, after, func(page log.Page, err error) {
		for i, e := range page.Entries {
			beat.Sleep(l.test, 100*time.Millisecond)
			deliver(log.Page{After: page.After, Through: e.Position, Entries: page.Entries[:i+1]}, nil)
		}
		deliver(page, err)
	})
}

func behindAReplay(t *testing.T, nodes int, records int64) *cluster {
	c := newCluster(t, nodes, 1, func(cfg *Config) { cfg.Log = trickling{cfg.Log, t.Context()} })
	for i := range records {
		c.send(events(1, i))
	}
	return c
}

// KN55, KN65. The replay takes 20 s. With two nodes, the standby is as far behind.
func TestAQueryDoesNotTimeOutBehindALongReplay(t *testing.T) {
	t.Parallel()
	for nodes, timeout := range map[int]time.Duration{1: 2 * time.Second, 2: 6 * time.Second} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			_, err := behindAReplay(t, nodes, 200).try(Request{SQL: countAll, Timeout: timeout})
			wantCode(t, err, apierr.ShardsUnavailable)
		})
	}
}

// The replay takes longer than a silent shard is given.
func TestAQueryWaitsForAReplayThatWillEndInTime(t *testing.T) {
	t.Parallel()
	behindAReplay(t, 1, 45).expect(countAll, "[[45]]")
}
