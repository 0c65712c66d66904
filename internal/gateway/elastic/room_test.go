package elastic

import (
	"cmp"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// SND2.
func TestASyslogDaemonsSavedRequestIsAnsweredAtAFullQuota(t *testing.T) {
	for name, body := range map[string]string{
		"two indexes":    documents(0) + plainItems("e", `{"id":1}`, 1),
		"a stand-in":     documents(0) + plainItems("CRON", `{"id":1}`, 1),
		"only stand-ins": document("own", `{"time":"never"}`) + plainItems("e", `{"time":"never"}`, 1),
		"slices":         documents(1000) + manyItems(100, 200<<10),
	} {
		for _, full := range []quota.Limits{{quota.StoredBytes: 1}, {quota.RememberedKeys: 1}} {
			simtime.Test(t, func(t *testing.T) {
				f := newFleet(t)
				send := func(limits quota.Limits, body string) error {
					_, err := f.post(sizedNode{requestBytes: smallNodeBytes, limits: limits, agent: "syslog-ng"}, []byte(body), "")
					return err
				}
				first := send(quota.Limits{}, body)
				saved := len(f.rows())
				if err := cmp.Or(first, send(full, body)); err != nil || len(f.rows()) != saved {
					t.Errorf("%s: %d rows became %d: %v", name, saved, len(f.rows()), err)
				}
				if err := send(full, body+"\n"); !apierr.Is(err, apierr.Unavailable) || len(f.rows()) != saved {
					t.Errorf("%s: by a new request, %d rows became %d: %v", name, saved, len(f.rows()), err)
				}
			})
		}
	}
}

// SND2.
func TestAnEqualRequestThatIsNewWaitsForRoom(t *testing.T) {
	for _, names := range [][2]string{{"d", "e"}, {"D", "E"}, {"d", "E"}} {
		withNode(t, func(f *fleet, ample *ledger) {
			body, full := plainItems(names[0], `{"id":7}`, 1)+plainItems(names[1], `{"id":7}`, 1), f.add(quota.Limits{quota.StoredBytes: 1})
			if first, err := f.syslog(ample, body), f.syslog(full, body); first != nil || !apierr.Is(err, apierr.Unavailable) || len(f.rows()) != 2 {
				f.t.Errorf("%s: %d lines are saved: %v, and without room %v", names, len(f.rows()), first, err)
			}
			if err := f.syslog(ample, body); err != nil || len(f.rows()) != 4 {
				f.t.Errorf("%s: with room, %d lines are saved: %v", names, len(f.rows()), err)
			}
		})
	}
}
