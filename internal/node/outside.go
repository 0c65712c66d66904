package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/backup"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// outsideMemory sizes the buffers of a process that is no node.
const outsideMemory = 256 << 20

// Backup backs up the cluster of a cluster file. It needs what WithServices needs.
func Backup(ctx context.Context, clusterPath string, to *backup.Destination, options backup.Options, logger *slog.Logger) (result *backup.Result, err error) {
	err = WithServices(ctx, clusterPath, logger, func(ctx context.Context, services backup.Source) (err error) {
		result, err = backup.Run(ctx, services, to, options)
		return err
	})
	return result, err
}

// WithServices gives use the log and the blob store of a cluster. It calls their nodes as a node
// would, so it must run where it can reach them, and with TLS needs one machine's certificate.
func WithServices(ctx context.Context, clusterPath string, logger *slog.Logger, use func(context.Context, backup.Source) error) error {
	file, err := cluster.Load(clusterPath)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	n := &node{file: file, memory: outsideMemory, now: time.Now, logger: logger, metrics: prometheus.NewRegistry(), stop: stop}
	var following sync.WaitGroup
	defer func() {
		stop(nil)
		following.Wait()
		for _, close := range n.closers {
			close()
		}
	}()
	if dir := file.CertsDir(clusterPath); dir != "" {
		for _, other := range file.Nodes {
			n.tls, err = certs.Load(dir, other.Machine())
			if err == nil {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	n.connectLog()
	blobs, err := n.openBlobs()
	if err != nil {
		return err
	}
	following.Go(func() { n.view.Run(ctx, n.watchers) })
	err = use(ctx, backup.Source{File: file, Log: n.log, Blobs: blobs, View: n.view})
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, errHistoryChanged) {
		err = cause
	}
	return err
}
