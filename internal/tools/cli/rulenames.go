package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// Prometheus's rules have no names of their own, and several may share their alert's. A rule's alerts hang on its name,
// so each takes that of the applied rule which it is most like, wherever it stands in the files.

var notInNames = regexp.MustCompile(`[^A-Za-z0-9_.-]+`)

// validName returns an alert's name if a rule can have that. Any other gets a checksum, so that its rule's name depends on no other's.
func validName(alert string) string {
	const maxBytes = 110
	name := strings.Trim(notInNames.ReplaceAllString(alert, "_"), "._-")
	if len(alert) <= maxBytes && !notInNames.MatchString(alert) && !strings.ContainsAny(alert[:1], ".-") {
		return alert
	}
	return fmt.Sprintf("%.*s_%04x", maxBytes, name, uint16(crc32.ChecksumIEEE([]byte(alert))))
}

// asLabel returns the label that gives an alert's name. A label is a template.
func asLabel(alert string) string { return strings.ReplaceAll(alert, "{{", `{{"{{"}}`) }

// givenLabels returns a rule's labels as its file has them.
func givenLabels(r client.Rule) map[string]string {
	labels := map[string]string{}
	maps.Copy(labels, r.Labels)
	delete(labels, rules.RuleLabel)
	delete(labels, rules.OwnerLabel)
	return labels
}

// likenesses give what two rules for one alert may have in common, the closest first.
var likenesses = []func(client.Rule) []any{
	func(r client.Rule) []any {
		return []any{r.PromQL, givenLabels(r), fmt.Sprint(r.Annotations), cmp.Or(r.Every, "1m"), cmp.Or(r.For, "0s"), r.KeepFiringFor, r.QueryOffset, r.Limit}
	},
	func(r client.Rule) []any { return []any{r.PromQL, givenLabels(r)} },
	func(r client.Rule) []any { return []any{givenLabels(r)} },
	func(r client.Rule) []any { return []any{r.PromQL} },
}

// isNamedAfter reports whether giveNames could have given an applied rule its name, for some alert.
func isNamedAfter(applied client.Rule, alert string) bool {
	label, isRenamed := applied.Labels[rules.RuleLabel]
	if !isRenamed {
		return applied.Name == alert
	}
	suffix, isOf := strings.CutPrefix(applied.Name, validName(alert))
	return label == asLabel(alert) && isOf && strings.Trim(suffix, "_0123456789") == ""
}

// giveNames names the rules from Prometheus's groups, given those that the tenant has. One that can't have its alert's name keeps that as a label.
// It reports whether any had to be numbered.
func (f *ruleFiles) giveNames(applied []client.Rule) (hasNumbers bool) {
	alerting, taken := f.fromGroups(), map[string]bool{}
	for _, rule := range f.rules[:len(f.rules)-len(alerting)] {
		taken[rule.Name] = true
	}
	names := make([]string, len(alerting))
	give := func(i int, name string) {
		if names[i] == "" && !taken[name] {
			names[i], taken[name] = name, true
		}
	}
	applied = slices.DeleteFunc(slices.Clone(applied), func(r client.Rule) bool { return r.PromQL == "" })
	for _, likeness := range likenesses {
		key := func(r client.Rule) string {
			text, _ := json.Marshal(likeness(r)) // strings and numbers always encode
			return string(text)
		}
		alike := map[string][]client.Rule{}
		for _, old := range applied {
			alike[key(old)] = append(alike[key(old)], old)
		}
		for i, rule := range alerting {
			for _, old := range alike[key(rule)] {
				if names[i] == "" && isNamedAfter(old, rule.Name) {
					give(i, old.Name)
				}
			}
		}
	}
	for i, rule := range alerting {
		if validName(rule.Name) == rule.Name {
			give(i, rule.Name)
		}
	}
	for i, rule := range alerting {
		base := validName(rule.Name)
		give(i, base)
		for n := 2; names[i] == ""; n++ {
			give(i, base+"_"+strconv.Itoa(n))
		}
		if names[i] != rule.Name {
			rule.Labels[rules.RuleLabel] = asLabel(rule.Name)
		}
		alerting[i].Name, hasNumbers = names[i], hasNumbers || names[i] != base
	}
	return hasNumbers
}
