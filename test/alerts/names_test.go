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
