package alerts

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/harness"
)

// rankedEvaluators returns two query nodes in the order in which they take the first tenant's rules. To
// see which of them evaluates would not tell: on a busy machine the second may stand in for a while.
func rankedEvaluators(t *testing.T, c *harness.Cluster) (first, second *harness.Node) {
	ranked := allRankedEvaluators(t, c)
	return ranked[0], ranked[1]
}

func allRankedEvaluators(t *testing.T, c *harness.Cluster) (ranked []*harness.Node) {
	file, err := cluster.Load(filepath.Join(c.Dir, "topology.json"))
	if err != nil {
		t.Fatal(err)
	}
	var members []place.Node
	for _, n := range file.Nodes {
		if n.Role == cluster.Query {
			members = append(members, place.Node{Name: n.Name, Host: n.Host})
		}
	}
	for _, n := range place.NewTable(members).Rank(shard.Layout{Shards: uint32(file.Shards)}.Directory(1)) {
		ranked = append(ranked, c.Node(n.Name))
	}
	return ranked
}

// awaitSoleEvaluator waits until one node evaluates rules, and the other does not.
func awaitSoleEvaluator(t *testing.T, wanted, other *harness.Node) {
	t.Helper()
	harness.Eventually(t, "only "+wanted.Name+" evaluates the rules", func() error {
		own, ownErr := wanted.Metric("shardlog_alert_rules")
		others, otherErr := other.Metric("shardlog_alert_rules")
		if own == 0 || others > 0 {
			return fmt.Errorf("it has %v, and %s has %v", own, other.Name, others)
		}
		return errors.Join(ownErr, otherErr)
	})
}

func awaitEvaluations(t *testing.T, n *harness.Node, more float64) {
	t.Helper()
	var goal float64
	harness.Eventually(t, n.Name+" evaluates", func() error {
		whole, err := n.Metric("shardlog_alert_evaluations_total", `outcome="whole"`)
		if err != nil {
			return err
		}
		goal = cmp.Or(goal, whole+more)
		if whole < goal {
			return errors.New("not yet")
		}
		return nil
	})
}

func TestEvaluatorsThatDiePauseAndHaveWrongClocks(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--no-restart")
	me, hook, down := newTenant(t, c, "acme"), newReceiver(t), newReceiver(t)
	down.status.Store(http.StatusServiceUnavailable)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target(), down.target()}})
	me.add("a", 1)
	want := "firing service=a"
	hook.await(want)
	first, second := rankedEvaluators(t, c)
	awaitSoleEvaluator(t, first, second)

	// Evaluations that change nothing write nothing, though the value moves.
	// The value is moved again only if a scrape failed, or a busy machine made the rule unknown or the second node stand in.
	type recordCounts struct{ applied, voidOrBySecond float64 }
	records := func() (recordCounts, error) {
		const name = "shardlog_alert_records_total"
		applied, appliedErr := first.Metric(name, `outcome="applied"`)
		all, allErr := first.Metric(name)
		bySecond, secondErr := second.Metric(name)
		return recordCounts{applied, all - applied + bySecond}, errors.Join(appliedErr, allErr, secondErr)
	}
	unknownOrKnown := func() int {
		history, err := me.RuleHistory(t.Context(), "r")
		me.must(err)
		return len(history) - len(alertChanges(history))
	}
	raised := 0
	harness.Eventually(t, "three evaluations append nothing", func() error {
		interruptions := unknownOrKnown()
		awaitEvaluations(t, first, 1) // A record is counted after it takes effect, but before its evaluation is.
		before, beforeErr := records()
		me.add("a", 1)
		raised++
		awaitEvaluations(t, first, 3)
		after, afterErr := records()
		err := errors.Join(beforeErr, afterErr)
		if err != nil || after == before {
			return err
		}
		if unknownOrKnown() != interruptions {
			return errors.New("the rule was unknown for a while")
		}
		if after.applied == before.applied {
			return errors.New("records were void, or appended by the second node")
		}
		t.Errorf("%v records were appended", after.applied-before.applied)
		return nil
	})

	// The paused node wakes with the alert firing in its memory, and must not resolve it again.
	hook.faulted.Store(true)
	down.faulted.Store(true)
	first.Pause()
	me.add("a", -1-raised)
	want += ", resolved service=a"
	hook.await(want)
	me.add("b", 1)
	want += ", firing service=b"
	hook.await(want)
	first.Resume()
	awaitSoleEvaluator(t, first, second)
	awaitEvaluations(t, first, 2)

	first.Kill()
	me.add("c", 1)
	want += ", firing service=c"
	hook.await(want)

	// By this node's clock, no event is from the last 30 minutes.
	first.Start("--clock-offset=2h")
	first.AwaitReady()
	second.Kill()
	awaitEvaluations(t, first, 2)
	me.add("c", -1)
	want += ", resolved service=c"
	if change := hook.await(want); time.Until(change.Now) > time.Minute {
		t.Errorf("now is %v", change.Now)
	}

	// What is undelivered outlives every process.
	c.Kill()
	c.Up()
	down.status.Store(http.StatusOK)
	down.await(want)
	me.Client = c.Client(me.token)
	me.add("b", -1)
	hook.await(want + ", resolved service=b")
}

