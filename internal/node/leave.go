package node

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/internal/query"
)

// stopPace bounds the steps of a planned stop. Each ends as soon as it is done.
type stopPace struct {
	// handOver is for the role to pass its work on. A log node has less, since its host stops it after the others.
	handOver, handOverLogs time.Duration
	// linger, from the signal on, is for clients to notice that the node is not ready.
	linger time.Duration
	// finish is for their calls under way.
	finish time.Duration
}

var (
	defaultStop = stopPace{handOver: 40 * time.Second, handOverLogs: 8 * time.Second, linger: 3 * time.Second, finish: 30 * time.Second}
	hurriedStop = stopPace{handOver: 3 * time.Second, handOverLogs: 3 * time.Second, linger: time.Second, finish: 2 * time.Second}
)

// LongestStop is how long a node may take to end after SIGTERM.
func LongestStop(stores bool) time.Duration {
	if stores {
		return defaultStop.handOverLogs + shutdownGrace
	}
	return defaultStop.handOver + defaultStop.finish + shutdownGrace
}

// leave hands the node's work and its clients over to other nodes, while all of its parts still run.
func (n *node) leave(ctx context.Context, listener net.Listener) {
	began, pace := time.Now(), defaultStop
	if n.file.Hurry {
		pace = hurriedStop
	}
	if n.self.Role.Stores() {
		pace = stopPace{handOver: pace.handOverLogs}
	}
	n.lameDuck.Begin()
	handing, cancel := context.WithTimeout(ctx, pace.handOver)
	defer cancel()
	var parts sync.WaitGroup
	for _, handOver := range n.handovers {
		parts.Go(func() { handOver(handing) })
	}
	parts.Wait()
	if handing.Err() != nil && ctx.Err() == nil {
		n.logger.Warn("stopping before all work is handed over")
	}
	finishing, cancel := context.WithTimeout(ctx, pace.finish)
	defer cancel()
	n.lameDuck.Drain(finishing, listener, began.Add(pace.linger))
	n.logger.Info("stopping", "after", time.Since(began))
}

// cordon says why clients should go elsewhere, if they should, while the node is not stopping.
func (n *node) cordon() string {
	switch {
	case n.slow.Load():
		return api.CordonSlow
	case n.warming != nil && n.warming():
		return api.CordonWarming
	}
	return ""
}

func (n *node) cordoned() bool { return n.lameDuck.Cordoned() != "" }

// drainedReads has a node that stops wait for its PostgreSQL clients' queries too.
type drainedReads struct {
	*query.Node
	lameDuck *api.LameDuck
}

func (r drainedReads) Query(ctx context.Context, tenant query.Tenant, req query.Request) (*query.Answer, error) {
	r.lameDuck.Calls.Begin()
	defer r.lameDuck.Calls.End()
	return r.Node.Query(ctx, tenant, req)
}
