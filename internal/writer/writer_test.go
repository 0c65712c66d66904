package writer

// Tests that delete, drop or change settings as well are in package

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

var id = shard.DatasetID{Tenant: 1, Name: "d"}

func newClient(shards uint32) (*Client, *logtest.Log) {
	layout := shard.Layout{Shards: shards}
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	return New(Config{Log: logs, Blobs: blobtest.NewStore(), Layout: layout, KeyWindow: time.Hour}), logs
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// widen creates the dataset with a width.
func widen(ctx context.Context, c *Client, w shard.Width) {
	settings := must(c.Metadata(ctx, id)).Settings
	settings.Version++
	must(0, c.Enlist(ctx, id))
	must(0, c.Step(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: settings, Width: w}))
	must(c.Converge(ctx, id))
}
