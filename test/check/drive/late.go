package drive

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// The scripts here each use tenants of their own, and know what every answer must be. So they judge
// those themselves, and record only what was wrong.

// A script is one tenant's calls, some of which go to a victim: an ingest node that will be paused or killed.
type script struct {
	*Driver
	tenant, token        string
	victim, other, query Node
	// failure is the first call that never succeeded. The rest of the script then shows nothing.
	failure error
}

func (d *Driver) newScript(victim string) *script {
	nodes := d.nodes.Load()
	s := &script{Driver: d, tenant: fmt.Sprint("script_", d.cfg.Seed, "_", d.scripts.Add(1)), query: nodes.Query[0]}
	for _, n := range nodes.Ingest {
		if n.Name == victim {
			s.victim = n
		} else {
			s.other = n
		}
	}
	s.createTenant()
	return s
}

func (s *script) createTenant() {
	var made struct{ Token string }
	s.insist(s.toTenant("PUT", "", struct{}{}), nil)
	s.insist(s.toTenant("POST", "/tokens", map[string]any{"scopes": []string{"ingest", "query", "manage"}}), &made)
	s.token = made.Token
}

func (s *script) to(method, path string, body any) request {
	node := s.other
	if method == "GET" || path == "/v1/query" {
		node = s.query
	}
	return request{node: node, method: method, path: path, token: s.token, body: body, timeout: 10 * time.Second}
}

func (s *script) toTenant(method, suffix string, body any) request {
	r := s.to(method, "/v1/tenants/"+s.tenant+suffix, body)
	r.token = s.cfg.AdminToken
	return r
}

func keyed(r request, key string) request {
	r.header = map[string]string{"Idempotency-Key": key}
	return r
}

// insist repeats a call until it has a definite outcome, and reports whether it found what it was about.
func (s *script) insist(r request, reply any) (found bool) {
	var op history.Op
	if s.failure == nil && !s.within(Timeout, func() bool {
		op = history.Op{}
		s.call(&op, r, reply)
		return op.Status > 0 && op.Status < 500 && op.Status != 429
	}) || s.failure == nil && !op.OK() && op.Status != 404 {
		s.failure = fmt.Errorf("%s %s got %d %s", r.method, r.path, op.Status, op.Message)
	}
	return op.OK()
}

// hold sends a try to the victim. wait returns its status.
func (s *script) hold(r request) (wait func() int) {
	r.node, r.timeout = s.victim, Timeout
	status := make(chan int, 1)
	go func() {
		var op history.Op
		s.call(&op, r, nil)
		status <- op.Status
	}()
	return func() int { return <-status }
}

func (s *script) batch(key string) request {
	return keyed(s.to("POST", "/v1/datasets/d/events", []byte(`{"n":1}`)), key)
}

// fill creates the dataset, with events in all of its partitions.
func (s *script) fill(name string) {
	s.insist(keyed(s.settings("partitions", 4), name), nil)
	for i := range filled {
		s.insist(s.batch(fmt.Sprint(name, i)), nil)
	}
}

const filled = 12

func (s *script) settings(name string, value any) request {
	return s.to("PUT", "/v1/datasets/d", map[string]any{name: value})
}

// show returns one member of a call's reply, as JSON.
func (s *script) show(r request, member string) string {
	var reply map[string]json.RawMessage
	if !s.insist(r, &reply) {
		return "not found"
	}
	return string(reply[member])
}

func (s *script) count() string {
	return s.show(s.to("POST", "/v1/query", map[string]string{"sql": "SELECT count(*) FROM d"}), "rows")
}

// end reports whether the script got all of its answers.
func (s *script) end() bool {
	if s.failure != nil {
		s.record.Lapse(history.Recovers, "%s: %v", s.tenant, s.failure)
	}
	return s.failure == nil
}

// A lateCall is a call whose first try is held up, a later one that it must not undo, and how that would show.
type lateCall struct {
	name    string
	promise history.Promise
	call    request
	later   func()
	state   func() string
}

