package shard_test

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func init() {
	shard.RestoreCluster = func(machines []*shard.Machine, epoch shard.Epoch, keyWindow time.Duration) logtypes.Position {
		return rollback.Restore(machines, shard.Restoration{Epoch: epoch, KeyWindow: keyWindow, KeepsLineage: true})
	}
}
