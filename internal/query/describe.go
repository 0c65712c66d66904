package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Describe reports on a dataset, as freshly as a query would.
func (n *Node) Describe(ctx context.Context, tenant Tenant, name string) (*Description, error) {
	var reply *leaf.Reply
	err := n.admit(ctx, tenant, 0, func(ctx context.Context, patience time.Duration) error {
		req := leaf.Request{Op: leaf.Describe, Dataset: shard.DatasetID{Tenant: tenant.ID, Name: name}, Patience: patience}
		return n.attempt(ctx, req, nil, func(e *errand) (err error) {
			if reply, err = e.readAll(ctx); err == nil && len(reply.Failed) > 0 {
				return missing(reply.Failed)
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	d := &Description{
		Name: name, Partitions: int(reply.Home.Width), Autoscale: reply.Home.Autoscale, Retention: reply.Home.Retention,
		Fields: describeFields(reply.Contents),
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
	if c.Blocks > 0 {
		fields = append(fields, Field{sql.TimeField, []string{"time"}})
	}
	for _, name := range slices.Sorted(maps.Keys(c.Fields)) {
		f := Field{Name: name}
		for _, t := range []struct {
			bit  shard.Types
			name string
		}{{shard.Boolean, "boolean"}, {shard.Number, "number"}, {shard.String, "string"}} {
			if c.Fields[name]&t.bit != 0 {
				f.Types = append(f.Types, t.name)
			}
		}
		fields = append(fields, f)
	}
	return fields
}

// Datasets returns the names of the tenant's datasets, sorted.
func (n *Node) Datasets(ctx context.Context, tenant Tenant) (names []string, err error) {
	err = n.admit(ctx, tenant, 0, func(ctx context.Context, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if names, err = n.datasets.List(ctx, tenant.ID); err != nil {
			return fault.New(fault.Unavailable, "the list of datasets cannot be read: %v", err)
		}
		return nil
	})
	return names, err
}
