package alerts

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// USR2. The rule reads no block, so its query succeeds throughout.
func TestARuleIsUnknownWhileNoWriteCanBeSaved(t *testing.T) {
	t.Parallel()
	for _, node := range []string{"ingest-1", "blob-1"} {
		t.Run(node, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--shards", "2", "--query", "1", "--replicas", "1", "--log", "1", "--blob", "1", "--no-restart")
			me, hook := newTenant(t, c, "acme"), newReceiver(t)
			hook.faulted.Store(true)
			me.put(client.Rule{Name: "r", PromQL: "absent(up)", Every: "1s", Notify: []client.Target{hook.target()}})
			hook.await("firing")
			c.Node(node).Kill()
			sending, stop := context.WithCancel(t.Context())
			defer stop()
			go func() {
				for beat.Sleep(sending, 200*time.Millisecond) {
					sample := standin.Sample{Labels: map[string]string{"__name__": "other"}, Millis: time.Now().UnixMilli()}
					_ = standin.WriteSamples(sending, c.URL, me.token, "", sample) // it is to fail
				}
			}()
			harness.Eventually(t, "the rule says why it has no answer", func() error {
				status, err := me.Rule(t.Context(), "r")
				if err == nil && (status.State != "unknown" || !strings.Contains(status.Error, "unable to save writes")) {
					err = fmt.Errorf("it is %s %s", status.State, status.Error)
				}
				return err
			})
			hook.awaitLatest("unknown")
		})
	}
}
