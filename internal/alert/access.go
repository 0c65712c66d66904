package alert

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

// A rule exists for a token only if all that it has ever read does, since its alerts and history hold copies of events' values.
// A silence does only if it names such a rule, since otherwise it could quiet any.
// A dashboard does only if all that its document names or reads does.
// What an earlier holder of a name has left does not, since nothing says any more what that one read.

// maxFormerlyRead bounds Definition.FormerlyRead. Past it, or if a statement can't be read, unknownTables stands for the rest.
const maxFormerlyRead, unknownTables = 64, "other datasets"

func tablesRead(text string) []string {
	tables, err := inspect.TablesRead(text)
	if err != nil {
		return []string{unknownTables}
	}
	return tables
}

// reads returns the datasets of the rule's query.
func (d *Definition) reads() []string {
	if d.PromQL != "" {
		return []string{d.Dataset}
	}
	return tablesRead(d.SQL)
}

func (d *Definition) existsFor(within access.Datasets) bool {
	return within == nil || within.Cover(append(d.reads(), d.FormerlyRead...))
}

// existsFor is false of a rule that is deleted or nil.
func existsFor(rule *rules.Rule, within access.Datasets) bool {
	if rule == nil || rule.Deleted() {
		return false
	}
	return within == nil || new(definitionOf(rule)).existsFor(within)
}

// formerlyRead returns the FormerlyRead of a definition that follows d.
func (d *Definition) formerlyRead(next Definition) []string {
	if d.text() == "" || d.SQL == next.SQL && d.Dataset == next.Dataset {
		return d.FormerlyRead
	}
	read := next.reads()
	former := slices.DeleteFunc(append(d.reads(), d.FormerlyRead...), func(name string) bool { return slices.Contains(read, name) })
	if len(former) > maxFormerlyRead {
		return []string{unknownTables}
	}
	slices.Sort(former)
	return slices.Compact(former)
}

var (
	// hasQuery finds SQL wherever a document keeps it, such as a subquery in a panel's condition.
	hasQuery = regexp.MustCompile(`(?is)\bselect\b.*\bfrom\b|\(\s*table\s`)
	// pageMacro matches what the web page expands.
	pageMacro = regexp.MustCompile(`\$(range|from|to|step|variables)\b`)
)

// dashboardExistsFor is false of an empty document, which stands for none.
func dashboardExistsFor(document string, within access.Datasets) bool {
	if within == nil {
		return document != ""
	}
	var decoded any
	decoder := json.NewDecoder(strings.NewReader(document))
	decoder.UseNumber() // not all of JSON's numbers fit a float64
	return decoder.Decode(&decoded) == nil && staysWithin("", decoded, within)
}

// staysWithin judges the value of a key in a dashboard, at any depth, since a document need not be the web page's.
// SQL that can't be read may read anything.
func staysWithin(key string, value any, within access.Datasets) bool {
	switch value := value.(type) {
	case map[string]any:
		if dataset, _ := value["dataset"].(string); value["promql"] != nil && dataset == "" && !within.Has(samples.DefaultDataset) {
			return false
		}
		for key, member := range value {
			if !staysWithin(key, member, within) {
				return false
			}
		}
	case []any:
		return !slices.ContainsFunc(value, func(element any) bool { return !staysWithin(key, element, within) })
	case string:
		switch {
		case value == "":
		case key == "dataset" || key == "datasets":
			return within.Has(value)
		case key == "promql":
		case key == "sql" || hasQuery.MatchString(value):
			text := pageMacro.ReplaceAllString(value, "NULL")
			return within.Cover(tablesRead(text)) || key != "sql" && within.Cover(tablesRead("SELECT "+text))
		}
	}
	return true
}

func nameTaken(kind string) error {
	return apierr.New(apierr.Forbidden, "that name is taken by a %s on other datasets than the token's", kind)
}

