package launch

import (
	"context"
	"log/slog"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

const finalizeAgainAfter = time.Minute

// finalize keeps trying to make this build's version active. Nodes that have joined from other hosts may be upgraded later.
func finalize(ctx context.Context, file *cluster.File, path string, log *slog.Logger) {
	for max(file.ClusterVersion, version.Baseline) < version.Latest() {
		admin, err := adminOf(file, path)
		if err == nil {
			_, err = admin.FinalizeUpgrade(ctx)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		log.Warn("cannot finalize the upgrade yet", "error", err)
		if !beat.Sleep(ctx, finalizeAgainAfter) {
			return
		}
	}
}
