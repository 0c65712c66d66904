package prom

import (
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// The arguments of label_replace and label_join. Each puts a text, which is a replacement or a separator, into its target.
const relabelTarget, relabelText, relabelSource, replacePattern = 1, 2, 3, 4

// textOf takes an expression whose type is a string.
func textOf(expr parser.Expr) string {
	for {
		switch e := expr.(type) {
		case *parser.StringLiteral:
			return e.Val
		case *parser.ParenExpr:
			expr = e.Expr
		default:
			return ""
		}
	}
}

// A relabeling gives a series' new value, or false if it gets none. It calls pay with a bound on the size, before it makes that.
type relabeling func(l labels.Labels, pay func(bytes int)) (value string, has bool)

// watchRelabeling leaves label_replace and label_join to the engine if they are sure to be small, since that is quicker, and keeps the
// series' order. But the engine takes all series at a stretch. So any other is evaluated here, one series at a time.
func (s *snapshot) watchRelabeling(call *parser.Call, e extent) extent {
	target, text := textOf(call.Args[relabelTarget]), textOf(call.Args[relabelText])
	var valueOf relabeling
	values, texts, patternSteps := len(call.Args)-relabelSource, len(call.Args)-relabelSource, 1
	if call.Func.Name == "label_replace" {
		pattern := textOf(call.Args[replacePattern])
		values, texts, patternSteps = strings.Count(text, "$"), 1, s.patterns.stepsOf(pattern)
		valueOf = s.replacing(textOf(call.Args[relabelSource]), pattern, text)
	} else {
		valueOf = joining(call.Args[relabelSource:], text)
	}
	if valueOf == nil || !model.UTF8Validation.IsValidLabelName(target) {
		return e // The engine refuses it at once.
	}
	longest := float64(max(values, 1))*e.text + e.series*float64(texts*len(text)+1)
	if added := longest + e.series*float64(len(target)); s.isSmall(added) && (e.text+e.series)*float64(patternSteps) <= sql.MaxUnbrokenPatternWork {
		_ = s.take(labelCopies * int64(added)) // The engine asks for the failure next.
		return extent{e.series, longest}
	}
	type outcome struct {
		labels  labels.Labels
		isNamed bool
	}
	builder, known := labels.NewBuilder(labels.EmptyLabels()), map[uint64]outcome{}
	pay := func(bytes int) { s.mustTake(labelCopies * int64(bytes+len(target))) }
	relabel := func(l labels.Labels) outcome {
		must(s.spend(int(l.ByteSize())))
		value, has := valueOf(l, pay)
		if !has {
			return outcome{labels: l}
		}
		must(checkValue(target, value))
		builder.Reset(l)
		return outcome{builder.Set(target, value).Labels(), target == model.MetricNameLabel}
	}
	call.Func = passThrough
	replace(call, func(vectors []promql.Vector, _ promql.Matrix, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		for _, sample := range vectors[0] {
			hash := sample.Metric.Hash()
			o, isKnown := known[hash]
			if !isKnown {
				o = relabel(sample.Metric)
				known[hash] = o
			}
			sample.Metric, sample.DropName = o.labels, sample.DropName && !o.isNamed
			h.Out = append(h.Out, sample)
		}
		return h.Out, nil
	})
	return extent{e.series, unknown.text}
}

func checkValue(label, value string) error {
	if len(value) > block.MaxLabelBytes {
		return apierr.New(apierr.QueryTooLarge, "a value of the label %.300q has 16 MiB or more, which PromQL can't hold", label)
	}
	return nil
}

// replacing returns nil for a pattern that is malformed.
func (s *snapshot) replacing(source, pattern, replacement string) relabeling {
	re, err := anchored(pattern)
	if err != nil {
		return nil
	}
	steps, values := s.patterns.stepsOf(pattern)*(1+re.NumSubexp()/8), strings.Count(replacement, "$")
	return func(l labels.Labels, pay func(int)) (string, bool) {
		old := l.Get(source)
		found := re.FindReaderSubmatchIndex(&slowText{s, old, steps})
		must(s.failure)
		if found == nil {
			return "", false
		}
		pay(len(replacement) + values*len(old))
		return string(re.ExpandString(nil, replacement, old, found)), true
	}
}

// joining returns nil if a source is no label's name.
func joining(sources parser.Expressions, separator string) relabeling {
	names, values := make([]string, len(sources)), make([]string, len(sources))
	for i, source := range sources {
		names[i] = textOf(source)
		if !model.UTF8Validation.IsValidLabelName(names[i]) {
			return nil
		}
	}
	return func(l labels.Labels, pay func(int)) (string, bool) {
		size := 0
		for i, name := range names {
			values[i] = l.Get(name)
			size += len(values[i]) + len(separator)
		}
		pay(size)
		return strings.Join(values, separator), true
	}
}
