package alert

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Log nodes match each new alert against all of its tenant's silences.
const maxSilences, maxSilenceBytes = 200, 4 << 10

// Silence is a silence as its owner writes it.
type Silence struct {
	// Name is optional in a request. It lets a reply be sent back as it is.
	Name    string            `json:"name,omitempty"`
	Match   map[string]string `json:"match"`
	Until   time.Time         `json:"until"`
	Comment string            `json:"comment,omitempty"`
}

func (s Silence) check(name string, now logtypes.Time) error {
	_, emptyName := s.Match[""]
	switch {
	case s.Name != "" && s.Name != name:
		return apierr.New(apierr.BadRequest, `"name" differs from the name in the path`)
	case len(s.Match) == 0 || emptyName:
		return apierr.New(apierr.BadRequest, `a silence needs "match": labels and their values, or %q and a rule's name`, rules.RuleLabel)
	case s.Until.Unix() <= 0 || s.Until.Sub(now.Std()) > maxDuration:
		return apierr.New(apierr.BadRequest, `a silence needs "until": a time such as "2027-01-09T06:00:00Z", at most 366 days ahead`)
	case len(encode(s)) > maxSilenceBytes:
		return apierr.New(apierr.BadRequest, "a silence may be %d bytes at most", maxSilenceBytes)
	}
	return nil
}

// PutSilence creates or replaces a silence. One whose time has passed only ends the one that it replaces.
func (s *Store) PutSilence(ctx context.Context, by control.Grant, name string, silence Silence) (Silence, error) {
	now, err := s.now(ctx)
	if err == nil {
		err = silence.check(name, now)
	}
	if err != nil {
		return Silence{}, err
	}
	silence.Name, silence.Until = name, silence.Until.UTC()
	wanted := rules.Silence{Name: name, Match: silence.Match, Until: logtypes.TimeOf(silence.Until), Comment: silence.Comment}
	return silence, s.setSilence(ctx, by, wanted, string(encode(silence)), nil)
}

// DeleteSilence ends a silence.
func (s *Store) DeleteSilence(ctx context.Context, by control.Grant, name string) error {
	return s.setSilence(ctx, by, rules.Silence{Name: name}, "", noSilence(name))
}

func noSilence(name string) error { return apierr.New(apierr.NotFound, "there is no silence %q", name) }

func (s *Store) setSilence(ctx context.Context, by control.Grant, wanted rules.Silence, content string, missing error) error {
	if err := checkName("silence", wanted.Name); err != nil {
		return err
	}
	tenant := by.Tenant
	call, err := s.callOn(ctx, tenant, "silence", wanted.Name, content)
	if err != nil {
		return err
	}
	isVisible, err := s.silenceFilter(ctx, by)
	if err != nil {
		return err
	}
	if wanted.Until != 0 && !isVisible(wanted) {
		return apierr.New(apierr.Forbidden, "the token is limited to some datasets, so %q must name a rule on those", rules.RuleLabel)
	}
	appended := false
	err = s.write(ctx, by, call, missing, func(ctx context.Context) (shard.Record, error) {
		inForce, now, seen, err := s.silences(ctx, tenant.ID)
		if err != nil {
			return nil, err
		}
		i, exists := inForce.Find(wanted.Name)
		switch {
		case exists && !isVisible(inForce[i]) && wanted.Until == 0:
			return nil, nil
		case exists && !isVisible(inForce[i]):
			return nil, nameTaken("silence")
		case exists && inForce[i].Equal(wanted), !exists && wanted.Until <= now && (appended || wanted.Until == 0):
			return nil, nil
		case !exists && wanted.Until <= now:
			return nil, s.unlessMade(ctx, tenant.ID, call, apierr.New(apierr.BadRequest, `"until" has passed: it is now %s`, now.Std().Format(time.RFC3339)))
		case !exists && len(inForce) >= maxSilences:
			return nil, apierr.New(apierr.Conflict, "the tenant has %d silences: delete some", maxSilences)
		case !exists:
			err = s.checkCapacity(ctx, tenant.ID, shard.StockDashboards, wanted.Size())
		}
		appended = true
		return &shard.RuleRecord{Change: &rules.PutSilence{Tenant: tenant.ID, Silence: wanted, Seen: seen, Now: now}, Call: call}, err
	})
	s.Peers.announce(ctx, s.Layout.Directory(tenant.ID))
	return err
}

func (s *Store) silences(ctx context.Context, tenant shard.TenantID) (inForce rules.Silences, now logtypes.Time, seen logtypes.Position, err error) {
	q := rules.AskSilences{Tenant: tenant}
	seen, err = s.ask(ctx, tenant, &q)
	if err == nil {
		now, err = s.now(ctx)
	}
	return q.Silences.InForce(now), now, seen, err
}

// silenceWarnings names the silences that would keep a rule's alerts from being sent. One may be left from a deleted namesake.
// A token that is limited to datasets is not told their names, since they may not exist for it.
func (s *Store) silenceWarnings(ctx context.Context, by control.Grant, rule string, d Definition) (warnings []string, err error) {
	inForce, _, _, err := s.silences(ctx, by.Tenant.ID)
	for _, silence := range inForce {
		extent := "the rule's alerts"
		if (rules.Silences{silence}).Until(rule, encodeObject(d.Labels)) == 0 {
			if name := silence.Match[rules.RuleLabel]; name != rule && name != rules.AlertName(rule, encodeObject(d.Labels)) {
				continue
			}
			extent = "some of the rule's alerts"
		}
		subject := fmt.Sprintf("the silence %q", silence.Name)
		if by.Datasets != nil {
			subject = "a silence"
		}
		until := silence.Until.Std().Format(time.RFC3339)
		warnings = append(warnings, fmt.Sprintf("%s keeps %s from being sent until %s", subject, extent, until))
	}
	return warnings, err
}

// Silences lists those of a tenant that have not ended, by name.
func (s *Store) Silences(ctx context.Context, by control.Grant) ([]Silence, error) {
	isVisible, err := s.silenceFilter(ctx, by)
	if err != nil {
		return nil, err
	}
	inForce, _, _, err := s.silences(ctx, by.Tenant.ID)
	listed := []Silence{}
	for _, silence := range inForce {
		if isVisible(silence) {
			listed = append(listed, Silence{silence.Name, silence.Match, silence.Until.Std(), silence.Comment})
		}
	}
	return listed, err
}

// Silence returns one that has not ended.
func (s *Store) Silence(ctx context.Context, by control.Grant, name string) (Silence, error) {
	all, err := s.Silences(ctx, by)
	for _, silence := range all {
		if silence.Name == name {
			return silence, err
		}
	}
	return Silence{}, cmp.Or(err, checkName("silence", name), noSilence(name))
}