func TestARuleIsUnknownWhileItsLogIsDown(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--no-restart")
	me, hook := newTenant(t, c, "acme"), newReceiver(t)
	me.add("a", 1)
	me.put(client.Rule{Name: "fires", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
	me.put(client.Rule{Name: "waits", SQL: positiveSums, Every: "1s", For: "1h"})
	hook.await("firing service=a")
	pendingSince := me.awaitState("waits", "pending").Alerts[0].Since

	hook.faulted.Store(true)
	hook.logLost.Store(true)
	c.Node("log-1").Pause()
	c.Node("log-2").Pause()
	harness.Eventually(t, "a metric shows that unknown cannot be recorded", func() error {
		for _, n := range c.Role("query") {
			if rules, _ := n.Metric("shardlog_alert_rules_unrecorded"); rules == 2 {
				return nil
			}
		}
		return errors.New("none does")
	})
	impatient, err := client.New(client.Config{URLs: []string{c.URL}, Token: me.token, RetryFor: time.Millisecond, TryTimeout: harness.Patience})
	me.must(err)
	_, err = impatient.Rule(t.Context(), "fires")
	wantRefusal(t, err, 503, "unavailable", "")
	harness.Eventually(t, "the webhook has a notice, while the log is still down", func() error {
		hook.mu.Lock()
		defer hook.mu.Unlock()
		if len(hook.notices) == 0 || hook.notices[0].Rule != "fires" || !strings.Contains(hook.notices[0].Error, "no whole answer") {
			return fmt.Errorf("it has %+v", hook.notices)
		}
		return nil
	})
	c.Node("log-1").Resume()
	c.Node("log-2").Resume()

	hook.awaitLatest("known")
	me.awaitState("fires", "firing")
	if since := me.awaitState("waits", "pending").Alerts[0].Since; !since.After(pendingSince.Add(10 * time.Second)) {
		t.Errorf(`"for" did not start again: %v, then %v`, pendingSince, since)
	}
	hook.await("firing service=a")
	harness.Eventually(t, "the metric is back at zero", func() error {
		if rules := c.Metric("shardlog_alert_rules_unrecorded"); rules != 0 {
			return fmt.Errorf("it is %v", rules)
		}
		return nil
	})
}

func TestAnOutageOfEveryEvaluatorIsReportedAfterwards(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me, hook, node := newTenant(t, c, "acme"), newReceiver(t), c.Node("query-1")
	me.add("a", 1)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
	hook.await("firing service=a")
	harness.Eventually(t, "the node has noted that it evaluates", func() error {
		text, err := os.ReadFile(filepath.Join(node.Dir, "alerts-evaluated.json"))
		if err == nil && !json.Valid(text) {
			return fmt.Errorf("it has %q", text)
		}
		return err
	})
	node.Kill()
	killed := time.Now()
	time.Sleep(11 * time.Second) // longer than a rule may go without an answer
	node.Start()
	harness.Eventually(t, "the webhook hears that the rule is known again", func() error {
		if !slices.ContainsFunc(hook.taken(), func(c client.Change) bool { return c.State == "known" && c.Now.After(killed) }) {
			return errors.New(summary(hook.taken()))
		}
		return nil
	})
	hook.await("firing service=a")
}

// RK2. No process lives for two periods, so none sees the whole gap by itself.
func TestRestartsDoNotHideThatARuleHasNoAnswer(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me, hook, node := newTenant(t, c, "acme"), newReceiver(t), c.Node("query-1")
	me.add("a", 1)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
	hook.await("firing service=a")
	me.must(me.DropDataset(t.Context(), "d"))
	started := time.Now()
	harness.Eventually(t, "the webhook hears that the rule is unknown", func() error {
		changes := hook.taken()
		if changes[len(changes)-1].State == "unknown" {
			return nil
		}
		// A process notes in its folder what it has seen within a second or two, unless the machine is busy.
		noted, err := os.Stat(filepath.Join(node.Dir, "alerts-evaluated.json"))
		if err == nil && noted.ModTime().After(started.Add(4*time.Second)) {
			node.Kill()
			node.Start()
			node.AwaitReady()
			started = time.Now()
		}
		return errors.New(summary(changes))
	})
}

// Tenant ids skip far ahead once the control log has been restarted from one copy.
func TestRulesAreEvaluatedAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--no-restart")
	for _, n := range []*harness.Node{c.Node("log-1"), c.Node("log-2")} {
		n.Kill()
	}
	harness.Eventually(t, "the loss is accepted", func() error {
		return exec.CommandContext(t.Context(), harness.Binary(t), "recover", "--accept-loss", "--cluster", c.Dir).Run()
	})
	me, hook := newTenant(t, c, "acme"), newReceiver(t)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
	me.add("a", 1)
	hook.await("firing service=a")
}

// TEA7.
func TestAStandbyGivesNoticeIfTheEvaluatorIsLostWithTheLog(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me, hook := newTenant(t, c, "acme"), newReceiver(t)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
	hook.faulted.Store(true)
	// Only evaluating shows from outside that a node has read the rule.
	first, second := rankedEvaluators(t, c)
	first.Kill()
	awaitEvaluations(t, second, 1)
	first.Start()
	awaitSoleEvaluator(t, first, second)

	hook.logLost.Store(true)
	c.Node("log-1").Kill()
	first.Kill()
	hook.awaitNotice(time.Now())
}

func (r *receiver) awaitNotice(after time.Time) {
	r.t.Helper()
	harness.Eventually(r.t, "the webhook has a notice, or knew already", func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		knew := len(r.changes) > 0 && r.changes[len(r.changes)-1].State == "unknown"
		if !knew && !slices.ContainsFunc(r.notices, func(c client.Change) bool { return c.Now.After(after) }) {
			return errors.New("it has none")
		}
		return nil
	})
}

