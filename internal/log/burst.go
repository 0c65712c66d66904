package log

import "context"

type burstKey struct{}

// InBurst lets an Append under the returned context wait a millisecond, to travel with others that are about to be made.
// A Log is free to ignore that.
func InBurst(ctx context.Context) context.Context { return context.WithValue(ctx, burstKey{}, true) }

// IsInBurst reports whether ctx is from InBurst.
func IsInBurst(ctx context.Context) bool { return ctx.Value(burstKey{}) != nil }