// lateCalls returns those that take no time by themselves, or those that wait since they can take events.
func (s *script) lateCalls(takeEvents bool) []lateCall {
	then := func(r request) func() { return func() { s.insist(r, nil) } }
	shown := func(path, member string) func() string {
		return func() string { return s.show(s.to("GET", path, nil), member) }
	}
	const dataset, dashboard, rule = "/v1/datasets/d", "/v1/dashboards/b", "/v1/alerts/r"
	if takeEvents {
		refill := func() { s.fill("later") }
		return []lateCall{
			{"drop", history.Durable, s.to("DELETE", dataset, nil), refill, s.count},
			{"delete", history.Durable, s.to("POST", dataset+"/deletes", map[string]string{"where": "n = 1"}), refill, s.count},
			{"retention", history.InForce, s.settings("retention", "1h"), then(s.settings("retention", "100h")), shown(dataset, "retention")},
			{"drop of a tenant", history.Durable, s.toTenant("DELETE", "", nil), func() { s.createTenant(); refill() }, s.count},
		}
	}
	putRule := func(every string) request {
		return s.to("PUT", rule, map[string]string{"sql": "SELECT count(*) FROM d", "every": every})
	}
	putLimit := func(n int) request { return s.toTenant("PUT", "", map[string]int{"datasets": n}) }
	return []lateCall{
		{"partitions", history.InForce, s.settings("partitions", 2), then(s.settings("partitions", 8)), shown(dataset, "partitions")},
		{"limit", history.InForce, putLimit(10), then(putLimit(20)), func() string { return s.show(s.toTenant("PUT", "", struct{}{}), "limits") }},
		{"rule", history.InForce, putRule("1h"), then(putRule("2h")), shown(rule, "every")},
		{"delete of a rule", history.InForce, s.to("DELETE", rule, nil), then(putRule("2h")), shown(rule, "every")},
		{"dashboard", history.InForce, s.to("PUT", dashboard, map[string]int{"v": 1}), then(s.to("PUT", dashboard, map[string]int{"v": 2})), shown(dashboard, "v")},
		{"delete of a dashboard", history.InForce, s.to("DELETE", dashboard, nil), then(s.to("PUT", dashboard, map[string]int{"v": 2})), shown(dashboard, "v")},
	}
}

