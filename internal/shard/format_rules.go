package shard

import (
	"cmp"
	"slices"
)

func (*PutRule) kind() kind       { return kindPutRule }
func (*Evaluation) kind() kind    { return kindEvaluation }
func (*Delivered) kind() kind     { return kindDelivered }
func (*PutDashboard) kind() kind  { return kindPutDashboard }
func (*PurgeTenant) kind() kind   { return kindPurgeTenant }
func (*AskRules) kind() kind      { return kindAskRules }
func (*AskRule) kind() kind       { return kindAskRule }
func (*AskDashboards) kind() kind { return kindAskDashboards }

func (r *PutRule) code(c *codec) {
	r.Rule.code(c)
	c.text(&r.TenantName)
	number(c, &r.Seen)
	c.text(&r.Definition)
	list(c, &r.Addresses, codeAddress)
	number(c, &r.Load)
	c.require(len(r.Addresses) <= maxTargets && (r.Definition != "" || len(r.Addresses) == 0))
	c.sections(r.Call.section(), r.Call.seenSection(), r.Call.hashSection(), r.Call.twinsSection(), r.Call.setsSection())
}

func (r *Evaluation) code(c *codec) {
	r.Rule.code(c)
	number(c, &r.Version)
	signed(c, &r.Now)
	signed(c, &r.Deadline)
	c.text(&r.Error)
	codePositions(c, &r.Positions)
	codeAlerts(c, &r.Set)
	list(c, &r.Gone, (*codec).text)
	c.text(&r.Labels)
	c.text(&r.Annotations)
	number(c, &r.MaxBytes)
	c.sections(flagSection(tagKeepUndelivered, &r.KeepUndelivered))
	c.require(slices.IsSorted(r.Gone))
	c.require(r.Error == "" || len(r.Positions)+len(r.Set)+len(r.Gone) == 0)
}

func (r *Delivered) code(c *codec) {
	r.Rule.code(c)
	codeAddress(c, &r.Address)
	number(c, &r.Seq)
}

func (r *PutDashboard) code(c *codec) {
	number(c, &r.Tenant)
	c.text(&r.Name)
	number(c, &r.Seen)
	c.text(&r.Document)
	c.sections(r.Call.section(), r.Call.seenSection(), r.Call.hashSection(), r.Call.twinsSection(), r.Call.setsSection())
}

func (r *PurgeTenant) code(c *codec) { number(c, &r.Tenant) }

func (id *RuleID) code(c *codec) {
	number(c, &id.Tenant)
	c.text(&id.Name)
}

func codeAddress(c *codec, a *Address) {
	c.text(&a.Type)
	c.text(&a.URL)
}

func codePositions(c *codec, positions *[]ShardPosition) {
	list(c, positions, func(c *codec, p *ShardPosition) {
		number(c, &p.Shard)
		number(c, &p.Position)
	})
	for i := 1; c.decoding && i < len(*positions); i++ {
		c.require((*positions)[i-1].Shard < (*positions)[i].Shard)
	}
}

func codeAlerts(c *codec, alerts *[]Alert) {
	list(c, alerts, func(c *codec, a *Alert) {
		c.text(&a.Labels)
		c.text(&a.Values)
		signed(c, &a.Since)
		c.flag(&a.Firing)
	})
	for i := 1; c.decoding && i < len(*alerts); i++ {
		c.require((*alerts)[i-1].Labels < (*alerts)[i].Labels)
	}
}

func codeRule(c *codec, r *Rule) {
	r.ID.code(c)
	c.text(&r.TenantName)
	c.text(&r.Definition)
	number(c, &r.Load)
	number(c, &r.Defined)
	signed(c, &r.DefinedAt)
	number(c, &r.Version)
	number(c, &r.Touched)
	c.text(&r.Error)
	c.text(&r.UnknownLabels)
	signed(c, &r.Now)
	codePositions(c, &r.Positions)
	codeAlerts(c, &r.Alerts)
	number(c, &r.Seq)
	number(c, &r.HistoryAfter)
	list(c, &r.Targets, func(c *codec, t *Target) {
		codeAddress(c, &t.Address)
		number(c, &t.Delivered)
		// Earlier builds have only the first of these bits, and refuse the second.
		const removed, watched = 1, 2
		var flags uint8
		if t.Removed {
			flags |= removed
		}
		if t.WatchUntil != 0 {
			flags |= watched
		}
		number(c, &flags)
		c.require(flags <= removed|watched)
		if c.decoding {
			t.Removed = flags&removed != 0
		}
		number(c, &t.Until)
		if flags&watched != 0 {
			signed(c, &t.WatchUntil)
		}
	})
}

func codeChangeSet(c *codec, s *ChangeSet) {
	number(c, &s.First)
	signed(c, &s.Recorded)
	signed(c, &s.Now)
	codePositions(c, &s.Positions)
	c.text(&s.Annotations)
	c.text(&s.Error)
	c.flag(&s.Deleted)
	list(c, &s.Changes, func(c *codec, change *Change) {
		number(c, &change.State)
		c.require(change.State < changeStates)
		c.text(&change.Labels)
		c.text(&change.Values)
	})
	c.require(len(s.Changes) > 0)
}

func (m *Machine) codeTenants(c *codec) {
	table(c, &m.tenants, cmp.Compare, func(c *codec, id *TenantID, t **tenantState) {
		number(c, id)
		pointee(c, t).code(c)
	})
}

func (t *tenantState) code(c *codec) {
	table(c, &t.rules, cmp.Compare, func(c *codec, name *string, p **ruleState) {
		rule := pointee(c, p)
		codeRule(c, &rule.Rule)
		list(c, &rule.changes, codeChangeSet)
		if c.decoding {
			*name = rule.ID.Name
			for i := range rule.changes {
				rule.changeBytes += rule.changes[i].size()
			}
			t.add(rule)
		}
	})
	table(c, &t.dashboards, cmp.Compare, func(c *codec, name *string, d *Dashboard) {
		c.text(name)
		c.text(&d.Document)
		number(c, &d.Defined)
		signed(c, &d.DefinedAt)
	})
	number(c, &t.touched)
	number(c, &t.removed)
	number(c, &t.removedSeq)
}

func (q *AskRules) ask(c *codec) {
	number(c, &q.After)
	number(c, &q.Tenant)
	c.flag(&q.CountOnly)
}

func (q *AskRules) reply(c *codec) {
	list(c, &q.Tenants, number)
	number(c, &q.Count)
	list(c, &q.Rules, codeRule)
	c.flag(&q.More)
	table(c, &q.Remaining, cmp.Compare, func(c *codec, id *TenantID, names *[]string) {
		number(c, id)
		list(c, names, (*codec).text)
	})
}

func (q *AskRule) ask(c *codec) {
	q.ID.code(c)
	number(c, &q.After)
	number(c, &q.Limit)
}

func (q *AskRule) reply(c *codec) {
	exists := q.Rule != nil
	c.flag(&exists)
	if exists {
		codeRule(c, pointee(c, &q.Rule))
	}
	list(c, &q.Changes, codeChangeSet)
	number(c, &q.Usage.Rules)
	number(c, &q.Usage.Load)
	number(c, &q.StateBytes)
}

func (q *AskDashboards) ask(c *codec) {
	number(c, &q.Tenant)
	c.text(&q.Name)
}

func (q *AskDashboards) reply(c *codec) {
	list(c, &q.Listed, func(c *codec, d *ListedDashboard) {
		c.text(&d.Name)
		number(c, &d.Bytes)
		signed(c, &d.Updated)
	})
	c.text(&q.Document)
	number(c, &q.Count)
}
