package contract

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/client"
)

// Each such call stays in its shard's state for an hour, so something must limit them.
func TestCallsThatChangeNothingHaveALimit(t *testing.T) {
	t.Parallel()
	me := limited(t, startSmallest(t), client.Limits{
		"remembered_keys": 10, "dataset_changes_per_minute": 10, "definition_changes_per_minute": 10, "deletes_per_second": 1, "deletes_at_once": 5,
	})
	var callers sync.WaitGroup
	var refused atomic.Bool
	for i := range 20 {
		callers.Go(func() {
			for j := range 25 {
				name := fmt.Sprintf("none_%d_%d", i, j)
				status := me.call("DELETE", "/v1/datasets/"+name, "", "Idempotency-Key", name).status
				if status == http.StatusTooManyRequests || status == http.StatusUnprocessableEntity {
					refused.Store(true)
					return // each refusal takes seconds, since it must outwait earlier tries
				}
			}
		})
	}
	callers.Wait()
	if !refused.Load() {
		t.Error("500 keyed drops of datasets that do not exist met no limit")
	}
}

func TestARepeatedPutOfARuleSucceedsAsItsFirstTryDid(t *testing.T) {
	t.Parallel()
	me := newTenant(t, startSmallest(t), "acme")
	put := func() reply {
		return me.call("PUT", "/v1/alerts/r", `{"sql": "SELECT count(*) FROM d"}`, "Idempotency-Key", "k")
	}
	me.send("d", `{"n": 1}`).ok()
	put().ok()
	me.call("DELETE", "/v1/datasets/d", "").ok()
	put().ok()
}
