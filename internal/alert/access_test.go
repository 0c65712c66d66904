package alert

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// TEA11.
func TestALimitedTokenSeesNothingOfItsRulesNamesake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), newSendingRule(t, false)
		s := Store{Log: r.log, Layout: shard.Layout{Shards: 1}, Peers: NewPeers(nil, nil), ClusterVersion: version.Latest, Charge: func(control.Tenant) error { return nil }}
		owner := control.Grant{Tenant: control.Tenant{ID: 1}, TokenID: "owner"}
		limited := owner
		limited.TokenID, limited.Datasets = "limited", access.Datasets{"logs"}
		must := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		silence := Silence{Match: map[string]string{rules.RuleLabel: "r"}, Until: time.Now().Add(time.Hour)}
		r.evaluate(oneAlert)
		must(s.PutSilence(ctx, owner, "old", silence))
		must(nil, s.DeleteRule(ctx, owner, "r"))
		must(s.PutRule(ctx, limited, "r", Definition{SQL: "SELECT 1 FROM logs", Paused: true}, false))
		must(s.PutSilence(ctx, owner, "new", silence))

		if seen, err := s.Silences(ctx, limited); err != nil || len(seen) != 1 || seen[0].Name != "new" {
			t.Errorf("it sees the silences %v, %v", seen, err)
		}
		for want, by := range []control.Grant{limited, owner} {
			if report, err := s.Rule(ctx, by, "r"); err != nil || len(report.Undelivered) != want {
				t.Errorf("%s sees the targets %v, %v", by.TokenID, report.Undelivered, err)
			}
		}
		isShown, err := s.AuditFilter(ctx, limited)
		must(nil, err)
		q := shard.AskAudit{Limit: 100}
		must(shard.Ask(ctx, r.log, 0, &q))
		shown := slices.DeleteFunc(q.Entries, func(e shard.DatasetAuditEntry) bool { return !isShown(e.Object) })
		if len(shown) != 1 || shown[0].Caller != "limited" {
			t.Errorf("it sees the audit entries %+v", shown)
		}
	})
}
