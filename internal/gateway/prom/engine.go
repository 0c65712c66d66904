// Package prom speaks Prometheus's protocols: remote write, and the HTTP API for queries. PromQL runs on Prometheus's
// own engine, over the store's samples. docs/reference/metrics.md is its contract.
package prom

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

const (
	// subqueryStep is for a subquery that gives none. It is Prometheus's default interval for evaluations.
	subqueryStep    = time.Minute
	defaultLookback = 5 * time.Minute
	// maxNotes bounds an answer's warnings, and its infos, as in Prometheus.
	maxNotes = 10
)

// ErrExecution is in the error of a query that is well formed, but that can't be evaluated over its samples.
var ErrExecution = errors.New("execution")

// language has the functions and syntax that Prometheus calls experimental too. They change the meaning of no other query.
var language = parser.NewParser(parser.Options{
	EnableExperimentalFunctions: true, ExperimentalDurationExpr: true, EnableExtendedRangeSelectors: true, EnableBinopFillModifiers: true,
})

// parsing lets one expression with large patterns be parsed at a time outside a query, where no account bounds its memory.
var parsing sync.Mutex

// Parse reads an expression as queries do. Its error is an apierr.BadQuery.
func Parse(expr string) (parser.Expr, error) {
	var p patterns
	if err := p.addText(expr); err != nil {
		return nil, err
	}
	if p.allSteps > functions.MaxPatternSteps {
		parsing.Lock()
		defer parsing.Unlock()
	}
	parsed, err := language.ParseExpr(expr)
	if err != nil {
		return nil, apierr.New(apierr.BadQuery, "%w", err)
	}
	return parsed, p.addCalls(parsed)
}

// Store is what a query node does.
type Store interface {
	ReadSamples(context.Context, query.Tenant, query.SampleRequest, func(context.Context, *query.SampleReader) error) (query.SampleReading, error)
}

// Engine evaluates PromQL. It is safe for concurrent use.
type Engine struct {
	store Store
	// engines has a *promql.Engine for each engineKind.
	engines                     sync.Map
	steps                       shortMemory[stepsKey, *keptSteps]
	known                       shortMemory[knownKey, *knownSeries]
	reusedSteps, recalledSeries atomic.Int64
}

type engineKind struct {
	// points bounds the values that a query may hold at once.
	points         uint
	dropsNamesLate bool
}

// NewEngine returns an engine over a store.
func NewEngine(store Store) *Engine { return &Engine{store: store} }

// Keep gives the engine memory for range queries' answers, and for selectors' series. Call it before any query.
func (e *Engine) Keep(stepBytes, seriesBytes int) {
	e.steps.capacity, e.known.capacity = stepBytes, seriesBytes
}

// RecalledSeries counts the series whose labels were taken from that memory.
func (e *Engine) RecalledSeries() int64 { return e.recalledSeries.Load() }

// ReusedSteps counts the steps that were taken from those answers.
func (e *Engine) ReusedSteps() int64 { return e.reusedSteps.Load() }

// engineFor returns one whose queries' values fit in some memory. Rounding that down keeps the engines few.
func (e *Engine) engineFor(memoryBytes int64, dropsNamesLate bool) *promql.Engine {
	const keptBits = 3
	points := uint(max(memoryBytes/bytesPerPoint, 1))
	dropped := max(bits.Len(points)-keptBits, 0)
	kind := engineKind{points >> dropped << dropped, dropsNamesLate}
	engine, made := e.engines.Load(kind)
	if !made {
		engine, _ = e.engines.LoadOrStore(kind, promql.NewEngine(promql.EngineOpts{
			MaxSamples: int(kind.points), Timeout: query.MaxTimeout + time.Minute, Parser: language, EnableAtModifier: true, EnableNegativeOffset: true,
			NoStepSubqueryIntervalFn: func(int64) int64 { return subqueryStep.Milliseconds() }, EnableDelayedNameRemoval: dropsNamesLate,
		}))
	}
	return engine.(*promql.Engine)
}

// Request is one query.
type Request struct {
	query.SampleRequest
	Expr string
	// Time is that of an instant query, or zero for the cluster's. A range query goes from there to End in steps.
	Time, End time.Time
	Step      time.Duration
	// Lookback is how far back a selector looks for a sample, five minutes if it is zero.
	Lookback time.Duration
	// NoCache uses nothing that earlier queries have left.
	NoCache bool
	// DropsNamesLate is Prometheus's feature promql-delayed-name-removal.
	DropsNamesLate bool
}

// Result is the answer to a query.
type Result struct {
	Value parser.Value
	// Warnings has the engine's, and then the Reading's.
	Warnings, Infos []string
	Reading         query.SampleReading
}

