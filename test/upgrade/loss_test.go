package upgrade

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/test/harness"
)

// c1638c7 promised that given-up blocks stay until they are discarded, and it marked no blocks for repeats.
func TestALossThatAnEarlierReleaseAcceptedKeepsItsPromises(t *testing.T) {
	t.Parallel()
	released, flags := harness.Release(t, "c1638c7b4a22bc3b229ee879251c685d5a79d2ec"), []string{"--hurry", "--no-restart"}
	c := harness.StartBuildIn(t, released, t.TempDir(), append(flags, "--shards=1", "--query=1", "--ingest=1")...)
	token := c.Tenant("tenant")
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	operate := func(binary string, args ...string) (string, error) {
		out, err := exec.CommandContext(t.Context(), binary, append(args, "--cluster", c.Dir)...).CombinedOutput()
		return string(out), err
	}
	send := func() { must(c.Client(token).Send(t.Context(), "d", client.Batch{Body: []byte(`{"who": "ann"}`)})) }
	for _, name := range []string{"retention-1", "compactor-1", "log-1"} {
		c.Node(name).Kill()
	}
	send() // this needs log-3, so that has all that came before
	c.Node("log-1").Start()
	c.Node("log-1").AwaitReady()
	c.Node("log-3").Kill()
	send()
	lost, err := c.Client(token).Delete(t.Context(), "d", "who = 'ann'", "")
	must(nil, err)
	for _, name := range []string{"log-1", "log-2"} {
		c.Node(name).Kill()
		c.Node(name).Wipe()
	}
	for _, n := range c.Role("log") {
		n.Start()
	}
	harness.Eventually(t, "the loss is accepted", func() error {
		out, err := operate(released, "recover", "--accept-loss")
		if err != nil || !strings.Contains(out, "--discard-given-up") {
			return fmt.Errorf("%v: %s", err, out)
		}
		return nil
	})
	for _, n := range c.Role("log") {
		n.AwaitReady()
	}
	c.Stop()

	current := harness.Binary(t)
	c = harness.StartIn(t, c.Dir, flags...)
	harness.Eventually(t, "status names the shard", func() error {
		out, _ := operate(current, "status")
		if !strings.Contains(out, "(0) until 'recover --discard-given-up'") || !strings.Contains(out, fmt.Sprint("Cluster version ", version.Latest())) {
			return errors.New(out)
		}
		return nil
	})
	api := c.Client(token)
	_, err = api.DeleteEvents(t.Context(), "d", client.Deletion{Where: "who = 'ann'", Positions: lost})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "conflict" {
		t.Errorf("the repeat by positions got %v", err)
	}
	must(api.Delete(t.Context(), "d", "true", ""))
	harness.Eventually(t, "the live block is collected", func() error {
		if c.Metric("shardlog_blobs_collected_total") == 0 {
			return errors.New("none is")
		}
		return nil
	})
	if listed, err := api.Unerased(t.Context(), "d"); len(listed) != 1 {
		t.Errorf("while the blocks are kept, %v are listed: %v", listed, err)
	}
	must(operate(current, "recover", "--discard-given-up"))
	harness.Eventually(t, "the delete is erased", func() error {
		listed, err := api.Unerased(t.Context(), "d")
		if err == nil && len(listed) > 0 {
			err = fmt.Errorf("%v are listed", listed)
		}
		return err
	})
}
