package elastic

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// syslog sends a request as syslog-ng does, on a connection of its own.
func (f *fleet) syslog(node *ledger, body string) error {
	r := httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)).WithContext(WithConnection(f.arrive()))
	r.Header.Set("User-Agent", "syslog-ng")
	_, err := Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, node.limits)
	return err
}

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

func TestASyslogDaemonsEqualRequestOnAnotherConnectionIsSaved(t *testing.T) {
	isolate.ExpectFailure(t, "SHP1", isolate.Limits{}, func(t *testing.T) {
		simtime.Test(t, func(t *testing.T) {
			f := newFleet(t)
			node := f.add(quota.Limits{})
			for range 2 {
				t.Log(f.syslog(node, wideItems("d", 0, 1)))
			}
			if len(f.rows()) == 1 {
				t.Error("the second request is taken for a retry")
			}
		})
	})
}