// Instant evaluates an expression at one time. Errors are of package apierr.
func (e *Engine) Instant(ctx context.Context, tenant query.Tenant, req Request) (*Result, error) {
	req.Step = 0
	var value parser.Value
	result, err := e.evaluate(ctx, tenant, req, func(v parser.Value, _ *snapshot) error {
		if matrix, isPooled := v.(promql.Matrix); isPooled {
			matrix = slices.Clone(matrix)
			for i := range matrix {
				matrix[i].Floats = slices.Clone(matrix[i].Floats)
			}
			v = matrix
		}
		value = v
		return nil
	})
	if err != nil {
		return nil, err
	}
	result.Reading.Release()
	result.Value = value
	return result, nil
}

// evaluate gives use the value, which is good only during that call. The caller must release the result's reading.
func (e *Engine) evaluate(ctx context.Context, tenant query.Tenant, req Request, use func(parser.Value, *snapshot) error) (result *Result, err error) {
	result, req.Text = new(Result), req.Expr
	if req.Lookback <= 0 {
		req.Lookback = defaultLookback
	}
	result.Reading, err = e.store.ReadSamples(ctx, tenant, req.SampleRequest, func(ctx context.Context, r *query.SampleReader) error {
		s := &snapshot{ctx: ctx, reader: r, lookback: req.Lookback.Milliseconds(), tenant: tenant.ID, dataset: req.Dataset}
		if err := s.admit(req.Expr); err != nil {
			return err
		}
		if !req.NoCache {
			s.known = e.known.current()
		}
		defer func() { e.recalledSeries.Add(s.recalled) }()
		finish := func(o outcome) error {
			result.Warnings, result.Infos = o.warnings, o.infos
			return use(o.value, s)
		}
		if req.Step > 0 {
			return e.runSteps(s, tenant, req, finish)
		}
		return e.run(s, req, finish)
	})
	if err != nil {
		return nil, explain(err)
	}
	result.Warnings = slices.Concat(result.Warnings, result.Reading.Warnings)
	return result, nil
}

// outcome is what Prometheus's engine gives. Its lists are sorted.
type outcome struct {
	value           parser.Value
	warnings, infos []string
}

// run gives use the outcome, whose value is good only during that call.
func (e *Engine) run(s *snapshot, req Request, use func(outcome) error) error {
	q, err := e.prepare(s, req)
	if err != nil {
		return apierr.New(apierr.BadQuery, "invalid parameter \"query\": %w", err)
	}
	defer q.Close()
	statement := q.Statement().(*parser.EvalStmt)
	s.cost, err = costOf(statement)
	if err != nil {
		return err
	}
	all := s.patterns // It is a copy, since a range query may be run twice.
	if err := all.addCalls(statement.Expr); err != nil {
		return err
	}
	if err := s.take(s.cost.bytes + all.bytes() - s.patterns.bytes()); err != nil {
		return err
	}
	s.patterns.steps, s.hasSelected, s.info = all.steps, false, nil
	isWatched := false
	out := q.Exec(withPause(s.ctx, func() error {
		if s.hasSelected && !isWatched {
			isWatched = true
			s.watch(statement.Expr, s.cost.steps)
		}
		return s.pause()
	}))
	switch _, tooMany := errors.AsType[promql.ErrTooManySamples](out.Err); {
	case s.failure != nil:
		return s.failure
	case tooMany:
		return budget.ErrTooLarge
	case out.Err != nil:
		return executionError(out.Err)
	}
	warnings, infos := out.Warnings.AsStrings(req.Expr, maxNotes, maxNotes)
	slices.Sort(warnings)
	slices.Sort(infos)
	return use(outcome{out.Value, warnings, infos})
}

// explain replaces advice that is meant for SQL.
func explain(err error) error {
	if errors.Is(err, budget.ErrTooLarge) {
		return apierr.New(apierr.QueryTooLarge, "the query needs more memory than one may hold: select fewer series, or use a shorter range or a longer step")
	}
	return err
}

func executionError(cause error) error {
	f := apierr.New(apierr.BadQuery, "%w: %w", ErrExecution, cause)
	f.Message = cause.Error()
	return f
}

func (e *Engine) prepare(s *snapshot, req Request) (promql.Query, error) {
	engine, options := e.engineFor(s.reader.MemoryLimit(), req.DropsNamesLate), promql.NewPrometheusQueryOpts(false, req.Lookback)
	if req.Step > 0 {
		return engine.NewRangeQuery(s.ctx, s, options, req.Expr, req.Time, req.End, req.Step)
	}
	if req.Time.IsZero() {
		req.Time = s.reader.Now
	}
	return engine.NewInstantQuery(s.ctx, s, options, req.Expr, req.Time)
}
