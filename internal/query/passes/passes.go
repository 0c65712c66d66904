// Package passes answers a grouped query whose groups or values do not fit in one
// node's memory. It scans the same snapshots several times, and each pass holds only
// a part: the groups in one range of hashes of their keys, or for groups that are too
// large by themselves, a part of their values (values.go).
//
// The result is exact because the ranges are disjoint and cover all hashes, and every
// pass sees the same rows. How wide the ranges are is a guess that affects only time.
// The package decides which passes to run and leaves running them to its caller.
package passes

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// ErrTooLarge is how a Runner says that a pass did not fit in memory. Run returns
// it if no reasonable number of passes would.
var ErrTooLarge = errors.New("the pass does not fit in memory")

// Output is the result of a pass's plan.
type Output struct {
	Rows   [][]value.Value
	Raised sql.Warnings
	// Fullness is the most memory that the pass held, as a fraction of what it could have.
	Fullness float64
}

// Runner computes a pass. It is called concurrently, and must return soon after ctx ends.
type Runner func(ctx context.Context, pass *sql.Pass) (Output, error)

// Query is what to answer, and with what.
type Query struct {
	Plan  *sql.Plan
	Shape engine.Shape
	Run   Runner
	// Concurrency is how many passes may be under way at once.
	Concurrency int
	// PassBytes is the memory that one pass may have.
	PassBytes int64
	// Memory is charged for the rows that are kept between passes.
	Memory engine.Budget
	// Compute calls work when it may use a processor.
	Compute func(ctx context.Context, work func(context.Context) error) error
}

// Splittable reports whether passes could help a plan that ran out of memory.
func Splittable(plan *sql.Plan) bool {
	// An answer that has every group is about as large as they are, unless they hold values.
	dropsGroups := len(plan.Keys) > 0 && (plan.Limit != sql.NoLimit || plan.Having != nil || plan.Distinct)
	return plan.Grouped && plan.Dataset != "" && (dropsGroups || slices.ContainsFunc(plan.Aggs, engine.SplitsByValue))
}

// run is one call to Run.
type run struct {
	Query
	seed uint64
	// passTime is the longest that one pass may take.
	passTime time.Duration
	// permits has a value for each pass under way.
	permits chan struct{}

	mu       sync.Mutex
	passes   int
	combiner *engine.Combiner
}

// Run returns the plan's result, which must be Splittable.
func Run(ctx context.Context, q Query) (result *engine.Result, err error) {
	r := &run{Query: q, seed: rand.Uint64(), passTime: timeLeft(ctx) / 10 * 9,
		permits: make(chan struct{}, q.Concurrency), combiner: engine.NewCombiner(q.Plan, q.Shape, q.Memory)}
	defer r.combiner.Release()
	err = r.byValue(ctx, sql.AllHashes)
	if errors.Is(err, errManyGroups) {
		err = cover(ctx, q.Concurrency, r.byKey)
	}
	if err != nil {
		return nil, err
	}
	err = q.Compute(ctx, func(ctx context.Context) (err error) {
		result, err = r.combiner.Finish(ctx)
		return err
	})
	return result, err
}

// byKey computes the groups in a range, in one pass if they fit.
func (r *run) byKey(ctx context.Context, keys sql.HashRange) (fullness float64, err error) {
	out, err := r.pass(ctx, sql.Pass{Keys: keys})
	if err == nil {
		return out.Fullness, r.combine(ctx, out)
	}
	if !errors.Is(err, ErrTooLarge) {
		return 0, err
	}
	// If one group is too large by itself, no range of keys is narrow enough.
	err = r.byValue(ctx, keys)
	if errors.Is(err, errManyGroups) {
		return 0, errNarrower
	}
	return unknownFullness, err
}

// maxPasses bounds the passes of one query, failed ones included.
const maxPasses = 1024

func (r *run) pass(ctx context.Context, pass sql.Pass) (Output, error) {
	r.mu.Lock()
	r.passes++
	tooMany := r.passes > maxPasses
	r.mu.Unlock()
	if tooMany {
		return Output{}, ErrTooLarge
	}
	select {
	case r.permits <- struct{}{}:
		defer func() { <-r.permits }()
	case <-ctx.Done():
		return Output{}, context.Cause(ctx)
	}
	pass.Seed = r.seed
	// The first pass may cost more than all the others together. But one that is this slow leaves them no time.
	ctx, cancel := context.WithTimeoutCause(ctx, r.passTime, errTooSlow)
	defer cancel()
	out, err := r.Run(ctx, &pass)
	if err != nil && (errors.Is(context.Cause(ctx), errTooSlow) || apierr.Is(err, apierr.Timeout)) {
		return out, errTooSlow
	}
	return out, err
}

// errTooSlow refuses a query as soon as it is clear that its passes would run past its deadline.
var errTooSlow = apierr.New(apierr.QueryTooLarge,
	"the query needs more memory than it may have, and its passes would not finish in time: give it a longer timeout, narrow it, or use the approx_ functions")

// timeLeft is very long if ctx has no deadline.
func timeLeft(ctx context.Context) time.Duration {
	deadline, ok := ctx.Deadline()
	if !ok {
		return math.MaxInt64 / 4
	}
	return time.Until(deadline)
}

func (r *run) combine(ctx context.Context, out Output) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Compute(ctx, func(ctx context.Context) error { return r.combiner.Add(ctx, out.Rows, out.Raised) })
}
