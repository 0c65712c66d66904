package main

import (
	"fmt"
	"runtime"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// measureKeys gives a log replica an hour of one tenant's batches, at 20 a second.
func measureKeys() error {
	const records, batchesEach = 720, 100
	fmt.Printf("A log replica that remembers %d keys\n", records*batchesEach)
	before, now := heapMB(), logtypes.TimeOf(time.Now())
	m := shard.NewMachine(shard.Layout{Shards: 1}, 0)
	for pos := range logtypes.Position(records) {
		record := &shard.Data{Dataset: shard.DatasetID{Tenant: 1, Name: "events"}, Block: kept(now, 1), KeyWindow: time.Hour}
		for i := range batchesEach {
			record.Batches = append(record.Batches, shard.Batch{Key: shard.KeyOf(fmt.Sprint(pos, i)), Keyed: true})
		}
		if _, err := m.Apply(pos+1, now, shard.Encode(record)); err != nil {
			return err
		}
	}
	show("heap for each key", (heapMB()-before)*1e6/(records*batchesEach), "bytes")
	runtime.KeepAlive(m)
	return nil
}
