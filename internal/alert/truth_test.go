package alert

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rules"
)

var pager = rules.Address{Type: notify.PagerDuty, URL: "http://pagerduty", RoutingKey: "k"}

var everyKind = []rules.Address{
	{Type: notify.Webhook, URL: "http://webhook"}, {Type: notify.Alertmanager, URL: "http://alertmanager"}, {Type: notify.Slack, URL: "http://slack"}, pager,
}

// audience is a target of each kind. Each keeps what is open, as the real one would: a host's name, or "unknown".
type audience struct {
	mu sync.Mutex
	// open is by kind, and then by what that kind tells alerts apart by.
	open  map[[2]string]string
	heard []string
	// hooked has what the webhook got, as "state host reason".
	hooked []string
	// before, if set, gives the status for a call to PagerDuty, and may hold it up.
	before func(body string) int
}

var slackLine = regexp.MustCompile(`\*(\w+)\* r(?: host=(\w+))?`)

func (a *audience) RoundTrip(request *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	body, err := io.ReadAll(request.Body)
	a.mu.Lock()
	before := a.before
	a.mu.Unlock()
	if before != nil && request.Host == notify.PagerDuty {
		w.WriteHeader(before(string(body)))
	}
	if w.Code == http.StatusOK {
		a.take(request.Host, body)
	}
	return w.Result(), err
}

func (a *audience) beforePagerDuty(before func(body string) int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.before = before
}

func (a *audience) take(kind string, body []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	set := func(key, host string, isOpen bool) {
		if host == "" {
			host = "unknown"
		}
		delete(a.open, [2]string{kind, key})
		if isOpen {
			a.open[[2]string{kind, key}] = host
		}
		if isOpen || kind != notify.PagerDuty { // its resolves name no host
			a.heard = append(a.heard, host)
		}
	}
	var call struct {
		State, Text, Reason string
		Labels              struct{ Host string }
		Key                 string `json:"dedup_key"`
		Action              string `json:"event_action"`
		Payload             struct {
			Details struct{ Labels struct{ Host string } } `json:"custom_details"`
		}
	}
	var posted []postedAlert
	_, _ = json.Unmarshal(body, &call), json.Unmarshal(body, &posted) // it is one or the other
	for _, p := range posted {
		set(p.Labels["host"], p.Labels["host"], p.EndsAt.After(time.Now()))
	}
	for _, line := range slackLine.FindAllStringSubmatch(call.Text, -1) {
		set(line[2], line[2], line[1] == "firing" || line[1] == "unknown")
	}
	switch kind {
	case notify.Webhook:
		a.hooked = append(a.hooked, strings.Join(strings.Fields(call.State+" "+call.Labels.Host+" "+call.Reason), " "))
		set(call.Labels.Host, call.Labels.Host, call.State != "resolved" && call.State != "known")
	case notify.PagerDuty:
		set(call.Key, call.Payload.Details.Labels.Host, call.Action == "trigger")
	}
}

// A heardRule notifies an audience.
type heardRule struct {
	sendingRule
	audience *audience
}

func newHeardRule(t *testing.T, a *audience) heardRule {
	r := heardRule{newSendingRule(t, false), a}
	r.directory.evaluator.cfg.Notifier = notify.NewClientOver(a)
	r.put(plainRule, everyKind...)
	return r
}

func withAudience(t *testing.T, test func(r heardRule)) {
	synctest.Test(t, func(t *testing.T) { test(newHeardRule(t, &audience{open: map[[2]string]string{}})) })
}

// answer records an answer that has some hosts, which must be sorted.
func (r heardRule) answer(hosts ...string) {
	r.t.Helper()
	time.Sleep(time.Millisecond)
	rule, answer := r.recorded(), &wholeAnswer{now: r.directory.evaluator.clock.now()}
	for _, host := range hosts {
		answer.alerts = append(answer.alerts, rules.Alert{Labels: labelsOf(host)})
	}
	record := r.newRecord(rule, r.schedule, answer.now, 0)
	record.Set, record.Gone = Transition(rule.Alerts, answer.alerts, answer.now, 0, false)
	record.Set, record.MaxBytes = withReleased(record.Set, rule, answer, r.silencesInForce()), 1<<30
	r.add(record)
}

func (r heardRule) fail() {
	_ = r.recordUnknown(r.recorded(), r.schedule, io.EOF) // the log may be down
	synctest.Wait()
}

func (r heardRule) setLogDown(down bool) {
	synctest.Wait()
	r.log.SetHook(func(context.Context, logtest.Call) error {
		if down {
			return log.ErrUnavailable
		}
		return nil
	})
}