func together(n int, do func(int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

// RepeatHeldCalls sends the first try of each kind of call, with a key and without, to an ingest node that pauses
// before it or between its steps. It repeats the call elsewhere, undoes it or writes anew, and wakes the node.
// It reports whether that was done, with some try unanswered until then.
func (d *Driver) RepeatHeldCalls(seed uint64, victim string, pause func() (wake func() bool)) (bit bool) {
	rng := rand.New(rand.NewPCG(seed, 0))
	for _, takeEvents := range []bool{false, true} {
		for _, lead := range []time.Duration{0, time.Millisecond + between(rng, 10*time.Millisecond)} {
			bit = d.repeatHeldCalls(victim, takeEvents, lead, pause) || bit
		}
	}
	return bit
}

// repeatHeldCalls gives the first tries some lead on the pause.
func (d *Driver) repeatHeldCalls(victim string, takeEvents bool, lead time.Duration, pause func() (wake func() bool)) bool {
	n := 2 * len((&script{Driver: d}).lateCalls(takeEvents))
	scripts, calls, waits, wants := make([]*script, n), make([]lateCall, n), make([]func() int, n), make([]string, n)
	together(n, func(i int) {
		s := d.newScript(victim)
		s.fill("first")
		scripts[i], calls[i] = s, s.lateCalls(takeEvents)[i/2]
		calls[i].call = keyed(calls[i].call, []string{"", "key"}[i%2])
	})
	var wake func() bool
	if lead == 0 {
		wake = pause()
	}
	for i, s := range scripts {
		waits[i] = s.hold(calls[i].call)
	}
	time.Sleep(lead)
	if lead > 0 {
		wake = pause()
	} else {
		time.Sleep(100 * time.Millisecond) // a try that arrives after its repeat is a new call
	}
	together(n, func(i int) {
		scripts[i].insist(calls[i].call, nil)
		calls[i].later()
		wants[i] = calls[i].state()
	})
	paused := wake()
	together(n, func(i int) {
		status := waits[i]()
		if got := calls[i].state(); got != wants[i] {
			d.record.Lapse(calls[i].promise, "%s: the first try of a call (%s, key %q, lead %v) got %d after its repeat, and turned %s into %s",
				scripts[i].tenant, calls[i].name, calls[i].call.header["Idempotency-Key"], lead, status, wants[i], got)
		}
	})
	return paused && !slices.ContainsFunc(scripts, func(s *script) bool { return !s.end() })
}

// CutDropsShort kills an ingest node at various steps of drops. Each dataset must end up whole or gone, with
// nobody's help, and a repeat must then spare the next one. It reports whether some drop went unanswered.
func (d *Driver) CutDropsShort(victim string, kill func()) (bit bool) {
	const n = 24
	scripts, waits := make([]*script, n), make([]func() int, n)
	together(n, func(i int) {
		scripts[i] = d.newScript(victim)
		scripts[i].fill("first")
	})
	drop := func(s *script) request { return keyed(s.to("DELETE", "/v1/datasets/d", nil), "drop") }
	for i, s := range scripts {
		waits[i] = s.hold(drop(s))
		time.Sleep(time.Duration(n-i) * 200 * time.Microsecond)
	}
	kill()
	for _, wait := range waits {
		bit = wait() == history.NoReply || bit
	}
	together(n, func(i int) {
		s, whole, got := scripts[i], fmt.Sprintf("[[%d]]", filled), ""
		if !d.within(time.Minute, func() bool { got = s.count(); return got == whole || got == "not found" }) {
			d.record.Lapse(history.Deleted, "%s: a drop that was cut short has left %s of %d events", s.tenant, got, filled)
		}
		s.insist(drop(s), nil)
		s.fill("later")
		s.insist(drop(s), nil)
		if got := s.count(); s.end() && got != whole {
			d.record.Lapse(history.Durable, "%s: after a drop and its repeats, the next dataset has %s of %d events", s.tenant, got, filled)
		}
	})
	return bit
}

// FillBacklog leaves thousands of batches in the accept queue of an ingest node that is paused, and resends each elsewhere.
// check is for when the node has woken. It reports whether that answered any of them.
func (d *Driver) FillBacklog(victim string) (check func() (bit bool)) {
	const batches, senders = 2000, 50
	s := d.newScript(victim)
	address, _ := url.Parse(s.victim.URL) // the topology made it
	var conns []net.Conn
	for i := 0; i < batches && address.Scheme == "http"; i++ { // a paused node shakes no hands for TLS
		conn, err := net.DialTimeout("tcp", address.Host, time.Second)
		if err != nil {
			break // the queue is full
		}
		fmt.Fprintf(conn, "POST /v1/datasets/d/events HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %d\r\nContent-Length: 7\r\n\r\n{\"n\":1}", address.Host, s.token, i)
		conns = append(conns, conn)
	}
	together(senders, func(first int) {
		sender := *s
		for i := first; i < len(conns); i += senders {
			sender.insist(sender.batch(fmt.Sprint(i)), nil)
		}
		sender.end()
	})
	return func() (bit bool) {
		deadline := time.Now().Add(Timeout)
		for _, conn := range conns {
			_ = conn.SetReadDeadline(deadline) // one that is broken reads nothing
			n, _ := conn.Read(make([]byte, 1))
			bit = bit || n > 0
			conn.Close()
		}
		if got := s.count(); bit && s.end() && got != fmt.Sprintf("[[%d]]", len(conns)) {
			d.record.Lapse(history.Once, "%s: %d batches that had waited to be accepted, and were resent, count as %s", s.tenant, len(conns), got)
		}
		return bit
	}
}

// timeSlack allows for the error of the agreed time, as the judge does for now.
const timeSlack = 4 * time.Second

// WatchTimes checks on each ingest node in turn that an event without a time is dated during its call, or refused,
// and that no stamp is ahead. A dashboard shows the stamp of its record. stop reports whether both were seen.
func (d *Driver) WatchTimes() (stop func() bool) {
	s, stopped, seen := d.newScript(""), make(chan struct{}), make(chan bool)
	go func() {
		var arrivals, stamps int
		for i := 0; ; i++ {
			select {
			case <-stopped:
				seen <- s.end() && arrivals > 0 && stamps > 0
				return
			case <-time.After(200 * time.Millisecond):
			}
			nodes := d.nodes.Load()
			s.other, s.query = nodes.Ingest[i%len(nodes.Ingest)], nodes.Query[i%len(nodes.Query)]
			var op history.Op
			try := func(r request, reply any) bool {
				op, r.timeout = history.Op{}, 2*time.Second
				d.call(&op, r, reply)
				return op.OK()
			}
			var answer struct{ Rows [][]time.Time }
			if try(s.to("POST", "/v1/datasets/d/events", fmt.Appendf(nil, `{"n":%d}`, i)), nil) {
				from, to := op.Sent.Add(-timeSlack).Time(), op.Returned.Add(timeSlack).Time()
				if try(s.to("POST", "/v1/query", map[string]string{"sql": fmt.Sprint("SELECT time FROM d WHERE n = ", i)}), &answer) {
					arrivals++
					if len(answer.Rows) != 1 || answer.Rows[0][0].Before(from) || answer.Rows[0][0].After(to) {
						d.record.Lapse(history.Exact, "an event that reached %s between %v and %v is dated %v", s.other.Name, from, to, answer.Rows)
					}
				}
			}
			var listed struct{ Dashboards []struct{ Updated time.Time } }
			if try(s.to("PUT", "/v1/dashboards/b", map[string]int{"v": i}), nil) && try(s.to("GET", "/v1/dashboards", nil), &listed) {
				stamps++
				if len(listed.Dashboards) != 1 || listed.Dashboards[0].Updated.After(op.Returned.Add(timeSlack).Time()) {
					d.record.Lapse(history.Retention, "at %v a record has a stamp that is ahead: %v", op.Returned, listed.Dashboards)
				}
			}
		}
	}()
	return func() bool { close(stopped); return <-seen }
}
