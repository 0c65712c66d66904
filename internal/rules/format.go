package rules

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// These share their numbers with a shard's other tags: see internal/shard/format_doc.go.
const (
	tagKeepUndelivered   codec.Tag = 17
	tagWithStarts        codec.Tag = 100
	tagRepeatFor         codec.Tag = 101
	tagSilencesAndTrails codec.Tag = 120
	tagWithValues        codec.Tag = 121
	tagNoticed           codec.Tag = 122
	tagResumed           codec.Tag = 123
	tagKeepsEnds         codec.Tag = 220
	tagOutage            codec.Tag = 221
	tagMuted             codec.Tag = 222
	tagCapsBacklogs      codec.Tag = 223
	tagErasure           codec.Tag = 224
	tagOnlyValues        codec.Tag = 225
	tagUntold            codec.Tag = 226
	tagRetold            codec.Tag = 227

	tagTellsTargets   codec.Tag = 206
	tagNextOutage     codec.Tag = 207
	tagUnverified     codec.Tag = 208
	tagUnresolved     codec.Tag = 209
	tagPurgeKeepsEnds codec.Tag = 210
	tagKept           codec.Tag = 233
	tagMarksEnds      codec.Tag = 234
)

func (r *PutRule) Code(c *codec.Codec, call []codec.Section) {
	r.Rule.code(c)
	c.Text(&r.TenantName)
	codec.Number(c, &r.Seen)
	c.Text(&r.Definition)
	codec.List(c, &r.Addresses, codeAddress)
	codec.Number(c, &r.Load)
	c.Require(len(r.Addresses) <= maxTargets && (r.Definition != "" || len(r.Addresses) == 0))
	resumed := codec.Optional(tagResumed, r.Resumed != 0, func(c *codec.Codec) { codec.Signed(c, &r.Resumed) })
	c.Sections(append(call, codec.FlagSection(tagWithStarts, &r.WithStarts), resumed,
		codec.FlagSection(tagTellsTargets, &r.TellsTargets), codec.FlagSection(tagKeepsEnds, &r.KeepsEnds), codec.FlagSection(tagMarksEnds, &r.MarksEnds))...)
}

func (r *Evaluation) Code(c *codec.Codec, _ []codec.Section) {
	r.Rule.code(c)
	codec.Number(c, &r.Version)
	codec.Signed(c, &r.Now)
	codec.Signed(c, &r.Deadline)
	c.Text(&r.Error)
	codePositions(c, &r.Positions)
	codeAlerts(c, &r.Set)
	codec.List(c, &r.Gone, (*codec.Codec).Text)
	c.Text(&r.Labels)
	c.Text(&r.Annotations)
	codec.Number(c, &r.MaxBytes)
	c.Sections(codec.FlagSection(tagKeepUndelivered, &r.KeepUndelivered), codec.FlagSection(tagWithStarts, &r.WithStarts),
		codec.FlagSection(tagWithValues, &r.WithValues), codec.FlagSection(tagNoticed, &r.Noticed),
		codec.Optional(tagNextOutage, r.NextOutage != 0, func(c *codec.Codec) { codec.Number(c, &r.NextOutage) }),
		codec.FlagSection(tagUnverified, &r.Unverified),
		codec.Optional(tagOutage, r.Outage != 0, func(c *codec.Codec) { codec.Number(c, &r.Outage) }),
		codec.FlagSection(tagMuted, &r.Muted), codec.FlagSection(tagCapsBacklogs, &r.CapsBacklogs),
		codec.FlagSection(tagErasure, &r.Erasure), codec.FlagSection(tagOnlyValues, &r.OnlyValues),
		codec.Optional(tagKept, len(r.Kept) > 0, func(c *codec.Codec) { codeAlerts(c, &r.Kept) }), codec.FlagSection(tagMarksEnds, &r.MarksEnds))
	c.Require(!r.Erasure || len(r.Error)+len(r.Positions)+len(r.Set) == 0)
	c.Require(slices.IsSorted(r.Gone))
	c.Require(r.Error == "" || len(r.Positions)+len(r.Set)+len(r.Gone) == 0)
}

