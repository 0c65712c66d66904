package alert

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const hourlyRule = `{"sql":"SELECT 1","every":"1h","for":"0s","notify":[{"name":"oncall"}]}`

func (c *simCluster) name(id rules.ID, address rules.Address) {
	c.append(id, &rules.PutTarget{Tenant: id.Tenant, Name: "oncall", Seen: 1 << 60, Address: address})
}

// addNamingRule has the rule notify only a named target.
func (c *simCluster) addNamingRule(definition string, address rules.Address) (rules.ID, []*simNode) {
	id, ranked := c.addRule()
	c.name(id, address)
	c.append(id, &rules.PutRule{Rule: id, TenantName: "t", Seen: 1 << 60, Definition: definition, Named: []string{"oncall"}, KeepsEnds: true, TellsTargets: true})
	return id, ranked
}

func TestAChangedNamedTargetIsToldAtOnceAndTheOldOneGetsTheEnd(t *testing.T) {
	withCluster(t, 2, 1, func(c *simCluster) {
		id, ranked := c.addNamingRule(hourlyRule, pager)
		c.fire("a")
		c.wantOpen(2*pollIdleEvery, "a", notify.PagerDuty)
		c.name(id, everyKind[0])
		c.wantOpen(2*pollIdleEvery, "a", notify.PagerDuty, notify.Webhook)
		ranked[0].destroy()
		c.name(id, everyKind[2])
		c.wantOpen(time.Minute, "a", notify.Slack)
		c.fire()
		c.wantOpen(time.Hour, "")
		c.audience.wantHooked(c.t, "firing a target_added, resolved a")
	})
}

func TestANodeThatStartsWithoutTheLogTellsNamedTargets(t *testing.T) {
	withCluster(t, 1, 1, func(c *simCluster) {
		_, ranked := c.addNamingRule(strings.Replace(hourlyRule, "1h", "1s", 1), pager)
		time.Sleep(time.Minute)
		old := ranked[0]
		old.kill()
		c.setLogDown(true)
		c.start("restarted", func(cfg *Config) { cfg.Name, cfg.Dir = old.cfg.Name, old.cfg.Dir })
		c.wantOpen(startGrace+time.Minute, "unknown", notify.PagerDuty)
	})
}

type namingStore struct {
	Store
	t     *testing.T
	owner control.Grant
	log   *logtest.Log
}

func withNamingStore(t *testing.T, test func(s *namingStore)) {
	simtime.Test(t, func(t *testing.T) {
		layout := shard.Layout{Shards: 1}
		policy, _ := notify.NewPolicy([]string{"127.0.0.0/8"}, func() []string { return nil })
		s := &namingStore{t: t, owner: control.Grant{Tenant: control.Tenant{ID: 1}}}
		s.log = logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		s.Log, s.Layout, s.Policy, s.Peers = s.log, layout, policy, NewPeers(nil, nil)
		s.ClusterVersion, s.Charge = version.Latest, func(control.Tenant) error { return nil }
		test(s)
	})
}

func (s *namingStore) want(code apierr.Code, err error) {
	s.t.Helper()
	if code == "" && err != nil || code != "" && !apierr.Is(err, code) {
		s.t.Fatalf("got %v, want %q", err, code)
	}
}

func (s *namingStore) name(name string, port int) error {
	_, err := s.PutTarget(s.t.Context(), s.owner, name, Target{Type: notify.Webhook, URL: fmt.Sprint("http://127.0.0.1:", port)})
	return err
}

func (s *namingStore) rule(name, sql string, targets ...Target) error {
	_, err := s.PutRule(s.t.Context(), s.owner, name, Definition{SQL: sql, Paused: true, Notify: targets}, false)
	return err
}

// beforeAppend runs another call between the next call's reading and its record.
func (s *namingStore) beforeAppend(other func()) {
	s.log.SetHook(func(_ context.Context, call logtest.Call) error {
		if call.Method == "Append" && !call.Done {
			s.log.SetHook(nil)
			other()
		}
		return nil
	})
}

