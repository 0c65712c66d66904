package model

import (
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// featureDatasets returns those of the features that a run names.
func featureDatasets(seed int, also []string) (named []*Dataset) {
	for _, d := range []*Dataset{
		{Name: "annotated", Annotated: true, Features: []string{history.Search, history.Derived, history.Weights, history.Tails}},
		{Name: "sourced", Features: []string{history.Sources}},
		{Name: "replaced", Features: []string{history.Replacements}},
		{Name: "marked", Features: []string{history.Marks}},
		{Name: "scraped", Features: []string{history.Samples}},
	} {
		d.Tenant, d.Partitions, d.Resizes = fmt.Sprintf("c%d", seed), 4, true
		d.Features = slices.DeleteFunc(d.Features, func(name string) bool { return !slices.Contains(also, name) })
		if len(d.Features) > 0 {
			named = append(named, d)
		}
	}
	if slices.Contains(also, history.Summaries) {
		named = append(named, &Dataset{
			Tenant: fmt.Sprintf("c%d", seed), Name: "summed", Partitions: 1, Resizes: true, Annotated: true,
			Features: []string{history.Summaries, history.Derived, history.Weights},
		})
	}
	return named
}

// Has reports whether the dataset is there for a feature.
func (d *Dataset) Has(feature string) bool { return slices.Contains(d.Features, feature) }

// Body writes a tally dataset's events as a request's body.
func (d *Dataset) Body(events []Event) (body []byte) {
	if !d.Annotated {
		return NDJSON(events)
	}
	for i, e := range events {
		body = fmt.Appendf(body, `{"note":%q,%s%s`, e.Note(), e.weightFields(), NDJSON(events[i : i+1])[1:])
	}
	return body
}
