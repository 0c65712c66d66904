package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// UnknownFields says what becomes of a query that names a field which no event has had.
type UnknownFields uint8

const (
	// MisspeltIsError is UnknownIsError for a name that is one slip from a known one, and otherwise UnknownIsNull.
	MisspeltIsError UnknownFields = iota
	// UnknownIsNull reads the field as NULL, with a warning. A name that differs from
	// a known one only in case is refused all the same.
	UnknownIsNull
	// UnknownIsError refuses the query, with a fault that wraps dataset.ErrUnknownField.
	UnknownIsError
	// AnyUnknownIsNull is UnknownIsNull without its exception, for a condition whose names were checked earlier.
	AnyUnknownIsNull
)

// ParseUnknownFields reads the API's "null" or "error".
func ParseUnknownFields(text string) (mode UnknownFields, ok bool) {
	mode, ok = map[string]UnknownFields{"null": UnknownIsNull, "error": UnknownIsError}[text]
	return mode, ok
}

// describe reads the contents of every shard of a dataset, or fails.
func (n *Node) describe(ctx context.Context, tenant Tenant, dataset string, readTimeout time.Duration) (reply *leaf.Reply, err error) {
	if err := tenant.Datasets.CheckRead(dataset); err != nil {
		return nil, err
	}
	id := shard.DatasetID{Tenant: tenant.ID, Name: dataset}
	err = betweenReplacements(ctx, func() error {
		return n.attempt(ctx, leaf.Request{Op: leaf.Describe, Dataset: id, ReadTimeout: readTimeout}, nil, func(e *execution) error {
			reply, err = e.readAll(ctx, false)
			return err
		})
	})
	if err == nil && len(reply.Failed) > 0 {
		return nil, missing(reply.Failed)
	}
	if err == nil {
		n.listDerived(id, reply)
	}
	return reply, err
}

// maxResolutions bounds how often a statement runs because its fields changed. Each time takes a field's first batch or a drop.
const maxResolutions = 8

// resolveAndRun decides which of a statement's dotted names begin with a qualifier, and what types
// its quoted literals take. Every node then plans by that one decision. It needs every shard, also
// for a partial answer: a shard that is missing may know a field by the whole name.
//
// The decision comes from a read of its own, so a batch or a drop may lie between it and the scan's
// snapshots, on either side if those are held. An answer therefore stands only if the fields in its own
// snapshots lead to the same decision. Otherwise the statement runs again, by those fields.
func (n *Node) resolveAndRun(ctx context.Context, tenant Tenant, req Request, s *parse.Statement, readTimeout time.Duration) (*Answer, error) {
	qualified := req.definitions.withTypeQuestions(s.QualifiedNames())
	if len(qualified) == 0 {
		return n.run(ctx, tenant, req, s, nil, readTimeout)
	}
	fields, _, err := n.knownFields(ctx, tenant, s.Dataset, readTimeout) // The scan will tell which names a full list leaves in doubt.
	if err != nil {
		return nil, err
	}
	for range maxResolutions {
		resolved, _ := fields.Resolve(qualified)
		answer, err := n.run(ctx, tenant, req, s, resolved, readTimeout)
		if err != nil {
			return nil, err
		}
		if answer.Partial {
			// The scan can't speak for the shards that it missed, and the first read may be of a dataset that is gone.
			var unlisted shard.Types
			fields, unlisted, err = n.knownFields(ctx, tenant, s.Dataset, readTimeout)
			if err != nil {
				answer.Release()
				return nil, err
			}
			for name := range answer.deciding {
				answer.deciding[name] |= fields[name] | unlisted
			}
		}
		maps.DeleteFunc(answer.deciding, func(name string, _ shard.Types) bool { return req.definitions.isDerived(name) })
		maps.Copy(fields, answer.deciding)
		if atScan, warnings := fields.Resolve(qualified); maps.Equal(atScan, resolved) {
			answer.Warnings = append(answer.Warnings, warnings...)
			return answer, nil
		}
		answer.Release()
	}
	return nil, apierr.New(apierr.Unavailable, "the dataset's fields kept changing while the statement ran: try again")
}

// knownFields returns the fields that the shards list, and shard.Unlisted if any shard has more.
func (n *Node) knownFields(ctx context.Context, tenant Tenant, name string, readTimeout time.Duration) (fields dataset.Fields, unlisted shard.Types, err error) {
	reply, err := n.describe(ctx, tenant, name, readTimeout)
	if err != nil {
		return nil, 0, err
	}
	fields = dataset.Fields{}
	maps.Copy(fields, reply.Contents.Fields)
	if reply.FieldsTruncated() {
		unlisted = shard.Unlisted
	}
	return fields, unlisted, nil
}

