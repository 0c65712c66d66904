package ingest

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// hangingUp ends a call as soon as its change of settings is in the home shard.
type hangingUp struct {
	log.Log
	hangUp context.CancelFunc
}

func (l hangingUp) Append(ctx context.Context, s logtypes.Shard, record []byte) (log.Appended, error) {
	appended, err := l.Log.Append(ctx, s, record)
	r, _ := shard.Decode(record)
	if _, ok := r.(*shard.Configure); ok {
		l.hangUp()
	}
	return appended, err
}

// HLF4.
func TestBatchesDoNotWaitForAChangeWhoseCallerHungUp(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.node(Config{Linger: -1})
		c.send(n, one("first"))
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		n.datasets.Log = hangingUp{n.datasets.Log, hangUp}
		if _, err := n.Configure(ctx, acme, "logs", dataset.Change{Partitions: new(shard.Width(4))}); err == nil {
			t.Fatal("the call was not cut off")
		}
		began := time.Now()
		for i := range 20 {
			c.send(n, one(strconv.Itoa(i)))
		}
		if waited := time.Since(began); waited > 100*time.Millisecond {
			t.Errorf("the batches waited for %v", waited)
		}
	})
}
