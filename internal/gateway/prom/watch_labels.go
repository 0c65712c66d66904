package prom

import (
	"regexp"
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
// The bound passes block.MaxLabelBytes only if the size does.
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
	pay := s.payingFor(target)
	relabel := func(l labels.Labels) outcome {
		must(s.spend(int(l.ByteSize())))
		value, has := valueOf(l, pay)
		if !has {
			return outcome{labels: l}
		}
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

// payingFor refuses a value that a label can't hold, and charges for any other.
func (s *snapshot) payingFor(label string) func(bytes int) {
	return func(bytes int) {
		must(checkValueSize(label, bytes))
		s.mustTake(labelCopies * int64(bytes+len(label)))
	}
}

func checkValueSize(label string, bytes int) error {
	if bytes > block.MaxLabelBytes {
		return apierr.New(apierr.QueryTooLarge, "a value of the label %.300q has 16 MiB or more, which PromQL can't hold", label)
	}
	return nil
}

var (
	// takesAll matches the usual patterns, which take any value that is not empty as a whole.
	takesAll = regexp.MustCompile(`^(\.[*+]|\(\.[*+]\))$`)
	// replacementPiece cuts a replacement into pieces that name at most one group each.
	replacementPiece = regexp.MustCompile(`\$\$|\$[^$]*|[^$]+`)
)

// replacing returns nil for a pattern that is malformed.
func (s *snapshot) replacing(source, pattern, replacement string) relabeling {
	re, err := anchored(pattern)
	if err != nil {
		return nil
	}
	steps, values := s.patterns.stepsOf(pattern)*(1+re.NumSubexp()/8), strings.Count(replacement, "$")
	isWhole := takesAll.MatchString(pattern)
	return func(l labels.Labels, pay func(int)) (string, bool) {
		old := l.Get(source)
		found := []int{0, len(old), 0, len(old)}
		if isWhole && old != "" {
			found = found[:2+2*re.NumSubexp()]
		} else {
			found = re.FindReaderSubmatchIndex(&slowText{s, old, steps})
			must(s.failure)
		}
		if found == nil {
			return "", false
		}
		size := len(replacement) + values*len(old)
		if size > block.MaxLabelBytes {
			size = expandedSize(re, replacement, old, found)
		}
		pay(size)
		return string(re.ExpandString(nil, replacement, old, found)), true
	}
}

// expandedSize measures a replacement one piece at a time, and stops once it is too long for a label.
func expandedSize(re *regexp.Regexp, replacement, old string, found []int) (size int) {
	var expanded []byte
	for _, piece := range replacementPiece.FindAllString(replacement, -1) {
		expanded = re.ExpandString(expanded[:0], piece, old, found)
		size += len(expanded)
		if size > block.MaxLabelBytes {
			break
		}
	}
	return size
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
		size := max(len(names)-1, 0) * len(separator)
		for i, name := range names {
			values[i] = l.Get(name)
			size += len(values[i])
		}
		pay(size)
		return strings.Join(values, separator), true
	}
}
