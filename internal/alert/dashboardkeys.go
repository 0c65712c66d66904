package alert

import (
	"bytes"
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

var dashboardKeys = func() (parts map[string]map[string]string) {
	if err := json.Unmarshal(dashboardKeysJSON, &parts); err != nil {
		panic(err)
	}
	return parts
}()

// checkDashboardKeys refuses a panel or a variable with a key that the page does not know. Such a key is usually misspelt,
// and to ignore a misspelt filter would give a wrong figure. The dashboard's own keys are free, for other programs to use.
func checkDashboardKeys(document []byte) error {
	var dashboard map[string]any
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber() // not all of JSON's numbers fit a float64
	if err := decoder.Decode(&dashboard); err != nil {
		return apierr.New(apierr.BadRequest, "a dashboard must be one JSON object")
	}
	if err := checkKeys("panels", "panel", dashboard["panels"]); err != nil {
		return err
	}
	return checkKeys("variables", "variable", dashboard["variables"])
}

// checkKeys checks the value at a path, which should be one part of a dashboard or a list of them.
func checkKeys(path, part string, value any) error {
	known := dashboardKeys[part]
	if known == nil {
		return nil
	}
	switch value := value.(type) {
	case []any:
		for i, item := range value {
			if _, isObject := item.(map[string]any); !isObject {
				continue
			}
			if err := checkKeys(fmt.Sprintf("%s[%d]", path, i), part, item); err != nil {
				return err
			}
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if known[key] == "" {
				usable := slices.DeleteFunc(slices.Sorted(maps.Keys(known)), func(key string) bool { return known[key] == unusedKey })
				return apierr.New(apierr.BadRequest, "%s has the key %.100q, which the page does not know: a %s may have %s",
					path, key, part, strings.Join(usable, ", "))
			}
			if err := checkKeys(path+"."+key, strings.TrimSuffix(known[key], "[]"), value[key]); err != nil {
				return err
			}
		}
	}
	return nil
}
