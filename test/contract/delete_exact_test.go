package contract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestDeletesAreExactForLongValuesAndObjects(t *testing.T) {
	t.Parallel()
	me := newTenant(t, harness.Start(t, append([]string{"--hurry"}, oneOfEachRole...)...), "acme")
	remove := func(dataset, body string, headers ...string) reply {
		return me.call("POST", "/v1/datasets/"+dataset+"/deletes", body, headers...)
	}

	for _, length := range []int{1_000_000, 999_999} {
		me.send("long", fmt.Sprintf(`{"s": %q}`, strings.Repeat("x", length))).ok()
	}
	tripled := `{"timeout": "` + harness.Patience.String() + `", "where": "length(s || s || s) = 3000000 AND (s || s || s || s) ~ 'x$'"`
	if dry := remove("long", tripled+`, "dry_run": true}`).ok(); !strings.Contains(string(dry.body), `"matched":1`) {
		t.Errorf("the dry run gave %s", dry.body)
	}
	remove("long", tripled+"}").ok()
	me.wantRows("SELECT length(s) FROM long", "[[999999]]")

	// U3. The count repeats, so that views apply the deletes too.
	const count = "SELECT count(*), sum(n) FROM d WHERE time > now() - interval '1 hour'"
	for round := 1; round <= 6; round++ {
		me.send("d", fmt.Sprintf(`{"n": 1, "error": "text"}`+"\n"+`{"n": 10, "error": {"code%d": 7}}`+"\n"+`{"n": 100}`, round)).ok()
		me.wantRows(count, fmt.Sprintf("[[%d,%d]]", 2*round+1, 11*round+100))
		remove("d", `{"where": "error IS NULL"}`, "Idempotency-Key", fmt.Sprint("round", round)).ok()
		me.wantRows(count, fmt.Sprintf("[[%d,%d]]", 2*round, 11*round))
	}
	remove("d", `{"where": "error IS NOT NULL AND n = 10"}`).ok()
	me.wantRows(count, "[[6,6]]")
	me.send("d", `{"n": 5, "cause": {"code": 7}}`).ok()
	remove("d", `{"where": "cause IS NOT NULL"}`).ok()
	me.wantRows(count, "[[6,6]]")

	// RG6. To the repeat, the event is like one that was saved during the first try's check.
	warns := func() bool {
		return strings.Contains(string(remove("d", `{"where": "lower(error) IS NULL"}`, "Idempotency-Key", "k").ok().body), "has left 1 events")
	}
	if warns() {
		t.Error("a delete that met no doubt warns")
	}
	me.send("d", `{"error": 7}`).ok()
	if !warns() {
		t.Error("the repeat does not tell of the event in doubt")
	}
}
