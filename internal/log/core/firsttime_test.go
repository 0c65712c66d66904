package core

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// No node can tell this from a leap away from the right time.
func TestClocksThatAreSetSoonAfterAClusterIsFoundedNeedNoOperator(t *testing.T) {
	isolate.ExpectFailure(t, "FNC5", isolate.Limits{}, func(t *testing.T) {
		a := newAlone(t, func(logtypes.Shard) log.Machine { return new(logtest.Chain) })
		a.run(12 * second)
		if a.clocks.refutes(a.Reached().Add(10 * time.Minute)) {
			t.Error("the step is refused")
		}
	})
}