// TEA8.
func TestRulesRunWhileAnyQueryNodeDoes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", fmt.Sprint(place.Depth+1), "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me, hook := newTenant(t, c, "acme"), newReceiver(t)
	hook.faulted.Store(true)
	for _, n := range allRankedEvaluators(t, c) {
		n.Kill()
	}
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
	me.add("a", 1)
	hook.await("firing service=a")
	me.awaitState("r", "firing")
}

// ALR3.
func TestAStandInGivesNoticeIfAllRankedNodesAreLostWithTheLog(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--shards", "2", "--query", fmt.Sprint(place.Depth+1), "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart", "--hurry")
			me, hook, ranked := newTenant(t, c, "acme"), newReceiver(t), allRankedEvaluators(t, c)
			hook.faulted.Store(true)
			me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
			reserve := ranked[0]
			for i := 1; slices.Contains(ranked, reserve); i++ {
				reserve = c.Node(fmt.Sprint("query-", i))
			}
			harness.Eventually(t, "the node in reserve has noted the target", func() error {
				if filepath.Base(fileOf(reserve, hook.url)) != "alert-contacts.json" {
					return errors.New("it has not")
				}
				return nil
			})
			hook.logLost.Store(true)
			c.Node("log-1").Kill()
			killed := time.Now()
			for _, n := range ranked {
				n.Kill()
			}
			if restarts {
				reserve.Kill()
				reserve.Start()
			}
			hook.awaitNotice(killed)
		})
	}
}

// KN39.
func TestANodeThatStartsWhileTheLogIsDownGivesNotice(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart", "--hurry")
	me, hook, node := newTenant(t, c, "acme"), newReceiver(t), c.Node("query-1")
	hook.faulted.Store(true)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "10s", Notify: []client.Target{hook.target()}})
	harness.Eventually(t, "the node has noted the target, and that it evaluates", func() error {
		noted, err := os.ReadFile(filepath.Join(node.Dir, "alerts-evaluated.json"))
		if !json.Valid(noted) || filepath.Base(fileOf(node, hook.url)) != "alert-contacts.json" {
			return errors.New("it has not")
		}
		return err
	})
	node.Kill()
	hook.logLost.Store(true)
	c.Node("log-1").Kill()
	killed := time.Now()
	node.Start()
	hook.awaitNotice(killed)

	c.Node("log-1").Start()
	me.add("a", 1)
	hook.await("firing service=a")
	hook.awaitLatest("known")
}

// KN39.
func TestTargetsAreToldThatNoQueryNodeRuns(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me, hook := newTenant(t, c, "acme"), newReceiver(t)
	hook.faulted.Store(true)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{hook.target()}})
	c.Node("query-1").Kill()
	if change := hook.awaitLatest("unknown"); !strings.Contains(change.Error, "no query node is running") {
		t.Errorf("the webhook got %+v", change)
	}
	c.Node("query-1").Start()
	hook.awaitLatest("known")
}