func (r *Delivered) Code(c *codec.Codec, _ []codec.Section) {
	r.Rule.code(c)
	codeAddress(c, &r.Address)
	codec.Number(c, &r.Seq)
	c.Sections(codec.Optional(tagRepeatFor, r.RepeatFor != 0, func(c *codec.Codec) {
		codec.Signed(c, &r.RepeatFor)
		codec.Signed(c, &r.Now)
	}), codec.Optional(tagUnresolved, len(r.Unresolved) > 0, func(c *codec.Codec) { codeDedupKeys(c, &r.Unresolved) }))
}

func (r *PutDashboard) Code(c *codec.Codec, call []codec.Section) {
	codec.Number(c, &r.Tenant)
	c.Text(&r.Name)
	codec.Number(c, &r.Seen)
	c.Text(&r.Document)
	c.Sections(call...)
}

func (r *PurgeTenant) Code(c *codec.Codec, _ []codec.Section) {
	codec.Number(c, &r.Tenant)
	c.Sections(codec.FlagSection(tagPurgeKeepsEnds, &r.KeepsEnds))
}

func (id *ID) code(c *codec.Codec) {
	codec.Number(c, &id.Tenant)
	c.Text(&id.Name)
}

func codeAddress(c *codec.Codec, a *Address) {
	c.Text(&a.Type)
	c.Text(&a.URL)
	if a.Type == PagerDuty {
		c.Text(&a.RoutingKey)
	}
}

// codeFlags codes some flags as the bits of one byte, from the lowest up.
func codeFlags(c *codec.Codec, flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	codec.Number(c, &bits)
	c.Require(bits>>len(flags) == 0)
	for i := 0; c.Decoding() && i < len(flags); i++ {
		*flags[i] = bits>>i&1 != 0
	}
}

func codePositions(c *codec.Codec, positions *[]ShardPosition) {
	codec.List(c, positions, func(c *codec.Codec, p *ShardPosition) {
		codec.Number(c, &p.Shard)
		codec.Number(c, &p.Position)
	})
	for i := 1; c.Decoding() && i < len(*positions); i++ {
		c.Require((*positions)[i-1].Shard < (*positions)[i].Shard)
	}
}

func codeAlerts(c *codec.Codec, alerts *[]Alert) {
	codec.List(c, alerts, func(c *codec.Codec, a *Alert) {
		c.Text(&a.Labels)
		c.Text(&a.Values)
		codec.Signed(c, &a.Since)
		hasLatest, hasUntold, hasStart, hasLapse := a.Latest != "", a.Untold != 0, a.Start != 0, a.Lapse != Lapse{}
		codeFlags(c, &a.Firing, &a.Silenced, &hasLatest, &hasUntold, &hasStart, &hasLapse)
		if hasLatest {
			c.Text(&a.Latest)
		}
		if hasUntold {
			codec.Number(c, &a.Untold)
		}
		if hasStart {
			codec.Signed(c, &a.Start)
		}
		if hasLapse {
			codec.Signed(c, &a.Lapse.Since)
			codec.Signed(c, &a.Lapse.LastSeen)
		}
	})
	for i := 1; c.Decoding() && i < len(*alerts); i++ {
		c.Require((*alerts)[i-1].Labels < (*alerts)[i].Labels)
	}
}

func codeRule(c *codec.Codec, r *Rule) {
	r.ID.code(c)
	c.Text(&r.TenantName)
	c.Text(&r.Definition)
	codec.Number(c, &r.Load)
	codec.Number(c, &r.Defined)
	codec.Signed(c, &r.DefinedAt)
	codec.Number(c, &r.Version)
	codec.Number(c, &r.Touched)
	c.Text(&r.Error)
	c.Text(&r.UnknownLabels)
	codec.Signed(c, &r.Now)
	codePositions(c, &r.Positions)
	codeAlerts(c, &r.Alerts)
	codec.Number(c, &r.Seq)
	codec.Number(c, &r.HistoryAfter)
	codec.List(c, &r.Targets, codeTarget)
}

// codeAnsweredRule refuses to decode a rule that is broken.
func codeAnsweredRule(c *codec.Codec, r *Rule) {
	codeRule(c, r)
	hasOutage, hasV4 := r.Outage != 0, r.hasV4Fields()
	codeFlags(c, &r.UnknownSilenced, &hasOutage, &r.Untold, &hasV4)
	if hasOutage {
		codec.Number(c, &r.Outage)
	}
	if hasV4 {
		r.codeV4Fields(c)
	}
	c.Require(!c.Decoding() || r.check() == nil)
}

