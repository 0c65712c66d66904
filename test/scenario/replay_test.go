package scenario

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// A request is one that a sender keeps, and may replay byte for byte.
type request struct{ method, path, key, epoch, body string }

type reply struct {
	status    int
	Error     struct{ Code, Epoch, Message string }
	Positions json.RawMessage
	Warnings  []string
}

func (l *ledger) try(r request) (got reply) {
	req, err := http.NewRequestWithContext(l.Context(), r.method, l.URL+r.path, strings.NewReader(r.body))
	l.ok(err)
	for name, value := range map[string]string{"Authorization": "Bearer " + l.token, "Content-Type": "application/json", "Idempotency-Key": r.key, "Shardlog-Epoch": r.epoch} {
		if value != "" {
			req.Header.Set(name, value)
		}
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return reply{status: http.StatusBadGateway}
	}
	defer resp.Body.Close()
	_ = json.NewDecoder(resp.Body).Decode(&got) // a shipper's reply has another form
	got.status = resp.StatusCode
	return got
}

// call tries until the answer is the wanted one, or final.
func (l *ledger) call(want int, r request) (got reply) {
	l.Helper()
	harness.Eventually(l.T, r.path+" answers", func() error {
		got = l.try(r)
		if got.status != want && (got.status >= 500 || got.status == http.StatusTooManyRequests) {
			return fmt.Errorf("%+v", got)
		}
		return nil
	})
	if got.status != want {
		l.Errorf("%+v got %+v, want %d", r, got, want)
	}
	return got
}

func (l *ledger) answersWith(sql, want string) error {
	a, err := l.Client(l.token).Query(l.Context(), client.Query{SQL: sql})
	if err == nil && fmt.Sprint(a.Rows) != want {
		err = fmt.Errorf("%s gives %v, want %s", sql, a.Rows, want)
	}
	return err
}

func eventOf(dataset, who string, n int) request {
	return request{"POST", "/v1/datasets/" + dataset + "/events", fmt.Sprint(who, n), "", fmt.Sprintf(`[{"who": %q}]`, who)}
}

