package alerts

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// fileWith returns a node's file that has the text, or "".
func fileWith(c *harness.Cluster, text string) (found string) {
	for _, n := range c.Nodes {
		found = cmp.Or(found, fileOf(n, text))
	}
	return found
}

func fileOf(n *harness.Node, text string) (found string) {
	_ = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		if bytes.Contains(content, []byte(text)) {
			found = path
		}
		return nil // a running node may remove files
	})
	return found
}

func awaitErased(t *testing.T, c *harness.Cluster, label string) {
	t.Helper()
	harness.Eventually(t, "the label leaves the disks", func() error {
		path := fileWith(c, label)
		if path != "" {
			return fmt.Errorf("%s has it", path)
		}
		return nil
	})
}

func (me tenant) awaitHistory(rule, want string) (history []client.Change) {
	me.t.Helper()
	harness.Eventually(me.t, "the history of "+rule+" is "+want, func() (err error) {
		history, err = me.RuleHistory(me.t.Context(), rule)
		history = alertChanges(history)
		if err == nil && summary(history) != want {
			return fmt.Errorf("it is %s", summary(history))
		}
		return err
	})
	return history
}

func TestADeleteReachesTheLabelsOfAlerts(t *testing.T) {
	t.Parallel()
	const secret = "ada@example.org"
	c := harness.Start(t, "--shards", "4", "--hurry")
	me, hook, down := newTenant(t, c, "acme"), newReceiver(t), newReceiver(t)
	down.status.Store(http.StatusServiceUnavailable)
	me.send(`{"id": 1, "email": "`+secret+`", "service": "cart", "n": 1}`, `{"id": 2, "email": "bob@example.org", "service": "cart", "n": 1}`)
	const byUser = "SELECT email AS who, service, sum(n) AS n FROM d GROUP BY 1, 2 HAVING sum(n) > 0"
	me.put(client.Rule{Name: "sent", SQL: byUser, EraseLabels: new(true), Every: "1s", Labels: map[string]string{"team": "ops"}, Notify: []client.Target{hook.target()}})
	me.put(client.Rule{Name: "owed", SQL: byUser, Every: "1s", Labels: map[string]string{"team": "ops"}, Notify: []client.Target{down.target()}})
	// This one's label is in no history, and its period is longer than erasure may take.
	me.put(client.Rule{Name: "pending", SQL: byUser, Every: "1d", For: "1d"})
	// This one has opted out. Its label is another value of the deleted event.
	me.put(client.Rule{Name: "kept", SQL: "SELECT id, count(*) AS n FROM d WHERE id = 1 GROUP BY 1", EraseLabels: new(false), Every: "1s"})
	me.awaitHistory("kept", "firing id=1")
	const changes = "firing service=cart team=ops who=ADA, firing service=cart team=ops who=bob@example.org, " +
		"resolved service=cart team=ops who=bob@example.org, resolved service=cart team=ops who=ADA"
	asSent, erased := strings.ReplaceAll(changes, "ADA", secret), strings.ReplaceAll(changes, "ADA", "[erased]")
	awaitBoth := func(count int) {
		for _, rule := range []string{"sent", "owed"} {
			me.awaitHistory(rule, strings.Join(strings.Split(asSent, ", ")[:count], ", "))
		}
	}
	awaitBoth(2)
	me.awaitState("pending", "pending")
	me.send(`{"id": 2, "email": "bob@example.org", "service": "cart", "n": -1}`)
	awaitBoth(3)
	if fileWith(c, secret) == "" {
		t.Fatal("the search does not find what is there")
	}

	// The condition does not name the label's field.
	_, err := me.Delete(t.Context(), "d", "id = 1", "")
	me.must(err)
	hook.await(asSent)
	history := me.awaitHistory("sent", erased)
	if !history[0].Erased || len(history[0].Values) > 0 || history[1].Erased || history[1].Values["n"] != "1" {
		t.Errorf("got %+v", history)
	}
	if !slices.EqualFunc(history, alertChanges(hook.taken()), func(a, b client.Change) bool { return a.ID == b.ID && a.Seq == b.Seq }) {
		t.Errorf("the history is %+v, and the webhook got %+v", history, hook.taken())
	}

	// What a target is owed is sent as it was, and erased afterwards.
	me.awaitHistory("owed", asSent)
	down.status.Store(http.StatusOK)
	down.await(asSent)
	me.awaitHistory("owed", erased)
	awaitErased(t, c, secret)
	me.awaitHistory("kept", "firing id=1, resolved id=1")
}

