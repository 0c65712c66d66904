package prom

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/query"
)

const (
	// PathPrefix begins the paths of all of Prometheus's calls.
	PathPrefix = "/api/v1/"
	// engineVersion is the release of Prometheus whose engine go.mod names. Clients choose their calls by it.
	engineVersion = "3.15.1"
	// maxSteps is Prometheus's bound on a range query.
	maxSteps  = 11_000
	truncated = "results truncated due to limit"
)

// Call answers a request with something that sends itself. Answer an error with WriteQueryError.
type Call func(*Engine, *http.Request, query.Tenant) (http.Handler, error)

// Calls are those that query nodes answer, by GET and by POST, under their paths.
var Calls = map[string]Call{
	PathPrefix + "query":               (*Engine).serveInstant,
	PathPrefix + "query_range":         (*Engine).serveRange,
	PathPrefix + "series":              (*Engine).serveSeries,
	PathPrefix + "labels":              (*Engine).serveLabels,
	PathPrefix + "label/{name}/values": (*Engine).serveLabels,
	PathPrefix + "status/buildinfo":    (*Engine).serveBuild,
	PathPrefix + "metadata":            (*Engine).serveMetadata,
}

// IsQuery reports whether a path is under PathPrefix and does not write.
func IsQuery(path string) bool { return strings.HasPrefix(path, PathPrefix) && path != WritePath }

func (e *Engine) serveInstant(r *http.Request, tenant query.Tenant) (http.Handler, error) {
	p := paramsOf(r)
	return e.serveQuery(p, tenant, Request{Time: p.time("time", time.Time{})})
}

func (e *Engine) serveRange(r *http.Request, tenant query.Tenant) (http.Handler, error) {
	p := paramsOf(r)
	p.require("start", "end", "step")
	req := Request{Time: p.time("start", earliest), End: p.time("end", latest), Step: p.duration("step")}
	switch span := req.End.UnixMilli() - req.Time.UnixMilli(); {
	case span < 0:
		p.refuse("end", "end timestamp must not be before start time")
	case req.Step < time.Millisecond:
		p.refuse("step", "zero or negative query resolution step widths are not accepted. Try a positive integer")
	case span/req.Step.Milliseconds() > maxSteps:
		p.refuse("step", "exceeded maximum resolution of 11,000 points per timeseries. Try decreasing the query resolution (?step=XX)")
	}
	return e.serveQuery(p, tenant, req)
}

func (e *Engine) serveQuery(p *params, tenant query.Tenant, req Request) (http.Handler, error) {
	req.SampleRequest, req.Expr, req.Lookback = p.sampleRequest(), p.Form.Get("query"), p.duration("lookback_delta")
	req.NoCache, req.DropsNamesLate = strings.Contains(p.Header.Get("Cache-Control"), "no-store"), p.dropsNamesLate()
	limit := p.limit()
	if p.err != nil {
		return nil, p.err
	}
	var out encoder
	var isCut bool
	result, err := e.evaluate(p.Context(), tenant, req, func(v parser.Value, s *snapshot) error {
		switch all := v.(type) {
		case promql.Vector:
			v, isCut = firstOf(all, limit)
		case promql.Matrix:
			v, isCut = firstOf(all, limit)
		}
		out = encoder{snapshot: s}
		out.value(v)
		return out.err
	})
	if err != nil {
		return nil, err
	}
	return &reply{out.data, noteCut(result.Warnings, isCut), result.Infos, result.Reading}, nil
}

func firstOf[S ~[]E, E any](all S, limit int) (first S, isCut bool) {
	return all[:min(len(all), limit)], len(all) > limit
}

func noteCut(warnings []string, isCut bool) []string {
	if isCut {
		return append(warnings, truncated)
	}
	return warnings
}

// A listing writes at most limit of the things that some selectors match.
type listing func(q storage.Querier, selectors [][]*labels.Matcher, limit int, out *encoder) (isCut bool, err error)

