package alert

import (
	"os"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

func TestAPanelsUnitDecimalsAndComparisonAreChecked(t *testing.T) {
	for members, want := range map[string]string{
		`"unit": "ms", "decimals": 0, "compare": "1d12h"`: "",
		`"unit": null, "decimals": null, "compare": ""`:   "",
		`"kind": "pie", "width": "wide"`:                  "", // as earlier releases took it
		`"unit": 5`:                                       "panels[0].unit must be a string",
		`"unit": "` + strings.Repeat("é", 21) + `"`:       "up to 20 characters",
		`"decimals": "2"`:                                 "panels[0].decimals must be a number",
		`"decimals": 1.5`:                                 "a whole number from 0 to 6",
		`"decimals": -1`:                                  "a whole number from 0 to 6",
		`"compare": "1w"`:                                 `panels[0].compare must be a length in d, h, m or s, such as 7d, and not "1w"`,
		`"compare": "0d"`:                                 "such as 7d",
		`"compare": "7d\n"`:                               "such as 7d",
		`"compare": ["7d"]`:                               "must be a string",
		`"search": {"unit": "ms"}`:                        `panels[0].search has the key "unit"`,
	} {
		expectRefusal(t, members, checkDashboardKeys([]byte(`{"panels": [{`+members+`}]}`)), want)
	}
}

func expectRefusal(t *testing.T, of string, err error, want string) {
	t.Helper()
	if want == "" && err != nil || want != "" && (!apierr.Is(err, apierr.BadRequest) || !strings.Contains(err.Error(), want)) {
		t.Errorf("%s: got %v, want %q", of, err, want)
	}
}

func TestCheckPanelsRefusesWhatThePageCannotRead(t *testing.T) {
	search := func(members string) string { return `{"kind": "chart", "search": {"dataset": "d", ` + members + `}}` }
	for panels, want := range map[string]string{
		search(`"measure": "p99.9", "of": "x", "filters": {"field": "f", "op": "=", "value": null}`): "",
		search(`"filters": [{"field": "f", "op": "=", "value": ["a", 1, null]}]`):                    "",
		`{"kind": "promql", "promql": "up", "dataset": "m", "width": 12}`:                            "",

		`null`:            "panels[0] is empty",
		`"chart"`:         "panels[0] must be an object",
		`{"sql": "x"}`:    `panels[0] needs "kind"`,
		`{"kind": "pie"}`: "panels[0].kind must be one of chart",
		`{"kind": ["a"]}`: "panels[0].kind must be a string",
		`{"kind": "sql"}`: `panels[0] needs "sql"`,

		`{"kind": "sql", "sql": "x", "width": 5}`:                                  "3, 4, 6, 8 or 12",
		`{"kind": "sql", "sql": "x", "dataset": "d"}`:                              `can't have "dataset"`,
		`{"kind": "top", "search": {}}`:                                            `panels[0].search needs "dataset"`,
		search(`"filter": []`):                                                     `has the key "filter"`,
		search(`"measure": "median"`):                                              "panels[0].search.measure must be one of",
		search(`"also": [{"measure": "median"}]`):                                  "also[0].measure must be one of",
		search(`"also": [{"measure": "heatmap"}]`):                                 "stands alone",
		search(`"then_by": "a"`):                                                   "then_by must be a list",
		search(`"then_by": ["a", "b", "c", "d"]`):                                  "4 groupings",
		search(`"filters": [{"field": "f", "op": "!=", "value": 1}]`):              "filters[0].op must be one of",
		search(`"filters": [{"field": "f", "op": "="}]`):                           `needs a "value"`,
		search(`"filters": [{"field": "f", "op": "=", "value": []}]`):              `needs a "value"`,
		search(`"filters": [{"field": "f", "op": ">", "value": [1]}]`):             `needs a "value"`,
		search(`"filters": [{"field": "f", "op": "=", "value": 1, "not": "yes"}]`): "not must be a boolean",
		strings.Repeat(search(`"by": "a"`)+",", 60) + search(`"by": "a"`):          "60 panels",
	} {
		expectRefusal(t, panels, CheckPanels([]byte(`{"version": 1, "panels": [`+panels+`]}`)), want)
	}
	expectRefusal(t, "no version", CheckPanels([]byte(`{"panels": []}`)), `"version": 1`)
	expectRefusal(t, "a variable", CheckPanels([]byte(`{"version": 1, "panels": [], "variables": [{"field": "f"}]}`)), `variables[0] needs "dataset"`)
	for _, shipped := range []string{"../tools/cli/demo_dashboard.json", "../../deploy/prometheus/dashboard.json"} {
		document, err := os.ReadFile(shipped)
		if err != nil {
			t.Fatal(err)
		}
		expectRefusal(t, shipped, CheckPanels(document), "")
	}
}
