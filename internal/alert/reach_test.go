package alert

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// simEvents answers with the hosts that have an event in a window.
type simEvents struct {
	window time.Duration

	mu    sync.Mutex
	saved []simEvent
	// queries counts the answers, and widest is the longest time between two events of one.
	queries int
	widest  time.Duration
	nows    []time.Time
	// gapNow is that of the last gap. An answer for it that has later events only checks the gap's, so widest leaves it out.
	gapNow time.Time
	// While isFailing is set, there is no answer.
	isFailing atomic.Bool
	// While isAbsence is set, the answer is the host "none" if the window is empty, and else nothing.
	isAbsence bool
	// endsAtNow stands for a rule that gives its window an end.
	endsAtNow bool
	// The answer is empty unless the window has more events than above.
	above int
}

type simEvent struct {
	time time.Time
	host string
}

func (e *simEvents) save(host string, lag time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.saved = append(e.saved, simEvent{time.Now().Add(-lag), host})
}

func (e *simEvents) answer(request query.Request) *query.Answer {
	e.mu.Lock()
	defer e.mu.Unlock()
	times := sql.Range{Min: request.Now.Add(-e.window).UnixNano() + 1, Max: math.MaxInt64}
	if request.UntilNow || e.endsAtNow {
		times.Max = request.Now.UnixNano()
	}
	isCheck := !request.UntilNow && request.Now.Equal(e.gapNow)
	if request.UntilNow {
		e.gapNow = request.Now
	}
	found := slices.DeleteFunc(slices.Clone(e.saved), func(event simEvent) bool { return !times.Contains(event.time.UnixNano()) })
	answer := &query.Answer{Columns: []query.Column{{Name: "host"}}, Windows: map[string]query.Window{"d": {Ranges: []sql.Range{times}}}}
	for i, event := range found {
		if i == 0 || event.host != found[i-1].host {
			answer.Rows = append(answer.Rows, []value.Value{value.String(event.host)})
		}
		if !isCheck {
			e.widest = max(e.widest, event.time.Sub(found[0].time))
		}
	}
	if len(found) <= e.above {
		answer.Rows = nil
	}
	if e.isAbsence {
		answer.Rows = [][]value.Value{{value.String("none")}}[min(len(found), 1):]
	}
	e.queries, e.nows = e.queries+1, append(e.nows, request.Now)
	return answer
}

// addWindowedRule is like addRule, for a rule that is answered from events.
func (c *simCluster) addWindowedRule(window, every time.Duration) (events *simEvents, ranked []*simNode) {
	return c.addWindowedRuleWith("", window, every)
}

// addWindowedRuleWith adds clauses to the rule's query. They do not change its simulated answer.
func (c *simCluster) addWindowedRuleWith(clauses string, window, every time.Duration) (events *simEvents, ranked []*simNode) {
	events = &simEvents{window: window}
	c.events.Store(events)
	_, ranked = c.addRuleAs(fmt.Sprintf(`{"sql": "SELECT host FROM d WHERE time > now() - '%v'%s", "every": "%v", "for": "0s"}`, window, clauses, every))
	return events, ranked
}

// restart runs a node again in its folder.
func (c *simCluster) restart(n *simNode) *simNode {
	return c.start(n.cfg.Name, func(cfg *Config) { cfg.Dir, cfg.IngestNodes = n.cfg.Dir, c.ingestPeers(cfg, n.cfg.IngestNodes != nil) })
}

// saveEach saves an event for a new host each second.
func (e *simEvents) saveEach(seconds int, lag time.Duration) {
	for i := range seconds {
		e.save(fmt.Sprint("h", i), lag)
		time.Sleep(time.Second)
	}
}

// countHooked counts the changes of a state that the webhook has got.
func (a *audience) countHooked(state string) (n int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, change := range a.hooked {
		if strings.HasPrefix(change, state) {
			n++
		}
	}
	return n
}

// PGR8.
func TestAnEventThatIsSavedWithinHalfAWindowIsSeen(t *testing.T) {
	const every, seconds = 20 * time.Second, 120
	for window, queries := range map[time.Duration]int{every: 12, 3 * every / 2: 12, 2 * every: 6, 10 * every: 6} {
		withCluster(t, 1, 1, func(c *simCluster) {
			events, _ := c.addWindowedRule(window, every)
			count := func() int {
				events.mu.Lock()
				defer events.mu.Unlock()
				return events.queries
			}
			time.Sleep(time.Millisecond)
			before := count()
			events.saveEach(seconds, window/2)
			if got := count() - before; got != queries {
				c.t.Errorf("a window of %v took %d queries, want %d", window, got, queries)
			}
			time.Sleep(every)
			if fired := c.audience.countHooked("firing"); fired != seconds {
				c.t.Errorf("with a window of %v, %d of %d events fired", window, fired, seconds)
			}
		})
	}
}