func (r *Rule) hasV4Fields() bool {
	return r.UnknownUntold != 0 || r.NextOutage != 0 || r.RollCalls != 0
}

func (r *Rule) codeV4Fields(c *codec.Codec) {
	codec.Number(c, &r.UnknownUntold)
	codec.Number(c, &r.NextOutage)
	codec.Number(c, &r.RollCalls)
}

func codeOptionalRule(c *codec.Codec, p **Rule) {
	exists := *p != nil
	c.Flag(&exists)
	if exists {
		codeAnsweredRule(c, codec.Pointee(c, p))
	}
}

func codeTarget(c *codec.Codec, t *Target) {
	codeAddress(c, &t.Address)
	codec.Number(c, &t.Delivered)
	hasRepeatUntil, hasFirstEnd, hasAwaited := t.RepeatUntil != 0, t.FirstEnd != 0, len(t.Awaited) > 0
	hasAdded, hasResolves := t.Added != 0, len(t.Resolves) > 0
	codeFlags(c, &t.Removed, &hasRepeatUntil, &hasFirstEnd, &hasAwaited, &hasAdded, &hasResolves, &t.Returned)
	codec.Number(c, &t.Until)
	if hasRepeatUntil {
		codec.Signed(c, &t.RepeatUntil)
	}
	if hasFirstEnd {
		codec.Number(c, &t.FirstEnd)
	}
	if hasAwaited {
		codec.List(c, &t.Awaited, func(c *codec.Codec, a *AwaitedEnd) {
			codec.Number(c, &a.Subject)
			codec.Number(c, &a.Seq)
		})
	}
	if hasAdded {
		codec.Number(c, &t.Added)
	}
	if hasResolves {
		codeDedupKeys(c, &t.Resolves)
	}
}

func codeChange(c *codec.Codec, change *Change) {
	const hasFor, released, silenced, hasStart, hasOutage = 8, 16, 32, 64, 128
	state := change.State
	if change.For != 0 {
		state |= hasFor
	}
	if change.Outage != 0 {
		state |= hasOutage
	}
	if change.Start != 0 {
		state |= hasStart
	}
	if change.Silenced {
		state |= silenced
	}
	if change.Released {
		state |= released
	}
	codec.Number(c, &state)
	if c.Decoding() {
		change.State, change.Silenced, change.Released = state&(hasFor-1), state&silenced != 0, state&released != 0
	}
	c.Require(change.State < changeStates)
	c.Text(&change.Labels)
	c.Text(&change.Values)
	if state&hasStart != 0 {
		codec.Signed(c, &change.Start)
	}
	if state&hasOutage != 0 {
		codec.Number(c, &change.Outage)
	}
	if state&hasFor != 0 {
		codec.Number(c, &change.For)
	}
}

func codeChangeSet(c *codec.Codec, s *ChangeSet) {
	codec.Number(c, &s.First)
	codec.Signed(c, &s.Recorded)
	codec.Signed(c, &s.Now)
	codePositions(c, &s.Positions)
	c.Text(&s.Annotations)
	c.Text(&s.Error)
	codeFlags(c, &s.Deleted, &s.Erasure, &s.Unverified)
	if s.Erasure {
		codec.Signed(c, &s.during.start)
		codec.Number(c, &s.during.name)
	}
	codec.List(c, &s.Changes, codeChange)
	c.Require(len(s.Changes) > 0)
}

// Code encodes or decodes the state, but for SilencesAndTrails.
func (m *Machine) Code(c *codec.Codec) {
	codec.Table(c, &m.tenants, cmp.Compare, func(c *codec.Codec, id *logtypes.TenantID, t **tenantState) {
		codec.Number(c, id)
		codec.Pointee(c, t).code(c)
	})
}

