package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/topology"
	"github.com/lanternwatch/shardlog/test/harness"
)

// operate runs a command as an operator, and checks its outcome and some of its words.
func (l *ledger) operate(succeeds bool, command string, words ...string) {
	l.Helper()
	out, err := exec.CommandContext(l.Context(), harness.Binary(l), append(strings.Fields(command), "--cluster", l.Dir)...).CombinedOutput()
	l.Logf("shardlog %s:\n%s", command, out)
	if (err == nil) != succeeds {
		l.Fatalf("shardlog %s: got %v, want success to be %v", command, err, succeeds)
	}
	for _, word := range words {
		if !strings.Contains(string(out), word) {
			l.Errorf("shardlog %s did not say %q", command, word)
		}
	}
}

// powerCut kills every node, calls meanwhile, and starts all but those that are gone.
func (l *ledger) powerCut(meanwhile func(), gone ...string) {
	for _, n := range l.Nodes {
		n.Kill()
	}
	meanwhile()
	back := slices.DeleteFunc(slices.Clone(l.Nodes), func(n *harness.Node) bool { return slices.Contains(gone, n.Name) })
	for _, n := range back {
		n.Start()
	}
	for _, n := range back {
		l.awaitAnswer(n)
	}
}

// awaitAnswer waits until a node answers, ready or not.
func (l *ledger) awaitAnswer(n *harness.Node) {
	harness.Eventually(l.T, n.Name+" answers", func() error {
		_, err := n.Metric("shardlog_memory_budget_bytes")
		return err
	})
}

// refuses checks that queries get no answer for a few seconds.
func (l *ledger) refuses() {
	l.Helper()
	impatient, err := client.New(client.Config{URLs: []string{l.URL}, Token: l.token, RetryFor: 3 * time.Second})
	l.ok(err)
	if a, err := impatient.Query(l.Context(), client.Query{SQL: "SELECT count(*) FROM events"}); err == nil {
		l.Fatalf("a query got %v at %v", a.Rows, a.Positions)
	}
}

// writeBehind stops a log node, and then has the others acknowledge events and deletes.
func (l *ledger) writeBehind(stale *harness.Node) {
	stale.Kill()
	for tag := range 10 {
		l.send(100, time.Now)
		l.delete(tag)
	}
	l.check()
}

// The operator's word is true: log-3 is no old copy. But it was away, and the only other disk that answers is empty.
func TestVouchingGivesUpNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--query=1")
	l.send(1000, time.Now)
	l.writeBehind(l.Node("log-3"))
	l.powerCut(l.Node("log-2").Wipe, "log-1")

	// What earlier builds advised must do no harm either.
	_ = exec.CommandContext(t.Context(), harness.Binary(t), "node", "vouch", "log-3", "--cluster", l.Dir).Run()
	l.refuses()
	l.operate(false, "recover --vouch", "SILENT", "EMPTY", "COULD BE LOST", "The control log", "--accept-loss")
	l.refuses()

	l.Node("log-1").Start()
	l.check()
}

// FXB5. The control log is on the first three log nodes, and serves throughout.
func TestALogNodeWithTheOnlyCurrentCopyIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--log=6", "--shards=128", "--query=1")
	l := newLedger(t, c, client.Settings{Autoscale: fixed})
	l.Node("log-4").Kill()
	l.send(10, time.Now)
	l.Node("log-5").Kill()
	l.Node("log-6").Kill()
	l.Node("log-6").Wipe()
	for _, n := range []*harness.Node{l.Node("log-4"), l.Node("log-6")} {
		n.Start()
		l.awaitAnswer(n)
	}
	l.operate(false, "node remove log-5", "only current copy")
	l.Node("log-5").Start()
	l.check()
}

func TestOneCommandResumesEveryLogAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string][]string{
		"three nodes":   {"--log=3"},
		"nine nodes":    {"--log=9"},
		"five replicas": {"--log=5", "--blob=5", "--replicas=5"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, append(shape, "--no-restart", "--shards=32", "--query=1")...)
			l := newLedger(t, c, client.Settings{Partitions: 32, Autoscale: fixed})
			for range 40 {
				l.send(10, time.Now)
			}
			l.powerCut(func() {}, "log-1")
			l.operate(false, "recover", "SILENT", "loses nothing", "--vouch")
			l.operate(true, "recover --vouch", "Every log serves")
			l.send(10, time.Now)
			l.check()
		})
	}
}

func TestALogNodeRestartsWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--shards=16", "--query=1")
	l := newLedger(t, c, client.Settings{Partitions: 16, Autoscale: fixed})
	l.send(10, time.Now)
	l.Node("log-2").Pause()
	rollBack := l.Node("log-2").CopyDisk()
	l.Node("log-2").Resume()
	load := l.newLoad()
	load.every(4, 20*time.Millisecond, func() { l.send(10, time.Now) })
	load.every(1, 100*time.Millisecond, func() { l.ask(l.client) })

	l.Node("log-1").Kill()
	for _, step := range []struct {
		node string
		lose func() // its disk, which then takes one command
	}{{"log-2", nil}, {"log-3", nil}, {"log-2", rollBack}, {"log-2", nil}, {"log-3", l.Node("log-3").Wipe}, {"log-3", nil}} {
		l.Node("log-2").AwaitReady()
		l.Node("log-3").AwaitReady()
		harness.Eventually(t, "the other holds its pledges", func() error {
			return above(l.Metric("shardlog_log_held_pledges"), 2*17-1)
		})
		l.Node(step.node).Kill()
		if step.lose != nil {
			step.lose()
		}
		l.Node(step.node).Start()
		if step.lose != nil {
			harness.Eventually(t, "every log waits for the operator's word alone", func() error {
				if why := fmt.Sprint(l.Node(step.node).Ready()); !strings.Contains(why, "is on an empty, damaged or old disk") {
					return fmt.Errorf("%s says %s", step.node, why)
				}
				plan, err := l.Admin().Recover(t.Context(), client.Recovery{})
				needsMore := func(logs client.WaitingLogs) bool { return logs.Need != client.NeedsVouching }
				if err == nil && (len(plan.Waiting) == 0 || slices.ContainsFunc(plan.Waiting, needsMore)) {
					err = fmt.Errorf("the plan has %+v", plan.Waiting)
				}
				return err
			})
			l.operate(true, "recover --vouch", "loses nothing", "Every log serves")
		}
		began := time.Now()
		l.ask(l.client)
		l.send(10, time.Now)
		t.Logf("served %v after %s started", time.Since(began), step.node)
	}
	l.Node("log-1").Start()
	l.Node("log-1").AwaitReady()
	load.stop()
	l.check()
}

// The dataset's one shard is on log nodes that hold a majority without those that the control log loses.
func TestNodesStartWhileTheControlLogIsDown(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--log=9", "--shards=1", "--query=1")
	l := newLedger(t, c, client.Settings{Autoscale: fixed})
	l.send(10, time.Now)
	revoked, err := l.Admin().CreateToken(t.Context(), "tenant", client.ScopeQuery)
	l.ok(err)
	l.ok(l.Admin().RevokeToken(t.Context(), "tenant", revoked.ID))
	time.Sleep(5 * time.Second) // by when a revocation has reached every node

	var nodes []placement.Node
	for _, n := range l.Role("log") {
		nodes = append(nodes, placement.Node{ID: placement.IDOf(n.Name), Host: n.Name})
	}
	control, shard := placement.Choose(logtypes.Control, slices.Clone(nodes), topology.Rule{Copies: 3}), placement.Choose(0, slices.Clone(nodes), topology.Rule{Copies: 3})
	for i, n := range l.Role("log") {
		if slices.Contains(control, nodes[i]) && !slices.Contains(shard, nodes[i]) {
			n.Kill()
		}
	}
	for _, n := range []*harness.Node{l.Node("ingest-1"), l.Node("query-1")} {
		n.Kill()
		n.Start()
	}
	l.send(10, time.Now)
	l.check()
	l.operate(false, "status", "cannot read the control log")
	l.token = revoked.Token
	l.refuses()
}

