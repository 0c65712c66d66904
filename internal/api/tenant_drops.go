package api

import (
	"context"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// guardsAsked is how many shards a tenant's drop asks about the replay period. One answer will do.
const guardsAsked, guardTimeout = 16, 10 * time.Second

func (s *server) dropTenant(r *http.Request) (any, error) {
	ctx, name := r.Context(), r.PathValue("tenant")
	isNew, arrival, err := s.admin.WouldDropTenant(ctx, name)
	if isNew {
		err = s.checkReplay(ctx, name, arrival)
	}
	if err != nil {
		return nil, err
	}
	return s.confirmRevocation(ctx, s.admin.DropTenant(ctx, name))
}

func (s *server) checkReplay(ctx context.Context, name string, arrival idempotency.Date) error {
	asking, cancel := context.WithTimeout(ctx, guardTimeout)
	defer cancel()
	type answer struct {
		at    logtypes.Shard
		guard shard.ReplayGuard
	}
	answers := make(chan answer, guardsAsked)
	for at := range logtypes.Shard(min(s.Cluster.Shards, guardsAsked)) {
		go func() {
			var q shard.AskGuard
			if _, err := shard.Ask(asking, s.Log, at, &q); err == nil {
				answers <- answer{at, q.ReplayGuard}
			}
		}()
	}
	select {
	case first := <-answers:
		_, exists := s.View.Tenant(name)
		if err := writer.CheckReplay(ctx, first.guard, arrival); err != nil || !exists || first.guard.Epoch == 0 {
			return err
		}
		return s.Writes.CheckTenantDrop(ctx, first.at, first.guard)
	case <-asking.Done():
		return apierr.New(apierr.Unavailable, "no shard says whether this may be a replay: send the request again")
	}
}
