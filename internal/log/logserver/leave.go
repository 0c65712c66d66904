package logserver

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/log/core"
)

const (
	leavePoll = 20 * time.Millisecond
	// redirectFor is how long a node stays once its logs have gone, so that busy clients learn where to.
	redirectFor = 300 * time.Millisecond
)

// SetCordoned has other nodes order this one's logs, or ends that.
func (s *Server) SetCordoned(cordoned bool) { s.with(func(n *core.Node) { n.SetCordoned(cordoned) }) }

// Leave cordons the node, and returns once others order its logs, or none could.
func (s *Server) Leave(ctx context.Context) {
	for moved := false; ; moved = true {
		var left int
		s.with(func(n *core.Node) { left = n.SetCordoned(true) })
		if left == 0 && moved {
			beat.Sleep(ctx, redirectFor)
		}
		if left == 0 || !beat.Sleep(ctx, leavePoll) {
			return
		}
	}
}
