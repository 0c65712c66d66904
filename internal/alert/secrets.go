package alert

import (
	"context"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/rules"
)

func (s *Store) redactedTarget(id rules.ID, target Target) Target {
	return Target(s.Redactor.Address(fmt.Sprint(id), rules.Address(target)))
}

// redacted returns a definition as replies have it.
func (s *Store) redacted(id rules.ID, d Definition) Definition {
	d.Name, d.Notify, d.FormerLabels, d.FormerSources = id.Name, slices.Clone(d.Notify), nil, nil
	for i, target := range d.Notify {
		d.Notify[i] = s.redactedTarget(id, target)
	}
	return d
}

// withSecrets undoes redacted, for a definition that is put back. Only a whole target that the
// rule has now is recognised. Otherwise a secret could be sent to another host, and read there.
func (s *Store) withSecrets(ctx context.Context, id rules.ID, d Definition) (Definition, error) {
	isRedacted := func(t Target) bool { return notify.IsRedacted(t.URL) || notify.IsRedacted(t.RoutingKey) }
	if !slices.ContainsFunc(d.Notify, isRedacted) {
		return d, nil
	}
	q := rules.AskRule{ID: id}
	if _, err := s.ask(ctx, id.Tenant, &q); err != nil {
		return Definition{}, err
	}
	whole := map[Target]Target{}
	if q.Rule != nil {
		for _, t := range q.Rule.Targets {
			if !t.Removed {
				whole[s.redactedTarget(id, Target(t.Address))] = Target(t.Address)
			}
		}
	}
	d.Notify = slices.Clone(d.Notify)
	for i, target := range d.Notify {
		if known, ok := whole[target]; ok {
			d.Notify[i] = known
		} else if isRedacted(target) {
			if err := checkRevision(ctx, "rule", ruleRevision(q.Rule)); err != nil {
				return Definition{}, err
			}
			return Definition{}, apierr.New(apierr.BadRequest, "target %d has a redacted secret, and is not one that this rule has now: give its whole URL and key", i+1)
		}
	}
	return d, nil
}
