package alerts

import (
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// RP4. Any sender could make such a rule unknown with one event.
func TestAStarReadsFieldsThatSQLCannotName(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me, hook := newTenant(t, c, "acme"), newReceiver(t)
	me.send(`{"service": "a", "n": 1, "": "empty", "x\u0000y": "nul"}`)
	me.put(client.Rule{Name: "r", SQL: "SELECT DISTINCT ON (service) * FROM d WHERE n > 0", Every: "1s", Notify: []client.Target{hook.target()}})
	hook.await("firing =empty service=a x\x00y=nul")
}

// RP2.
func TestARuleWhoseKeysAreInDoubtIsRefused(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
	me, hook := newTenant(t, c, "acme"), newReceiver(t)
	_, err := me.PutRule(t.Context(), client.Rule{Name: "r", SQL: "SELECT DISTINCT ON (2) * FROM d WHERE n > 0"})
	wantRefusal(t, err, 400, "bad_query", "name the columns")
	me.put(client.Rule{Name: "r", SQL: "SELECT status FROM (SELECT DISTINCT * FROM d) x", Every: "1s", Notify: []client.Target{hook.target()}})
	hook.await("firing status=200")
}
