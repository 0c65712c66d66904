package writer

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// standInNames are the fields of the event that is saved for a Kafka message or a syslog line that was refused.
var standInNames = []string{"kafka.offset", "kafka.partition", "kafka.topic", "shardlog.error", "shardlog.cut_bytes", "shardlog.base64", "body"}

// withinQuota returns the fields of a block that need room. A stand-in's need none, since it is most needed once there is none.
func withinQuota(fields []shard.Field) []shard.Field {
	if !slices.ContainsFunc(fields, func(f shard.Field) bool { return f.Name == "shardlog.error" }) {
		return fields
	}
	return slices.DeleteFunc(slices.Clone(fields), func(f shard.Field) bool { return slices.Contains(standInNames, f.Name) })
}
