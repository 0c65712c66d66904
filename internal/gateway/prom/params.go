package prom

import (
	"errors"
	"math"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/query"
)

// DatasetHeader names a dataset other than the default.
const DatasetHeader = "Shardlog-Dataset"

// maxFormBytes bounds a query's body.
const maxFormBytes = 2 << 20

// params reads a request's parameters, from its address and its body. The first fault sticks.
type params struct {
	*http.Request
	err error
}

func paramsOf(r *http.Request) *params {
	p := &params{Request: r}
	r.Body = http.MaxBytesReader(nil, r.Body, maxFormBytes)
	err := r.ParseForm()
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); err == nil && kind == "multipart/form-data" {
		err = r.ParseMultipartForm(maxFormBytes)
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		p.err = apierr.New(apierr.TooLarge, "a query's body may be %d MiB", maxFormBytes>>20)
	} else if f, isFault := errors.AsType[*apierr.Error](err); isFault {
		p.err = f
	} else if err != nil {
		p.err = apierr.New(apierr.BadRequest, "the parameters cannot be read: %w", err)
	}
	return p
}

func (p *params) refuse(name, format string, args ...any) {
	if p.err == nil {
		p.err = apierr.New(apierr.BadRequest, "invalid parameter %q: "+format, append([]any{name}, args...)...)
	}
}

func (p *params) require(names ...string) {
	for _, name := range names {
		if p.Form.Get(name) == "" {
			p.refuse(name, "it is missing")
		}
	}
}

// The times that Prometheus's own clients send for no bound at all, and the farthest that are told apart from those.
const (
	earliestText, latestText = "-292273086-05-16T16:47:06Z", "292277025-08-18T07:12:54.999999999Z"
	farthestSeconds          = 1e15
)

var earliest, latest = time.Unix(-farthestSeconds, 0), time.Unix(farthestSeconds, 0)

func (p *params) time(name string, otherwise time.Time) time.Time {
	text := p.Form.Get(name)
	switch text {
	case "":
		return otherwise
	case earliestText:
		return earliest
	case latestText:
		return latest
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(seconds) {
		whole, fraction := math.Modf(min(max(seconds, -farthestSeconds), farthestSeconds))
		return time.Unix(int64(whole), int64(math.Round(fraction*1000))*int64(time.Millisecond))
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		p.refuse(name, "cannot parse %.64q to a valid timestamp", text)
	}
	return t
}

// duration returns zero if there is none.
func (p *params) duration(name string) time.Duration {
	text := p.Form.Get(name)
	if text == "" {
		return 0
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(seconds) < math.MaxInt64/float64(time.Second) {
		return time.Duration(seconds * float64(time.Second))
	}
	d, err := model.ParseDuration(text)
	if err != nil {
		p.refuse(name, "cannot parse %.64q to a valid duration", text)
	}
	return time.Duration(d)
}

// limit returns the most results that are wanted.
func (p *params) limit() int {
	text := p.Form.Get("limit")
	limit, err := strconv.Atoi(text)
	if text != "" && (err != nil || limit < 0) {
		p.refuse("limit", "it must be a whole number that is not negative")
	}
	if limit <= 0 {
		return math.MaxInt
	}
	return limit
}

// dropsNamesLate reads enable_feature, which takes the names of Prometheus's flag.
func (p *params) dropsNamesLate() (asked bool) {
	const parameter = "enable_feature"
	for name := range strings.SplitSeq(strings.Join(p.Form[parameter], ","), ",") {
		switch name {
		case "promql-delayed-name-removal":
			asked = true
		case "", "promql-experimental-functions", "promql-duration-expr", "promql-extended-range-selectors", "promql-binop-fill-modifiers": // They are always on.
		default:
			p.refuse(parameter, "the feature %.64q is not supported", name)
		}
	}
	return asked
}

// selectors parses match[], once a query has admitted its texts.
func (p *params) selectors() ([][]*labels.Matcher, error) {
	selectors, err := language.ParseMetricSelectors(p.Form["match[]"])
	if err != nil {
		p.refuse("match[]", "%v", err)
	}
	for _, matchers := range selectors {
		matchesEmpty := true
		for _, m := range matchers {
			matchesEmpty = matchesEmpty && m.Matches("")
		}
		if matchesEmpty {
			p.refuse("match[]", "match[] must contain at least one non-empty matcher")
		}
	}
	return selectors, p.err
}

func (p *params) sampleRequest() query.SampleRequest {
	return query.SampleRequest{Dataset: p.Header.Get(DatasetHeader), Timeout: p.duration("timeout")}
}
