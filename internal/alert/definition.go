// Package alert keeps, evaluates and delivers alert rules. docs/reference/alerts.md is the user's view.
//
// A rule, its alerts and its changes are state in its tenant's directory shard (see
// package rules). A [Store] reads and writes that state for the API. An [Evaluator] on each
// query node runs the rules of some shards, appends what changed, and sends it on.
//
// Which node evaluates a shard decides only who works. The shard's verdict decides which
// evaluation counts, so two evaluators of one rule record each change once.
package alert

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

const (
	minEvery    = time.Second
	maxDuration = 366 * 24 * time.Hour
	// minUnknownAfter is the least time without a whole answer after which a rule is unknown.
	minUnknownAfter = 10 * time.Second

	maxLabelBytes      = 4 << 10
	maxAnnotationBytes = 16 << 10
	maxTargets         = 16
	maxURLBytes        = 4 << 10
)

// Definition is a rule as its owner writes it.
type Definition struct {
	// Name is optional in a request. It lets a reply be sent back as it is.
	Name string `json:"name,omitempty"`
	// A rule has either SQL or PromQL.
	SQL    string `json:"sql,omitempty"`
	PromQL string `json:"promql,omitempty"`
	// Dataset has the samples that PromQL reads, and QueryOffset is how long before now it is evaluated.
	Dataset     string `json:"dataset,omitempty"`
	QueryOffset string `json:"query_offset,omitempty"`
	Every       string `json:"every"`
	For         string `json:"for"`
	// KeepFiringFor is how long an alert goes on firing once its row has gone.
	KeepFiringFor string `json:"keep_firing_for,omitempty"`
	// Limit, if set, makes the rule unknown while its answer has more rows.
	Limit         int               `json:"limit,omitempty"`
	UnknownFields string            `json:"unknown_fields"`
	Labels        map[string]string `json:"labels"`
	Annotations   map[string]string `json:"annotations"`
	Notify        []Target          `json:"notify"`
	// EraseLabels, if false, keeps deletes from changing the rule's history.
	EraseLabels *bool `json:"erase_labels,omitempty"`
	// Weighted is as in a query.
	Weighted *bool `json:"weighted,omitempty"`
	// A Paused rule is not evaluated.
	Paused bool `json:"paused,omitempty"`
	// FormerlyRead has the datasets that only the rule's earlier definitions read. In a request it is ignored.
	FormerlyRead []string `json:"formerly_read,omitempty"`
	// FormerLabels has hashes of the Labels, the selected literals and the untraced labels that earlier definitions had,
	// for erasure to spare. It is only stored.
	FormerLabels []uint64 `json:"former_labels,omitempty"`
	// FormerSources is like that for the expressions that their queries selected, in which erasure looks for labels.
	FormerSources []string `json:"former_sources,omitempty"`
	// Warnings are only in the reply to a PUT. In a request they are ignored.
	Warnings []string `json:"warnings,omitempty"`
}

// Target is where a rule's changes go.
type Target struct {
	Type string `json:"type"`
	URL  string `json:"url,omitempty"`
	// RoutingKey is PagerDuty's, for which URL is optional.
	RoutingKey string `json:"routing_key,omitempty"`
}

var routingKeyPattern = regexp.MustCompile(`^[!-~]{1,255}$`)

