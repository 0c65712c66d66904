package scenario

import (
	"fmt"
	"net/http"
	"os/exec"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// NZ2. Small blocks keep their strings as they are. Their expiry takes five minutes, so internal/retention tests that.
func TestGivenUpBlocksKeepADeleteListedAndGoWithADrop(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Partitions: 2, Autoscale: fixed}, "--shards=2", "--query=1", "--ingest=1")
	const deleted, spared = "Zq8vK3xWp1Lm", "Hd5tR9cYb2Nf"
	l.Node("retention-1").Kill()
	l.Node("compactor-1").Kill()
	l.Node("log-1").Kill()
	l.configure(client.Settings{EraseWithin: "10m"}) // this needs log-3, so it has all that came before
	l.Node("log-1").Start()
	l.Node("log-1").AwaitReady()
	l.Node("log-3").Kill()
	for n := range 8 {
		l.call(http.StatusOK, request{"POST", "/v1/datasets/events/events", fmt.Sprint(n), "", fmt.Sprintf(`[{"tag": 1, "a": %q}, {"tag": 2, "a": %q}]`, deleted, spared)})
	}
	l.powerCut(func() {
		l.Node("log-1").Wipe()
		l.Node("log-2").Wipe()
	})
	l.operate(true, "recover --accept-loss", "COULD BE LOST", "half of their dataset's erase_within")
	awaitOnDisks := func(text string, want bool) {
		harness.Eventually(t, fmt.Sprint(text, " is on the disks: ", want), func() error {
			if files, _ := exec.Command("grep", "-rlsF", text, l.Dir).Output(); len(files) > 0 != want {
				return fmt.Errorf("these have it: %s", files)
			}
			return nil
		})
	}
	awaitOnDisks(deleted, true)
	_, err := l.client.Send(t.Context(), name, client.Batch{Body: []byte(`{"tag": 1}`)})
	l.ok(err)
	l.delete(1)
	l.operate(true, "recover", "Deletes stay listed until then")
	if listed, err := l.client.Unerased(t.Context(), name); err != nil || len(listed) != 1 {
		t.Errorf("while the blocks are kept, %v are listed: %v", listed, err)
	}
	awaitOnDisks(spared, true)
	l.ok(l.client.DropDataset(t.Context(), name))
	awaitOnDisks(deleted, false)
	awaitOnDisks(spared, false)
}