// followTheRunbook takes the steps of docs/operations/recovery.md, "Sending lost calls again", while senders replay
// all that they ever sent. prepare marks the moment to go back to, and returns the function that goes there.
func followTheRunbook(t *testing.T, prepare func(*ledger) (rollBack func())) *ledger {
	l := start(t, client.Settings{Partitions: 4, Autoscale: fixed}, "--shards=4", "--query=1", "--ingest=2")
	const byWho = "SELECT who, count(*) FROM events GROUP BY 1 ORDER BY 1"
	var sent []request
	send := func(r request) { l.call(http.StatusOK, r); sent = append(sent, r) }
	keep := func(dataset, retention string) {
		l.call(http.StatusOK, request{method: "PUT", path: "/v1/datasets/" + dataset, body: fmt.Sprintf(`{"retention": %q}`, retention)})
	}
	sendOld := func(dataset string) {
		l.call(http.StatusOK, request{"POST", "/v1/datasets/" + dataset + "/events", "old", "", fmt.Sprintf(`[{"time": %d}]`, time.Now().Add(-2*time.Hour).UnixNano())})
	}
	stopUpkeep := func() { // so that nothing expires, and no condition is erased, before its step
		for _, n := range []*harness.Node{l.Node("retention-1"), l.Node("compactor-1")} {
			if n.Alive() {
				n.Kill()
			}
		}
	}
	stopUpkeep()
	keep("kept", "1h")
	sendOld("kept")
	send(eventOf(name, "ann", 0))
	send(eventOf(name, "bob", 0))
	rollBack := prepare(l)
	for n := range 11 {
		send(eventOf(name, "ann", 1+n))
		send(eventOf(name, "bob", 1+n))
	}
	now := time.Now().UnixNano() | 1
	ship := func(refused bool) { // all go to the dataset logs
		for path, body := range map[string]string{
			"/loki/api/v1/push": `{"streams": [{"stream": {"a": "b"}, "values": [["%d", "dropped"]]}]}`,
			"/logs/_bulk":       "{\"create\": {}}\n{\"time\": %d}\n",
			"/v1/logs":          `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d"}]}]}]}`,
		} {
			want := http.StatusOK
			if refused {
				want = http.StatusServiceUnavailable
			} else if strings.Contains(path, "loki") {
				want = http.StatusNoContent
			}
			l.call(want, request{method: "POST", path: path, body: fmt.Sprintf(body, now)})
		}
	}
	ship(false)
	file := filepath.Join(t.TempDir(), "ann.ndjson")
	l.ok(os.WriteFile(file, []byte(`{"who": "ann"}`+"\n"), 0o600))
	l.operate(true, "send events "+file+" --token "+l.token)
	removals := []request{{"DELETE", "/v1/datasets/logs", "drop", "", ""}, {"POST", "/v1/datasets/events/deletes", "delete", "", `{"where": "who = 'ann'", "force": true}`}}
	for _, r := range removals {
		send(r)
	}
	keep("kept", "forever")
	rollBack()
	stopUpkeep()

	l.token = l.Tenant("tenant") // a new token makes no replay safe
	var stopped atomic.Bool
	var senders sync.WaitGroup
	stop := func() { stopped.Store(true); senders.Wait() }
	defer stop()
	for range 4 {
		senders.Go(func() {
			for !stopped.Load() {
				l.try(sent[rand.IntN(len(sent))])
			}
		})
	}
	var epoch string
	for _, r := range removals {
		epoch = l.call(http.StatusConflict, r).Error.Epoch
	}
	l.operate(true, "recover", "The epoch is "+epoch, "kept", "NOTHING EXPIRES")
	for i, want := range []int{http.StatusNotFound, http.StatusOK} { // the rollback took the dataset logs
		r := removals[i]
		r.epoch = epoch
		l.call(want, r)
	}
	// The Go client names the epoch by itself.
	for range 5 {
		_, err := l.Client(l.token).Send(t.Context(), name, client.Batch{Body: []byte(`{"who": "ann"}`)})
		l.ok(err)
	}
	for _, r := range sent[1:] {
		if strings.HasPrefix(r.key, "ann") {
			l.try(r) // it is refused, unless a replay came before the delete and this is its duplicate
		} else if r.key == "drop" {
			l.call(http.StatusConflict, r)
		} else {
			l.call(http.StatusOK, r)
		}
	}
	l.call(http.StatusConflict, eventOf(name, "ann", 100))
	ship(true)
	l.operate(false, "send events "+file+" --token "+l.token, epoch)
	stop()
	l.ok(l.answersWith(byWho, "[[ann 5] [bob 12]]"))
	l.call(http.StatusNotFound, request{method: "GET", path: "/v1/datasets/logs"})

	l.Node("retention-1").Start()
	keep("witness", "1h")
	sendOld("witness")
	harness.Eventually(t, "retention is at work", func() error { return l.answersWith("SELECT count(*) FROM witness", "[[0]]") })
	l.ok(l.answersWith("SELECT count(*) FROM kept", "[[1]]"))

	l.operate(false, "delete events --yes --force who=1 --key mine --token "+l.token, "--epoch "+epoch)
	l.operate(true, "delete events --yes --force who=1 --key mine --epoch "+epoch+" --token "+l.token)
	l.operate(true, "delete events --yes --force who=2 --token "+l.token)
	l.operate(true, "recover --end-replays --confirm-retention")
	l.call(http.StatusOK, eventOf(name, "ann", 100))
	ship(false)
	l.call(http.StatusOK, request{method: "POST", path: "/v1/datasets/events/deletes", body: `{"where": "who = 'bob'"}`})
	l.ok(l.answersWith(byWho, "[[ann 6]]"))
	harness.Eventually(t, "the confirmed retention acts", func() error { return l.answersWith("SELECT count(*) FROM kept", "[[0]]") })
	return l
}

