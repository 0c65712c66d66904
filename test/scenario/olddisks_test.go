package scenario

import (
	"cmp"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// KN16. No log node has anything that shows the rollback. Only the logs' clients do.
func TestLogsThatAreRolledBackTogetherWait(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string][]string{"three replicas": nil, "one": {"--replicas=1", "--log=1", "--blob=1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := start(t, client.Settings{Autoscale: fixed}, append(shape, "--shards=2", "--query=1")...)
			l.send(100, time.Now)
			early := l.swapLogDisks(nil)
			l.send(100, time.Now)
			current := l.swapLogDisks(early)
			l.refuses()
			l.operate(false, "recover --vouch", "COULD BE LOST", "--accept-loss")
			l.refuses()

			l.swapLogDisks(current)
			l.check()

			l.swapLogDisks(early)
			l.operate(true, "recover --accept-loss", "Every log serves")
		})
	}
}

// REV2. Only a query node is left to tell, and it has seen nothing of the idle shards.
func TestAnIdleLogWaitsBesideThoseThatAreRolledBack(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=8", "--query=1")
	l.send(100, time.Now)
	early := l.swapLogDisks(nil)
	l.send(100, time.Now)
	l.check()
	others := slices.Concat(l.Role("ingest"), l.Role("compactor"), l.Role("retention"))
	for _, n := range others {
		n.Kill()
	}
	current := l.swapLogDisks(early)
	for range 2 { // which outlasts the wait for the silent nodes
		l.refuses()
	}
	for _, n := range l.Role("log") {
		if resumed, err := n.Metric("shardlog_log_sequencers"); err != nil || resumed != 0 {
			t.Errorf("%s orders %v logs on its old disk (%v)", n.Name, resumed, err)
		}
	}
	for _, n := range others {
		n.Start()
	}
	l.swapLogDisks(current)
	l.check()
}

// OLD1. The copies are from before an accepted loss. The one client that is left refuses them, but only in the logs that it has seen.
func TestAnIdleLogWaitsBesideThoseThatAreSuperseded(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=8", "--query=1", "--ingest=1")
	l.send(100, time.Now)
	early := l.swapLogDisks(nil)
	for _, n := range l.Role("log") {
		n.AwaitReady()
	}
	l.powerCut(func() {
		l.Node("log-1").Wipe()
		l.Node("log-2").Wipe()
	})
	l.operate(true, "recover --accept-loss", "Every log serves")
	harness.Eventually(t, "the logs have their replicas again", func() error {
		plan, err := l.Admin().Recover(t.Context(), client.Recovery{})
		return cmp.Or(err, above(1, float64(plan.ShortOfReplicas+len(plan.Waiting))))
	})
	for _, n := range slices.Concat(l.Role("ingest"), l.Role("query"), l.Role("compactor"), l.Role("retention")) {
		n.Kill()
	}
	l.Node("ingest-1").Wipe()
	l.Node("ingest-1").Start()
	l.send(100, time.Now)

	current := l.swapLogDisks(early)
	const seen = 3 // the control log, the dataset's home and the tenant's directory
	var resumed float64
	for range 3 { // which outlasts the wait for the silent nodes
		l.refuses()
	}
	for _, n := range l.Role("log") {
		sequencers, err := n.Metric("shardlog_log_sequencers")
		l.ok(err)
		resumed += sequencers
	}
	if resumed > seen {
		t.Errorf("%v logs have resumed on their old disks", resumed)
	}
	l.swapLogDisks(current)
	l.Node("query-1").Start()
	l.check()
}

// RIP4. Some logs have gone on with log-3 alone, and their other replicas were only left behind.
// No other log node runs meanwhile, or the logs would move, and each might come to need log-3.
func TestNodesThatReturnAfterALossHoldBackNoIntactLog(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=16", "--log=5", "--query=1")
	l.configure(client.Settings{Partitions: 16})
	others := []string{"log-1", "log-2", "log-4", "log-5"}
	l.powerCut(func() {}, others...)
	l.operate(false, "recover --accept-loss", "The loss is accepted", "8 logs have no copy")
	harness.Eventually(t, "a client has seen the control log go on", func() error {
		_, err := l.Admin().Tenants(t.Context())
		return err
	})

	l.powerCut(func() {}, "log-3")
	harness.Eventually(t, "the eight logs that log-3 has no part in resume", func() error {
		var resumed float64
		for _, name := range others {
			sequencers, err := l.Node(name).Metric("shardlog_log_sequencers")
			if err != nil {
				return err
			}
			resumed += sequencers
		}
		return above(resumed, 7)
	})

	l.Node("log-3").Start()
	l.awaitAnswer(l.Node("log-3"))
	l.operate(true, "recover --accept-loss", "Every log serves")
	l.check()
}

// swapLogDisks stops the log nodes, copies their disks, takes those steps, and starts them. It returns the steps that put the copies back.
func (l *ledger) swapLogDisks(steps []func()) (putBack []func()) {
	for _, n := range l.Role("log") {
		n.Kill()
	}
	for _, n := range l.Role("log") {
		putBack = append(putBack, n.CopyDisk())
	}
	for _, step := range steps {
		step()
	}
	for _, n := range l.Role("log") {
		n.Start()
		l.awaitAnswer(n)
	}
	return putBack
}

// NR7. No node answers init, and no replica is left to show that the logs had begun.
func TestInitOfEveryReplicaDoesNotBeginTheLogsAgain(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--query=1")
	l.send(100, time.Now)
	others := slices.Concat(l.Role("ingest"), l.Role("query"), l.Role("compactor"), l.Role("retention"))
	disks := l.swapLogDisks([]func(){func() {
		for _, n := range others {
			n.Pause()
			defer n.Resume()
		}
		var inits []*exec.Cmd
		for _, n := range l.Role("log") {
			n.Wipe()
			file := n.Command[slices.Index(n.Command, "--cluster")+1]
			cmd := exec.CommandContext(t.Context(), harness.Binary(t), "init", "--cluster", file, "--host", n.Name)
			l.ok(cmd.Start())
			inits = append(inits, cmd)
		}
		for _, cmd := range inits {
			l.ok(cmd.Wait())
		}
	}})
	l.refuses()
	l.operate(false, "recover --vouch", "COULD BE LOST")
	l.swapLogDisks(disks)
	l.check()
}
