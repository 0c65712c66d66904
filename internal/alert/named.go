package alert

import (
	"context"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Any of a tenant's rules may come to list a named target. So a token that is limited to datasets may read and list
// those, but not change them: it could have the other datasets' alerts sent to itself.

// NamedTarget is a target that rules refer to by its name.
type NamedTarget struct {
	Target
	// Rules are those that do. In a request they are ignored, so that a reply can be sent back as it is.
	Rules []string `json:"rules"`
	// Revision is set by [Store.Target].
	Revision Revision `json:"-"`
}

func noTarget(name string) error { return apierr.New(apierr.NotFound, "there is no target %q", name) }

func targetRevision(t rules.UsedTarget) Revision {
	if t.Name == "" {
		return NoRevision
	}
	return Revision(fmt.Sprint(t.Defined))
}

// redactedNamed gives placeholders that stand for nothing in a rule, or under another name.
func (s *Store) redactedNamed(tenant shard.TenantID, name string, address rules.Address) Target {
	return targetAt(name, s.Redactor.Address(fmt.Sprint("target ", tenant, " ", name), address))
}

// askTargets needs no question before cluster version 4, when a log node may not know it.
func (s *Store) askTargets(ctx context.Context, q *rules.AskTargets) error {
	if s.ClusterVersion() < version.V4 {
		return nil
	}
	_, err := s.ask(ctx, q.Tenant, q)
	return err
}

func mayChangeTarget(by control.Grant, name string) error {
	if by.Datasets != nil {
		return apierr.New(apierr.Forbidden, "the token is limited to some datasets, so it can't change named targets, which serve all of the tenant's rules")
	}
	return checkName("target", name)
}

// PutTarget creates or replaces a named target, and returns it with its secrets redacted. The rules that list it follow at once.
func (s *Store) PutTarget(ctx context.Context, by control.Grant, name string, t Target) (Target, error) {
	address, err := s.checkedAddress(ctx, by, name, t)
	if err != nil {
		return Target{}, err
	}
	return s.redactedNamed(by.Tenant.ID, name, address), s.setTarget(ctx, by, name, address, nil)
}

// checkedAddress returns a named target's address as it is stored.
func (s *Store) checkedAddress(ctx context.Context, by control.Grant, name string, t Target) (rules.Address, error) {
	switch err := mayChangeTarget(by, name); {
	case err != nil:
		return rules.Address{}, err
	case s.ClusterVersion() < version.V4:
		return rules.Address{}, apierr.New(apierr.Conflict, "until 'shardlog upgrade finalize', there can be no named targets")
	case t.Name != "" && t.Name != name:
		return rules.Address{}, apierr.New(apierr.BadRequest, `"name" differs from the name in the path`)
	}
	t, err := targetAt("", t.address()).normalized()
	address := t.address()
	if err == nil && notify.IsRedacted(t.secretText()) {
		address, err = s.namedWithSecrets(ctx, by.Tenant.ID, name, address)
	}
	if err != nil {
		return rules.Address{}, err
	}
	return address, s.Policy.Check(ctx, notify.URLOf(address))
}

// namedWithSecrets is withSecrets for a named target.
func (s *Store) namedWithSecrets(ctx context.Context, tenant shard.TenantID, name string, redacted rules.Address) (rules.Address, error) {
	q := rules.AskTargets{Tenant: tenant, Names: []string{name}}
	if err := s.askTargets(ctx, &q); err != nil {
		return rules.Address{}, err
	}
	old := q.Find(name)
	if s.redactedNamed(tenant, name, old.Address).address() == redacted {
		return old.Address, nil
	}
	if err := checkRevision(ctx, "target", targetRevision(old)); err != nil {
		return rules.Address{}, err
	}
	return rules.Address{}, apierr.New(apierr.BadRequest, "the target has a redacted secret, and is not the one that has this name now: give its whole URL, key and headers")
}

// DeleteTarget deletes a named target, unless a rule lists it. What its address is still owed is sent.
func (s *Store) DeleteTarget(ctx context.Context, by control.Grant, name string) error {
	if err := mayChangeTarget(by, name); err != nil {
		return err
	}
	if s.ClusterVersion() < version.V4 {
		return noTarget(name)
	}
	return s.setTarget(ctx, by, name, rules.Address{}, noTarget(name))
}

func (s *Store) setTarget(ctx context.Context, by control.Grant, name string, address rules.Address, missing error) error {
	tenant, content := by.Tenant, ""
	if missing == nil {
		content = string(encode(address))
	}
	call, err := s.callOn(ctx, tenant, "target", name, content)
	if err != nil {
		return err
	}
	err = s.write(ctx, by, call, missing, func(ctx context.Context) (shard.Record, error) {
		q := rules.AskTargets{Tenant: tenant.ID, Names: []string{name}, Proposed: address}
		seen, err := s.ask(ctx, tenant.ID, &q)
		if err != nil || q.Find(name).Address == address {
			return nil, err
		}
		record := &rules.PutTarget{Tenant: tenant.ID, Name: name, Seen: seen, Address: address}
		return &shard.RuleRecord{Change: record, Call: call}, s.checkTargetChange(ctx, tenant.Limits, &q, record)
	})
	s.Peers.announce(ctx, s.Layout.Directory(tenant.ID))
	return err
}

// checkTargetChange refuses a record that the shard would, or that would raise the tenant's usage past a limit.
func (s *Store) checkTargetChange(ctx context.Context, limits quota.Limits, before *rules.AskTargets, record *rules.PutTarget) error {
	const maxNamed = 10
	old, size := before.Find(record.Name), rules.NamedTarget{Name: record.Name, Address: record.Address}.Size()
	switch err := checkRevision(ctx, "target", targetRevision(old)); {
	case err != nil:
		return err
	case record.Deletes() && len(old.Rules) > 0:
		return apierr.New(apierr.Conflict, "the target %q is in use: first take it out of each rule that notifies it (%d, among them %q)",
			record.Name, len(old.Rules), old.Rules[:min(len(old.Rules), maxNamed)])
	case record.Deletes():
		return nil
	case old.Crowded != "":
		return apierr.New(apierr.QuotaExceeded, "the rule %q has no room for the new address, beside the removed ones that are still owed changes or repeats: "+
			"wait for those, or give the rule another name", old.Crowded)
	case old.Name != "": // like a rule's edit, this may be what mends a backlog
		return s.checkCapacity(ctx, record.Tenant, shard.StockRules, (int(size)-int(old.Size()))*(1+2*len(old.Rules)))
	}
	if err := limits.Check(quota.AlertTargets, int64(before.Count+1)); err != nil {
		return err
	}
	if err := limits.Check(quota.AlertStateBytes, int64(before.StateBytes+size)); err != nil {
		return err
	}
	return s.checkCapacity(ctx, record.Tenant, shard.StockRules, int(size))
}

// namedAddresses returns those of the named targets that a rule is to list, or refuses a name that has none.
func (s *Store) namedAddresses(ctx context.Context, tenant shard.TenantID, names []string) (addresses []rules.Address, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	q := rules.AskTargets{Tenant: tenant, Names: names}
	if err := s.askTargets(ctx, &q); err != nil {
		return nil, err
	}
	for _, name := range names {
		target := q.Find(name)
		if target.Name == "" {
			return nil, apierr.New(apierr.BadRequest, "the rule notifies the target %q, which does not exist: create that first", name)
		}
		addresses = append(addresses, target.Address)
	}
	return addresses, nil
}

// Targets lists a tenant's named targets by name, or only those of some names. Each has the rules that exist for the grant.
func (s *Store) Targets(ctx context.Context, by control.Grant, names ...string) ([]NamedTarget, error) {
	q := rules.AskTargets{Tenant: by.Tenant.ID, Names: names}
	if err := s.askTargets(ctx, &q); err != nil {
		return nil, err
	}
	isHidden := func(string) bool { return false }
	if by.Datasets != nil {
		visible, _, err := s.visibleRules(ctx, by)
		if err != nil {
			return nil, err
		}
		isHidden = func(rule string) bool { return visible[rule] == 0 }
	}
	listed := []NamedTarget{}
	for _, t := range q.Targets {
		users := append([]string{}, slices.DeleteFunc(t.Rules, isHidden)...)
		listed = append(listed, NamedTarget{s.redactedNamed(q.Tenant, t.Name, t.Address), users, targetRevision(t)})
	}
	return listed, nil
}

// Target returns a named target.
func (s *Store) Target(ctx context.Context, by control.Grant, name string) (NamedTarget, error) {
	if err := checkName("target", name); err != nil {
		return NamedTarget{}, err
	}
	switch found, err := s.Targets(ctx, by, name); {
	case err != nil:
		return NamedTarget{}, err
	case len(found) == 0:
		return NamedTarget{}, noTarget(name)
	default:
		return found[0], nil
	}
}
