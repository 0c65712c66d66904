package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// admitListing is admit for a call that reads no events. It goes before new queries, or a crowd would keep its own page from loading.
func (n *Node) admitListing(ctx context.Context, tenant Tenant, call func(context.Context, time.Duration) error) error {
	return n.admit(admit.WithPriority(ctx, max(admit.PriorityOf(ctx), admit.Repeating)), tenant, 0, false, call)
}

// Describe reports on a dataset, as freshly as a query would.
func (n *Node) Describe(ctx context.Context, tenant Tenant, name string) (*Description, error) {
	var reply *leaf.Reply
	err := n.admitListing(ctx, tenant, func(ctx context.Context, readTimeout time.Duration) (err error) {
		reply, err = n.describe(ctx, tenant, name, readTimeout)
		return err
	})
	if err != nil {
		return nil, err
	}
	d := &Description{
		Name: name, Partitions: int(reply.Home.Width), Autoscale: reply.Home.Autoscale, Retention: reply.Home.Retention,
		EraseWithin: reply.Home.EraseWithin, KeepsEqual: reply.Home.KeepsEqual, Definitions: reply.Home.Definitions, Fields: describeFields(reply.Contents),
		Blocks: reply.Contents.Blocks, Bytes: reply.Contents.Bytes, Rows: reply.Contents.Rows,
	}
	for _, r := range reply.Read {
		d.Shards = append(d.Shards, r.Shard)
	}
	slices.Sort(d.Shards)
	return d, nil
}

func describeFields(c leaf.Contents) []Field {
	fields := []Field{}
	if c.Blocks > 0 || len(c.Fields) > 0 {
		fields = append(fields, Field{sql.TimeField, []string{"time"}})
	}
	for _, name := range slices.Sorted(maps.Keys(c.Fields)) {
		fields = append(fields, Field{name, c.Fields[name].Names()})
	}
	return fields
}

// Datasets returns the names of the tenant's datasets, sorted.
func (n *Node) Datasets(ctx context.Context, tenant Tenant) (names []string, err error) {
	err = n.admitListing(ctx, tenant, func(ctx context.Context, readTimeout time.Duration) error {
		names, err = n.listDatasets(ctx, tenant, readTimeout)
		return err
	})
	return names, err
}

func (n *Node) listDatasets(ctx context.Context, tenant Tenant, readTimeout time.Duration) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	names, err := n.datasets.List(ctx, tenant.ID)
	if err != nil {
		return nil, apierr.New(apierr.Unavailable, "the list of datasets cannot be read: %v", err)
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !tenant.Datasets.Has(name) }), nil
}

// Unerased returns a dataset's deletes whose rows may still be on the disks, oldest first.
func (n *Node) Unerased(ctx context.Context, tenant Tenant, name string) (deletes []shard.Predicate, err error) {
	err = n.admitListing(ctx, tenant, func(ctx context.Context, readTimeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		deletes, err = dataset.New(n.datasets).Unerased(ctx, shard.DatasetID{Tenant: tenant.ID, Name: name})
		if err != nil && !apierr.Is(err, apierr.NotFound) {
			return apierr.New(apierr.Unavailable, "the list of deletes cannot be read: %v", err)
		}
		return err
	})
	return deletes, err
}
