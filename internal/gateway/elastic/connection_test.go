package elastic

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

var (
	rsyslogs  = http.Header{"Accept": {"*/*"}, "Content-Type": {"application/json; charset=utf-8"}}
	syslogNGs = http.Header{"User-Agent": {"syslog-ng"}}
)

// play sends a syslog daemon's requests. A step is a connection, of which z is another host's, the ids of a request's lines,
// and maybe a fault: the request is refused (!), or it fails once it is saved (?). Only two lines are peeked at.
func (f *fleet) play(node *ledger, header http.Header, steps string) {
	connections := map[byte]any{}
	var step, body string
	server := TellAnswered(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(step, "!") {
			outcome, err := Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, node.limits)
			if err != nil {
				f.t.Fatal(err)
			}
			if !strings.HasSuffix(step, "?") {
				outcome.ServeHTTP(w, r)
				return
			}
		}
		WriteError(w, r, apierr.New(apierr.Unavailable, "a fault"))
	}), func(*http.Request, int64) []byte {
		return []byte(body[:min(len(body), 2*len(document("", `{"id":1}`)))])
	})
	for step = range strings.FieldsSeq(steps) {
		body = ""
		for _, id := range strings.TrimRight(step[1:], "!?") {
			body += document("", `{"id":`+string(id)+`}`)
		}
		if connections[step[0]] == nil {
			connections[step[0]] = new(connection)
		}
		r := httptest.NewRequestWithContext(context.WithValue(f.arrive(), connectionKey{}, connections[step[0]]), "POST", "/_bulk", strings.NewReader(body))
		r.Header = header.Clone()
		if step[0] == 'z' {
			r.RemoteAddr = "192.0.2.2:1"
		}
		server.ServeHTTP(httptest.NewRecorder(), r)
	}
}

// LST1 and SHP1.
func TestASyslogDaemonsEqualRequestsAreToldFromItsRetries(t *testing.T) {
	for name, c := range map[string]struct {
		header http.Header
		steps  string
		want   int
	}{
		"a refusal":                     {rsyslogs, "a1 a11 a11! b1 b1", 5},
		"refusals in a row":             {rsyslogs, "a1 a1! b1! c1", 2},
		"a failure after a refusal":     {rsyslogs, "a1 a1! b1? c1", 2},
		"another host":                  {rsyslogs, "a1 a1! z1", 1},
		"one successor":                 {rsyslogs, "a1 a1! b1 c1", 2},
		"a single line's late retry":    {rsyslogs, "a1 b2 b1", 1},
		"rsyslog's workers":             {rsyslogs, "b2 a11 b11", 4},
		"workers":                       {syslogNGs, "b2 c3 a1 b1 c1", 3},
		"a worker's refusal":            {syslogNGs, "b2 a1 b1! b1", 2},
		"a worker's failure":            {syslogNGs, "b2 a1 b1? b1", 2},
		"the first one's failure":       {syslogNGs, "a2 a1? a1", 1},
		"a retry on another connection": {syslogNGs, "b2 a1? b1", 1},
		"a lost reply":                  {rsyslogs, "a222 a221 b221", 1}, // ZAP6
	} {
		check := func(t *testing.T) {
			f := newFleet(t)
			f.play(f.add(quota.Limits{}), c.header, c.steps)
			if got := f.stored()[1]; got != c.want {
				t.Errorf("the line is stored %d times, want %d", got, c.want)
			}
		}
		t.Run(name, func(t *testing.T) { simtime.Test(t, check) })
	}
}

