package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// A node can't tell a control log that has turned slow from one that is down, and must go on serving
// through an outage. So no time bounds when it hears of a revocation. The revoking call asks each node instead.

// confirmWithin is as long as a connected node may take. With the record's own time it must fit in a client's try.
const confirmWithin = 5 * time.Second

// Unconfirmed names the nodes that check tokens, and did not show in time that they have every change from before the call.
// It does not wait for one that positionOf fails to reach.
func (v *View) Unconfirmed(ctx context.Context, positionOf func(context.Context, cluster.Member) (logtypes.Position, error)) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	if err := v.Sync(ctx); err != nil {
		return nil, err
	}
	wanted := v.Position()
	confirms := func(m cluster.Member) bool {
		for pause := 10 * time.Millisecond; ; pause = min(2*pause, confirmEvery/2) {
			position, err := positionOf(ctx, m)
			if err != nil || position >= wanted || !beat.Sleep(ctx, pause) {
				return err == nil && position >= wanted
			}
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, m := range v.Members() {
		if m.Status == Removed || m.Role != cluster.Ingest && m.Role != cluster.Query {
			continue
		}
		asking.Go(func() {
			if !confirms(m.Member) {
				mu.Lock()
				defer mu.Unlock()
				names = append(names, m.Name)
			}
		})
	}
	asking.Wait()
	slices.Sort(names)
	return names, nil
}