// VariablePattern matches ${NAME} in a target, which the command reads from its environment.
var VariablePattern = regexp.MustCompile(`\$\{[A-Za-z_]\w*\}`)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$`)

func checkName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return apierr.New(apierr.BadRequest, "a %s's name must match %s", kind, namePattern)
	}
	return nil
}

// normalized checks a definition and fills in its defaults, so that two ways to write
// one rule encode alike.
func (d Definition) normalized(name string) (Definition, error) {
	refuse := func(format string, args ...any) (Definition, error) {
		return Definition{}, apierr.New(apierr.BadRequest, format, args...)
	}
	every, everyErr := duration.Parse(cmp.Or(d.Every, "1m"))
	hold, holdErr := duration.Parse(cmp.Or(d.For, "0s"))
	keep, keepErr := duration.Parse(cmp.Or(d.KeepFiringFor, "0s"))
	d.UnknownFields = cmp.Or(d.UnknownFields, "error")
	_, validMode := query.ParseUnknownFields(d.UnknownFields)
	_, emptyLabel := d.Labels[""]
	_, emptyAnnotation := d.Annotations[""]
	switch {
	case d.Name != "" && d.Name != name:
		return refuse(`"name" differs from the name in the path`)
	case d.text() == "":
		return refuse(`a rule needs "sql" or "promql": each row of its answer is an alert`)
	case everyErr != nil || every < minEvery || every > maxDuration:
		return refuse(`"every" must be a duration from "1s" to "366d"`)
	case holdErr != nil || hold < 0 || hold > maxDuration:
		return refuse(`"for" must be a duration from "0s" to "366d"`)
	case keepErr != nil || keep < 0 || keep > maxDuration:
		return refuse(`"keep_firing_for" must be a duration from "0s" to "366d"`)
	case d.Limit < 0:
		return refuse(`"limit" can't be negative`)
	case !validMode:
		return refuse(`"unknown_fields" must be "error" or "null"`)
	case emptyLabel || emptyAnnotation:
		return refuse("a label or an annotation needs a name")
	case len(encodeObject(d.Labels)) > maxLabelBytes:
		return refuse(`"labels" may be %d bytes at most`, maxLabelBytes)
	case len(encodeObject(d.Annotations)) > maxAnnotationBytes:
		return refuse(`"annotations" may be %d bytes at most`, maxAnnotationBytes)
	case len(d.Notify) > maxTargets:
		return refuse("a rule may notify %d targets at most", maxTargets)
	}
	if err := d.checkTemplates(); err != nil {
		return Definition{}, err
	}
	out := Definition{
		SQL: d.SQL, Every: duration.Format(every), For: duration.Format(hold), UnknownFields: d.UnknownFields,
		Labels: orEmpty(d.Labels), Annotations: orEmpty(d.Annotations), Notify: []Target{}, EraseLabels: d.EraseLabels, Weighted: d.Weighted, Paused: d.Paused,
		KeepFiringFor: formatUnlessZero(keep), Limit: d.Limit,
	}
	if err := out.takePromQL(d, name); err != nil {
		return Definition{}, err
	}
	for _, target := range d.Notify {
		switch {
		case !slices.Contains(notify.Types, target.Type):
			return refuse(`a target's "type" must be one of %q`, notify.Types)
		case target.Type == notify.PagerDuty && !routingKeyPattern.MatchString(target.RoutingKey):
			return refuse(`a target of type %q needs a "routing_key": the integration's key, without spaces`, target.Type)
		case target.Type != notify.PagerDuty && target.RoutingKey != "":
			return refuse(`only a target of type %q has a "routing_key"`, notify.PagerDuty)
		case VariablePattern.MatchString(target.URL + " " + target.RoutingKey):
			return refuse("a target has a variable such as ${NAME}, which the cluster does not expand: " +
				"give its value, or use 'shardlog alert apply'")
		case len(target.URL) > maxURLBytes:
			return refuse(`a target's "url" may be %d bytes at most`, maxURLBytes)
		case !slices.Contains(out.Notify, target):
			out.Notify = append(out.Notify, target)
		}
	}
	return out, nil
}

func formatUnlessZero(d time.Duration) string {
	if d == 0 {
		return ""
	}
	return duration.Format(d)
}

// text returns the query, in whichever language.
func (d *Definition) text() string { return cmp.Or(d.SQL, d.PromQL) }

// load returns the evaluations in an hour of a normalized definition, rounded up.
func (d *Definition) load() uint64 {
	if d.Paused {
		return 0
	}
	every, _ := duration.Parse(d.Every)
	return uint64((time.Hour + every - 1) / every)
}