// The other roles keep running, so they have replayed and cached what is given up.
func TestAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--shards=1", "--query=1")
	l := newLedger(t, c, client.Settings{Autoscale: fixed})
	l.Node("compactor-1").Kill() // so that no block of the surviving copy is collected
	l.send(1000, time.Now)
	survivor, kept := l.Node("log-3"), slices.Clone(l.batches)
	l.awaitOnDisk(survivor)
	l.writeBehind(survivor)
	lostTenant := l.Client(l.Tenant("lost"))
	_, err := lostTenant.Send(t.Context(), "secrets", client.Batch{Body: []byte(`{"n": 1}`)})
	l.ok(err)
	l.Node("log-1").Kill()
	l.Node("log-2").Kill()
	survivor.Start()
	l.refuses()

	l.operate(false, "recover --vouch", "COULD BE LOST")
	l.operate(true, "recover --accept-loss", "COULD BE LOST", "fewer replicas", "Every log serves")
	l.batches, l.answers = kept, nil
	clear(l.deletes)
	for range 10 { // these take the numbers of the blocks that were lost
		l.send(50, time.Now)
	}
	l.check() // also that no position has gone back
	if datasets, err := l.Client(l.Tenant("next")).Datasets(t.Context()); !l.ok(err) || len(datasets) > 0 {
		t.Errorf("a new tenant has the datasets %v", datasets)
	}

	// One node returns with what was given up, and the other on an empty disk.
	l.Node("log-2").Wipe()
	l.Node("log-2").Start()
	for range 2 {
		l.Node("log-1").Start()
		harness.Eventually(t, "log-1 says what it holds", func() error {
			givenUp, _ := l.Node("log-1").Metric("shardlog_log_given_up_replicas")
			return above(givenUp, 1)
		})
		l.operate(false, "status", "given up", "NOT READY")
		l.send(10, time.Now)
		l.check()
		l.Node("log-1").Kill()
	}
	l.Node("log-1").Wipe()
	l.Node("log-1").Start()
	l.Node("log-1").AwaitReady()
	l.Node("query-1").Kill()
	l.Node("query-1").Start()
	l.check()
}

// The operator replaces two disks and founds them like new ones, though the survivor was away.
func TestInitRefusesToReplaceLostDisks(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--query=1")
	l.send(1000, time.Now)
	l.writeBehind(l.Node("log-3"))
	l.powerCut(func() {}, "log-1", "log-2")
	for _, n := range []*harness.Node{l.Node("log-1"), l.Node("log-2")} {
		n.Wipe()
		file := n.Command[slices.Index(n.Command, "--cluster")+1]
		out, err := exec.CommandContext(t.Context(), harness.Binary(t), "init", "--cluster", file, "--host", n.Name).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "already has records") {
			t.Errorf("init on %s gave %v: %s", n.Name, err, out)
		}
		n.Start()
	}
	l.refuses()
	l.operate(false, "recover --vouch", "COULD BE LOST")
}

// The operator's word is true again: log-1 and log-2 are no backups. But the logs went on without them.
func TestVouchingDoesNotReviveWhatWasGivenUp(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--query=1")
	l.send(10, time.Now)
	l.awaitOnDisk(l.Node("log-3"))
	l.Node("log-1").Kill()
	l.Node("log-2").Kill()
	l.refuses()
	l.operate(true, "recover --accept-loss")
	l.send(10, time.Now)
	l.Tenant("later") // so ingest-1 has read the control log since

	l.Node("log-3").Kill()
	for _, n := range []*harness.Node{l.Node("log-1"), l.Node("log-2")} {
		n.Start()
	}
	l.refuses()
	l.operate(false, "recover --vouch", "COULD BE LOST")
	l.refuses()
	l.Node("log-3").Start()
	l.check()
}

// No node answers, so init can't tell that the cluster is not new.
func TestInitWhileEveryLogNodeIsDownLosesNothing(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--query=1")
	l.send(1000, time.Now)
	l.writeBehind(l.Node("log-3"))
	var restoreDisk func()
	l.powerCut(func() {
		restoreDisk = l.Node("log-1").CopyDisk()
		for _, n := range []*harness.Node{l.Node("log-1"), l.Node("log-2")} {
			n.Wipe()
			file := n.Command[slices.Index(n.Command, "--cluster")+1]
			l.ok(exec.CommandContext(t.Context(), harness.Binary(t), "init", "--cluster", file, "--host", n.Name).Run())
		}
	})
	l.refuses()
	l.operate(false, "recover --vouch", "COULD BE LOST")
	l.refuses()

	l.Node("log-1").Kill()
	restoreDisk()
	l.Node("log-1").Start()
	l.check()
}