// A tenant that has no room for more undelivered changes is told so, and loses none.
func fullBacklog(t *testing.T, c *harness.Cluster, me tenant) {
	const perStep = 60
	_, err := c.Admin().PutTenant(t.Context(), me.name, client.Limits{"alert_state_bytes": 64 << 10})
	me.must(err)
	good, dead, other := newReceiver(t), newReceiver(t), newReceiver(t)
	dead.status.Store(http.StatusInternalServerError)
	me.send(`{"step": 0, "k": 0}`)
	me.put(client.Rule{Name: "flaps", Every: "1s", Notify: []client.Target{good.target(), dead.target()},
		SQL: "SELECT step, k FROM d WHERE step > 0 AND step = (SELECT max(step) FROM d) GROUP BY 1, 2"})
	me.put(client.Rule{Name: "quiet", SQL: positiveSums, Every: "1s", Notify: []client.Target{other.target()}})

	step, isFull := 0, false
	awaitStep := func(hook *receiver, orFull bool) {
		harness.Eventually(t, fmt.Sprint("step ", step, " is sent"), func() error {
			status, err := me.Rule(t.Context(), "flaps")
			isFull = err == nil && strings.Contains(status.Error, "alert_state_bytes")
			changes := alertChanges(hook.taken())
			if orFull && isFull || len(changes) > 0 && changes[len(changes)-1].Labels["step"] == fmt.Sprint(step) && len(changes)%(2*perStep) == perStep {
				return nil
			}
			return fmt.Errorf("%d changes are", len(changes))
		})
	}
	for !isFull {
		step++
		if step > 100 {
			t.Fatal("the backlog has no bound")
		}
		var events []string
		for k := range perStep {
			events = append(events, fmt.Sprintf(`{"step": %d, "k": %d}`, step, k))
		}
		me.send(events...)
		awaitStep(good, true)
	}
	good.awaitLatest("unknown")
	me.add("cart", 1)
	other.await("firing service=cart")

	dead.status.Store(http.StatusOK)
	awaitStep(good, false)
	dead.await(summary(alertChanges(good.taken())))
	if got, want := len(alertChanges(dead.taken())), (2*step-1)*perStep; got != want {
		t.Errorf("the receiver got %d changes of %d", got, want)
	}
}

func TestADeletedRuleLeavesTheDisks(t *testing.T) {
	t.Parallel()
	const secret = "only-in-the-rule@example.org"
	c := harness.Start(t, "--shards", "2", "--hurry", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	me, hook := newTenant(t, c, "acme"), newReceiver(t)
	me.add("a", 1)
	me.put(client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Labels: map[string]string{"who": secret}, Notify: []client.Target{hook.target()}})
	hook.await("firing service=a who=" + secret)
	if fileWith(c, secret) == "" {
		t.Fatal("the search does not find what is there")
	}
	me.must(me.DeleteRule(t.Context(), "r"))
	awaitErased(t, c, secret)
}

