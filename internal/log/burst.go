package log

import (
	"context"
	"time"
)

// BurstEvery is the period of the wall clock at whose multiples bursts leave.
const BurstEvery = 25 * time.Millisecond

type burstKey struct{}

// InBurst lets an Append or an Inspect under the returned context wait up to 25 ms, to travel with other calls of any client.
// A Log is free to ignore that.
func InBurst(ctx context.Context) context.Context { return context.WithValue(ctx, burstKey{}, true) }

// IsInBurst reports whether ctx is from InBurst.
func IsInBurst(ctx context.Context) bool { return ctx.Value(burstKey{}) != nil }

type unhurriedKey struct{}

// Unhurried lets an Append or a Trim under the returned context wait about 100 ms, to share the fsyncs of records that are
// not. A Log is free to ignore that.
func Unhurried(ctx context.Context) context.Context {
	return context.WithValue(ctx, unhurriedKey{}, true)
}

// IsUnhurried reports whether ctx is from Unhurried.
func IsUnhurried(ctx context.Context) bool { return ctx.Value(unhurriedKey{}) != nil }
