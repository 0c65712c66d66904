package shard

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// RestoreCluster is rollback.Restore. That imports this package, so only an external test can hand it over.
var RestoreCluster func([]*Machine, Epoch, time.Duration) logtypes.Position