func TestErasureTakesJustWhatADeleteCovered(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--hurry", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, tenant){
		"spared": sparedLabels, "paused": labelsOfAPausedRule, "elsewhere": labelsThatAnotherDatasetHas,
		"behind": labelsBehindAnUndeliveredEnd, "relabelled": formerLabelsOfAPausedRule, "mixed": labelsOfAPausedRuleOnMixedTypes,
		"unknown": labelsOfAnUnknownRule, "dropped": labelsOfADroppedDataset, "rewritten": labelsOfAnEarlierQuery, "compared": labelsThatAnotherUserLetIn,
		"untraced": labelsThatOnlyAnAnswerHas, "unnested": unnestedLabels,
		"typed": inState("unknown", typedLabels), "derived": inState("unknown", labelsOfFormerDerivedFields),
		"typed_paused": inState("paused", typedLabels), "derived_paused": inState("paused", labelsOfFormerDerivedFields),
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, newTenant(t, c, name))
		})
	}
}

// addUsers gives a dataset the users ada and bob, and waits for some rules on it to fire for them.
func (me tenant) addUsers(dataset string, rules ...string) {
	_, err := me.Send(me.t.Context(), dataset, client.Batch{Body: []byte(`{"who": "ada"}` + "\n" + `{"who": "bob"}`)})
	me.must(err)
	for _, name := range rules {
		me.put(client.Rule{Name: name, SQL: "SELECT who FROM " + dataset, Every: "1s"})
		me.awaitHistory(name, "firing who=ada, firing who=bob")
	}
}

func (me tenant) deleteUser(dataset, who string) {
	_, err := me.Delete(me.t.Context(), dataset, "who = '"+who+"'", "")
	me.must(err)
}

const withoutAda = "firing who=[erased], firing who=bob, resolved who=[erased]"

// TEA12. No field has a computed label, and the rule has been edited since it fired.
func sparedLabels(t *testing.T, me tenant) {
	me.addUsers("scratch", "witness")
	me.addUsers("users")
	me.addUsers("untouched")
	for _, dataset := range []string{"users", "untouched"} {
		for _, every := range []string{"1s", "2s"} {
			me.put(client.Rule{Name: dataset, SQL: "SELECT upper(who) AS name FROM " + dataset, Every: every})
			me.awaitHistory(dataset, "firing name=ADA, firing name=BOB")
		}
	}
	me.deleteUser("scratch", "ada")
	me.awaitHistory("witness", withoutAda)
	me.deleteUser("users", "ada")
	me.awaitHistory("users", "firing name=[erased], firing name=BOB, resolved name=[erased]")
	me.awaitHistory("untouched", "firing name=ADA, firing name=BOB")
}

// TEA4.
func labelsOfAPausedRule(t *testing.T, me tenant) {
	me.addUsers("users", "r")
	rule := me.awaitState("r", "firing").Rule
	rule.Paused = true
	me.put(rule)
	me.awaitState("r", "paused")
	me.deleteUser("users", "ada")
	me.awaitHistory("r", withoutAda)
	if alerts := me.awaitState("r", "paused").Alerts; len(alerts) != 1 || alerts[0].Labels["who"] != "bob" {
		t.Errorf("its alerts are %+v", alerts)
	}
	rule.Paused = false
	me.put(rule)
	me.awaitState("r", "firing")
	me.awaitHistory("r", withoutAda)
}

// FXB2.
func labelsBehindAnUndeliveredEnd(t *testing.T, me tenant) {
	retired := newReceiver(t)
	rule := client.Rule{Name: "r", SQL: positiveSums, Every: "1s", Notify: []client.Target{retired.target()}}
	me.add("a", 1)
	me.put(rule)
	retired.await("firing service=a")
	rule.Notify = nil
	me.put(rule)
	retired.status.Store(http.StatusNotFound)
	me.add("b", 1)
	me.awaitHistory("r", "firing service=a, firing service=b")
	_, err := me.Delete(t.Context(), "d", "service IN ('a', 'b')", "")
	me.must(err)
	const firings = "firing service=[erased], firing service=[erased], "
	me.awaitHistory("r", firings+"resolved service=a, resolved service=[erased]")
	retired.status.Store(http.StatusOK)
	retired.await("firing service=a, resolved service=a")
	me.awaitHistory("r", firings+"resolved service=[erased], resolved service=[erased]")
}

