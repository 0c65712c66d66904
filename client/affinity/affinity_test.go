package affinity

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func keyed(key any) Call {
	return CallOf("token", "/path", http.Header{"Idempotency-Key": {fmt.Sprint(key)}})
}

func saying(hint string) http.Header { return http.Header{Header: {hint}} }

func TestAHintIsForOnePartOfOneStreamUntilAReplyHasNone(t *testing.T) {
	for _, ending := range []http.Header{nil, {}, saying("a b"), saying("a b 0"), saying("a b -1"), saying("a b 99999999999")} {
		var r Router
		r.Learn(keyed(0), saying("b a 4 later-field"))
		for key := range 100 {
			if got := r.Node(keyed(key)); (got == "b") != (keyed(key).key%4 == keyed(0).key%4) {
				t.Fatalf("key %d goes to %q", key, got)
			}
		}
		if r.Node(CallOf("another", "/path", http.Header{"Idempotency-Key": {"0"}})) != "" {
			t.Error("another token's call was steered")
		}
		r.Learn(keyed(0), ending)
		if r.Node(keyed(0)) != "" {
			t.Errorf("the hint outlived %v", ending)
		}
	}
}

func TestHintsAreBounded(t *testing.T) {
	var r Router
	for stream := range uint64(maxHints + 10) {
		r.Learn(Call{stream: stream}, saying("a a 1"))
	}
	if len(r.nodes) > maxHints || len(r.parts) > maxHints {
		t.Errorf("it keeps %d and %d", len(r.nodes), len(r.parts))
	}
}

func TestANodesAddressIsFoundAndShunnedForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Router
		c, addresses := keyed(0), []string{"A", "B", "proxy"}
		for i, step := range []struct {
			from  string
			reply http.Header
			then  time.Duration
			want  string
		}{
			{"A", http.Header{}, 0, ""},
			{"A", saying("b a 1"), 0, "proxy"},
			{"proxy", http.Header{}, 0, ""},
			{"A", saying("b a 1"), 0, "B"},
			{"B", saying("b b 1"), shunFor, "B"},
			{"B", nil, 0, ""},
			{"proxy", nil, 0, ""},
			{"A", saying("b a 1"), shunFor - 1, ""},
			{"A", saying("b a 1"), 1, "B"},
			{"B", nil, 0, ""},
			{"B", saying("b b 1"), 0, "B"},
		} {
			r.LearnFrom(step.from, c, step.reply)
			time.Sleep(step.then)
			if got := r.Pick(c, addresses); got != step.want {
				t.Fatalf("step %d picked %q", i, got)
			}
		}
	})
}
