//go:build !linux

package node

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

func uptime() (_ time.Duration, known bool)       { return 0, false }
func noteReached(_, _, _ string, _ logtypes.Time) {}
func recallReached(_, _, _ string) logtypes.Time  { return 0 }
