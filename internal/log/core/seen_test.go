package core

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

// FNC3. A log may be ready to resume long after the node first asked.
func TestClientsAreAskedAgainAndNoAnswerIsForgotten(t *testing.T) {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return new(logtest.Chain) })
	var answer map[logtypes.Shard]logtypes.Position
	a.cfg.AskClients = func() map[logtypes.Shard]logtypes.Position { return answer }
	a.restart()
	for _, answer = range []map[logtypes.Shard]logtypes.Position{{0: 100}, {0: 50}, nil} {
		a.run(2 * second)
		if !a.awaitsClients() {
			t.Fatal("an old answer still counts")
		}
		a.converge()
		if a.awaitsClients() || a.seen.positions[0] != 100 {
			t.Fatalf("after %v, the node has %+v", answer, a.seen)
		}
	}
}