// SilencesAndTrails is the section of a snapshot that follows what Code covers.
func (m *Machine) SilencesAndTrails() codec.Section {
	var tenants []logtypes.TenantID
	hasFlags := func(r *ruleState) bool { return r.Untold || r.hasV4Fields() }
	for id, t := range m.tenants {
		if t.silencesTouched != 0 || len(t.trail) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(t.rules)), hasFlags) {
			tenants = append(tenants, id)
		}
	}
	slices.Sort(tenants)
	return codec.Optional(tagSilencesAndTrails, len(tenants) > 0, func(c *codec.Codec) {
		codec.List(c, &tenants, func(c *codec.Codec, id *logtypes.TenantID) {
			codec.Number(c, id)
			c.Require(m.tenants[*id] != nil)
			t := m.tenant(*id)
			codeSilences(c, &t.silences)
			codec.Number(c, &t.silencesTouched)
			for _, name := range slices.Sorted(maps.Keys(t.rules)) {
				rule, hasV4 := t.rules[name], t.rules[name].hasV4Fields()
				codeFlags(c, &rule.UnknownSilenced, &rule.Untold, &hasV4)
				if hasV4 {
					rule.codeV4Fields(c)
				}
			}
			codec.List(c, &t.trail, func(c *codec.Codec, e *AuditEntry) { e.Code(c) })
			codec.Number(c, &t.trailDropped)
		})
	})
}

func (t *tenantState) code(c *codec.Codec) {
	codec.Table(c, &t.rules, cmp.Compare, func(c *codec.Codec, name *string, p **ruleState) {
		rule := codec.Pointee(c, p)
		codeRule(c, &rule.Rule)
		codec.List(c, &rule.changes, codeChangeSet)
		if rule.owesEnds() {
			codec.List(c, &rule.ends, codeEnd)
		}
		if c.Decoding() {
			*name, rule.Outage = rule.ID.Name, rule.outage().name
			for i := range rule.changes {
				rule.changeBytes += rule.changes[i].size()
			}
			for i := range rule.ends {
				rule.endBytes += rule.ends[i].size()
			}
			t.add(rule)
		}
	})
	codec.Table(c, &t.dashboards, cmp.Compare, func(c *codec.Codec, name *string, d *Dashboard) {
		c.Text(name)
		c.Text(&d.Document)
		codec.Number(c, &d.Defined)
		codec.Signed(c, &d.DefinedAt)
	})
	codec.Number(c, &t.touched)
	codec.Number(c, &t.removed)
	codec.Number(c, &t.removedSeq)
}

func (q *AskRules) CodeQuestion(c *codec.Codec) {
	codec.Number(c, &q.After)
	codec.Number(c, &q.Tenant)
	c.Flag(&q.CountOnly)
}

func (q *AskRules) CodeAnswer(c *codec.Codec) {
	codec.List(c, &q.Tenants, codec.Number)
	codec.Number(c, &q.Count)
	codec.List(c, &q.Rules, codeAnsweredRule)
	c.Flag(&q.More)
	codec.Table(c, &q.Remaining, cmp.Compare, func(c *codec.Codec, id *logtypes.TenantID, names *[]string) {
		codec.Number(c, id)
		codec.List(c, names, (*codec.Codec).Text)
	})
	codec.Table(c, &q.Silences, cmp.Compare, func(c *codec.Codec, id *logtypes.TenantID, silences *Silences) {
		codec.Number(c, id)
		codeSilences(c, silences)
	})
}

func (q *AskRule) CodeQuestion(c *codec.Codec) {
	q.ID.code(c)
	codec.Number(c, &q.After)
	codec.Number(c, &q.Limit)
}

func (q *AskRule) CodeAnswer(c *codec.Codec) {
	codeOptionalRule(c, &q.Rule)
	codec.List(c, &q.Changes, codeChangeSet)
	codec.Number(c, &q.Usage.Rules)
	codec.Number(c, &q.Usage.Load)
	codec.Number(c, &q.StateBytes)
}

func (q *AskDashboards) CodeQuestion(c *codec.Codec) {
	codec.Number(c, &q.Tenant)
	c.Text(&q.Name)
}

func (q *AskDashboards) CodeAnswer(c *codec.Codec) {
	codec.List(c, &q.Listed, func(c *codec.Codec, d *ListedDashboard) {
		c.Text(&d.Name)
		codec.Number(c, &d.Bytes)
		codec.Signed(c, &d.Updated)
	})
	c.Text(&q.Document)
	codec.Number(c, &q.Count)
}
