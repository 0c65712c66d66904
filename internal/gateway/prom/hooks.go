package prom

import (
	"context"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"
)

// Prometheus's engine knows nothing of processors and accounts. This file has the two ways into it, which are both the whole
// process's (journal/promql-bounds.md): the tracer that makes its contexts, and its table of functions.

func init() {
	otel.SetTracerProvider(tracers{})
	promql.FunctionCalls[passThrough.Name] = func(vectors []promql.Vector, _ promql.Matrix, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		return append(h.Out, vectors[0]...), nil
	}
	for name, function := range promql.FunctionCalls {
		if function != nil {
			promql.FunctionCalls[name] = func(vectors []promql.Vector, window promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
				if n := len(args); cap(args) > n {
					if w, isWatched := args[:n+1][n].(watcher); isWatched {
						return w.call(vectors, window, args, h)
					}
				}
				return function(vectors, window, args, h)
			}
			unwatched[name] = function
		}
	}
}

// unwatched has the engine's own functions.
var unwatched = map[string]promql.FunctionCall{}

// passThrough returns its first argument. No query can name it.
var passThrough = &parser.Function{Name: "pass through", ReturnType: parser.ValueTypeVector}

// A watcher lies just past the end of a call's arguments, where the engine does not look.
type watcher struct {
	parser.Expr
	call promql.FunctionCall
}

// replace has the engine evaluate one call by another function. That may panic with an error, which ends the query.
func replace(call *parser.Call, by promql.FunctionCall) {
	n := len(call.Args)
	call.Args = append(call.Args[:n:n], watcher{call: by})[:n]
}

// before runs ahead of each evaluation of a call.
func before(call *parser.Call, do func(vectors []promql.Vector, window promql.Matrix, at int64)) {
	function := unwatched[call.Func.Name]
	replace(call, func(vectors []promql.Vector, window promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		do(vectors, window, h.Ts)
		return function(vectors, window, args, h)
	})
}

// observe shows see each step of a vector, before anything else gets any step of it. In a range, the series then come in any order.
func observe(expr *parser.Expr, see func(v promql.Vector, at int64)) {
	call := &parser.Call{Func: passThrough, Args: parser.Expressions{*expr}, PosRange: (*expr).PositionRange()}
	before(call, func(vectors []promql.Vector, _ promql.Matrix, at int64) { see(vectors[0], at) })
	*expr = call
}

// The engine asks its context for Err at each node, series and step, but that context is its own, and never asks its parent.
// Only the tracer can give it another.

type tracers struct{ noop.TracerProvider }

func (tracers) Tracer(string, ...trace.TracerOption) trace.Tracer { return tracer{} }

type tracer struct{ noop.Tracer }

func (tracer) Start(ctx context.Context, _ string, _ ...trace.SpanStartOption) (context.Context, trace.Span) {
	if _, isPolite := ctx.(*polite); !isPolite {
		if pause, isQuery := ctx.Value(pauseKey{}).(func() error); isQuery {
			ctx = &polite{ctx, pause}
		}
	}
	return ctx, noop.Span{}
}

type pauseKey struct{}

// withPause has the engine call pause wherever it could stop. An error stops it.
func withPause(ctx context.Context, pause func() error) context.Context {
	return context.WithValue(ctx, pauseKey{}, pause)
}

type polite struct {
	context.Context
	pause func() error
}

func (p *polite) Err() error {
	if err := p.pause(); err != nil {
		return err
	}
	return p.Context.Err()
}