func TestSendersReplayBlindlyAfterARestore(t *testing.T) {
	t.Parallel()
	followTheRunbook(t, func(l *ledger) func() {
		backups, dir := t.TempDir(), filepath.Join(t.TempDir(), "restored")
		revoked, err := l.Admin().CreateToken(t.Context(), "tenant", client.ScopeQuery)
		l.ok(err)
		l.operate(true, "backup --to "+backups)
		return func() {
			l.ok(l.Admin().RevokeToken(t.Context(), "tenant", revoked.ID))
			l.Kill()
			out, err := exec.CommandContext(t.Context(), harness.Binary(t), "restore", "--from", backups, "--dir", dir).CombinedOutput()
			t.Logf("shardlog restore:\n%s", out)
			if err != nil || !strings.Contains(string(out), revoked.ID) || strings.Contains(string(out), revoked.Token) {
				t.Errorf("restore should give the id of the token that it brings back, and no more: %v", err)
			}
			l.Cluster = harness.StartIn(t, dir, "--hurry", "--no-restart")
		}
	})
}

func TestSendersReplayBlindlyAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	l := followTheRunbook(t, func(l *ledger) func() {
		// A change of settings goes to every shard. Without log-1, log-3 must take it, and so has all that came before.
		l.Node("log-1").Kill()
		l.configure(client.Settings{EraseWithin: "100h"})
		l.Node("log-1").Start()
		l.Node("log-1").AwaitReady()
		l.Node("log-3").Kill()
		return func() {
			for n := range 23 { // no delete takes these
				l.call(http.StatusOK, eventOf(name, "cy", n))
			}
			l.Node("log-1").Kill()
			l.Node("log-2").Kill()
			l.Node("log-3").Start()
			l.refuses()
			l.operate(true, "recover --accept-loss", "COULD BE LOST", "--end-replays", "--discard-given-up")
			for _, n := range []*harness.Node{l.Node("log-1"), l.Node("log-2")} {
				n.Wipe()
				n.Start()
			}
		}
	})
	l.Node("compactor-1").Start()
	harness.Eventually(t, "status succeeds, and warns of the given-up blocks", func() error {
		out, err := exec.CommandContext(t.Context(), harness.Binary(t), "status", "--cluster", l.Dir).CombinedOutput()
		if err != nil || !strings.Contains(string(out), "4 shards keep the blocks") {
			return fmt.Errorf("%v: %s", err, out)
		}
		return nil
	})
	if listed, err := l.Client(l.token).Unerased(t.Context(), name); len(listed) == 0 {
		t.Errorf("no delete waits for the given-up blocks: %v", err)
	}
	before := l.Metric("shardlog_orphans_collected_total")
	l.operate(true, "recover --discard-given-up")
	harness.Eventually(t, "the 46 given-up blocks are collected", func() error { return above(l.Metric("shardlog_orphans_collected_total")-before, 45) })
	harness.Eventually(t, "the deletes are erased", func() error {
		listed, err := l.Client(l.token).Unerased(t.Context(), name)
		return cmp.Or(err, above(1, float64(len(listed))))
	})
}

