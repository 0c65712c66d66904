// Package admit names who asks and how urgently. Its packages decide what a node takes on, in every role:
//
//	sched   processors
//	budget  memory
//	limit   requests in flight, when they queue on other nodes
//	guard   a panic as one request's error
package admit

import "context"

// Tenant is whoever a node is shared fairly between.
type Tenant uint64

// Priority orders work in every queue and budget: a higher one goes first. The zero value is New.
type Priority int8

const (
	// Spare work, such as an audit, gets only what nothing else wants.
	Spare Priority = iota - 2
	// Background work, such as saving views, has nobody waiting for it, but must go on under any load.
	Background
	// New is a query that is not known to repeat, and any request that has no other priority.
	New
	// Repeating is a query that has been answered lately.
	Repeating
	// Begun is the further work of a query that has been let in, such as its passes. A refusal would come late, and waste what is done.
	Begun
	// Upkeep keeps views current, which spares queries their scans. It is never refused for the load.
	Upkeep
	// Alert is a rule's evaluation, or a query with that priority.
	Alert
)

type priorityKey struct{}

// WithPriority returns the context of a request that has a priority.
func WithPriority(ctx context.Context, p Priority) context.Context {
	if PriorityOf(ctx) == p {
		return ctx
	}
	return context.WithValue(ctx, priorityKey{}, p)
}

// PriorityOf returns that of ctx's request.
func PriorityOf(ctx context.Context) Priority {
	p, _ := ctx.Value(priorityKey{}).(Priority)
	return p
}