// FXB3.
func formerLabelsOfAPausedRule(_ *testing.T, me tenant) {
	me.addUsers("users")
	rule := client.Rule{Name: "r", SQL: "SELECT who FROM users", Every: "1s", Labels: map[string]string{"severity": "page"}}
	me.put(rule)
	me.awaitHistory("r", "firing severity=page who=ada, firing severity=page who=bob")
	rule.Paused, rule.Labels["severity"] = true, "ticket"
	me.put(rule)
	me.deleteUser("users", "ada")
	me.awaitHistory("r", "firing severity=page who=[erased], firing severity=page who=bob, resolved severity=page who=[erased]")
}

// FXB7.
func labelsOfAPausedRuleOnMixedTypes(_ *testing.T, me tenant) {
	me.send(`{"who": "ada", "status": 503}`, `{"who": "bob", "status": 503}`)
	rule := client.Rule{Name: "r", SQL: "SELECT upper(who) AS name FROM d WHERE status >= 500", Every: "1s"}
	me.put(rule)
	me.awaitHistory("r", "firing name=ADA, firing name=BOB")
	rule.Paused = true
	me.put(rule)
	me.send(`{"who": "eve", "status": "200"}`)
	me.deleteUser("d", "ada")
	me.awaitHistory("r", "firing name=[erased], firing name=BOB, resolved name=[erased]")
}

// FXB7. A second row for each user makes the rule unknown.
func labelsOfAnUnknownRule(t *testing.T, me tenant) {
	me.addUsers("users", "r")
	me.addUsers("users")
	harness.Eventually(t, "the rule can't use its answer", func() error {
		if status := me.awaitState("r", "unknown"); !strings.Contains(status.Error, "same labels") {
			return fmt.Errorf("it is %+v", status)
		}
		return nil
	})
	me.deleteUser("users", "ada")
	if end := me.awaitHistory("r", withoutAda)[2]; end.Reason != "events_deleted" || len(end.Positions) > 0 {
		t.Errorf("the end is %+v", end)
	}
	if alerts := me.awaitState("r", "unknown").Alerts; len(alerts) != 1 || alerts[0].Labels["who"] != "bob" {
		t.Errorf("its alerts are %+v", alerts)
	}
}

// FXB7.
func labelsOfADroppedDataset(t *testing.T, me tenant) {
	me.addUsers("users", "r")
	me.must(me.DropDataset(t.Context(), "users"))
	me.awaitHistory("r", "firing who=[erased], firing who=[erased], resolved who=[erased], resolved who=[erased]")
}

// FXB3.
func labelsOfAnEarlierQuery(_ *testing.T, me tenant) {
	me.addUsers("users")
	me.put(client.Rule{Name: "r", SQL: "SELECT who AS a, upper(who) AS b, 'eu' AS c FROM users", Every: "1s"})
	me.awaitHistory("r", "firing a=ada b=ADA c=eu, firing a=bob b=BOB c=eu")
	me.put(client.Rule{Name: "r", SQL: "SELECT count(misspelt) FROM users", Every: "1s", Paused: true})
	me.deleteUser("users", "ada")
	me.awaitHistory("r", "firing a=[erased] b=[erased] c=eu, firing a=bob b=BOB c=eu, resolved a=[erased] b=[erased] c=eu")
}

// addIgnored makes a lookup table that lets everyone through. A query during its drop may find it empty, which changes no answer.
func (me tenant) addIgnored() {
	_, err := me.Send(me.t.Context(), "ignored", client.Batch{Body: []byte(`{"who": "nobody"}`)})
	me.must(err)
}

