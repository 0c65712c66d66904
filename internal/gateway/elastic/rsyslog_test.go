package elastic

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// SHP2.
func TestAQuotaFailsASyslogDaemonsRequestOnlyWithNothingSaved(t *testing.T) {
	body := documents(0) + strings.Replace(documents(1), `"d"`, `"e"`, 1) + strings.Replace(documents(2), `"d"`, `"f"`, 1)
	for _, limit := range []quota.Limit{quota.Datasets, quota.RememberedKeys, quota.StoredBytes} {
		failed, saved := 0, 0
		for most := int64(1); most < 1<<14; most += 1 + most/3 {
			simtime.Test(t, func(t *testing.T) {
				f := newFleet(t)
				var limits quota.Limits
				limits[limit] = most
				err := f.syslog(f.add(limits), body)
				switch rows := len(f.rows()); {
				case err == nil && rows == 3:
					f.wantOnce(between(0, 3))
					saved++
				case apierr.Is(err, apierr.Unavailable) && rows == 0:
					failed++
				default:
					t.Errorf("with %s at %d, %d lines are saved: %v", limit, most, rows, err)
				}
			})
			if saved > 0 {
				break
			}
		}
		if failed == 0 || saved == 0 {
			t.Errorf("%s failed %d requests, and let %d pass", limit, failed, saved)
		}
	}
}

// SHP2. The quota is used up by the request's first batch.
func TestAQuotaDoesNotFailASyslogDaemonsRequestMidway(t *testing.T) {
	parts := ""
	for id := range 40 {
		parts += document("", fmt.Sprintf(`{"id":%d,"f%d":1}`, id, id/39))
	}
	for name, body := range map[string]string{"stand-ins": document("", `{"id":0}`) + document("", `{"time":"never"}`), "parts": parts} {
		check := func(t *testing.T) {
			f := newFleet(t)
			err := f.syslog(f.add(quota.Limits{quota.RememberedKeys: 1, quota.FieldNames: 2}), body)
			if err != nil || len(f.rows()) != strings.Count(body, "\n")/2 {
				t.Errorf("%d lines are saved: %v", len(f.rows()), err)
			}
		}
		t.Run(name, func(t *testing.T) { simtime.Test(t, check) })
	}
}

// SHP2.
func TestAQuotaDoesNotFailASyslogDaemonsRequestBetweenSlices(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		body := strings.ReplaceAll(manyItems(800, 10<<10), `"e"`, `"d"`)
		_, err := f.post(sizedNode{requestBytes: smallNodeBytes, limits: quota.Limits{quota.RememberedKeys: 3, quota.Datasets: 1}, agent: "syslog-ng"}, []byte(body), "")
		if err != nil || len(f.rows()) != 799 {
			t.Errorf("%d lines are saved: %v", len(f.rows()), err)
		}
	})
}

// PRB6, BLK2 and BLK3. rsyslog reports a reply that has no items, and does not retry it.
func TestRsyslogIsToldOfEachLineThatLeavesNothing(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		node := f.add(quota.Limits{})
		for i, c := range []struct {
			indexes []string
			rows    int
			told    bool
		}{
			{[]string{"d"}, 1, false},
			{[]string{"d"}, 2, false},
			{[]string{"d", "forbidden"}, 3, true},
			{[]string{"d", "FORBIDDEN"}, 4, true},
			{[]string{"d", `a"b`, `a\z`}, 7, false},
		} {
			body := ""
			for _, index := range c.indexes {
				body += `{"index":{"_index": "` + index + `","_type":"events"}}` + "\n{}\n"
			}
			r, w := httptest.NewRequestWithContext(f.arrive(), "POST", "/_bulk", strings.NewReader(body)), httptest.NewRecorder()
			r.Header = rsyslogs
			outcome, err := Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1, Datasets: []string{"a_b", "a_z", "d"}}, node.limits)
			if err != nil {
				t.Fatal(err)
			}
			outcome.ServeHTTP(w, r)
			var reply struct{ Items []any }
			if err := json.Unmarshal(w.Body.Bytes(), &reply); err != nil || (reply.Items == nil) != c.told || len(f.rows()) != c.rows {
				t.Errorf("request %d leaves %d rows, and gets %s", i, len(f.rows()), w.Body)
			}
		}
	})
}

// replyToForbidden returns what rsyslog is told of a line that its token may not write.
func replyToForbidden(t *testing.T, message string) string {
	w := httptest.NewRecorder()
	withNode(t, func(f *fleet, node *ledger) {
		r := httptest.NewRequestWithContext(f.arrive(), "POST", "/_bulk", strings.NewReader(document("", `{"message":`+string(orPanic(json.Marshal(message)))+`}`)))
		r.Header = rsyslogs
		orPanic(Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1, Datasets: []string{"e"}}, node.limits)).ServeHTTP(w, r)
	})
	return w.Body.String()
}

// ZAP4.
func TestRsyslogsReportOfALossCausesNoOther(t *testing.T) {
	if reply := replyToForbidden(t, replyToForbidden(t, "a line")); !strings.Contains(reply, `"items":`) {
		t.Errorf("its report gets %s", reply)
	}
}
