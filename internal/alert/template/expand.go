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

	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxWork bounds the work under one Budget, to a few milliseconds. Its unit is about a byte that is made or searched.
	maxWork = 4 << 20
	// stepCost is charged for each command and each turn of a loop.
	stepCost        = 1 << 10
	maxPatternBytes = 512
	// classCost is charged for each unit of sql.ClassWork.
	classCost = 32
)

var errTooMuchWork = errors.New("the template does too much work")

// Expand runs the template.
func (t *Template) Expand(data Data, budget *Budget) (string, error) {
	if t.rewritten == "" {
		return Fill(t.text, data, budget), nil
	}
	return t.expand(&expansion{Data: data, budget: budget})
}

func (t *Template) expand(x *expansion) (string, error) {
	if err := x.spend(len(t.rewritten)); err != nil {
		return "", err
	}
	now := model.Time(x.Now.UnixMilli())
	expander := prometheus.NewTemplateExpander(context.Background(), t.rewritten, "text", x.dot(), now, nil, nil, nil)
	expander.Funcs(map[string]any{
		"_charge": x.charge, "_weigh": x.weigh, "_repeat": x.repeat, "_show": x.show, "_number": x.number, "_present": present,
		"_digits": func(name string) string { return TextOf(x.Values, name) },
		// These could make or search megabytes in one call, so they are charged beforehand.
		"printf": x.printf, "match": x.match, "reReplaceAll": x.replaceAll,
	})
	if x.isTrial { // whether its bounds fit depends on the alert
		expander.Funcs(map[string]any{"slice": func(whole any, _ ...int) any { return whole }})
	}
	expanded, err := expander.Expand()
	if err != nil {
		return "", plain(err)
	}
	return x.budget.quote(strings.ToValidUTF8(expanded, "\uFFFD"), len(t.text)), nil
}

// whereabouts matches what Go's and Prometheus's errors say before the cause. It is about the rewritten text.
var whereabouts = regexp.MustCompile(
	`^(error \w+ template text: )?template: text:[\d:]+ (executing "text" at <.*?>: )?(error calling _\w+: )?`)

func plain(err error) error { return errors.New(whereabouts.ReplaceAllString(err.Error(), "")) }

// expansion is one run of a template.
type expansion struct {
	Data
	budget *Budget
	// isTrial is set for Check, whose alert is made up.
	isTrial bool
}

// dot is as in Prometheus, with Values.
type dot struct {
	Labels, ExternalLabels map[string]string
	Value                  float64
	Values                 map[string]any
}

func (x *expansion) dot() dot {
	d := dot{Labels: map[string]string{}, Value: absent, Values: map[string]any{}}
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

// absent stands for a value that the alert lacks. It is a NaN, but not the one that a series may have.
var absent = math.Float64frombits(math.Float64bits(math.NaN()) + 1)

func floatOf(text string) float64 {
	f, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return absent
	}
	return f
}

func (x *expansion) number(name string) float64 { return floatOf(TextOf(x.Values, name)) }

func present(values ...any) bool {
	return !slices.ContainsFunc(values, func(v any) bool {
		f, isFloat := v.(float64)
		return isFloat && math.Float64bits(f) == math.Float64bits(absent)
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
func (x *expansion) charge(result any) (any, error) { return result, x.spend(sizeOf(result)) }

// weigh passes an argument on, so that a function is paid for before it formats that.
func (x *expansion) weigh(argument any) (any, error) {
	return argument, x.spend(sizeOf(argument) - stepCost)
}

// sizeOf estimates the bytes of a value as text. Whatever a map holds was charged when that was made, which bounds the work here.
func sizeOf(v any) (size int) {
	const perMember = 256 // a format's width counts for each
	switch v := v.(type) {
	case string:
		return len(v)
	case dot:
		return sizeOf(v.Labels) + sizeOf(v.Values)
	case map[string]string:
		for name, text := range v {
			size += perMember + len(name) + len(text)
		}
	case map[string]any:
		for name, member := range v {
			size += perMember + len(name) + sizeOf(member)
		}
	}
	return size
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

// numberedArgument matches what has a format print an argument again.
var numberedArgument = regexp.MustCompile(`\[\d+\]`)

func (x *expansion) printf(format string, args ...any) (string, error) {
	if strings.Count(format, "%") > 2*maxArguments || wideVerb.MatchString(strings.ReplaceAll(format, "%%", "")) {
		return "", errTooMuchWork
	}
	for i := 0; i < len(args) && numberedArgument.MatchString(format); i++ {
		if err := x.spend(strings.Count(format, "%") * sizeOf(args[i])); err != nil {
			return "", err
		}
	}
	text := fmt.Sprintf(format, args...)
	if x.isTrial && badFormat.MatchString(text) && !badFormat.MatchString(format+fmt.Sprint(args...)) {
		return "", fmt.Errorf("the format does not fit its arguments, and gives %.200q: values are floats, and labels are strings", text)
	}
	return text, nil
}

// badFormat matches how package fmt marks a mistake.
var badFormat = regexp.MustCompile(`%!.?\(`)

// ignoresCase matches the flag with which the parser visits each character of a range.
var ignoresCase = regexp.MustCompile(`\(\?[a-zA-Z-]*i`)

// compile charges for a search of a text, in which each byte may also bring in so many more.
func (x *expansion) compile(pattern, text string, growth int) (*regexp.Regexp, error) {
	if len(pattern) > maxPatternBytes {
		return nil, fmt.Errorf("a pattern may be %d bytes at most", maxPatternBytes)
	}
	classes := pattern
	if !ignoresCase.MatchString(pattern) {
		classes = strings.ReplaceAll(pattern, "-", "")
	}
	if err := x.spend(classCost * sql.ClassWork(classes)); err != nil {
		return nil, err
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
