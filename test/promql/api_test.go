package promql

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// A question is an instant query at start if it has no step.
type question struct {
	expr       string
	start, end time.Time
	step       time.Duration
}

// engineFunc is a promql.QueryEngine that ignores the storage which it is given.
type engineFunc func(context.Context, question) *promql.Result

func (f engineFunc) NewInstantQuery(_ context.Context, _ storage.Queryable, _ promql.QueryOpts, expr string, at time.Time) (promql.Query, error) {
	return query{engine: f, question: question{expr: expr, start: at}}, nil
}

func (f engineFunc) NewRangeQuery(
	_ context.Context, _ storage.Queryable, _ promql.QueryOpts, expr string, start, end time.Time, step time.Duration,
) (promql.Query, error) {
	return query{engine: f, question: question{expr, start, end, step}}, nil
}

type query struct {
	promql.Query // the suite calls no other methods
	engine       engineFunc
	question     question
}

func (q query) Exec(ctx context.Context) *promql.Result { return q.engine(ctx, q.question) }
func (query) Close()                                    {}

// askLocally does not close its query, since that would end the life of its result.
func (q question) askLocally(ctx context.Context, engine *promql.Engine, from storage.Queryable) *promql.Result {
	var local promql.Query
	var err error
	if q.step == 0 {
		local, err = engine.NewInstantQuery(ctx, from, nil, q.expr, q.start)
	} else {
		local, err = engine.NewRangeQuery(ctx, from, nil, q.expr, q.start, q.end, q.step)
	}
	if err != nil {
		return &promql.Result{Err: err}
	}
	return local.Exec(ctx)
}

// outcomeOf writes a result in a form that does not depend on the order of its series.
func outcomeOf(r *promql.Result) string {
	if r.Err != nil {
		return "error: " + r.Err.Error()
	}
	var lines []string
	switch v := r.Value.(type) {
	case promql.Vector:
		for _, sample := range v {
			lines = append(lines, sample.String())
		}
	default:
		lines = append(lines, v.String())
	}
	for text := range r.Warnings {
		lines = append(lines, text)
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// api is Prometheus's HTTP API, on a cluster or on a real Prometheus.
type api struct{ url, token, dataset, feature string }

var pooled = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}

type reply struct {
	Status, Error   string
	Data            json.RawMessage
	Warnings, Infos []string
}

func (a api) call(ctx context.Context, path string, form url.Values) (r reply, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url+"/api/v1/"+path+"?"+form.Encode(), nil)
	if err != nil {
		return r, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + a.token}, "Shardlog-Dataset": {a.dataset}}
	response, err := pooled.Do(request)
	if err != nil {
		return r, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&r); err != nil {
		return r, fmt.Errorf("%s: %w", response.Status, err)
	}
	if r.Status != "success" {
		// The API says this before the engine's own words.
		return r, errors.New(strings.TrimPrefix(r.Error, `invalid parameter "query": `))
	}
	return r, nil
}

func seconds(t time.Time) string {
	return strconv.FormatFloat(float64(t.UnixMilli())/1000, 'f', -1, 64)
}

type point [2]any

func (p point) decoded() promql.FPoint {
	at, _ := p[0].(float64)
	f, _ := strconv.ParseFloat(fmt.Sprint(p[1]), 64) // a string's is not read
	return promql.FPoint{T: int64(math.Round(1000 * at)), F: f}
}

// annotation is a warning or a note, as the suite tells them apart.
type annotation struct {
	text string
	kind error
}

func (a annotation) Error() string { return a.text }
func (a annotation) Unwrap() error { return a.kind }

func (a api) ask(ctx context.Context, q question) *promql.Result {
	path, form := "query", url.Values{"query": {q.expr}, "time": {seconds(q.start)}}
	if q.step != 0 {
		path, form = "query_range", url.Values{"query": {q.expr}, "start": {seconds(q.start)}, "end": {seconds(q.end)}, "step": {fmt.Sprint(q.step.Seconds())}}
	}
	if a.feature != "" {
		form.Set("enable_feature", a.feature)
	}
	r, err := a.call(ctx, path, form)
	if err != nil {
		return &promql.Result{Err: err}
	}
	result := new(promql.Result)
	for kind, texts := range map[error][]string{annotations.PromQLWarning: r.Warnings, annotations.PromQLInfo: r.Infos} {
		for _, text := range texts {
			result.Warnings.Add(annotation{text, kind})
		}
	}
	result.Err = decodeValue(r.Data, result)
	return result
}

func decodeValue(text []byte, to *promql.Result) error {
	var data struct {
		ResultType string
		Result     json.RawMessage
	}
	if err := json.Unmarshal(text, &data); err != nil {
		return err
	}
	if data.ResultType == "scalar" || data.ResultType == "string" {
		var p point
		err := json.Unmarshal(data.Result, &p)
		to.Value = promql.Scalar{T: p.decoded().T, V: p.decoded().F}
		if data.ResultType == "string" {
			to.Value = promql.String{T: p.decoded().T, V: fmt.Sprint(p[1])}
		}
		return err
	}
	var elements []struct {
		Metric labels.Labels
		Value  point
		Values []point
	}
	err := json.Unmarshal(data.Result, &elements)
	vector, matrix := promql.Vector{}, promql.Matrix{}
	for _, e := range elements {
		series := promql.Series{Metric: e.Metric}
		for _, p := range e.Values {
			series.Floats = append(series.Floats, p.decoded())
		}
		vector, matrix = append(vector, promql.Sample{Metric: e.Metric, T: e.Value.decoded().T, F: e.Value.decoded().F}), append(matrix, series)
	}
	to.Value = matrix
	if data.ResultType == "vector" {
		to.Value = vector
	}
	return err
}
