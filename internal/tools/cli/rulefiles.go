package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// ruleDocument is one YAML document: Shardlog's own lists, Prometheus's groups, or those within a Kubernetes PrometheusRule.
type ruleDocument struct {
	Rules      []client.Rule
	Targets    []client.Target
	Dashboards []dashboardFile
	Datasets   []datasetFile
	Groups     []rulefmt.RuleGroup

	APIVersion     any `yaml:"apiVersion"`
	Kind, Metadata any
	Spec           rulefmt.RuleGroups
}

// ruleFiles is what some files hold: rules, and for `shardlog apply` what goes with them.
type ruleFiles struct {
	rules      []client.Rule
	targets    []client.Target
	dashboards []dashboardFile
	datasets   []datasetFile
	// recorded has the names of the recording rules, which are not among rules.
	recorded []string
	// ofGroups counts the last of rules, which are from Prometheus's groups.
	ofGroups int
	// hasSecretURLs says that some of a target's URL came from the environment.
	hasSecretURLs bool
	// paths has each name's file, by the kind of thing. A kind is there if some file has a list of it, even an empty one.
	paths map[string]map[string]string
}

func (f *ruleFiles) has(kind, name string) bool { return f.paths[kind][name] != "" }

// addNames notes the names in one of a file's lists, which is nil if the file has none.
func addNames[T any](f *ruleFiles, path, kind string, list []T, nameOf func(T) string) error {
	if list != nil && f.paths[kind] == nil {
		f.paths[kind] = map[string]string{}
	}
	for i, item := range list {
		switch name := nameOf(item); {
		case name == "":
			return fmt.Errorf("%s: %s %d has no name", path, kind, i+1)
		case f.has(kind, name):
			return fmt.Errorf("two %ss are named %q, in %s", kind, name, strings.Join(slices.Compact([]string{f.paths[kind][name], path}), " and "))
		default:
			f.paths[kind][name] = path
		}
	}
	return nil
}

// add takes in Shardlog's own lists.
func (f *ruleFiles) add(path string, d ruleDocument) error {
	f.rules, f.targets = append(f.rules, d.Rules...), append(f.targets, d.Targets...)
	f.dashboards, f.datasets = append(f.dashboards, d.Dashboards...), append(f.datasets, d.Datasets...)
	return cmp.Or(
		addNames(f, path, "rule", d.Rules, func(r client.Rule) string { return r.Name }),
		addNames(f, path, "target", d.Targets, func(t client.Target) string { return t.Name }),
		addNames(f, path, "dashboard", d.Dashboards, func(d dashboardFile) string { return d.Name }),
		addNames(f, path, "dataset", d.Datasets, func(d datasetFile) string { return d.Name }),
	)
}

// readRules is readDefinitions for files that must have rules.
func readRules(paths ...string) (*ruleFiles, error) {
	files, err := readDefinitions(paths...)
	if err == nil && len(files.rules)+len(files.recorded) == 0 {
		return nil, errors.New("the files hold no rules")
	}
	return files, err
}

// readDefinitions refuses a key that it does not know, so that a misspelt one is not taken to be in force.
func readDefinitions(paths ...string) (*ruleFiles, error) {
	files := &ruleFiles{paths: map[string]map[string]string{}}
	var alerting []client.Rule
	for _, path := range paths {
		documents, err := readRuleDocuments(path)
		if err != nil {
			return nil, err
		}
		for _, document := range documents {
			if err := files.add(path, document); err != nil {
				return nil, err
			}
			for _, group := range append(document.Groups, document.Spec.Groups...) {
				for i, rule := range group.Rules {
					switch {
					case (rule.Alert == "") == (rule.Record == "") || rule.Expr == "":
						return nil, fmt.Errorf(`%s: rule %d of the group %q needs "expr", and either "alert" or "record"`, path, i+1, group.Name)
					case rule.Record != "":
						files.recorded = append(files.recorded, rule.Record)
					default:
						alerting = append(alerting, ruleOf(group, rule))
					}
				}
			}
		}
	}
	taken := map[string]bool{}
	for _, rule := range files.rules {
		taken[rule.Name] = true
	}
	giveNames(alerting, taken)
	files.rules, files.ofGroups = append(files.rules, alerting...), len(alerting)
	return files, addNames(files, "Prometheus's groups", "rule", alerting, func(r client.Rule) string { return r.Name })
}

