package alert

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// dashboardValuesJSON has a valueRule for each "part.key" that can't have just any value of its type.
// The web page is built from the same file.
//
//go:embed dashboardvalues.json
var dashboardValuesJSON []byte

type valueRule struct {
	// Pattern matches the text of the values that are allowed, and Must describes them.
	Pattern *regexp.Regexp
	Must    string
	// Always has the API check the value too. It leaves the others to the page, since earlier releases stored any.
	Always bool
}

var dashboardValues = decodeEmbedded[map[string]valueRule](dashboardValuesJSON)

// The page has the same limits.
const maxPanels, maxVariables, maxMeasures, maxGroupings = 60, 12, 6, 4

// CheckPanels is stricter than PutDashboard: it refuses a dashboard unless the web page can read all of it.
// It does not run the panels, and so judges no SQL, PromQL or words.
func CheckPanels(document []byte) error {
	dashboard, err := decodeDashboard(document)
	if err != nil {
		return err
	}
	if dashboard["version"] != json.Number("1") || dashboard["panels"] == nil {
		return apierr.New(apierr.BadRequest, `a dashboard needs "version": 1 and "panels"`)
	}
	if err := cmp.Or(checkType("panels", "panel[]", dashboard["panels"]), checkType("variables", "variable[]", dashboard["variables"])); err != nil {
		return err
	}
	if lengthOf(dashboard["panels"]) > maxPanels || lengthOf(dashboard["variables"]) > maxVariables {
		return apierr.New(apierr.BadRequest, "a dashboard may have %d panels and %d variables", maxPanels, maxVariables)
	}
	return eachPart(dashboard, func(p dashboardPart) error { return cmp.Or(p.checkKeys(), p.checkValues(true), p.checkWhole()) })
}

func lengthOf(value any) int {
	list, _ := value.([]any)
	return len(list)
}

// checkValues takes a null for an absent key.
func (p dashboardPart) checkValues(all bool) error {
	for _, key := range slices.Sorted(maps.Keys(p.members)) {
		value, name := p.members[key], p.kind+"."+key
		if name == "search.measure" {
			name = "measure.measure"
		}
		rule, hasRule := dashboardValues[name]
		if value == nil || !all && !rule.Always {
			continue
		}
		if err := checkType(p.path+"."+key, dashboardKeys[p.kind][key], value); err != nil {
			return err
		}
		if text := fmt.Sprint(value); hasRule && !rule.Pattern.MatchString(text) {
			return apierr.New(apierr.BadRequest, "%s.%s must be %s, and not %.100q", p.path, key, rule.Must, text)
		}
	}
	return nil
}

// checkType takes one of the types in dashboardKeys.
func checkType(path, wanted string, value any) error {
	itemType, isList := strings.CutSuffix(wanted, "[]")
	fits := false
	switch value := value.(type) {
	case nil:
		fits = true
	case string:
		fits = wanted == "string"
	case json.Number:
		fits = wanted == "number"
	case bool:
		fits = wanted == "boolean"
	case map[string]any:
		fits = dashboardKeys[wanted] != nil || wanted == "filter[]" // A lone filter is a list of one.
	case []any:
		fits = isList
		for i := 0; isList && i < len(value); i++ {
			if value[i] == nil {
				return apierr.New(apierr.BadRequest, "%s[%d] is empty", path, i)
			}
			if err := checkType(fmt.Sprintf("%s[%d]", path, i), itemType, value[i]); err != nil {
				return err
			}
		}
	}
	switch {
	case fits || wanted == "any" || wanted == unusedKey:
		return nil
	case isList:
		return apierr.New(apierr.BadRequest, "%s must be a list", path)
	case dashboardKeys[wanted] != nil:
		return apierr.New(apierr.BadRequest, "%s must be an object", path)
	}
	return apierr.New(apierr.BadRequest, "%s must be a %s", path, wanted)
}

// checkWhole checks that a part has the keys that it needs, and that they go together.
func (p dashboardPart) checkWhole() error {
	has := func(key string) bool { return p.members[key] != nil && p.members[key] != "" }
	var needed []string
	switch p.kind {
	case "panel":
		own := []string{"search"}
		switch p.members["kind"] {
		case "sql", "table":
			own = []string{"sql"}
		case "promql", "promql_table":
			own = []string{"promql", "dataset"}
		}
		needed = []string{"kind", own[0]}
		for _, key := range []string{"search", "sql", "promql", "dataset"} {
			if has("kind") && has(key) && !slices.Contains(own, key) {
				return apierr.New(apierr.BadRequest, "%s is of the kind %v, and so can't have %q", p.path, p.members["kind"], key)
			}
		}
	case "search":
		needed = []string{"dataset"}
		if lengthOf(p.members["also"]) >= maxMeasures || lengthOf(p.members["then_by"]) >= maxGroupings {
			return apierr.New(apierr.BadRequest, "%s may have %d measures and %d groupings", p.path, maxMeasures, maxGroupings)
		}
	case "measure":
		if p.members["measure"] == "heatmap" {
			return apierr.New(apierr.BadRequest, "%s can't be a heat map, which stands alone", p.path)
		}
	case "filter":
		needed = []string{"field", "op"}
		if !p.hasFilterValue() {
			return apierr.New(apierr.BadRequest, `%s needs a "value": text, a number, a boolean or null, or for = and : a list of those`, p.path)
		}
	case "variable":
		needed = []string{"dataset", "field"}
	}
	for _, key := range needed {
		if !has(key) {
			return apierr.New(apierr.BadRequest, "%s needs %q", p.path, key)
		}
	}
	return nil
}

func (p dashboardPart) hasFilterValue() bool {
	value, isGiven := p.members["value"]
	values, isList := value.([]any)
	if !isList || p.members["op"] != "=" && p.members["op"] != ":" {
		values = []any{value}
	}
	return isGiven && len(values) > 0 && !slices.ContainsFunc(values, func(value any) bool {
		switch value.(type) {
		case []any, map[string]any:
			return true
		}
		return false
	})
}