// noteKnown takes in a reply's Known.
func (a *Answer) noteKnown(plan *sql.Plan, known []shard.Types) error {
	known = sql.Map(known, func(types shard.Types) shard.Types { return types &^ leaf.HasMembers })
	named := min(len(plan.Named), len(known))
	if len(known) > named {
		a.deciding = map[string]shard.Types{}
		for i, types := range known[named:] {
			a.deciding[plan.Deciding[i]] = types
		}
	}
	return a.noteUnknown(plan, known[:named])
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
		miscased := types == shard.Miscased
		types &^= shard.Miscased
		switch {
		case i >= len(plan.Named)-len(plan.GroupedAliases):
			if types != 0 {
				return parse.AliasRefusal(name)
			}
		case types == shard.Unlisted:
			a.Warnings = append(a.Warnings, fmt.Sprintf(`the dataset has too many fields to tell whether any event has "%s"`, name))
			if !a.Partial {
				a.unlisted = append(a.unlisted, unlistedName{name, isObject})
			}
		case types != 0:
		case a.Partial:
			a.Warnings = append(a.Warnings, fmt.Sprintf(`no event in the shards that were read has the field "%s", so it is NULL`, name))
		default:
			a.Warnings = append(a.Warnings, fmt.Sprintf(`no event in the dataset has the field "%s", so it is NULL`, name))
			a.unknown = append(a.unknown, name)
			if miscased {
				a.miscased = name
			}
		}
	}
	return nil
}

// refuseUnknown returns the fault, if any, for fields that an answer found unknown.
// Only now are the other fields' names fetched, since few queries get this far.
func (n *Node) refuseUnknown(ctx context.Context, tenant Tenant, req Request, from string, a *Answer, readTimeout time.Duration) error {
	if len(a.unknown)+len(a.unlisted) == 0 || req.UnknownFields == AnyUnknownIsNull {
		return nil
	}
	reply, err := n.describe(ctx, tenant, from, readTimeout)
	if err != nil {
		return err
	}
	fields := dataset.Fields(reply.Contents.Fields)
	if name := cmp.Or(fields.Miscased(a.unknown), a.miscased); name != "" { // A drop may have come since the scan.
		return fields.Unknown(name, "")
	}
	if req.UnknownFields == UnknownIsError && len(a.unknown) > 0 {
		return fields.Unknown(a.unknown[0], "")
	}
	isMisspelt := func(name string) bool { return req.UnknownFields == MisspeltIsError && fields.Misspelt(name) }
	if i := slices.IndexFunc(a.unknown, isMisspelt); i >= 0 {
		return fields.Unknown(a.unknown[i], `If the name is right, "unknown_fields": "null" reads it as NULL`)
	}
	for _, u := range a.unlisted {
		if req.UnknownFields != UnknownIsError && !isMisspelt(u.name) && fields.Miscased([]string{u.name}) == "" {
			continue
		}
		found, err := n.anyEventHas(ctx, tenant, req, from, u, readTimeout)
		if err != nil {
			return err
		}
		if !found {
			return fields.Unknown(u.name, "No event has it now, and the dataset has too many fields to tell whether an earlier one did")
		}
	}
	return nil
}

// unlistedName is one that no shard lists, while some shard has more fields than it lists.
type unlistedName struct {
	name string
	// isObject says that it is read as JSON, so that its members make it known too.
	isObject bool
}

// anyEventHas asks the events what the lists of fields can't tell.
func (n *Node) anyEventHas(ctx context.Context, tenant Tenant, req Request, dataset string, u unlistedName, readTimeout time.Duration) (bool, error) {
	field := "e." + parse.QuoteName(u.name)
	has := field + " IS NOT NULL"
	if u.isObject {
		has = "CASE WHEN " + has + " THEN true ELSE " + field + "::jsonb IS NOT NULL END"
	}
	req.SQL = "SELECT 1 FROM " + parse.QuoteName(dataset) + " e WHERE " + has + " LIMIT 1"
	req.fragment, req.Params, req.AllowPartial, req.instalments = parse.Fragment{}, nil, false, nil
	statement, err := n.parse(ctx, req.source(tenant.ID))
	if err != nil {
		return false, err
	}
	req.options = req.options.With(sql.ObjectOption(u.name)) // It is unlisted, so it may be one.
	answer, err := n.resolveAndRun(ctx, tenant, req, statement, readTimeout)
	if err != nil {
		return false, err
	}
	defer answer.Release()
	return len(answer.Rows) > 0, nil
}
