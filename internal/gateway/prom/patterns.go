package prom

import (
	"context"
	"errors"
	"io"
	"regexp"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

const (
	// maxTokens bounds the parser's time, which grows with their square.
	maxTokens = 4096
	// maxRequestSteps bounds all of a request's patterns together.
	maxRequestSteps = 512 << 10
)

// valueList matches what Grafana makes of a variable with many values. It has no more steps than bytes, so it may be longer than other patterns.
var valueList = regexp.MustCompile(`^\^?\(?(\\[[:punct:]]|[^\\()\[\]{}*+?^$])*\)?\$?$`)

// patterns holds a request's regular expressions to SQL's limits, before Prometheus compiles them. It leaves those that are malformed to Prometheus.
type patterns struct {
	steps               map[string]int
	allSteps, classWork int
}

// bytes is the memory that they take once they are compiled.
func (p *patterns) bytes() int64 { return int64(p.allSteps) * functions.BytesPerStep }

// stepsOf also takes a list of values that the engine has made.
func (p *patterns) stepsOf(pattern string) int {
	if steps, isKnown := p.steps[pattern]; isKnown {
		return steps
	}
	return len(pattern) + 1
}

// addText checks an expression or a selector, whose matchers the parser would compile.
func (p *patterns) addText(text string) error {
	lexer, isPattern := parser.Lex(text), false
	for range maxTokens {
		var item parser.Item
		lexer.NextItem(&item)
		switch {
		case item.Typ == parser.EOF || item.Typ == parser.ERROR:
			return nil
		case item.Typ == parser.COMMENT:
			continue
		case item.Typ == parser.STRING && isPattern:
			pattern, _ := strutil.Unquote(item.Val) // It is empty with an error.
			if err := p.add(pattern); err != nil {
				return err
			}
		}
		isPattern = item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX
	}
	return apierr.New(apierr.BadQuery, "a query may have %d names, numbers and operators", maxTokens)
}

// addCalls checks the patterns that are compiled as an expression is evaluated.
func (p *patterns) addCalls(expr parser.Expr) (err error) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall && call.Func.Name == "label_replace" {
			err = p.add(textOf(call.Args[replacePattern]))
		}
		return err
	})
	return err
}

func (p *patterns) add(pattern string) (err error) {
	steps := len(pattern) + 1
	if p.allSteps+steps <= maxRequestSteps && !valueList.MatchString(pattern) {
		p.classWork += sql.ClassWork(pattern)
		err = functions.ErrLargeClasses
		if p.classWork <= sql.MaxClassWork {
			_, steps, err = functions.ParseRegexp("(?s)", pattern)
		}
	}
	if errors.Is(err, functions.ErrLargeClasses) || errors.Is(err, functions.ErrPatternTooLarge) {
		return apierr.New(apierr.BadQuery, "the pattern %.40q cannot be used: %w", pattern, err)
	}
	lazymap.Put(&p.steps, pattern, steps)
	p.allSteps += max(steps, len(pattern))
	if p.allSteps > maxRequestSteps {
		return apierr.New(apierr.BadQuery, "a query's patterns may together have %d characters, with their repetitions written out", maxRequestSteps)
	}
	return nil
}

// anchored compiles a pattern as Prometheus does.
func anchored(pattern string) (*regexp.Regexp, error) {
	return regexp.Compile("^(?s:" + pattern + ")$")
}

// matcherOf takes turns at a pattern, and gives it up once the query has ended.
func (s *snapshot) matcherOf(m *labels.Matcher) func(value string) bool {
	steps, isSet := s.patterns.stepsOf(m.Value), len(m.SetMatches()) > 0
	var slow *regexp.Regexp
	return func(value string) bool {
		work := steps * (len(value) + 1)
		if work <= sql.MaxUnbrokenPatternWork || isSet {
			return s.fail(context.Cause(s.ctx)) == nil && s.spend(work) == nil && m.Matches(value)
		}
		if slow == nil {
			var err error
			slow, err = anchored(m.Value)
			if s.fail(err) != nil {
				return false
			}
		}
		matches := slow.MatchReader(&slowText{s, value, steps})
		return s.failure == nil && matches == (m.Type == labels.MatchRegexp)
	}
}

// slowText feeds a pattern that would take too long at a stretch. It is cut short if the query fails.
type slowText struct {
	s     *snapshot
	rest  string
	steps int
}

func (t *slowText) ReadRune() (r rune, size int, err error) {
	if err := t.s.spend(t.steps); err != nil {
		return 0, 0, err
	}
	if t.rest == "" {
		return 0, 0, io.EOF
	}
	r, size = utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[size:]
	return r, size, nil
}