// KN18. Senders have resumed, their blocks are merged, and a query keeps repeating.
func TestALostDeleteIsRepeatedAfterSendersHaveResumed(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Partitions: 2, Autoscale: fixed}, "--shards=2", "--query=1", "--ingest=1")
	const byWho = "SELECT who, count(*) FROM events GROUP BY 1 ORDER BY 1"
	send := func(who string, key func() string) {
		for range 6 {
			r := eventOf(name, who, 0)
			r.key = key()
			l.call(http.StatusOK, r)
		}
	}
	send("ann", client.NewKey)
	send("bob", client.NewKey)
	backups, dir := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	l.operate(true, "backup --to "+backups)
	lost := request{"POST", "/v1/datasets/events/deletes", client.NewKey(), "", `{"where": "who='ann'"}`}
	first := l.call(http.StatusOK, lost).Positions
	command := l.Cluster.Run(t, l.token, "delete", "events", "true", "--yes")
	command.Exits(0)
	_, ofAll, _ := strings.Cut(strings.TrimSpace(string(command.Stdout())), "positions: ")
	l.Kill()
	l.Cluster.Run(t, l.AdminToken, "restore", "--from", backups, "--dir", dir).Exits(0)
	l.Cluster = harness.StartIn(t, dir, "--hurry", "--no-restart")
	l.token = l.Tenant("tenant")

	send("ann", client.NewKey)
	send("bob", func() string { return fmt.Sprint(rand.Uint64()) })
	harness.Eventually(t, "blocks are merged", func() error {
		l.ok(l.answersWith(byWho, "[[ann 12] [bob 12]]"))
		return above(l.Metric("shardlog_compactions_total"), 3)
	})
	lost.epoch = l.call(http.StatusConflict, lost).Error.Epoch
	if got := l.call(http.StatusConflict, lost).Error; got.Code != "conflict" || !strings.Contains(got.Message, `"positions"`) {
		t.Errorf("under its key alone, the delete got %+v", got)
	}
	lost.epoch, lost.body = "", `{"where": "who='ann'", "acknowledged": "2027-01-04T08:11:00Z"}`
	if got := l.call(http.StatusBadRequest, lost).Error.Message; !strings.Contains(got, `"positions"`) {
		t.Errorf("the refusal does not say what to write: %s", got)
	}
	lost.body = fmt.Sprintf(`{"where": "who='ann'", "positions": %s}`, first)
	if got := l.call(http.StatusOK, lost); string(got.Positions) != string(first) || len(got.Warnings) != 1 || !strings.HasPrefix(got.Warnings[0], "6 events") {
		t.Errorf("the repeat of %s got %s and %q", first, got.Positions, got.Warnings)
	}
	l.ok(l.answersWith(byWho, "[[ann 6] [bob 12]]"))
	repeat := "delete events true --yes --token " + l.token
	l.operate(false, repeat+" --acknowledged 2027-01-04T08:11:00Z", "--positions")
	l.operate(true, repeat+" --positions "+ofAll, "12 events that match were saved after")
	harness.Eventually(t, "the deletes are erased", func() error {
		pending, err := l.Client(l.token).Unerased(t.Context(), name)
		l.ok(l.answersWith(byWho, "[[ann 6] [bob 6]]"))
		if len(pending) > 0 {
			return fmt.Errorf("%v are pending", pending)
		}
		return err
	})
}

// KN25.
func TestARestoreKeepsTheRevocationsThatALaterBackupHas(t *testing.T) {
	t.Parallel()
	restoreAfterARevocation(t, true)
}

func TestARestoreKeepsARevocationThatNoBackupHas(t *testing.T) {
	t.Parallel()
	isolate.ExpectFailure(t, "KN25", isolate.Limits{}, func(t *testing.T) { restoreAfterARevocation(t, false) })
}

func restoreAfterARevocation(t *testing.T, isBackedUp bool) {
	c := harness.Start(t, "--shards=1", "--replicas=1", "--log=1", "--blob=1", "--query=1", "--ingest=1")
	kept, backups, dir := c.Tenant("tenant"), t.TempDir(), filepath.Join(t.TempDir(), "restored")
	backUp := func() { c.Run(t, c.AdminToken, "backup", "--cluster", c.Dir, "--to", backups, "--keep", "2").Exits(0) }
	revoked, err := c.Admin().CreateToken(t.Context(), "tenant", client.ScopeQuery)
	backUp()
	if err := errors.Join(err, c.Admin().RevokeToken(t.Context(), "tenant", revoked.ID)); err != nil {
		t.Fatal(err)
	}
	if isBackedUp {
		backUp()
	}
	c.Kill()
	c.Run(t, c.AdminToken, "restore", "--from", backups, "--backup", "1", "--dir", dir).Exits(0)
	c = harness.StartIn(t, dir)
	for token, works := range map[string]bool{kept: true, revoked.Token: false} {
		if _, err := c.Client(token).Query(t.Context(), client.Query{SQL: "SELECT 1"}); (err == nil) != works {
			t.Errorf("a token that should work: %v, got %v", works, err)
		}
	}
}
