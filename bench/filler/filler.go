// Package filler stores weeks of one tenant's events in minutes.
//
// Through the API they would all pass one compactor, since they belong to one shard. So this package
// parses, merges and encodes them itself, with the code that ingest nodes and compactors use,
// and commits the blocks that those would have left. It needs the cluster's secret.
package filler

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/driver"
	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/backup"
	"github.com/lanternwatch/shardlog/internal/node"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Options says what to store. Processes with the same options share out the work.
type Options struct {
	// ClusterFile is the one with the secret. Under `up` that is topology.json.
	ClusterFile string
	History     workload.History
	// Regrouped stores the closed hours in buckets by user, as compactors leave them after many deletes of users.
	Regrouped bool
	Workers   int // by default one for each processor
	// Round has all units of work tried again if it is new. Blocks that are in already are left out.
	Round int
	Logf  func(format string, args ...any)
}

type filler struct {
	Options
	tenant  *workload.Tenant
	api     *cluster.Client
	token   string
	store   *writer.Client
	dataset shard.DatasetID
	units   []unit
	// taken counts the units that this process has tried to claim.
	taken atomic.Int64
}

// Fill returns the history's record once this process's part of it is stored.
func Fill(ctx context.Context, o Options) (record *driver.Backfill, err error) {
	target, err := cluster.Load(o.ClusterFile)
	if err != nil {
		return nil, err
	}
	f := &filler{Options: o, tenant: o.History.Tenant(), api: cluster.NewClient(target)}
	defer f.api.Close()
	f.units = unitsOf(o.History, f.tenant.Rate, o.Regrouped)
	if f.Workers == 0 {
		f.Workers = runtime.GOMAXPROCS(0)
	}
	err = node.WithServices(ctx, o.ClusterFile, slog.Default(), func(ctx context.Context, services backup.Source) error {
		if err := f.prepare(ctx, services); err != nil {
			return err
		}
		record = &driver.Backfill{History: o.History, Shard: oracle.Shard(f.store.Layout.Home(f.dataset))}
		workers, ctx := errgroup.WithContext(ctx)
		for range f.Workers {
			workers.Go(func() error { return f.work(ctx) })
		}
		return workers.Wait()
	})
	return record, err
}

// prepare makes the tenant and its dataset, which stays on one shard however fast it is filled.
func (f *filler) prepare(ctx context.Context, services backup.Source) (err error) {
	f.token, err = f.api.NewTenant(ctx, f.tenant.Name)
	if err != nil {
		return err
	}
	if err := f.api.JSON(ctx, http.MethodPut, "/v1/datasets/"+workload.Dataset, f.token, map[string]any{"autoscale": false}, nil); err != nil {
		return err
	}
	if err := services.View.Sync(ctx); err != nil {
		return err
	}
	tenant, known := services.View.Tenant(f.tenant.Name)
	if !known {
		return errors.New("the tenant was dropped meanwhile")
	}
	f.dataset = shard.DatasetID{Tenant: tenant.ID, Name: workload.Dataset}
	f.store = writer.New(writer.Config{
		Log: services.Log, Blobs: services.Blobs, Layout: shard.Layout{Shards: uint32(services.File.Shards)},
		KeyWindow: time.Duration(services.File.KeyWindow),
		// The cluster may be an older release, which could not read the records of this build's latest version.
		ClusterVersion: services.View.ClusterVersion,
	})
	return nil
}

func (f *filler) work(ctx context.Context) error {
	maker := newMaker()
	for {
		next := int(f.taken.Add(1) - 1)
		if next >= len(f.units) {
			return nil
		}
		mine, err := f.claim(ctx, f.units[next].from)
		if err != nil {
			return err
		}
		if !mine {
			continue
		}
		if err := f.fill(ctx, maker, f.units[next]); err != nil {
			return err
		}
		if next%max(1, len(f.units)/10) == 0 {
			f.Logf("%s: stored part %d of %d", f.tenant.Name, next+1, len(f.units))
		}
	}
}

// claim reports whether this process is the first to ask for a unit of work. An idempotency key decides it.
func (f *filler) claim(ctx context.Context, first int) (bool, error) {
	reply, err := f.api.Insist(ctx, &cluster.Request{
		Method: http.MethodPost, Path: "/v1/datasets/claims/events", Token: f.token, Key: fmt.Sprint(f.Round, "-", first), Body: []byte(`{"claimed":true}`),
	}, time.Time{})
	if err != nil {
		return false, err
	}
	var receipt oracle.Receipt
	err = json.Unmarshal(reply.Body, &receipt)
	// If an earlier try was saved unseen, the claim may be our own. Doing a unit twice is harmless.
	return !receipt.Duplicate || reply.Unsure, err
}