// SHP1. With equal_requests at keep, none of these loses a line.
func TestNoneOfASyslogDaemonsEqualLinesIsLost(t *testing.T) {
	balanced := func(header http.Header) http.Header {
		header = header.Clone()
		header.Set("Via", "1.1 balancer")
		return header
	}
	others := ""
	for n := range mostAnswered {
		others += fmt.Sprintf(" a%d%d", 2+n/8, 2+n%8)
	}
	for name, c := range map[string]struct {
		header http.Header
		steps  string
		want   int
	}{
		"rsyslog's new connection":        {rsyslogs, "a11 b11", 4},
		"syslog-ng's new connection":      {syslogNGs, "a1 b1", 2},
		"after a failure in other bytes":  {rsyslogs, "a1 b2 b11! b1 b1", 3},
		"after another worker's failure":  {syslogNGs, "b2 a1? b1 a1", 2},
		"rsyslog through a balancer":      {balanced(rsyslogs), "a11 a11 a11", 6},
		"syslog-ng through a balancer":    {balanced(syslogNGs), "a1 a1 a1", 3},
		"a single line after many others": {rsyslogs, "a1" + others + " a1", 2},
	} {
		t.Run(name, func(t *testing.T) {
			lostWith := func(keep bool) (lost []int) {
				withNode(t, func(f *fleet, node *ledger) {
					orPanic(node.Configure(f.arrive(), ingest.Tenant{ID: 1}, "d", dataset.Change{KeepsEqual: &keep}))
					f.play(node, c.header, c.steps)
					lost = between(f.stored()[1], c.want)
				})
				return lost
			}
			if lost := lostWith(true); len(lost) > 0 {
				t.Fatalf("the lines %v are lost though equal requests are kept", lost)
			}
			expectNone(t, "SHP1", "the lines %v are lost", lostWith(false))
		})
	}
}

func TestTheStandInsOfAMarkedRequestCountOnce(t *testing.T) {
	var twice []int
	withNode(t, func(f *fleet, node *ledger) {
		for _, answered := range []string{"turn " + aloneMark + newMark, " "} {
			r := httptest.NewRequestWithContext(f.arrive(), "POST", "/_bulk", strings.NewReader(document("", `{"time":"never"}`)))
			r.Header = syslogNGs.Clone()
			r.Header.Set(answeredHeader, answered)
			orPanic(Bulk(intake.New(node, 64<<20, nil, nil), r, ingest.Tenant{ID: 1}, node.limits)).release()
		}
		twice = between(1, len(f.rows()))
	})
	expectNone(t, "ZAP6", "the rows %v are too many", twice)
}

// END2.
func TestAnEqualRequestThatIsNewWaitsOutADebt(t *testing.T) {
	lines := func(index string) string {
		return strings.Repeat(`{"index":{"_index":"`+index+`"}}`+"\n"+`{"id":7}`+"\n", 50)
	}
	for _, way := range []string{"keep", "answered", "marked"} {
		for _, other := range []string{"d", "e"} {
			withNode(t, func(f *fleet, node *ledger) {
				for _, name := range []string{"d", "e"} {
					orPanic(node.Configure(f.arrive(), ingest.Tenant{ID: 1}, name, dataset.Change{KeepsEqual: new(way == "keep")}))
				}
				in, answered := intake.New(f.add(quota.Limits{quota.EventsPerSecond: 1}).Node, 64<<20, nil, nil), ""
				send := func() (*Outcome, error) {
					r := httptest.NewRequestWithContext(f.arrive(), "POST", "/_bulk", strings.NewReader(lines("d")+lines(other)))
					r.Header = syslogNGs.Clone()
					r.Header.Set(answeredHeader, answered)
					return Bulk(in, r, ingest.Tenant{ID: 1}, quota.Limits{})
				}
				answered = map[string]string{"answered": "turn " + orPanic(send()).digest, "marked": "turn " + newMark}[way]
				once := f.stored()[7]
				if _, err := send(); !apierr.Is(err, apierr.OverLimit) || f.stored()[7] != once {
					f.t.Errorf("%s, %s: in debt, %d became %d: %v", way, other, once, f.stored()[7], err)
				}
				time.Sleep(2 * time.Minute)
				if _, err := send(); err != nil || f.stored()[7] != 2*once {
					f.t.Errorf("%s, %s: after it, %d became %d: %v", way, other, once, f.stored()[7], err)
				}
			})
		}
	}
}