func (d *Definition) addresses() []rules.Address {
	var addresses []rules.Address
	for _, target := range d.Notify {
		addresses = append(addresses, rules.Address(target))
	}
	return addresses
}

func orEmpty[V any](m map[string]V) map[string]V {
	if m == nil {
		return map[string]V{}
	}
	return m
}

// encode is deterministic, since encoding/json sorts the keys of maps.
func encode(v any) []byte {
	var buf bytes.Buffer
	encoder := json.NewEncoder(&buf)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(v); err != nil {
		panic(err) // this package's types always encode
	}
	return bytes.TrimSuffix(buf.Bytes(), []byte("\n"))
}

func encodeObject[V any](m map[string]V) string { return string(encode(orEmpty(m))) }

// schedule is what an evaluator needs of a stored definition.
type schedule struct {
	sql string
	// promql is set in place of sql.
	promql                      promQuery
	keepFiringFor               time.Duration
	limit                       int
	unknownFields               query.UnknownFields
	every, hold                 time.Duration
	eraseLabels, paused         bool
	unweighted                  bool
	labels                      ruleLabels
	labelsJSON, annotationsJSON string
	formerlyRead, formerSources []string
	formerLabels                []uint64
	// quotedLabels has the names of the own labels of a rule in PromQL that its annotations mention. keepsHidden is set from cluster version 5.
	quotedLabels []string
	keepsHidden  atomic.Bool
	// within is set while a rule is tried for a token that is limited to datasets.
	within access.Datasets

	// tableNames is found when it is first needed: see datasets.
	findDatasets sync.Once
	tableNames   []string
	// keys is found at the first answer that has rows.
	findKeys sync.Once
	keys     *inspect.GroupingKeys
}

func parseSchedule(stored string) (*schedule, error) {
	var d Definition
	if err := json.Unmarshal([]byte(stored), &d); err != nil {
		return nil, err
	}
	every, everyErr := duration.Parse(d.Every)
	hold, holdErr := duration.Parse(d.For)
	s := &schedule{sql: d.SQL, every: every, hold: hold, eraseLabels: d.EraseLabels == nil || *d.EraseLabels, paused: d.Paused}
	keep, keepErr := duration.Parse(cmp.Or(d.KeepFiringFor, "0s"))
	offset, offsetErr := QueryOffset(d.QueryOffset)
	s.promql, s.keepFiringFor, s.limit = promQuery{d.PromQL, d.Dataset, offset, d.QueryOffset != ""}, keep, d.Limit
	s.formerlyRead, s.formerLabels, s.formerSources = d.FormerlyRead, d.FormerLabels, d.FormerSources
	s.unweighted = d.Weighted != nil && !*d.Weighted
	s.unknownFields, _ = query.ParseUnknownFields(d.UnknownFields)
	s.labels = newRuleLabels(d.Labels)
	s.labelsJSON = s.labels.withoutRow()
	if len(d.Annotations) > 0 {
		s.annotationsJSON = encodeObject(d.Annotations)
	}
	if s.isPromQL() && template.HasActions(s.annotationsJSON) {
		s.quotedLabels = slices.DeleteFunc(slices.Sorted(maps.Keys(d.Labels)), func(name string) bool { return !strings.Contains(s.annotationsJSON, name) })
	}
	if needsExpansion(d.Annotations) {
		s.annotationsJSON = notify.MarkTemplates(s.annotationsJSON)
	}
	return s, cmp.Or(everyErr, holdErr, keepErr, offsetErr)
}

// runs reports whether there is a rule to evaluate.
func (s *schedule) runs() bool { return s != nil && !s.paused }

// queryTimeout bounds one evaluation's query.
func (s *schedule) queryTimeout() time.Duration { return min(s.unknownAfter(), maxQueryTime) }

// unknownAfter is how long the rule may go without a whole answer before it is unknown.
func (s *schedule) unknownAfter() time.Duration { return max(2*s.every, minUnknownAfter) }
