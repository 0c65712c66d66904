package kafka

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// KN19. Sources move to other shards, and then one of two log nodes goes back to an old disk.
func TestKafkaAndSendFillTheGapsOfALoss(t *testing.T) {
	t.Parallel()
	const sources = 48
	c := harness.Start(t, "--shards", "16", "--replicas", "1", "--log", "2", "--blob", "1", "--query", "1", "--no-restart")
	s, dir := newSetup(t, c, sources), t.TempDir()
	c.Node("retention-1").Kill() // so that nothing is salvaged
	c.Node("compactor-1").Kill()
	send := []string{"send", "d"}
	for n := range sources {
		send = append(send, filepath.Join(dir, fmt.Sprint(n, ".ndjson")))
	}
	want := func(rounds int) string {
		return fmt.Sprintf("[[%d %d]]", 2*sources*rounds, sources*rounds*(sources*rounds-1))
	}
	addRound := func(round, partitions int) {
		_, err := s.api.Configure(t.Context(), "d", client.Settings{Partitions: partitions, Autoscale: new(false)})
		s.must(err)
		for n, path := range send[2:] {
			event := numbered(round*sources+n, round*sources+n+1)[0]
			s.produce(int32(n), event)
			old, _ := os.ReadFile(path)
			s.must(os.WriteFile(path, append(old, event+"\n"...), 0o600))
		}
		c.Run(t, s.owner, send...).Exits(0)
		s.awaitRows(countAndSum, want(round+1))
	}
	feeder, lossy, oldDisk := s.feed(), c.Node("log-2"), filepath.Join(dir, "disk")
	addRound(0, 4)
	lossy.Kill()
	s.must(os.CopyFS(oldDisk, os.DirFS(lossy.Dir)))
	lossy.Start()
	addRound(1, 4)
	addRound(2, 16)
	stopCleanly(feeder)
	lossy.Kill()
	s.must(os.RemoveAll(lossy.Dir))
	s.must(os.Rename(oldDisk, lossy.Dir))
	lossy.Start()
	harness.Eventually(t, "the loss is accepted", func() error {
		plan, err := c.Admin().Recover(t.Context(), client.Recovery{Reconcile: true, Review: &client.Review{}})
		if err != nil || plan.Epoch != "" {
			return err
		}
		_, err = c.Admin().Recover(t.Context(), client.Recovery{Vouch: true, AcceptLoss: plan.Loss})
		return fmt.Errorf("%+v: %v", plan, err)
	})

	s.feed().Says("filling a gap")
	again := c.Run(t, s.owner, send...)
	again.Says("gave up its events 2 to 2")
	again.Exits(0)
	s.awaitRows(countAndSum, want(3))
}
