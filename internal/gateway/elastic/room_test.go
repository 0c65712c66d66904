package elastic

import (
	"cmp"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// syslogThrough sends a request as syslog-ng does, and returns its digest.
func (f *fleet) syslogThrough(in *intake.Intake, body, answered string) (string, error) {
	r := httptest.NewRequestWithContext(f.arrive(), "POST", "/_bulk", strings.NewReader(body))
	r.Header = syslogNGs.Clone()
	r.Header.Set(answeredHeader, answered)
	outcome, err := Bulk(in, r, ingest.Tenant{ID: 1}, quota.Limits{})
	if err != nil {
		return "", err
	}
	outcome.release()
	return outcome.digest, nil
}

// equalWays are those in which a request that is equal to the last is saved as new.
var equalWays = []string{"keep", "answered", "marked"}

// equalSender returns a function that sends a request for the indexes d and e, which is new each time.
func (f *fleet) equalSender(way, body string) func(*ledger) error {
	for _, name := range []string{"d", "e"} {
		orPanic(f.add(quota.Limits{}).Configure(f.arrive(), ingest.Tenant{ID: 1}, name, dataset.Change{KeepsEqual: new(way == "keep")}))
	}
	var answered string
	return func(node *ledger) error {
		digest, err := f.syslogThrough(intake.New(node, 64<<20, nil, nil), body, answered)
		if err == nil {
			answered = map[string]string{"answered": "turn " + digest, "marked": "turn " + newMark}[way]
		}
		return err
	}
}

// SND2.
func TestASyslogDaemonsSavedRequestIsAnsweredAtAFullQuota(t *testing.T) {
	for name, body := range map[string]string{
		"two indexes":    documents(0) + plainItems("e", `{"id":1}`, 1),
		"a stand-in":     documents(0) + plainItems("CRON", `{"id":1}`, 1),
		"only stand-ins": plainItems("d", `{"time":"never"}`, 1) + plainItems("e", `{"time":"never"}`, 1),
		"slices":         manyItems(100, 200<<10),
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
	for _, way := range equalWays {
		for _, names := range [][2]string{{"d", "e"}, {"D", "E"}, {"d", "E"}} {
			simtime.Test(t, func(t *testing.T) {
				f := newFleet(t)
				send := f.equalSender(way, plainItems(names[0], `{"id":7}`, 1)+plainItems(names[1], `{"id":7}`, 1))
				ample, full := f.add(quota.Limits{}), f.add(quota.Limits{quota.StoredBytes: 1})
				if first, err := send(ample), send(full); first != nil || !apierr.Is(err, apierr.Unavailable) || len(f.rows()) != 2 {
					t.Errorf("%s, %s: %d lines are saved: %v, and without room %v", way, names, len(f.rows()), first, err)
				}
				if err := send(ample); err != nil || len(f.rows()) != 4 {
					t.Errorf("%s, %s: with room, %d lines are saved: %v", way, names, len(f.rows()), err)
				}
			})
		}
	}
}
