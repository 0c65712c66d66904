package alert

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// dashboardKeysJSON has the keys that the web page knows in each part of a dashboard, with the type of each key's value.
// The page is built from the same file. A type that ends in [] is a list.
//
//go:embed dashboardkeys.json
var dashboardKeysJSON []byte

// unusedKey is the type of a key that earlier pages saved, and that means nothing. It is accepted, and never suggested.
const unusedKey = "unused"

var dashboardKeys = decodeEmbedded[map[string]map[string]string](dashboardKeysJSON)

func decodeEmbedded[T any](file []byte) (decoded T) {
	if err := json.Unmarshal(file, &decoded); err != nil {
		panic(err)
	}
	return decoded
}

// checkDashboardKeys refuses a panel or a variable with a key that the page does not know. Such a key is usually misspelt,
// and to ignore a misspelt filter would give a wrong figure. The dashboard's own keys are free, for other programs to use.
// Of the values it checks only those that no earlier release took: see valueRule.Always.
func checkDashboardKeys(document []byte) error {
	dashboard, err := decodeDashboard(document)
	if err != nil {
		return err
	}
	return eachPart(dashboard, func(p dashboardPart) error { return cmp.Or(p.checkKeys(), p.checkValues(false)) })
}

func decodeDashboard(document []byte) (dashboard map[string]any, err error) {
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber() // not all of JSON's numbers fit a float64
	if err := decoder.Decode(&dashboard); err != nil {
		return nil, apierr.New(apierr.BadRequest, "a dashboard must be one JSON object")
	}
	return dashboard, nil
}

// A dashboardPart is an object in a dashboard, of one of the kinds that dashboardKeys lists.
type dashboardPart struct {
	path, kind string
	members    map[string]any
}

// eachPart visits a dashboard's panels and variables, each before the parts within it.
func eachPart(dashboard map[string]any, visit func(dashboardPart) error) error {
	if err := walkParts("panels", "panel", dashboard["panels"], visit); err != nil {
		return err
	}
	return walkParts("variables", "variable", dashboard["variables"], visit)
}

// walkParts takes the value at a path, which should be one part of a dashboard or a list of them.
func walkParts(path, kind string, value any, visit func(dashboardPart) error) error {
	known := dashboardKeys[kind]
	if known == nil {
		return nil
	}
	switch value := value.(type) {
	case []any:
		for i, item := range value {
			if _, isObject := item.(map[string]any); !isObject {
				continue
			}
			if err := walkParts(fmt.Sprintf("%s[%d]", path, i), kind, item, visit); err != nil {
				return err
			}
		}
	case map[string]any:
		if err := visit(dashboardPart{path, kind, value}); err != nil {
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if err := walkParts(path+"."+key, strings.TrimSuffix(known[key], "[]"), value[key], visit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p dashboardPart) checkKeys() error {
	known := dashboardKeys[p.kind]
	for _, key := range slices.Sorted(maps.Keys(p.members)) {
		if known[key] == "" {
			usable := slices.DeleteFunc(slices.Sorted(maps.Keys(known)), func(key string) bool { return known[key] == unusedKey })
			return apierr.New(apierr.BadRequest, "%s has the key %.100q, which the page does not know: a %s may have %s",
				p.path, key, p.kind, strings.Join(usable, ", "))
		}
	}
	return nil
}
