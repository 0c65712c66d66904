package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

const (
	// cutOffAfter is how long the control log may be silent before a node suspects its own network.
	cutOffAfter = 2 * time.Second
	// Each contactEvery, such a node asks contactShards logs, and waits contactTimeout. Together that is over
	// twice an election, so routine work makes no node unready, and a zone that is cut off is still left in seconds.
	contactEvery, contactTimeout, contactShards = time.Second, 3 * time.Second, 8
	// rejoinAfter outlasts a failed try and the dials that were under way, since other nodes come into reach later than the logs.
	rejoinAfter = 8 * time.Second
)

var errCutOff = errors.New("it can reach no log that has a majority, so it can serve nothing: check its network, and the log nodes")

// contact tells whether a node is cut off from the logs, so that a load balancer can leave it.
// The control log alone is no test: while only that is out, every node serves on, and none may be left.
type contact struct {
	log    log.Log
	shards int
	// controlAge is how long ago the control log last answered.
	controlAge func() time.Duration
	stretch    func(time.Duration) time.Duration
	// silent is set if no shard answered the last time that they were asked.
	silent atomic.Bool
	// asking counts the calls that have not returned.
	asking atomic.Int32
	// hasZone tells whether other zones can be expected to go on without this one.
	// If so, away is set from when the node is cut off until it has rejoined, and notify is told.
	hasZone func() bool
	away    atomic.Bool
	notify  func(away bool)
}

func (n *node) watchContact(notify func(away bool)) {
	c := &contact{log: n.log, shards: n.file.Shards, controlAge: n.view.Age, stretch: n.rpc().Stretch, notify: notify}
	c.hasZone = func() bool { return n.zone() != "" }
	n.tasks = append(n.tasks, c.run)
	n.dependOn(c.problem)
}

func (c *contact) problem() error {
	if c.away.Load() || c.silent.Load() && c.controlAge() > cutOffAfter {
		return errCutOff
	}
	return nil
}

func (c *contact) run(ctx context.Context) error {
	for rejoinsAt := (time.Time{}); beat.Next(ctx, contactEvery); {
		c.silent.Store(c.controlAge() > cutOffAfter && !c.reachesAShard(ctx))
		if c.silent.Load() && c.hasZone() {
			rejoinsAt = time.Now().Add(rejoinAfter)
		}
		if away := time.Now().Before(rejoinsAt); c.away.Swap(away) != away {
			c.notify(away)
		}
	}
	return nil
}

// reachesAShard goes by answers alone. It does not wait for its calls to fail, since a stuck client would never return them.
func (c *contact) reachesAShard(ctx context.Context) bool {
	if c.asking.Load() > contactShards {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, c.stretch(contactTimeout))
	defer cancel()
	var reached atomic.Bool
	for _, s := range rand.Perm(c.shards)[:min(c.shards, contactShards)] {
		c.asking.Add(1)
		go func() {
			defer c.asking.Add(-1)
			if _, err := c.log.Committed(ctx, logtypes.Shard(s)); err == nil {
				reached.Store(true)
				cancel()
			}
		}()
	}
	<-ctx.Done()
	return reached.Load()
}