// No process is left that has seen the logs go on, and the disk on which they did is silent, and then lost.
func TestWhatWasGivenUpStaysSoAfterEveryNodeHasRestarted(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--query=1")
	l.Node("log-1").Kill()
	l.Tenant("earlier") // these two need log-3, so it has all that came before
	l.configure(client.Settings{Partitions: 2})
	l.Node("log-2").Kill()
	l.refuses()
	l.operate(true, "recover --accept-loss")
	l.Tenant("later")

	l.powerCut(func() {}, "log-3")
	l.operate(false, "recover --vouch", "COULD BE LOST", "went on without them")
	l.refuses()

	// The old replicas now hear from every voter, and only the clients' word keeps them from resuming.
	l.Node("log-3").Wipe()
	l.Node("log-3").Start()
	harness.Eventually(t, "a log node says why it waits", func() error {
		status, err := l.Admin().Status(t.Context())
		if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return strings.Contains(n.Problem, "or were given up") }) {
			return fmt.Errorf("the status is %+v: %v", status.Nodes, err)
		}
		return nil
	})
	l.refuses()
	l.operate(false, "recover --vouch", "COULD BE LOST")
	for _, n := range l.Role("log") {
		if sequencers, err := n.Metric("shardlog_log_sequencers"); err != nil || sequencers > 0 {
			t.Errorf("%s has resumed %v logs that were given up: %v", n.Name, sequencers, err)
		}
	}
	l.operate(true, "recover --accept-loss", "Every log serves")
	l.send(10, time.Now)
	l.check()
}

// A dataset's home shard goes back to before a widening, and its other shard does not.
func TestAcceptedLossOfAHomeShardAcrossAWidening(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--log=9", "--shards=8", "--query=1")
	l := newLedger(t, c, client.Settings{Autoscale: fixed})
	l.Node("compactor-1").Kill() // so that no block of the surviving copy is collected
	l.send(10, time.Now)
	home, kept := l.batches[0].receipt.Shard, slices.Clone(l.batches)
	voters := l.votersOf(logtypes.Shard(home))
	survivor, gone := voters[0], voters[1:]
	for s := logtypes.Control; s != 8; s++ { // the control log wraps round to come first
		shared := slices.DeleteFunc(l.votersOf(s), func(n *harness.Node) bool { return !slices.Contains(voters, n) })
		if len(shared) > 1 && s != logtypes.Shard(home) {
			t.Fatalf("log %d would lose its majority too: choose other sizes", s)
		}
	}
	// While one voter is away the survivor is part of every majority, so it has all that comes before this batch.
	gone[0].Kill()
	l.send(10, time.Now)
	gone[0].Start()
	gone[0].AwaitReady()
	kept = append(kept, l.batches[1])
	survivor.Kill()

	// These batches are lost with the home shard, but the widening hands their receipts to other shards.
	var lost []client.Batch
	var lostEvents []batch
	for range 16 {
		b, body := newBatch(10, time.Now)
		lost, lostEvents = append(lost, client.Batch{Body: body, Key: client.NewKey()}), append(lostEvents, b)
		var err error
		lostEvents[len(lost)-1].receipt, err = l.client.Send(t.Context(), name, lost[len(lost)-1])
		l.ok(err)
	}
	l.configure(client.Settings{Partitions: 8})
	var repeats []func()
	for range 32 {
		again := l.send(10, time.Now)
		b := l.batches[len(l.batches)-1]
		if b.receipt.Shard != home {
			kept, repeats = append(kept, b), append(repeats, again)
		}
	}
	gone[0].Kill()
	gone[1].Kill()
	survivor.Start()
	l.refuses()

	l.operate(true, "recover --accept-loss", "COULD BE LOST", "Every log serves")
	l.batches = kept
	l.check()
	for _, again := range repeats {
		again()
	}
	for i, b := range lostEvents {
		receipt, err := l.client.Send(t.Context(), name, lost[i])
		if l.ok(err) && receipt.Shard == b.receipt.Shard && receipt.Position == b.receipt.Position {
			t.Errorf("a batch that was lost is called a duplicate: %+v", receipt)
		}
		b.receipt = receipt
		l.saved(b)
	}
	l.configure(client.Settings{Partitions: 2})
	l.send(10, time.Now)
	l.check()
}

func (l *ledger) votersOf(s logtypes.Shard) (voters []*harness.Node) {
	var nodes []placement.Node
	for _, n := range l.Role("log") {
		nodes = append(nodes, placement.Node{ID: placement.IDOf(n.Name), Host: n.Name})
	}
	chosen := placement.Choose(s, slices.Clone(nodes), topology.Rule{Copies: 3})
	for i, n := range l.Role("log") {
		if slices.Contains(chosen, nodes[i]) {
			voters = append(voters, n)
		}
	}
	return voters
}