// inYAMLErrors matches the Go type that lacks a key, and the start of a value, which may be a secret.
var inYAMLErrors = regexp.MustCompile(" in type \\S+| `.*`")

// describeYAMLError adds the likely cause of an error that the decoder can't explain, since it does not show in an editor.
func describeYAMLError(err error, text []byte) string {
	message := inYAMLErrors.ReplaceAllString(err.Error(), "")
	switch {
	case strings.Contains(message, "cannot start any token"):
		return message + " (such as a tab or a backtick: indent with spaces)"
	case bytes.ContainsRune(text, '\u00a0'):
		return message + " (the file has a no-break space, which YAML does not take for a space)"
	}
	return message
}

func readRuleDocuments(path string) (documents []ruleDocument, err error) {
	text, err := readFileOrStdin(path)
	if err != nil {
		return nil, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	for {
		var document ruleDocument
		err := decoder.Decode(&document)
		if errors.Is(err, io.EOF) {
			return documents, nil
		}
		if err != nil {
			return nil, fmt.Errorf(`%s must hold lists under "rules", "targets", "dashboards" or "datasets", or Prometheus's under "groups": %s`,
				path, describeYAMLError(err, text))
		}
		documents = append(documents, document)
	}
}

// ruleOf returns one of Prometheus's alerting rules under its alert's name, which may not suit a rule.
func ruleOf(group rulefmt.RuleGroup, rule rulefmt.Rule) client.Rule {
	format := func(d model.Duration) string {
		if d == 0 {
			return ""
		}
		return duration.Format(time.Duration(d))
	}
	labels := map[string]string{}
	maps.Copy(labels, group.Labels)
	maps.Copy(labels, rule.Labels)
	delete(labels, rules.RuleLabel) // Prometheus replaces it
	return client.Rule{
		Name: rule.Alert, PromQL: rule.Expr, Labels: labels, Annotations: rule.Annotations, Limit: max(0, group.Limit),
		Every: format(group.Interval), For: format(rule.For), KeepFiringFor: format(rule.KeepFiringFor),
		QueryOffset: format(*cmp.Or(group.QueryOffset, new(model.Duration))),
	}
}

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

// giveNames renames the rules whose alerts' names are taken, or are not valid names. Their alerts keep those.
func giveNames(alerting []client.Rule, taken map[string]bool) {
	var renamed []*client.Rule
	for i, rule := range alerting {
		if taken[rule.Name] || validName(rule.Name) != rule.Name {
			renamed = append(renamed, &alerting[i])
		} else {
			taken[rule.Name] = true
		}
	}
	for _, rule := range renamed {
		rule.Labels[rules.RuleLabel] = strings.ReplaceAll(rule.Name, "{{", `{{"{{"}}`) // a label is a template
		base := validName(rule.Name)
		rule.Name = base
		for n := 2; taken[rule.Name]; n++ {
			rule.Name = base + "_" + strconv.Itoa(n)
		}
		taken[rule.Name] = true
	}
}

// fromGroups returns the rules that are from Prometheus's groups, which name no targets and no dataset.
func (f *ruleFiles) fromGroups() []client.Rule { return f.rules[len(f.rules)-f.ofGroups:] }

// refusals returns an error for each recording rule.
func (f *ruleFiles) refusals() (refusals []error) {
	for _, name := range f.recorded {
		refusals = append(refusals, fmt.Errorf("%s: recording rules are not supported: have Prometheus record it, and send it by remote write", name))
	}
	return refusals
}

// warningsOf adds to the cluster's warnings of a rule those that only the files show.
func (f *ruleFiles) warningsOf(rule, saved client.Rule) []string {
	warnings := saved.PutWarnings
	for _, name := range f.recordedIn(rule) {
		warnings = append(warnings, "it reads "+name+", which has samples only while something else records it")
	}
	return warnings
}

var metricNames = regexp.MustCompile(`[A-Za-z_:][\w:]*`)

// recordedIn returns the recording rules whose series a rule reads.
func (f *ruleFiles) recordedIn(rule client.Rule) []string {
	names := slices.DeleteFunc(metricNames.FindAllString(rule.PromQL, -1), func(name string) bool { return !slices.Contains(f.recorded, name) })
	slices.Sort(names)
	return slices.Compact(names)
}
