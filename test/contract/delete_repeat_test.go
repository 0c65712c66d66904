package contract

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

// RG6. To the repeat, the event is like one that was saved during the first try's rehearsal.
func TestARepeatedDeleteTellsOfAnEventThatItCannotDecide(t *testing.T) {
	t.Parallel()
	me := newTenant(t, harness.Start(t, oneOfEachRole...), "acme")
	warns := func() bool {
		reply := me.call("POST", "/v1/datasets/d/deletes", `{"where": "day::date = '2027-01-04'"}`, "Idempotency-Key", "k").ok()
		return strings.Contains(string(reply.body), "has no result")
	}
	me.send("d", `{"day": "2027-01-04"}`).ok()
	if first, repeat := warns(), warns(); first || repeat {
		t.Error("a delete that decided every event warns")
	}
	me.send("d", `{"day": "2027/01/04"}`).ok()
	if !warns() {
		t.Error("the repeat has no warning")
	}
}