// wantOpen checks what some kinds of target, or else all, believe half a minute later.
func (r heardRule) wantOpen(want string, kinds ...string) {
	r.t.Helper()
	time.Sleep(30 * time.Second)
	r.audience.wantOpen(r.t, want, kinds...)
}

func (a *audience) wantOpen(t *testing.T, want string, kinds ...string) {
	t.Helper()
	synctest.Wait()
	if kinds == nil {
		kinds = notify.Types
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, kind := range kinds {
		var open []string
		for key, host := range a.open {
			if key[0] == kind {
				open = append(open, host)
			}
		}
		slices.Sort(open)
		if got := strings.Join(open, " "); got != want {
			t.Errorf("%s has %q open, want %q", kind, got, want)
		}
	}
}

func (a *audience) wantHooked(t *testing.T, want string) {
	t.Helper()
	synctest.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	if got := strings.Join(a.hooked, ", "); got != want {
		t.Errorf("the webhook got %q, want %q", got, want)
	}
}

func (a *audience) wantUnheard(t *testing.T, host string) {
	t.Helper()
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.Contains(a.heard, host) {
		t.Errorf("a target has heard of %s", host)
	}
}

// TEA21 and KN15.
func TestARemovedTargetGetsJustTheEndsOfWhatItWasTold(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.answer("a", "b")
		r.fail()
		r.add(&rules.PutRule{Rule: r.id, Seen: 1 << 40, Definition: plainRule + " ", KeepsEnds: true})
		r.restart()
		r.wantOpen("a b unknown")
		r.answer("a", "b", "c")
		r.answer("b")
		r.answer("a", "b")
		r.wantOpen("b")
		if rule := r.converged(); rule.TakenByAll() != rule.Seq {
			t.Errorf("changes are kept for the removed targets: %+v", rule)
		}
		r.put("")
		r.wantOpen("")
		r.audience.wantUnheard(r.t, "c")
		time.Sleep(endsOwedFor)
		if rule := r.converged(); rule != nil {
			t.Errorf("the log still has %+v", rule)
		}
	})
}

// FXB1.
func TestADeadRemovedTargetKeepsOnlyItsEnds(t *testing.T) {
	for _, listedAgain := range [][]rules.Address{nil, {pager}} {
		withAudience(t, func(r heardRule) {
			flap := func(hosts ...string) {
				for range rules.HistoryLength {
					r.answer(append(hosts, "z")...)
					r.answer(hosts...)
				}
			}
			r.answer("a", "b", "c")
			r.add(&rules.PutRule{Rule: r.id, Seen: 1 << 40, Definition: plainRule + " ", KeepsEnds: true})
			r.audience.beforePagerDuty(func(string) int { return http.StatusNotFound })
			flap("b")
			flap()
			q, kept := rules.AskRule{ID: r.id, Limit: 1000}, 0
			err := r.read(r.ctx, &q)
			for _, set := range q.Changes {
				kept += len(set.Changes)
			}
			if err != nil || kept != rules.HistoryLength+3 {
				r.t.Errorf("%d changes are kept, want the history and three ends: %v", kept, err)
			}
			record := r.newRecord(q.Rule, r.schedule, r.directory.evaluator.clock.now(), 0)
			record.Set, record.MaxBytes = []rules.Alert{{Labels: labelsOf("z"), Firing: true}}, q.StateBytes+1000
			r.add(record) // a rule with a backlog has no room for it
			r.answer()
			r.add(&rules.PutRule{Rule: r.id, Seen: 1 << 40, Definition: plainRule, Addresses: listedAgain, KeepsEnds: true})
			r.restart()
			r.wantOpen("a b c", notify.PagerDuty)
			r.audience.beforePagerDuty(nil)
			r.wantOpen("")
		})
	}
}

// TEA17.
func TestDeletingAnUnknownRuleEndsThat(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.fail()
		r.wantOpen("unknown")
		r.put("")
		r.wantOpen("")
	})
}

// OUT6.
func TestALateKnownSparesALaterOutage(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.fail()
		r.audience.beforePagerDuty(func(string) int { return http.StatusTooManyRequests })
		r.answer()
		r.audience.beforePagerDuty(nil)
		r.setLogDown(true)
		r.fail()
		r.wantOpen("unknown", notify.PagerDuty)
	})
}

// OUT7.
func TestTwoClustersPageApart(t *testing.T) {
	withAudience(t, func(first heardRule) {
		time.Sleep(time.Second)
		second := newHeardRule(first.t, first.audience)
		first.fail()
		second.fail()
		first.answer()
		first.wantOpen("unknown", notify.PagerDuty)
	})
}