// PGR4. Each fault is too short to make the rule unknown, and comes at each point of its period.
func TestAGapBetweenWindowsIsEvaluated(t *testing.T) {
	const every, window, gap, seconds = 20 * time.Second, 22 * time.Second, 14 * time.Second, 70
	for name, fault := range map[string]func(*simCluster, *simNode){
		"restart": func(c *simCluster, n *simNode) { n.destroy(); time.Sleep(gap); c.restart(n) },
		"wipe":    func(c *simCluster, n *simNode) { n.destroy(); time.Sleep(gap); c.start(n.cfg.Name, func(*Config) {}) },
		"log":     func(c *simCluster, _ *simNode) { c.setLogDown(true); time.Sleep(gap); c.setLogDown(false) },
	} {
		for start := 10 * time.Second; start < 10*time.Second+every; start += 5 * time.Second {
			withCluster(t, 1, 1, func(c *simCluster) {
				events, ranked := c.addWindowedRule(window, every)
				var faulting sync.WaitGroup
				faulting.Go(func() { time.Sleep(start); fault(c, ranked[0]) })
				events.saveEach(seconds, window/2)
				faulting.Wait()
				time.Sleep(every)
				fired, unknown := c.audience.countHooked("firing"), c.audience.countHooked("unknown")
				if fired != seconds || unknown > 0 || events.widest > window {
					c.t.Errorf("%s at %v: %d of %d events fired, with %d unknown, and one answer spans %v", name, start, fired, seconds, unknown, events.widest)
				}
			})
		}
	}
}

// VAL5. Each version of the table has the row. The fault comes at each point of the rule's period.
func TestAGapsEvaluationDoesNotTakeAReplacedDatasetForEmpty(t *testing.T) {
	const every = 20 * time.Second
	for isAbsence, want := range map[bool]string{false: "firing a", true: "unknown, known"} {
		for start := every; start < every+every/2; start += 3 * time.Second {
			withCluster(t, 1, 1, func(c *simCluster) {
				events, _ := c.addWindowedRule(every, every)
				c.running.Go(func() {
					for running := true; running; running = beat.Sleep(c.t.Context(), time.Second) {
						events.mu.Lock()
						events.saved, events.isAbsence = []simEvent{{time.Now(), "a"}}, isAbsence
						events.mu.Unlock()
					}
				})
				time.Sleep(start)
				c.setLogDown(true)
				time.Sleep(13 * time.Second)
				c.setLogDown(false)
				time.Sleep(2 * every)
				c.audience.wantHooked(c.t, want)
			})
		}
	}
}

// PGR3. The last reserve takes long to find that all the others are silent.
func TestAReserveDatesTheGapFromTheLastSignOfAnEvaluator(t *testing.T) {
	for isPaused, want := range map[bool]string{true: "unknown, known, firing a", false: "firing a"} {
		withCluster(t, 8, 1, func(c *simCluster) {
			id, ranked := c.addRule()
			reserves := ranked[0].cfg.Peers.reserves(c.layout.Directory(id.Tenant))
			for name, n := range c.nodes {
				if name != reserves[len(reserves)-1].Name {
					n.isMute.Store(isPaused)
					n.destroy()
				}
			}
			c.fire("a")
			time.Sleep(20 * time.Second)
			c.audience.wantHooked(c.t, want)
		})
	}
}

func TestTheReachOfAWindowThatEndsBeforeNow(t *testing.T) {
	const now, minute = logtypes.Time(time.Hour), time.Minute
	ago := func(d time.Duration) int64 { return int64(now.Add(-d)) }
	for want, ranges := range map[time.Duration][]sql.Range{
		45 * time.Second: {{Min: ago(75 * time.Second), Max: ago(15 * time.Second)}},
		minute:           {{Min: ago(6 * minute), Max: ago(5 * minute)}},
		30 * time.Second: {{Min: ago(30 * minute), Max: math.MaxInt64}, {Min: ago(minute), Max: math.MaxInt64}},
		0:                {{Min: ago(70 * time.Second), Max: ago(15 * time.Second)}},
	} {
		got := (&schedule{every: minute}).reachOf(&query.Answer{Windows: map[string]query.Window{"d": {Ranges: ranges}}}, now, now)
		if got.stride != want || want != 0 && got.until != now.Add(want) {
			t.Errorf("%v: got %+v, want a stride of %v", ranges, got, want)
		}
	}
}
