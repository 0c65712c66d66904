package alert

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

// A rule exists for a token only if all that it has ever read does, since its alerts and history hold copies of events' values.
// A silence does only if it names such a rule, since otherwise it could quiet any.

// maxFormerlyRead bounds Definition.FormerlyRead. Past it, or if a statement can't be read, unknownTables stands for the rest.
const maxFormerlyRead, unknownTables = 64, "other datasets"

func tablesRead(text string) []string {
	tables, err := inspect.TablesRead(text)
	if err != nil {
		return []string{unknownTables}
	}
	return tables
}

func (d *Definition) existsFor(within access.Datasets) bool {
	return within == nil || within.Cover(append(tablesRead(d.SQL), d.FormerlyRead...))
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
	if d.SQL == "" || d.SQL == next.SQL {
		return d.FormerlyRead
	}
	read := tablesRead(next.SQL)
	former := slices.DeleteFunc(append(tablesRead(d.SQL), d.FormerlyRead...), func(name string) bool { return slices.Contains(read, name) })
	if len(former) > maxFormerlyRead {
		return []string{unknownTables}
	}
	slices.Sort(former)
	return slices.Compact(former)
}

func nameTaken(kind string) error {
	return apierr.New(apierr.Forbidden, "that name is taken by a %s on other datasets than the token's", kind)
}

// VisibleRules returns the names of the rules that exist for a grant.
func (s *Store) VisibleRules(ctx context.Context, by control.Grant) (map[string]bool, error) {
	visible := map[string]bool{}
	return visible, s.eachRule(ctx, by.ID, func(rule *rules.Rule) { visible[rule.ID.Name] = existsFor(rule, by.Datasets) })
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
	visible, err := s.VisibleRules(ctx, by)
	return func(silence rules.Silence) bool { return visible[silence.Match[rules.RuleLabel]] }, err
}
