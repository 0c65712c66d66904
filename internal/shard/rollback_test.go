package shard_test

import (
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func init() { shard.RestoreCluster = rollback.Restore }
