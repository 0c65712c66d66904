package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/client"
)

// usageCallsAtOnce is small, since each call reads every shard.
const usageCallsAtOnce = 4

type tenantUsage struct {
	name string
	client.Usage
}

// printUsage prints one tenant's usage, or without a name every tenant's.
func printUsage(ctx context.Context, api *client.Client, name string) error {
	usages := []tenantUsage{{name: name}}
	if name == "" {
		tenants, err := api.Tenants(ctx)
		if err != nil {
			return err
		}
		usages = make([]tenantUsage, len(tenants))
		for i, t := range tenants {
			usages[i].name = t.Name
		}
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(usageCallsAtOnce)
	for i := range usages {
		calls.Go(func() (err error) {
			usages[i].Usage, err = api.Usage(ctx, usages[i].name)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}

	slices.SortStableFunc(usages, func(a, b tenantUsage) int { return cmp.Compare(b.Bytes, a.Bytes) })
	rows := [][]string{{"tenant", "datasets", "events", "bytes", "field bytes", "query CPU seconds"}}
	var silent []string
	for _, u := range usages {
		rows = append(rows, []string{u.name, fmt.Sprint(u.Datasets), fmt.Sprint(u.Events), fmt.Sprint(u.Bytes), fmt.Sprint(u.FieldBytes), fmt.Sprintf("%.3f", u.QueryCPUSeconds)})
		silent = append(silent, u.SilentNodes...)
	}
	writeTable(os.Stdout, rows, func(col int) bool { return col > 0 })
	if len(silent) > 0 {
		slices.Sort(silent)
		fmt.Fprintf(os.Stderr, "WARNING: query CPU seconds may lack some of those of %s, which did not answer\n", strings.Join(slices.Compact(silent), ", "))
	}
	return nil
}
