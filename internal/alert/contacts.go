package alert

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A node that starts while a shard's log is down can't read whom to tell of that. So it keeps what notices
// take in a file. That has no query and no alert, and so nothing that came from events.

const (
	contactsFile      = "alert-contacts.json"
	saveContactsEvery = 5 * time.Second
	// contactsLast is how long after a node last knew a shard's rules to be current it still trusts the file.
	contactsLast       = 24 * time.Hour
	renewContactsAfter = 10 * time.Minute
	// startGrace is how long a node that starts waits for the logs, which may be starting too.
	startGrace, hurriedStartGrace = time.Minute, 10 * time.Second
)

// contacts is as much of a reading as notices take.
type contacts struct {
	Rules    []contact
	Silences map[shard.TenantID]rules.Silences
	// ReadAt is a time at which these were current. It is renewed after renewContactsAfter.
	ReadAt logtypes.Time `json:",omitempty"`
}

// contact has those fields of a rules.Rule.
type contact struct {
	ID                     rules.ID
	TenantName, Definition string
	Now, DefinedAt         logtypes.Time
	Seq                    uint64
	NextOutage             uint64 `json:",omitempty"`
}

// contactsOf leaves out the rules that have nobody to tell, or have told them.
func contactsOf(all []*rules.Rule) (listed []contact) {
	for _, rule := range all {
		if d := definitionOf(rule); len(d.Notify) > 0 && !d.Paused && (rule.Error == "" || rule.IsUnknownWithheld()) {
			d.SQL, d.FormerSources = "", nil
			listed = append(listed, contact{rule.ID, rule.TenantName, string(encode(d)), rule.Now, rule.DefinedAt, rule.Seq, rule.NextOutage})
		}
	}
	return listed
}

// keepContacts keeps the file current until ctx ends, and falls back on it for the shards that stay unread.
func (e *Evaluator) keepContacts(ctx context.Context) {
	saved, began, grace := map[logtypes.Shard]contacts{}, time.Now(), startGrace
	maps.Copy(saved, loadJSON[map[logtypes.Shard]contacts](e.cfg.Dir, contactsFile))
	if e.cfg.Hurry {
		grace = hurriedStartGrace
	}
	var failure error
	for beat.Sleep(ctx, saveContactsEvery) {
		changed := failure != nil
		for _, d := range e.followed() {
			if c, isNew := d.newContacts(saved[d.shard]); isNew && len(c.Rules)+len(saved[d.shard].Rules) > 0 {
				saved[d.shard], changed = c, true
			}
		}
		for s, c := range saved {
			if len(c.Rules) == 0 || e.cfg.View.Ready() == nil && !e.reads(s) {
				delete(saved, s)
				changed = true
			} else if time.Since(began) > grace && e.clock.now() < max(e.coverageAtStart[s].At, c.ReadAt).Add(contactsLast) {
				e.directoryOf(s).fallBackOn(c)
			}
		}
		if changed {
			err := e.saveJSON(contactsFile, saved)
			if err != nil && failure == nil {
				e.logger.Warn("cannot note whom alert rules notify", "error", err)
			}
			failure = err
		}
	}
}

func (e *Evaluator) saveJSON(name string, content any) error {
	f, err := replaceFile(e.cfg.Dir, name, encode(content))
	if err != nil {
		return err
	}
	return f.Close()
}

// newContacts returns the shard's, if it has been read with news since the last call, or the saved ones are to be renewed.
func (d *directory) newContacts(saved contacts) (c contacts, isNew bool) {
	c.ReadAt = d.evaluator.clock.now()
	areOld := len(saved.Rules) > 0 && c.ReadAt > saved.ReadAt.Add(renewContactsAfter)
	d.mu.Lock()
	var all []*rules.Rule
	isNew, d.hasNews = d.hasNews || areOld && d.last.through != 0 && !d.unreadable, false
	if isNew {
		all, c.Silences = slices.Collect(maps.Values(d.last.rules)), maps.Clone(d.last.silences)
	}
	d.mu.Unlock()
	c.Rules = contactsOf(all)
	return c, isNew
}

// fallBackOn gives a directory a reading if it has had none. Its rules are at position zero, so no record that
// is made from them counts, and any real reading replaces them. d may be nil.
func (d *directory) fallBackOn(c contacts) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.last.through != 0 || d.count != 0 || !d.unreadable {
		return
	}
	q := rules.AskRules{Silences: c.Silences}
	for _, r := range c.Rules {
		rule := rules.Rule{ID: r.ID, TenantName: r.TenantName, Definition: r.Definition, Now: r.Now, DefinedAt: r.DefinedAt}
		rule.Seq, rule.NextOutage = r.Seq, r.NextOutage
		for _, address := range new(definitionOf(&rule)).addresses() {
			rule.Targets = append(rule.Targets, rules.Target{Address: address, Delivered: r.Seq})
		}
		q.Rules, q.Tenants = append(q.Rules, rule), append(q.Tenants, r.ID.Tenant)
	}
	d.last.add(&q, 0)
	d.count, d.covered = uint64(len(q.Rules)), later(d.covered, d.evaluator.clock.monotonic(d.coveredAt))
}