// OPS6.
func TestWhatHoldsWhenMutingEndsIsSent(t *testing.T) {
	withAudience(t, func(r heardRule) {
		mute := func(muted bool) {
			r.stop()
			synctest.Wait()
			r.directory.evaluator.cfg.Muted, r.stopped = muted, false
			r.restart()
		}
		mute(true)
		r.evaluate([]rules.Alert{{Labels: labelsOf("a"), Firing: true, Since: r.directory.evaluator.clock.now()}}) // as a backup has it
		r.answer("a", "b", "brief")
		r.answer("a", "b")
		time.Sleep(2 * giveUpAfter)
		r.wantOpen("")
		mute(false)
		r.answer("a", "b")
		r.wantOpen("a b")
		r.audience.wantUnheard(r.t, "brief")
	})
}

// TEA22 and KN15.
func TestAFalseAlarmIsEndedAndNotRecorded(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.setLogDown(true)
		r.fail()
		r.wantOpen("unknown")
		r.setLogDown(false)
		r.directory.covered, r.directory.decided = time.Now(), time.Now()
		r.checkOverdue()
		r.stop()
		r.wantOpen("")
		if rule := r.converged(); rule.Seq != 0 {
			t.Errorf("the log has %+v", rule)
		}
	})
}

func TestANoticeAndItsRecordAreOnePage(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.setLogDown(true)
		r.fail()
		r.setLogDown(false)
		r.fail()
		r.wantOpen("unknown")
		r.answer()
		r.wantOpen("")
	})
}

// KN15. A proxy passes a trigger on once more, minutes after the resolve.
func TestATriggerThatWasHeldUpIsResolved(t *testing.T) {
	withAudience(t, func(r heardRule) {
		held := make(chan string, 1)
		r.audience.beforePagerDuty(func(body string) int { held <- body; return http.StatusOK })
		r.answer("a")
		r.audience.beforePagerDuty(nil)
		r.put("")
		time.Sleep(resolvesLast - 10*time.Second)
		r.audience.take(notify.PagerDuty, []byte(<-held))
		r.wantOpen("")
	})
}

// Two nodes send one backlog. This one's term ends between its trigger and its resolve, and the other has noted nothing yet.
func TestASenderThatStopsHalfwayCorrectsItsLastWord(t *testing.T) {
	withAudience(t, func(r heardRule) {
		arrive := make(chan struct{})
		r.audience.beforePagerDuty(func(string) int { <-arrive; return http.StatusOK })
		r.answer("a")
		r.answer()
		r.stop()
		close(arrive)
		r.wantOpen("")
	})
}

// slowly takes each call after a while, unless that is given up first.
type slowly struct {
	http.RoundTripper
	delay func(*http.Request) time.Duration
}

func (s slowly) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-time.After(s.delay(request)):
		return s.RoundTripper.RoundTrip(request)
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// TEA14.
func TestASlowAlertmanagerGetsRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, m := heardRule{sendingRule: newSendingRule(t, false)}, new(postOnly)
		r.directory.evaluator.cfg.Notifier = notify.NewClientOver(slowly{m, func(*http.Request) time.Duration { return 1500 * time.Millisecond }})
		for i := 1; i <= 100; i++ {
			r.answer(fmt.Sprint("h", i), "steady")
			time.Sleep(time.Second)
			if i%20 == 0 {
				if _, heard := m.last.LoadAndDelete("steady"); !heard {
					t.Fatalf("no repeat in the 20 s before second %d", i)
				}
			}
		}
	})
}

// TEA20. The receivers that hang are on one host, or have a host each and have failed once.
func TestReceiversThatHangHoldUpNoOther(t *testing.T) {
	for pattern, settling := range map[string]time.Duration{"http://hung/%d": time.Second, "http://hung%d": 22 * time.Second} {
		withAudience(t, func(r heardRule) {
			r.directory.evaluator.cfg.Notifier = notify.NewClientOver(slowly{r.audience, func(request *http.Request) time.Duration {
				return time.Duration(strings.Count(request.Host, "hung")) * time.Hour
			}})
			for i := range 40 {
				var hung []rules.Address
				for j := range 64 {
					hung = append(hung, rules.Address{Type: notify.Webhook, URL: fmt.Sprintf(pattern, 64*i+j)})
				}
				r.sibling(fmt.Sprint(i), hung...).answer("h")
			}
			time.Sleep(settling)
			r.answer("a")
			if len(r.audience.open) != len(everyKind) {
				t.Errorf("beside %s only these were told at once: %v", pattern, r.audience.open)
			}
		})
	}
}

// sibling makes another rule of the same tenant.
func (r heardRule) sibling(name string, targets ...rules.Address) heardRule {
	r.runner = newRunner(r.ctx, r.directory, rules.ID{Tenant: r.id.Tenant, Name: name})
	r.rule, r.due, r.overdue = new(rules.Rule), time.NewTimer(0), time.NewTimer(0)
	r.put(plainRule, targets...)
	return r
}