func TestARaceLeavesNoRuleWithoutItsTarget(t *testing.T) {
	withNamingStore(t, func(s *namingStore) {
		ctx, oncall := s.t.Context(), Target{Name: "oncall"}
		s.want("", s.name("oncall", 1))
		s.beforeAppend(func() { s.want("", s.DeleteTarget(ctx, s.owner, "oncall")) })
		if err := s.rule("r", "SELECT 1", oncall); err == nil || !strings.Contains(err.Error(), "does not exist") {
			s.t.Fatalf("got %v", err)
		}
		s.want(apierr.BadRequest, s.rule("r", "SELECT 1", oncall))

		s.want("", s.name("oncall", 1))
		s.beforeAppend(func() { s.want("", s.rule("r", "SELECT 1", oncall)) })
		if err := s.DeleteTarget(ctx, s.owner, "oncall"); err == nil || !strings.Contains(err.Error(), "in use") {
			s.t.Fatalf("got %v", err)
		}
		s.want(apierr.Conflict, s.DeleteTarget(ctx, s.owner, "oncall"))

		s.beforeAppend(func() { s.want("", s.name("oncall", 2)) })
		s.want("", s.rule("r2", "SELECT 1", oncall))
		s.want("", s.eachRule(ctx, 1, func(rule *rules.Rule) {
			if len(rule.Targets) != 1 || rule.Targets[0].URL != "http://127.0.0.1:2" {
				s.t.Errorf("%s notifies %v", rule.ID.Name, rule.Targets)
			}
		}))
	})
}

func TestAChangeReachesMoreRulesThanFitAPage(t *testing.T) {
	withNamingStore(t, func(s *namingStore) {
		const count = 100
		s.want("", s.name("oncall", 1))
		for i := range count {
			s.want("", s.rule(fmt.Sprint("r", i), "SELECT 1 -- "+strings.Repeat("x", 30<<10), Target{Name: "oncall"}))
		}
		s.want("", s.name("oncall", 2))
		seen := 0
		s.want("", s.eachRule(s.t.Context(), 1, func(*rules.Rule) { seen++ }))
		if seen != count {
			s.t.Errorf("%d rules were read", seen)
		}
	})
}

func TestAChangeGivesUpNoTargetThatIsOwedAnEnd(t *testing.T) {
	withNamingStore(t, func(s *namingStore) {
		ctx, q := s.t.Context(), rules.AskRule{ID: rules.ID{Tenant: 1, Name: "r"}}
		s.want("", s.name("oncall", 1))
		s.want("", s.rule("r", "SELECT 1", Target{Name: "oncall"}))
		_, err := s.ask(ctx, 1, &q)
		s.want("", err)
		unknown := &rules.Evaluation{Rule: q.ID, Version: q.Rule.Version, Error: "why", Deadline: 1 << 62}
		_, err = s.Log.Append(ctx, 0, shard.Encode(&shard.RuleRecord{Change: unknown}))
		s.want("", err)
		for port := 2; port <= 64; port++ {
			s.want("", s.name("oncall", port))
		}
		s.want(apierr.QuotaExceeded, s.name("oncall", 65))
	})
}

func TestNamedTargetsKeepToQuotasAndToTheClusterVersion(t *testing.T) {
	withNamingStore(t, func(s *namingStore) {
		ctx := s.t.Context()
		s.ClusterVersion = func() version.Cluster { return version.V3 }
		s.log.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable }) // its nodes may not know the question
		s.want(apierr.Conflict, s.name("a", 1))
		s.want(apierr.Conflict, s.rule("r", "SELECT 1", Target{Name: "a"}))
		s.want(apierr.Conflict, s.rule("r", "SELECT 1", Target{Type: notify.Webhook, URL: "http://127.0.0.1:1", Headers: `{"A":"b"}`}))
		s.want(apierr.NotFound, s.DeleteTarget(ctx, s.owner, "a"))
		_, err := s.Target(ctx, s.owner, "a")
		s.want(apierr.NotFound, err)

		s.ClusterVersion = version.Latest
		s.log.SetHook(nil)
		s.want("", s.name("a", 1))
		for _, limit := range []quota.Limit{quota.AlertTargets, quota.AlertStateBytes} {
			s.owner.Tenant.Limits = quota.Change{limit: 1}.ApplyTo(quota.Limits{})
			s.want(apierr.QuotaExceeded, s.name("b", 1))
			s.want("", s.name("a", 2+int(limit)))
		}
	})
}