// PRB5. The queries fail while their lookup table is gone.
func labelsThatOnlyAnAnswerHas(t *testing.T, me tenant) {
	const from = " FROM (SELECT who, who AS alias FROM users) u WHERE who NOT IN (SELECT who FROM ignored)"
	me.addUsers("users")
	me.addIgnored()
	me.put(client.Rule{Name: "r", SQL: "SELECT upper(alias) AS name" + from, Every: "1s"})
	me.put(client.Rule{Name: "witness", SQL: "SELECT upper(alias) AS name, who" + from, Every: "1s"})
	me.awaitHistory("r", "firing name=ADA, firing name=BOB")
	me.awaitHistory("witness", "firing name=ADA who=ada, firing name=BOB who=bob")
	me.must(me.DropDataset(t.Context(), "ignored"))
	me.awaitState("r", "unknown")
	me.awaitState("witness", "unknown")
	me.deleteUser("users", "ada")
	me.awaitHistory("witness", "firing name=[erased] who=[erased], firing name=BOB who=bob, resolved name=[erased] who=[erased]")
	me.awaitHistory("r", "firing name=ADA, firing name=BOB")
	me.put(client.Rule{Name: "r", SQL: "SELECT upper(alias) AS name FROM (SELECT who AS alias FROM users) u", Every: "1s"})
	me.awaitHistory("r", "firing name=[erased], firing name=BOB, resolved name=[erased]")
}

// PRB5.
func unnestedLabels(t *testing.T, me tenant) {
	me.send(`{"who": "x", "to": ["ada", "bob"]}`, `{"who": "y", "to": ["cy", "bob"]}`)
	me.addIgnored()
	rules := map[string]string{"from": `d, unnest(d."to") AS name`, "edited": `d, unnest("to") AS name`}
	for name, from := range rules {
		me.put(client.Rule{Name: name, SQL: "SELECT DISTINCT name FROM " + from + " WHERE name <> 'cy' AND name NOT IN (SELECT who FROM ignored)", Every: "1s"})
		me.awaitHistory(name, "firing name=ada, firing name=bob")
	}
	me.put(client.Rule{Name: "edited", SQL: "SELECT count(*) FROM ignored", Every: "1s", Paused: true})
	me.must(me.DropDataset(t.Context(), "ignored"))
	me.deleteUser("d", "x")
	for name := range rules {
		me.awaitHistory(name, "firing name=[erased], firing name=bob, resolved name=[erased]")
	}
}

// usersNotIgnored leaves out the tenant's first event, whose NULL would pass once the lookup table is empty.
const usersNotIgnored = "FROM d WHERE who IS NOT NULL AND who NOT IN (SELECT who FROM ignored)"

// DRV5. A cast to text writes these labels otherwise than an answer does. The queries fail once their lookup table is gone.
func typedLabels(me tenant, state string) {
	me.send(`{"who": "ada", "day": "2026-03-20T01:00:00.5Z", "n": 1, "attrs": {"user": "a"}}`, `{"who": "bob", "day": "2026-03-21T01:00:00.5Z", "n": 2, "attrs": {"user": "b"}}`)
	me.addIgnored()
	me.derive(map[string]string{"price": "n * 1.50"})
	days, instants := [2]string{"2026-03-20T00:00:00Z", "2026-03-21T00:00:00Z"}, [2]string{"2026-03-20T01:00:00.5Z", "2026-03-21T01:00:00.5Z"}
	var names, remaining []string
	for expression, labels := range map[string][2]string{
		"day::date": days, "price": {"1.5", "3"}, "day::timestamp": instants, "day::timestamptz": instants, "attrs->>'user'": {"a", "b"},
		"round(n::numeric, 2)": {"1", "2"}, "(n * 0.1)::real": {"0.10000000149011612", "0.20000000298023224"},
		"string_to_array(who, 'x')": {`["ada"]`, `["bob"]`}, "CASE WHEN n = 1 THEN day::date ELSE '2030-01-01'::date END": {days[0], "2030-01-01T00:00:00Z"},
	} {
		name := fmt.Sprint("r", len(remaining))
		me.put(client.Rule{Name: name, SQL: "SELECT " + expression + " AS l " + usersNotIgnored + " GROUP BY 1", Every: "1s"})
		me.awaitHistory(name, "firing l="+labels[0]+", firing l="+labels[1])
		names, remaining = append(names, name), append(remaining, labels[1])
	}
	me.breakQueries(state, names...)
	me.deleteUser("d", "ada")
	for i, label := range remaining {
		me.awaitHistory(names[i], "firing l=[erased], firing l="+label+", resolved l=[erased]")
	}
}