// Only the node that makes the plan cannot reach log-1 and log-2. The logs serve, and must be left alone.
func TestRecoveryRefusesWhileSilentNodesRun(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=2", "--query=1")
	l.send(10, time.Now)
	ingest := l.Node("ingest-1")
	path := &ingest.Command[slices.Index(ingest.Command, "--cluster")+1]
	file, err := os.ReadFile(*path)
	l.ok(err)
	address := func(name string) string { return strings.TrimPrefix(l.Node(name).HTTP, "http://") }
	wrong := strings.NewReplacer(address("log-1"), "127.0.0.1:1", address("log-2"), "127.0.0.1:2")
	*path = filepath.Join(t.TempDir(), "cluster.json")
	l.ok(os.WriteFile(*path, []byte(wrong.Replace(string(file))), 0o600))
	ingest.Kill()
	ingest.Start()
	l.send(10, time.Now)

	l.operate(false, "recover --accept-loss", "still hear from log-1, log-2")
	l.check()
}

// Only the nodes that store nothing remember the control log's last records, and query-1 misses the recovery.
func TestAcceptedLossKeepsWhatRunningNodesKnow(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{Autoscale: fixed}, "--shards=1", "--query=1")
	revoked, err := l.Admin().CreateToken(t.Context(), "tenant", client.ScopeIngest)
	l.ok(err)
	l.Node("log-1").Kill()
	l.Tenant("earlier") // this needs log-3, so it has the token
	l.Node("log-1").Start()
	l.Node("log-1").AwaitReady()
	l.Node("log-3").Kill()
	l.ok(l.Admin().RevokeToken(t.Context(), "tenant", revoked.ID))
	late := l.Client(l.Tenant("late"))
	for _, name := range []string{"query-1", "log-1", "log-2"} {
		l.Node(name).Kill()
	}
	l.Node("log-3").Start()
	harness.Eventually(t, "the loss is accepted", func() error {
		return exec.CommandContext(t.Context(), harness.Binary(t), "recover", "--accept-loss", "--cluster", l.Dir).Run()
	})

	l.Node("ingest-1").Kill()
	l.Node("ingest-1").Start()
	l.Node("ingest-1").AwaitReady()
	batch := client.Batch{Body: []byte(`{"n": 1}`)}
	if _, err := late.Send(t.Context(), "d", batch); err != nil {
		t.Errorf("a tenant that the surviving log never had cannot write: %v", err)
	}
	if _, err := l.Client(revoked.Token).Send(t.Context(), "d", batch); err == nil {
		t.Error("a revoked token is good again")
	}

	// It can't learn of the loss from the log. It waits only briefly for its peers, so it may need several starts.
	l.Node("log-3").Kill()
	query := l.Node("query-1")
	harness.Eventually(t, "query-1 knows of the loss", func() error {
		query.Kill()
		query.Start()
		harness.Eventually(t, "query-1 answers", func() error {
			_, err := query.Metric("shardlog_memory_budget_bytes")
			return err
		})
		var record struct{ Histories map[string]uint64 }
		text, err := os.ReadFile(filepath.Join(query.Dir, "histories.json"))
		if err := errors.Join(err, json.Unmarshal(text, &record)); err != nil || len(record.Histories) == 0 {
			return fmt.Errorf("its record is %q (%v)", text, err)
		}
		return nil
	})
}

// awaitOnDisk waits until a log node has synced all that its peers have committed. A receipt says that only of a majority.
func (l *ledger) awaitOnDisk(n *harness.Node) {
	harness.Eventually(l.T, n.Name+" has every record on its disk", func() error {
		for _, metric := range []string{"shardlog_log_retained_records", "shardlog_log_retained_control_records"} {
			own, err := n.Metric(metric)
			for _, peer := range l.Role("log") {
				theirs, peerErr := peer.Metric(metric)
				if err := errors.Join(err, peerErr); err != nil || theirs != own {
					return fmt.Errorf("it has %v records, and %s %v (%v)", own, peer.Name, theirs, err)
				}
			}
		}
		if unsynced, err := n.Metric("shardlog_log_unsynced_bytes"); err != nil || unsynced > 0 {
			return fmt.Errorf("%v bytes wait for an fsync (%v)", unsynced, err)
		}
		return nil
	})
}