// TEA19. The first rule's ends take it past the whole limit.
func TestADeadReceiversEndsLeaveRoomForOtherRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := heardRule{sendingRule: newSendingRule(t, false)}
		r.flapMany(1000)
		other := r.sibling("other")
		record := other.newRecord(other.recorded(), other.schedule, r.directory.evaluator.clock.now(), 0)
		record.Set, record.MaxBytes = oneAlert, 128<<10
		other.add(record)
	})
}

// drop purges the rule's tenant, and returns after the time in which all but its ends must go.
func (r sendingRule) drop() {
	r.directory.ctx = r.ctx
	go r.directory.purge(r.id.Tenant)
	for began := time.Now(); time.Since(began) <= dropGrace; time.Sleep(pollEvery) {
		r.converged()
	}
}

// RP1 and U5.
func TestADroppedTenantsTargetsGetTheirEnds(t *testing.T) {
	for status, left := range map[int]string{http.StatusOK: "", http.StatusBadGateway: "a unknown"} {
		withAudience(t, func(r heardRule) {
			r.answer("a")
			r.fail()
			r.audience.beforePagerDuty(func(string) int { return status })
			r.drop()
			if q := (rules.AskRule{ID: r.id, Limit: 100}); r.read(r.ctx, &q) != nil || len(q.Changes) > 0 {
				r.t.Fatalf("a dead target holds up the purge: %+v", q.Changes)
			}
			r.wantOpen("", notify.Webhook, notify.Alertmanager, notify.Slack)
			r.wantOpen(left, notify.PagerDuty)
			r.audience.beforePagerDuty(nil)
			r.wantOpen("")
		})
	}
}

func TestADeadTargetKeepsNothingOfADroppedTenantForLong(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.answer("a")
		r.audience.beforePagerDuty(func(string) int { return http.StatusBadGateway })
		r.drop()
		time.Sleep(endsOwedFor + pollIdleEvery)
		if rule := r.converged(); rule != nil {
			r.t.Errorf("the log still has %+v", rule)
		}
	})
}

// RP1.
func TestNoPutPushesOutATargetThatAwaitsAnEnd(t *testing.T) {
	withAudience(t, func(r heardRule) {
		r.answer("a")
		var taken int
		for i := range 70 {
			put := &rules.PutRule{Rule: r.id, Seen: 1 << 40, Definition: plainRule + strings.Repeat(" ", i+1), KeepsEnds: true,
				Addresses: []rules.Address{{Type: notify.Webhook, URL: fmt.Sprint("http://other/", i)}}}
			if checkUsage(quota.Limits{}, &rules.AskRule{Rule: r.recorded()}, put) == nil {
				r.add(put)
				taken++
			}
		}
		if taken != 64-len(everyKind) {
			r.t.Errorf("%d more targets were taken", taken)
		}
		r.answer()
		r.wantOpen("")
	})
}

// KN15.
func TestAFalseAlarmIsEndedAfterItsNodeRestarts(t *testing.T) {
	withAudience(t, func(r heardRule) {
		e := r.directory.evaluator
		var kill func()
		e.ctx, kill = context.WithCancel(e.ctx)
		r.setLogDown(true)
		r.fail()
		r.wantOpen("unknown")
		kill()
		r.stop()
		r.setLogDown(false)
		(&Evaluator{ctx: r.ctx, cfg: e.cfg, clock: e.clock, logger: e.logger, metrics: e.metrics}).resumeNotices()
		r.wantOpen("")
		if left := loadJSON[[]openNotice](e.cfg.Dir, noticesFile); len(left) > 0 {
			r.t.Errorf("the file still has %+v", left)
		}
	})
}

type slowDir struct {
	disk.Dir
	delay time.Duration
}

func (d slowDir) Create(name string) (disk.File, error) {
	time.Sleep(d.delay)
	return d.Dir.Create(name)
}

// KN15. A node that dies during a call restarts with the file as it was then.
func TestANoticeIsNotedBeforeItIsSent(t *testing.T) {
	withAudience(t, func(r heardRule) {
		e := r.directory.evaluator
		r.put(`{"sql": "SELECT 'paged'", "every": "1s", "for": "0s"}`, pager)
		time.Sleep(time.Second)
		r.setLogDown(true)
		e.cfg.Dir = slowDir{e.cfg.Dir, time.Millisecond}
		var first sync.Once
		r.audience.beforePagerDuty(func(string) int {
			first.Do(func() {
				if len(loadJSON[[]openNotice](e.cfg.Dir, noticesFile)) == 0 {
					r.t.Error("the file lacks the notice")
				}
			})
			return http.StatusOK
		})
		r.fail()
		r.wantOpen("unknown", notify.PagerDuty)
	})
}