// AuditFilter returns what tells whether the subject of an audit entry exists for a grant that is limited to datasets.
func (s *Store) AuditFilter(ctx context.Context, by control.Grant) (func(*rules.AuditEntry) bool, error) {
	dashboards, err := s.Dashboards(ctx, by)
	if err != nil {
		return nil, err
	}
	made, err := s.makings(ctx, by.ID)
	if err != nil {
		return nil, err
	}
	visible, _, err := s.visibleRules(ctx, by)
	return func(e *rules.AuditEntry) bool {
		if first, exists := made.first[namedObject{e.Object, e.Name}]; !exists || e.Position < first {
			return false
		}
		return e.Object == rules.RuleObject && visible[e.Name] != 0 ||
			e.Object == rules.DashboardObject && slices.ContainsFunc(dashboards, func(d ListedDashboard) bool { return d.Name == e.Name })
	}, err
}

type namedObject struct {
	kind rules.Object
	name string
}

// makings is what a tenant's audit trail says of how its objects came about.
type makings struct {
	// first has each one's earliest entry since its name was last deleted.
	first   map[namedObject]logtypes.Position
	callers map[logtypes.Position]string
}

func (s *Store) makings(ctx context.Context, tenant shard.TenantID) (makings, error) {
	q := shard.AskAudit{Tenant: tenant, Limit: math.MaxUint32}
	_, err := shard.Ask(ctx, boundedLog{s.Log}, s.Layout.Directory(tenant), &q)
	made := makings{map[namedObject]logtypes.Position{}, map[logtypes.Position]string{}}
	for _, e := range q.Entries {
		if e.Object == nil {
			continue
		}
		object := namedObject{e.Object.Object, e.Object.Name}
		made.first[object], made.callers[e.Position] = cmp.Or(made.first[object], e.Position), e.Object.Caller
		if e.Object.Deleted {
			delete(made.first, object)
		}
	}
	return made, err
}

// visibleRules returns the rules that exist for a grant, each with the position of its definition.
// hiddenAlerts has the names under which the other rules' alerts go out.
func (s *Store) visibleRules(ctx context.Context, by control.Grant) (visible map[string]logtypes.Position, hiddenAlerts map[string]bool, err error) {
	visible, hiddenAlerts = map[string]logtypes.Position{}, map[string]bool{}
	return visible, hiddenAlerts, s.eachRule(ctx, by.ID, func(rule *rules.Rule) {
		delete(visible, rule.ID.Name)
		if existsFor(rule, by.Datasets) {
			visible[rule.ID.Name] = rule.Defined
		} else if !rule.Deleted() {
			hiddenAlerts[rules.AlertName(rule.ID.Name, encodeObject(definitionOf(rule).Labels))] = true
		}
	})
}

// eachRule visits a tenant's rules, deleted ones too. One that changes meanwhile comes again.
func (s *Store) eachRule(ctx context.Context, tenant shard.TenantID, visit func(*rules.Rule)) error {
	for after, more := logtypes.Position(0), true; more; {
		q := rules.AskRules{Tenant: tenant, After: after}
		if _, err := s.ask(ctx, tenant, &q); err != nil {
			return err
		}
		for _, rule := range q.Rules {
			visit(&rule)
			after = rule.Touched
		}
		more = q.More
	}
	return nil
}

// silenceFilter returns what tells whether a silence exists for a grant.
func (s *Store) silenceFilter(ctx context.Context, by control.Grant) (func(rules.Silence) bool, error) {
	if by.Datasets == nil {
		return func(rules.Silence) bool { return true }, nil
	}
	made, err := s.makings(ctx, by.ID)
	if err != nil {
		return nil, err
	}
	visible, hiddenAlerts, err := s.visibleRules(ctx, by)
	return func(silence rules.Silence) bool {
		name := silence.Match[rules.RuleLabel]
		isOwn := silence.Defined == 0 || made.callers[silence.Defined] == by.Caller() // the first is being put
		return visible[name] != 0 && !hiddenAlerts[name] && (isOwn || silence.Defined > cmp.Or(made.first[namedObject{rules.RuleObject, name}], visible[name]))
	}, err
}
