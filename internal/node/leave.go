package node

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/httpserver"
)

// These bound the steps of a planned stop. Each ends as soon as it is done.
const (
	// handOverFor is for the role to pass its work on. A log node has less, since its host stops it after the others.
	handOverFor, handOverLogsFor = 40 * time.Second, 8 * time.Second
	// lingerFor, from the signal on, is for clients to notice that the node is not ready.
	lingerFor, hurriedLingerFor = 3 * time.Second, time.Second
	// finishFor is for their calls under way.
	finishFor = 30 * time.Second
)

func stopLimits(stores bool) (handOver, finish time.Duration) {
	if stores {
		return handOverLogsFor, 0
	}
	return handOverFor, finishFor
}

// LongestStop is how long a node may take to end after SIGTERM.
func LongestStop(stores bool) time.Duration {
	handOver, finish := stopLimits(stores)
	return handOver + finish + shutdownGrace
}

// leave hands the node's work and its clients over to other nodes, while all of its parts still run.
func (n *node) leave(ctx context.Context, port *net.TCPListener) {
	began, linger := time.Now(), lingerFor
	if n.file.Hurry {
		linger = hurriedLingerFor
	}
	handOverFor, finishFor := stopLimits(n.self.Role.Stores())
	n.lameDuck.Begin()
	handing, cancel := context.WithTimeout(ctx, handOverFor)
	defer cancel()
	var parts sync.WaitGroup
	for _, handOver := range n.handovers {
		parts.Go(func() { handOver(handing) })
	}
	parts.Wait()
	if handing.Err() != nil && ctx.Err() == nil {
		n.logger.Warn("stopping before all work is handed over")
	}
	finishing, cancel := context.WithTimeout(ctx, finishFor)
	defer cancel()
	n.lameDuck.Drain(finishing, port, began.Add(linger))
	n.logger.Info("stopping", "after", time.Since(began))
}

// cordon says why clients should go elsewhere, if they should, while the node is not stopping.
func (n *node) cordon() string {
	switch {
	case n.slow.Load():
		return httpserver.CordonSlow
	case n.impaired.Load():
		return httpserver.CordonImpaired
	case n.warming != nil && n.warming():
		return httpserver.CordonWarming
	}
	return ""
}

func (n *node) cordoned() bool { return n.lameDuck.Cordoned() != "" }
