package elastic

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/quota"
)

var (
	rsyslogs       = http.Header{"Accept": {"*/*"}, "Content-Type": {"application/json; charset=utf-8"}}
	syslogNGs      = http.Header{"User-Agent": {"syslog-ng"}}
	keyedSyslogNGs = http.Header{"User-Agent": {"syslog-ng"}, "Idempotency-Key": {"key"}}
)

func (f *fleet) sendFor(tenant ingest.Tenant, limits quota.Limits, header http.Header, in *intake.Intake, body string) error {
	r := httptest.NewRequestWithContext(f.arrive(), "POST", "/_bulk", strings.NewReader(body))
	r.Header = header.Clone()
	outcome, err := Bulk(in, r, tenant, limits)
	if err == nil {
		outcome.release()
	}
	return err
}

func (f *fleet) sendAs(header http.Header, in *intake.Intake, body string) error {
	return f.sendFor(ingest.Tenant{ID: 1}, quota.Limits{}, header, in, body)
}

// syslog sends a request as syslog-ng does.
func (f *fleet) syslog(node *ledger, body string) error {
	return f.sendFor(ingest.Tenant{ID: 1}, node.limits, syslogNGs, intake.New(node, 64<<20, nil, nil), body)
}

func intakeWith(node *ledger, nodeBytes int64) *intake.Intake {
	return intake.New(node, nodeBytes/2, memory.NewCeiling(nodeBytes), nil)
}

func timedLine(index string, micros int) string {
	return plainItems(index, fmt.Sprintf(`{"time":"2000-01-01T00:00:00.%06dZ"}`, micros), 1)
}

// needsSlices is too large for a node of smallNodeBytes to hold whole.
var needsSlices = plainItems("d", `{"a":"`+strings.Repeat("x", 200<<10)+`"}`, 100)

// SHP1, ZAP6 and THR4.
func TestADaemonsRequestIsSavedEachTimeUnlessItIsIdentified(t *testing.T) {
	advancing, bad := timedLine("d", 1)+timedLine("d", 2), plainItems("d", `{"time":"never"}`, 1)
	for name, c := range map[string]struct {
		header    http.Header
		body      string
		wantTimes int
	}{
		"syslog-ng's equal lines":        {syslogNGs, plainItems("d", `{"a":1}`, 2), 3},
		"syslog-ng's advancing times":    {syslogNGs, advancing, 3},
		"syslog-ng's two indexes":        {syslogNGs, timedLine("d", 1) + timedLine("e", 2), 3},
		"syslog-ng's stand-ins":          {syslogNGs, bad + timedLine("CRON", 1), 3},
		"syslog-ng's slices":             {syslogNGs, needsSlices + bad, 3},
		"syslog-ng's ids":                {syslogNGs, documents(1, 2), 1},
		"syslog-ng's key":                {keyedSyslogNGs, advancing + bad, 1},
		"rsyslog's single time":          {rsyslogs, timedLine("d", 1) + timedLine("d", 1), 3},
		"rsyslog's single line":          {rsyslogs, timedLine("d", 1), 3},
		"rsyslog's slices":               {rsyslogs, needsSlices, 3},
		"rsyslog's advancing times":      {rsyslogs, advancing + bad, 1},
		"rsyslog's advancing stand-ins":  {rsyslogs, timedLine("CRON", 1) + timedLine("SSHD", 2), 1},
		"rsyslog's advancing, in slices": {rsyslogs, advancing + needsSlices, 1},
	} {
		withNode(t, func(f *fleet, node *ledger) {
			for range 3 {
				orPanic(0, f.sendAs(c.header, intakeWith(node, smallNodeBytes), c.body))
			}
			if lines := strings.Count(c.body, "\n") / 2; len(f.rows()) != c.wantTimes*lines {
				f.t.Errorf("%s: three requests of %d lines leave %d rows, want %d", name, lines, len(f.rows()), c.wantTimes*lines)
			}
		})
	}
}

// SHP2. rsyslog sends the lines of a failed request again one by one.
func TestLinesWithIDsCountOnceInOtherRequests(t *testing.T) {
	withNode(t, func(f *fleet, node *ledger) {
		lines := []string{documents(1), document("2", `{"id":2,"time":"never"}`), strings.Replace(documents(3), `"d"`, `"D"`, 1)}
		for _, body := range append([]string{strings.Join(lines, "")}, lines...) {
			orPanic(0, f.sendAs(rsyslogs, intakeWith(node, ampleNodeBytes), body))
		}
		f.wantOnce([]int{1, 2, 3})
	})
}

// PRB6.
func TestSyslogNGIsRefusedWholeForAForbiddenIndex(t *testing.T) {
	narrow := ingest.Tenant{ID: 1, Datasets: []string{"cron", "d"}}
	for _, allowed := range []string{timedLine("d", 1), needsSlices} {
		for index, isForbidden := range map[string]bool{"e": true, "SSHD": true, "": true, "CRON": false} {
			withNode(t, func(f *fleet, node *ledger) {
				err := f.sendFor(narrow, quota.Limits{}, syslogNGs, intakeWith(node, smallNodeBytes), allowed+timedLine(index, 2))
				if apierr.Is(err, apierr.Forbidden) != isForbidden || (len(f.rows()) == 0) != isForbidden {
					f.t.Errorf("with a line for %q after %d bytes, %d rows are saved: %v", index, len(allowed), len(f.rows()), err)
				}
			})
		}
	}
}

// END2 and SND4.
func TestAnEqualRequestThatIsNewWaitsOutADebt(t *testing.T) {
	for _, names := range [][2]string{{"d", "d"}, {"d", "e"}, {"D", "D"}} {
		withNode(t, func(f *fleet, _ *ledger) {
			node, body := f.add(quota.Limits{quota.EventsPerSecond: 1}), plainItems(names[0], `{"id":7}`, 50)+plainItems(names[1], `{"id":7}`, 50)
			if first, err := f.syslog(node, body), f.syslog(node, body); first != nil || !apierr.Is(err, apierr.OverLimit) || len(f.rows()) != 100 {
				f.t.Errorf("%s: %d lines are saved: %v, and in debt %v", names, len(f.rows()), first, err)
			}
			time.Sleep(2 * time.Minute)
			if err := f.syslog(node, body); err != nil || len(f.rows()) != 200 {
				f.t.Errorf("%s: after the debt, %d lines are saved: %v", names, len(f.rows()), err)
			}
		})
	}
}
