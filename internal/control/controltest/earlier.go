// Package controltest lets tests fill a control log as an earlier release did.
package controltest

import (
	"context"
	"encoding/json"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// Log stores control records as c1638c7 wrote them, at cluster version 3, while AtV3 is set.
// Its tenants then have plain numbers, and its tokens end by a date alone.
type Log struct {
	log.Log
	AtV3 *atomic.Bool
}

// Append implements log.Log.
func (l Log) Append(ctx context.Context, s logtypes.Shard, record []byte) (_ log.Appended, err error) {
	if l.AtV3.Load() {
		var members map[string]json.RawMessage
		if err := json.Unmarshal(record, &members); err != nil {
			return log.Appended{}, err
		}
		members["cluster_version"] = json.RawMessage("3")
		delete(members, "tick")
		record, err = json.Marshal(members)
		if err != nil {
			return log.Appended{}, err
		}
	}
	return l.Log.Append(ctx, s, record)
}
