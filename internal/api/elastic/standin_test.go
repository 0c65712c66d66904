package elastic

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/writer"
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
				r.Header.Set("User-Agent", agent)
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
			if _, err := node.Configure(f.arrive(), ingest.Tenant{ID: 1}, "d", writer.Change{KeepsEqual: new(true)}); err != nil {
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
