package core

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

func TestANodeStopsRatherThanGoOnFromABrokenState(t *testing.T) {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return &hoard{} })
	r := a.replicas[len(a.replicas)-1]
	r.trimmed = r.commit.pos + 1000
	defer func() {
		if got, _ := recover().(string); !strings.Contains(got, "only committed entries are trimmed") {
			t.Errorf("got %q", got)
		}
	}()
	for range a.replicas {
		a.Tick()
	}
}
