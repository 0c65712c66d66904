// Command backfill stores weeks of the median tenant's events in minutes, for the standard load's --backfilled.
//
// Through the API they would all pass one compactor, since they belong to one shard. So this
// parses, merges and encodes them itself, with the code that ingest nodes and compactors use,
// and commits the blocks that those would have left. Run it on any number of machines at once,
// with the same flags: they share out the work, and none ends with success before its part is in.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"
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

type options struct {
	Cluster string        `required:"" type:"existingfile" help:"The cluster file, with its secret. Under 'up' that is topology.json."`
	Seed    uint64        `required:"" help:"Decides the events and the tenant's name."`
	End     int64         `required:"" placeholder:"UNIX" help:"When the history ends."`
	Span    time.Duration `default:"336h" help:"How far back it goes."`
	Record  string        `help:"Where to write the record for the standard load."`
	Workers int           `help:"Periods made at once. By default one for each processor."`
	Round   int           `help:"If a machine failed, run again with the next number, within the key window. Blocks that are in already are left out."`
}

// periodsAtOnce is the unit of work. Compactors merge as many periods' late events into one block.
const periodsAtOnce = 64

type filler struct {
	options
	history workload.History
	tenant  *workload.Tenant
	api     *cluster.Client
	token   string
	store   *writer.Client
	dataset shard.DatasetID
	// taken counts the units of work that this process has tried to claim.
	taken atomic.Int64
}

func main() {
	var o options
	command := kong.Parse(&o)
	command.FatalIfErrorf(node.WithServices(context.Background(), o.Cluster, slog.Default(), o.run))
}

func (o options) run(ctx context.Context, services backup.Source) error {
	target, err := cluster.Load(o.Cluster)
	if err != nil {
		return err
	}
	f := &filler{options: o, api: cluster.NewClient(target)}
	defer f.api.Close()
	f.history = workload.History{Seed: o.Seed, End: time.Unix(o.End, 0), Periods: int(o.Span / workload.HistoryPeriod)}
	f.tenant = f.history.Tenant()
	if err := f.prepare(ctx, services); err != nil {
		return err
	}
	if o.Record != "" {
		record := driver.Backfill{History: f.history, Shard: oracle.Shard(f.store.Layout.Home(f.dataset))}
		if err := record.Save(o.Record); err != nil {
			return err
		}
	}
	if f.Workers == 0 {
		f.Workers = runtime.GOMAXPROCS(0)
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range f.Workers {
		workers.Go(func() error { return f.work(ctx) })
	}
	return workers.Wait()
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
		Log: services.Log, Blobs: services.Blobs, Layout: shard.Layout{Shards: uint32(services.File.Shards)}, KeyWindow: time.Duration(services.File.KeyWindow),
	})
	return nil
}

func (f *filler) work(ctx context.Context) error {
	maker := newMaker()
	for {
		first := int(f.taken.Add(1)-1) * periodsAtOnce
		if first >= f.history.Periods {
			return nil
		}
		mine, err := f.claim(ctx, first)
		if err != nil {
			return err
		}
		if !mine {
			continue
		}
		began := time.Now()
		if err := f.fill(ctx, maker, first, min(first+periodsAtOnce, f.history.Periods)); err != nil {
			return err
		}
		log.Printf("stored the periods from %d of %d in %v", first, f.history.Periods, time.Since(began).Round(time.Second))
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
