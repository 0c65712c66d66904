package alert

import "context"

type dryRunKey struct{}

// DryRun returns a context in which the put of a dashboard or a named target makes its checks, and saves nothing.
func DryRun(ctx context.Context) context.Context { return context.WithValue(ctx, dryRunKey{}, true) }

func isDryRun(ctx context.Context) bool { return ctx.Value(dryRunKey{}) != nil }
