package leaf

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/scan"
)

// A sample's repeats may be in any of its dataset's shards, so one node must scan all the shards that have samples.
// That is the one that reads the home shard. Any other refuses, and the coordinator then reads all the shards itself.

// ErrSamplesApart is that refusal.
var ErrSamplesApart = errors.New("samples can be scanned only along with their dataset's home shard")

func (v *visit) checkSamples(snapshots []scan.Snapshot) error {
	home := v.cfg.Layout.Home(v.req.Dataset)
	if slices.ContainsFunc(snapshots, func(s scan.Snapshot) bool { return s.Shard == home }) || v.req.Together && v.req.Shards[0] == home || !scan.HasSamples(snapshots) {
		return nil
	}
	return ErrSamplesApart
}

// Open takes a snapshot of each of the request's shards, as Serve does, and lists them in the reply.
// Their blocks can be read until release is called, which it must be, even after an error.
func (l *Leaf) Open(ctx context.Context, req *Request) (reply *Reply, release func(), err error) {
	v := &visit{Leaf: l, req: req}
	v.reply.Listed, err = v.snapshots(ctx, req.Shards, req.Round)
	for i := range v.reply.Listed {
		v.reply.Read = append(v.reply.Read, readingOf(&v.reply.Listed[i]))
	}
	return &v.reply, v.release, err
}