func inState(state string, test func(me tenant, state string)) func(*testing.T, tenant) {
	return func(_ *testing.T, me tenant) { test(me, state) }
}

// breakQueries drops the rules' lookup table, and leaves them paused or unknown.
func (me tenant) breakQueries(state string, rules ...string) {
	if state == "paused" {
		for _, name := range rules {
			rule := me.awaitState(name, "firing").Rule
			rule.Paused = true
			me.put(rule)
		}
	}
	me.must(me.DropDataset(me.t.Context(), "ignored"))
	for _, name := range rules {
		me.awaitState(name, state)
	}
}

func (me tenant) derive(fields map[string]string) {
	_, err := me.Configure(me.t.Context(), "d", client.Settings{Derived: &fields})
	me.must(err)
}

// DRV5. No search can tell which of the labels of nested is gone, so that waits for an answer.
func labelsOfFormerDerivedFields(me tenant, state string) {
	me.addUsers("d")
	me.addIgnored()
	me.derive(map[string]string{"removed": "upper(who)", "changed": "upper(who)", "nested": "trim(changed)"})
	for _, field := range []string{"removed", "changed", "nested"} {
		me.put(client.Rule{Name: field, SQL: "SELECT " + field + " AS l " + usersNotIgnored, Every: "1s"})
		me.awaitHistory(field, "firing l=ADA, firing l=BOB")
	}
	me.put(client.Rule{Name: "witness", SQL: "SELECT nested AS l, who " + usersNotIgnored, Every: "1s"})
	me.awaitHistory("witness", "firing l=ADA who=ada, firing l=BOB who=bob")
	me.breakQueries(state, "removed", "changed", "nested", "witness")
	me.derive(map[string]string{"changed": "md5(who)", "nested": "trim(changed)"})
	me.deleteUser("d", "ada")
	for _, field := range []string{"removed", "changed"} {
		me.awaitHistory(field, "firing l=[erased], firing l=BOB, resolved l=[erased]")
	}
	me.awaitHistory("witness", "firing l=[erased] who=[erased], firing l=BOB who=bob, resolved l=[erased] who=[erased]")
	me.awaitHistory("nested", "firing l=ADA, firing l=BOB")
}

// ALR9.
func labelsThatAnotherUserLetIn(_ *testing.T, me tenant) {
	me.addUsers("users")
	rule := client.Rule{Name: "r", SQL: "SELECT upper(u.who) AS name FROM users u GROUP BY 1 HAVING count(*) < (SELECT count(*) FROM users)", Every: "1s"}
	me.put(rule)
	me.awaitHistory("r", "firing name=ADA, firing name=BOB")
	rule.Paused = true
	me.put(rule)
	me.deleteUser("users", "ada")
	me.awaitHistory("r", "firing name=[erased], firing name=BOB, resolved name=[erased]")
}

// TEA9. Rules are examined in any order, so each dataset has several.
func labelsThatAnotherDatasetHas(t *testing.T, me tenant) {
	rules := []string{"a", "b", "c", "d"}
	me.addUsers("diagnoses", rules...)
	me.addUsers("logins", "e", "f", "g", "h")
	me.deleteUser("logins", "bob")
	me.deleteUser("diagnoses", "ada")
	for _, name := range rules {
		me.awaitHistory(name, withoutAda)
	}
}
