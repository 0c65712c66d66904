package template

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	prometheus "github.com/prometheus/prometheus/template"
)

const (
	// maxWork bounds the work under one Budget, to a few milliseconds. Its unit is about a byte that is made or searched.
	maxWork = 4 << 20
	// stepCost is charged for each command and each turn of a loop.
	stepCost        = 1 << 10
	maxPatternBytes = 512
)

var errTooMuchWork = errors.New("the template does too much work")

// Expand runs the template.
func (t *Template) Expand(data Data, budget *Budget) (string, error) {
	if t.rewritten == "" {
		return Fill(t.text, data, budget), nil
	}
	x := &expansion{data, budget}
	if err := x.spend(len(t.rewritten)); err != nil {
		return "", err
	}
	now := model.Time(data.Now.UnixMilli())
	expander := prometheus.NewTemplateExpander(context.Background(), t.rewritten, "text", x.dot(), now, nil, nil, nil)
	expander.Funcs(map[string]any{
		"_charge": x.charge, "_repeat": x.repeat, "_show": x.show, "_number": x.number, "_present": present,
		"_digits": func(name string) string { return TextOf(x.Values, name) },
		// These could make or search megabytes in one call, so they are charged beforehand.
		"printf": printf, "match": x.match, "reReplaceAll": x.replaceAll,
	})
	expanded, err := expander.Expand()
	if err != nil {
		return "", plain(err)
	}
	return budget.quote(strings.ToValidUTF8(expanded, "\uFFFD"), len(t.text)), nil
}

// whereabouts matches what Go's and Prometheus's errors say before the cause. It is about the rewritten text.
var whereabouts = regexp.MustCompile(
	`^(error \w+ template text: )?template: text:[\d:]+ (executing "text" at <.*?>: )?(error calling _\w+: )?`)

func plain(err error) error { return errors.New(whereabouts.ReplaceAllString(err.Error(), "")) }

// expansion is one run of a template.
type expansion struct {
	Data
	budget *Budget
}

// dot is as in Prometheus, with Values.
type dot struct {
	Labels, ExternalLabels map[string]string
	Value                  float64
	Values                 map[string]any
}

func (x *expansion) dot() dot {
	d := dot{Labels: map[string]string{}, Value: math.NaN(), Values: map[string]any{}}
	for _, label := range x.Labels {
		d.Labels[label.Name] = Clip(label.Text, MaxQuotedBytes)
	}
	for _, v := range x.Values {
		if v.Text != "" {
			d.Values[v.Name] = floatOf(v.Text)
		}
	}
	if len(x.Values) > 0 {
		d.Value = floatOf(x.Values[0].Text)
	}
	return d
}

// floatOf returns NaN for a value that is absent.
func floatOf(text string) float64 {
	f, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return math.NaN()
	}
	return f
}

func (x *expansion) number(name string) float64 { return floatOf(TextOf(x.Values, name)) }

func present(values ...any) bool {
	return !slices.ContainsFunc(values, func(v any) bool {
		f, isFloat := v.(float64)
		return isFloat && math.IsNaN(f)
	})
}

func (x *expansion) spend(cost int) error {
	x.budget.work += stepCost + cost
	if x.budget.work > maxWork {
		return errTooMuchWork
	}
	return nil
}

// charge passes a command's result on.
func (x *expansion) charge(result any) (any, error) {
	text, _ := result.(string)
	return result, x.spend(len(text))
}

func (x *expansion) repeat(bodyBytes int) (string, error) { return "", x.spend(bodyBytes) }

// show prints an action's result. One of the alert's values has the digits that the answer gave it, and no exponent that it had not.
func (x *expansion) show(result any) (string, error) {
	if result == nil || !present(result) {
		return "", nil
	}
	text := fmt.Sprint(result)
	if f, isFloat := result.(float64); isFloat {
		if i := slices.IndexFunc(x.Values, func(v Pair) bool { return floatOf(v.Text) == f }); i >= 0 {
			text = x.Values[i].Text
		}
	}
	return text, x.spend(len(text) + len(x.Values))
}

// wideVerb matches a verb whose width or precision is over 999, or is an argument.
var wideVerb = regexp.MustCompile(`%[^a-zA-Z%]*(\d{4}|\*)`)

func printf(format string, args ...any) (string, error) {
	if strings.Count(format, "%") > 2*maxArguments || wideVerb.MatchString(strings.ReplaceAll(format, "%%", "")) {
		return "", errTooMuchWork
	}
	return fmt.Sprintf(format, args...), nil
}

// compile charges for a search of a text, in which each byte may also bring in so many more.
func (x *expansion) compile(pattern, text string, growth int) (*regexp.Regexp, error) {
	if len(pattern) > maxPatternBytes {
		return nil, fmt.Errorf("a pattern may be %d bytes at most", maxPatternBytes)
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err == nil {
		err = x.spend((len(program.Inst) + growth) * (len(text) + stepCost))
	}
	if err != nil {
		return nil, err
	}
	return regexp.Compile(pattern)
}

func (x *expansion) match(pattern, text string) (bool, error) {
	re, err := x.compile(pattern, text, 0)
	return err == nil && re.MatchString(text), err
}

func (x *expansion) replaceAll(pattern, replacement, text string) (string, error) {
	re, err := x.compile(pattern, text, len(replacement))
	if err != nil {
		return "", err
	}
	return re.ReplaceAllString(text, replacement), nil
}
