package query

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// UnknownFields says what becomes of a query that names a field which no event has had.
type UnknownFields uint8

const (
	// UnknownIsNull reads the field as NULL, with a warning. A name that differs from
	// a known one only in case is refused all the same.
	UnknownIsNull UnknownFields = iota
	// UnknownIsError refuses the query, with a fault that wraps writer.ErrUnknownField.
	UnknownIsError
)

// ParseUnknownFields reads the API's "null" or "error".
func ParseUnknownFields(text string) (mode UnknownFields, ok bool) {
	mode, ok = map[string]UnknownFields{"null": UnknownIsNull, "error": UnknownIsError}[text]
	return mode, ok
}

// describe reads the contents of every shard of a dataset, or fails.
func (n *Node) describe(ctx context.Context, id shard.DatasetID, readTimeout time.Duration) (reply *leaf.Reply, err error) {
	err = n.attempt(ctx, leaf.Request{Op: leaf.Describe, Dataset: id, ReadTimeout: readTimeout}, nil, func(e *execution) error {
		reply, err = e.readAll(ctx)
		return err
	})
	if err == nil && len(reply.Failed) > 0 {
		return nil, missing(reply.Failed)
	}
	return reply, err
}

// resolveNames decides which of a statement's dotted names begin with a qualifier.
// Every node then plans by that one decision. It needs every shard, also for a partial
// answer: a shard that is missing may know a field by the whole name.
func (n *Node) resolveNames(ctx context.Context, tenant TenantID, s *sql.Statement, readTimeout time.Duration) (resolved map[string]string, warnings []string, err error) {
	qualified := s.QualifiedNames()
	if len(qualified) == 0 {
		return nil, nil, nil
	}
	reply, err := n.describe(ctx, shard.DatasetID{Tenant: tenant, Name: s.Dataset()}, readTimeout)
	if err != nil {
		return nil, nil, err
	}
	resolved, warnings = writer.Fields(reply.Contents.Fields).Resolve(qualified)
	return resolved, warnings, nil
}

// noteUnknown warns of each of the plan's fields that the shards which were read lack,
// and lists those that are unknown for certain. It refuses an alias in GROUP BY that is also a field.
func (a *Answer) noteUnknown(plan *sql.Plan, known []shard.Types) error {
	for i, types := range known {
		name := plan.Named[i]
		object, isObject := sql.DerivedOf(name)
		if isObject {
			name = object.Argument
		}
		switch {
		case i >= len(plan.Named)-len(plan.GroupedAliases):
			if types != 0 {
				return sql.AliasRefusal(name)
			}
		case types == shard.Unlisted:
			a.Warnings = append(a.Warnings, fmt.Sprintf(`the dataset has too many fields to tell whether any event has "%s"`, name))
		case types != 0:
		case a.Partial:
			a.Warnings = append(a.Warnings, fmt.Sprintf(`no event in the shards that were read has the field "%s", so it is NULL`, name))
		default:
			a.Warnings = append(a.Warnings, fmt.Sprintf(`no event in the dataset has the field "%s", so it is NULL`, name))
			a.unknown = append(a.unknown, name)
		}
	}
	return nil
}

// refuseUnknown returns the fault, if any, for fields that an answer found unknown.
// Only now are the other fields' names fetched, since few queries get this far.
func (n *Node) refuseUnknown(ctx context.Context, id shard.DatasetID, unknown []string, mode UnknownFields, readTimeout time.Duration) error {
	if len(unknown) == 0 {
		return nil
	}
	reply, err := n.describe(ctx, id, readTimeout)
	if err != nil {
		return err
	}
	fields := writer.Fields(reply.Contents.Fields)
	if name := fields.Miscased(unknown); name != "" {
		return fields.Unknown(name, "")
	}
	if mode == UnknownIsError {
		return fields.Unknown(unknown[0], "")
	}
	return nil
}
