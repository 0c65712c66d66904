package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// ruleDocument is one YAML document: Shardlog's own rules, Prometheus's groups, or those within a Kubernetes PrometheusRule.
type ruleDocument struct {
	Rules  []client.Rule
	Groups []rulefmt.RuleGroup

	APIVersion     any `yaml:"apiVersion"`
	Kind, Metadata any
	Spec           rulefmt.RuleGroups
}

// ruleFiles is what some files hold.
type ruleFiles struct {
	rules []client.Rule
	// recorded has the names of the recording rules, which are not among rules.
	recorded []string
	// ofGroups counts the last of rules, which are from Prometheus's groups.
	ofGroups int
}

// readRules refuses a key that it does not know, so that a misspelt one is not taken to be in force.
func readRules(paths ...string) (*ruleFiles, error) {
	files := new(ruleFiles)
	var alerting []client.Rule
	for _, path := range paths {
		documents, err := readRuleDocuments(path)
		if err != nil {
			return nil, err
		}
		for _, document := range documents {
			files.rules = append(files.rules, document.Rules...)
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
	for i, rule := range files.rules {
		if rule.Name == "" {
			return nil, fmt.Errorf("rule %d has no name", i+1)
		}
		if taken[rule.Name] {
			return nil, fmt.Errorf("two rules are named %q", rule.Name)
		}
		taken[rule.Name] = true
	}
	files.rules, files.ofGroups = append(files.rules, alerting...), len(alerting)
	if len(files.rules)+len(files.recorded) == 0 {
		return nil, errors.New("the files hold no rules")
	}
	return files, nil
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
			return nil, fmt.Errorf(`%s must hold a list of rules under "rules", or Prometheus's under "groups": %w`, path, err)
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
	offset := ""
	if group.QueryOffset != nil {
		offset = duration.Format(time.Duration(*group.QueryOffset))
	}
	labels := map[string]string{}
	maps.Copy(labels, group.Labels)
	maps.Copy(labels, rule.Labels)
	delete(labels, rules.RuleLabel) // Prometheus replaces it
	return client.Rule{
		Name: rule.Alert, PromQL: rule.Expr, Labels: labels, Annotations: rule.Annotations, Limit: max(0, group.Limit),
		Every: format(group.Interval), For: format(rule.For), KeepFiringFor: format(rule.KeepFiringFor),
		QueryOffset: offset,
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

var metricNames = regexp.MustCompile(`[A-Za-z_:][\w:]*`)

// recordedIn returns the recording rules whose series a rule reads.
func (f *ruleFiles) recordedIn(rule client.Rule) []string {
	names := slices.DeleteFunc(metricNames.FindAllString(rule.PromQL, -1), func(name string) bool { return !slices.Contains(f.recorded, name) })
	slices.Sort(names)
	return slices.Compact(names)
}
