package alert

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

func TestAPanelOrVariableWithAnUnknownKeyIsRefused(t *testing.T) {
	for document, want := range map[string]string{
		`{"panels": [{}, {"search": {"filter": []}}]}`:                  `panels[1].search has the key "filter"`,
		`{"panels": [{"filters": [], "search": {}}]}`:                   `panels[0] has the key "filters"`,
		`{"panels": [{"Title": "x"}]}`:                                  `panels[0] has the key "Title"`,
		`{"panels": [{"search": {"filters": [{"negate": true}]}}]}`:     `panels[0].search.filters[0] has the key "negate"`,
		`{"panels": [{"search": {"filters": {"negate": true}}}]}`:       `panels[0].search.filters has the key "negate"`,
		`{"panels": [{"search": {"also": [{"where": "a"}]}}]}`:          `panels[0].search.also[0] has the key "where"`,
		`{"variables": [{"dataset": "d", "field": "f", "default": 1}]}`: `variables[0] has the key "default", which the page does not know: a variable may have dataset, field`,
	} {
		if err := checkDashboardKeys([]byte(document)); !apierr.Is(err, apierr.BadRequest) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", document, err, want)
		}
	}
	for _, document := range []string{
		`{"owner": {"team": "ops"}, "panels": [null, 1e999, {"search": {"filters": [{"value": {"any": 1}}]}}]}`,
		// As the page of c1638c7 saved it.
		`{"panels": [{"title": "t", "width": 6, "kind": "chart", "search": {"dataset": "d", "words": "a:1", "where": "", "filters": [],
			"measure": "count", "of": "", "by": "", "columns": [], "fields": [{"name": "a", "types": ["number"]}]}}]}`,
	} {
		if err := checkDashboardKeys([]byte(document)); err != nil {
			t.Errorf("%s: %v", document, err)
		}
	}
}
