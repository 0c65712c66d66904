package elastic

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// ALR2.
func TestALineThatItsSenderWouldDropUnnoticedIsKeptAsText(t *testing.T) {
	long := `{"id":3,"time":1700000000,"f1":"` + strings.Repeat("x", 300) + `"}`
	lines := []string{`{"id":1,"f1":1}`, `{"id":2,"time":"never"}`, long, `{"id":4,"new":1}`, `{"id":5,"f1":"a "quote""}`}
	for agent, want := range map[string][]string{"Filebeat": nil, "syslog-ng": {lines[1], long[:200], lines[3], lines[4]}} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{quota.ValueBytes: 200, quota.FieldNames: 2})
			body := ""
			for _, line := range lines {
				body += document("", line)
			}
			for range 2 {
				r := httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)).WithContext(f.arrive())
				r.Header = http.Header{"User-Agent": {agent}, "Idempotency-Key": {"key"}}
				if _, err := Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, node.limits); err != nil {
					t.Fatal(err)
				}
			}
			var kept []string
			for _, row := range f.rows() {
				if text, isStandIn := row.Fields["body"].(string); isStandIn {
					kept = append(kept, text)
					if row.Fields["shardlog.error"] == nil || (text == long[:200]) != (row.Time == 1700000000e9) {
						t.Errorf("a stand-in is %v", row)
					}
				}
			}
			slices.Sort(kept)
			if !slices.Equal(kept, want) || len(f.rows()) != 1+len(want) {
				t.Errorf("for %s these are stored: %v", agent, f.rows())
			}
		})
	}
}

// PRB7.
func TestARefusedLineThatRecursIsKeptAsOftenAsAGoodOne(t *testing.T) {
	for id, want := range map[string]int{"": 3, "own": 1} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{})
			if _, err := node.Configure(f.arrive(), ingest.Tenant{ID: 1}, "d", dataset.Change{KeepsEqual: new(true)}); err != nil {
				t.Fatal(err)
			}
			for range 3 {
				if err := f.syslog(node, document(id, `{"id":1,"time":"never"}`)); err != nil {
					t.Fatal(err)
				}
			}
			if len(f.rows()) != want {
				t.Errorf("with the id %q these are stored: %v", id, f.rows())
			}
		})
	}
}

// PRB6.
func TestALineForAnIndexOfNoAllowedNameIsKeptAsText(t *testing.T) {
	for name, want := range map[string]string{"CRON": "cron", "postfix/smtpd": "postfix_smtpd", "50-motd": "_50-motd", "": "_", "D": "d", strings.Repeat("x", 70): strings.Repeat("x", 63)} {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{})
			for range 2 {
				if err := f.syslog(node, documents(0)+strings.Replace(documents(1), `"d"`, `"`+name+`"`, 1)); err != nil {
					t.Fatal(err)
				}
			}
			home := shard.AskMetadata{Dataset: shard.DatasetID{Tenant: 1, Name: want}}
			if _, err := shard.Ask(t.Context(), f.logs, fleetLayout.Home(home.Dataset), &home); home.Blocks == 0 || len(f.rows()) != 2 {
				t.Errorf("%q has %d blocks (%v), and these are stored: %v", want, home.Blocks, err, f.rows())
			}
		})
	}
}

// ZAP3.
func TestANameThatComesTwiceCostsNoStandInItsFields(t *testing.T) {
	for _, odd := range []string{`"a":1,"a":2`, `"a.b":1,"a":{"b":2}`, `"shardlog":{"error":1}`} {
		withNode(t, func(f *fleet, node *ledger) {
			err := f.syslog(node, document("", `{"user":"bob","time":"never"}`)+document("", `{`+odd+`,"user":"bob","time":"never"}`))
			if rows := f.rows(); err != nil || len(rows) != 2 || rows[0].Fields["user"] != "bob" || rows[1].Fields["user"] != "bob" {
				f.t.Errorf("these are stored: %v, and it got %v", rows, err)
			}
		})
	}
}

// BLK1.
func TestAStandInHasTheFieldsByWhichADeleteWouldFindItsLine(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f, body := newFleet(t), ""
		for _, rest := range []string{`},"f":1`, `},"time":"never"`, `},"f":"` + strings.Repeat("x", 300) + `"`, `,"new":1}`, `},"f":"a "quote""`} {
			body += document("", `{"user":{"name":"ann"`+rest+`}`)
		}
		if err := f.syslog(f.add(quota.Limits{quota.ValueBytes: 200, quota.FieldNames: 2}), body); err != nil || len(f.rows()) != 5 {
			t.Fatalf("these are stored: %v, and it got %v", f.rows(), err)
		}
		for _, row := range f.rows() {
			if row.Fields["user.name"] != "ann" {
				t.Errorf("a row is %v", row)
			}
		}
	})
}