func (e *Engine) serveListing(p *params, tenant query.Tenant, list listing) (http.Handler, error) {
	req, limit := p.sampleRequest(), p.limit()
	start, end := p.time("start", earliest), p.time("end", latest)
	if p.err != nil {
		return nil, p.err
	}
	req.Text = strings.Join(append([]string{p.URL.Path}, p.Form["match[]"]...), " ")
	var out encoder
	var isCut bool
	reading, err := e.store.ReadSamples(p.Context(), tenant, req, func(ctx context.Context, r *query.SampleReader) error {
		s := &snapshot{ctx: ctx, reader: r}
		if err := s.admit(p.Form["match[]"]...); err != nil {
			return err
		}
		selectors, err := p.selectors()
		if err != nil {
			return err
		}
		out = encoder{snapshot: s}
		isCut, err = list(&querier{s, start.UnixMilli(), end.UnixMilli()}, selectors, limit, &out)
		if err != nil {
			return err
		}
		return out.err
	})
	if err != nil {
		return nil, explain(err)
	}
	return &reply{data: out.data, warnings: noteCut(nil, isCut), reading: reading}, nil
}

func (e *Engine) serveSeries(r *http.Request, tenant query.Tenant) (http.Handler, error) {
	p := paramsOf(r)
	p.require("match[]")
	hints := &storage.SelectHints{Start: p.time("start", earliest).UnixMilli(), End: p.time("end", latest).UnixMilli(), Func: "series"}
	return e.serveListing(p, tenant, func(q storage.Querier, selectors [][]*labels.Matcher, limit int, out *encoder) (bool, error) {
		var all []labels.Labels
		for _, matchers := range selectors {
			set := q.Select(r.Context(), true, hints, matchers...)
			for set.Next() {
				all = append(all, set.At().Labels())
			}
			if set.Err() != nil {
				return false, set.Err()
			}
		}
		slices.SortFunc(all, labels.Compare)
		all, isCut := firstOf(slices.CompactFunc(all, labels.Equal), limit)
		out.list(len(all), func(i int) int { return labelTextBytes(all[i]) }, func(i int) { out.labels(all[i]) })
		return isCut, nil
	})
}

// serveLabels lists a label's values, or the labels' names if the path has no label.
func (e *Engine) serveLabels(r *http.Request, tenant query.Tenant) (http.Handler, error) {
	p, name := paramsOf(r), r.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	if r.PathValue("name") != "" && !model.UTF8Validation.IsValidLabelName(name) {
		p.refuse("name", "invalid label name: %.64q", name)
	}
	return e.serveListing(p, tenant, func(q storage.Querier, selectors [][]*labels.Matcher, limit int, out *encoder) (bool, error) {
		if len(selectors) == 0 {
			selectors = append(selectors, nil)
		}
		var all []string
		for _, matchers := range selectors {
			some, _, err := q.LabelValues(r.Context(), name, &storage.LabelHints{Limit: min(limit, math.MaxInt-1) + 1}, matchers...) // One more shows a cut.
			if err != nil {
				return false, err
			}
			all = append(all, some...)
		}
		slices.Sort(all)
		all, isCut := firstOf(slices.Compact(all), limit)
		out.list(len(all), func(i int) int { return 2*len(all[i]) + len(`"",`) }, func(i int) { out.text(all[i]) })
		return isCut, nil
	})
}

func (e *Engine) serveBuild(*http.Request, query.Tenant) (http.Handler, error) {
	build := version.Current()
	data, err := json.Marshal(map[string]string{
		"version": engineVersion, "revision": build.Revision, "branch": "", "buildUser": "", "buildDate": "", "goVersion": runtime.Version(),
		"application": "Shardlog " + build.Version,
	})
	return &reply{data: data}, err
}

// serveMetadata lists nothing, since metrics' types and help are not kept. Query editors ask for it before they complete a name.
func (e *Engine) serveMetadata(*http.Request, query.Tenant) (http.Handler, error) {
	return &reply{data: []byte("{}")}, nil
}
