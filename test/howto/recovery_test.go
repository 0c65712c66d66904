package howto

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

const recoveryPage = "../operations/recovery.md"

// disasters has a test for each section of that page that has commands, but for sendingAgain, which two of them go on to.
// test/scenario fills real disks, and test/backup and test/contract set clocks wrong. Here those sections' commands only run.
var disasters = map[string]func(*disaster){
	"When a shard is unavailable":    restartNodes,
	"When logs wait for an operator": vouch,
	"When the latest logs are gone":  acceptLoss,
	"When only a backup is left":     restoreBackup,
	"When a block is gone":           giveUpBlock,
	"When disks fill":                shortenRetention,
	"When a clock is wrong":          rewind,
}

const sendingAgain = "Sending lost calls again"

// A disaster is a small cluster with the setup page's three events, and an operator who follows one section.
type disaster struct {
	*testing.T
	*terminal
	cluster *harness.Cluster
	section string
}

// sectionScripts returns the commands of each section that has any.
func sectionScripts(t *testing.T) map[string]string {
	text, err := os.ReadFile(filepath.Join(folder, recoveryPage))
	if err != nil {
		t.Fatal(err)
	}
	scripts := map[string]string{}
	for section := range strings.SplitSeq(string(text), "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		for _, block := range shellBlock.FindAllStringSubmatch(section, -1) {
			scripts[heading] += block[2]
		}
	}
	return scripts
}

func TestEachRecoveryProcedureWorks(t *testing.T) {
	need(t, "bash")
	scripts := sectionScripts(t)
	if len(scripts) != len(disasters)+1 {
		t.Fatalf("give each section that has commands a test: %q", scripts)
	}
	for section, test := range disasters {
		t.Run(section, func(t *testing.T) {
			t.Parallel()
			term, cluster := newTerminal(t, "--shards=2", "--query=1", "--ingest=1", "--hurry", "--no-restart")
			test(&disaster{t, term, cluster, section})
		})
	}
}

func (d *disaster) follow(section string) string { return d.run(d.T, sectionScripts(d.T)[section]) }

// remember sets a variable to the first group of a pattern in what a command printed.
func (d *disaster) remember(name, pattern, printed string) {
	d.Helper()
	found := regexp.MustCompile(pattern).FindStringSubmatch(printed)
	if found == nil {
		d.Fatalf("nothing matches %q in:\n%s", pattern, printed)
	}
	d.env = append(d.env, name+"="+found[1])
}

// wantUsers checks whose events there are, in order, once the cluster answers.
func (d *disaster) wantUsers(want string) {
	d.Helper()
	printed := d.run(d.T, `until shardlog sql "SELECT user_id FROM requests ORDER BY 1" 2>/dev/null; do sleep 0.2; done`)
	if got := strings.Join(regexp.MustCompile(`\bu\d\b`).FindAllString(printed, -1), " "); got != want {
		d.Errorf("the events are of %q, want %q", got, want)
	}
}

// powerCut kills every node, and starts all but some again.
func (d *disaster) powerCut(meanwhile func(), gone ...string) {
	for _, n := range d.cluster.Nodes {
		n.Kill()
	}
	meanwhile()
	back := slices.DeleteFunc(slices.Clone(d.cluster.Nodes), func(n *harness.Node) bool { return slices.Contains(gone, n.Name) })
	for _, n := range back {
		n.Start()
	}
	for _, n := range back {
		harness.Eventually(d.T, n.Name+" answers", func() error {
			_, err := n.Metric("shardlog_memory_budget_bytes")
			return err
		})
	}
}

func restartNodes(d *disaster) {
	d.powerCut(func() {})
	d.run(d.T, "until shardlog status; do sleep 0.2; done")
	d.follow(d.section)
	d.wantUsers("u1 u7 u7")
}

func vouch(d *disaster) {
	d.powerCut(func() {}, "log-1")
	d.follow(d.section)
	d.wantUsers("u1 u7 u7")
}

// makeLostCalls sends a batch and a delete, which the disaster then takes.
func (d *disaster) makeLostCalls() {
	d.remember("POSITIONS", `positions: (.*)`, d.run(d.T, `
		echo '{"user_id": "u2"}' >rest.ndjson
		printf '{"user_id": "u2"}\n{"user_id": "u7"}\n' | shardlog send requests
		shardlog delete requests "user_id = 'u7'" --yes`))
}

// sendLostCalls has a sender resume first, with an event that the lost delete matches and must spare.
func (d *disaster) sendLostCalls(printed string) {
	d.remember("EPOCH", `epoch is ([0-9a-f]{16})`, printed)
	d.wantUsers("u1 u7 u7")
	d.run(d.T, `echo '{"user_id": "u7"}' | shardlog send requests`)
	if said := d.follow(sendingAgain); strings.Contains(said, "The epoch is") {
		d.Errorf("the replay period has not ended:\n%s", said)
	}
	d.wantUsers("u1 u2 u7")
}

func acceptLoss(d *disaster) {
	d.cluster.Node("log-1").Kill()
	d.run(d.T, `shardlog dataset set requests --no-autoscale`) // this needs log-3, so that has all that came before
	d.cluster.Node("log-1").Start()
	d.cluster.Node("log-1").AwaitReady()
	for _, name := range []string{"log-3", "compactor-1", "retention-1"} { // without the workers, no checkpoint salvages the lost calls
		d.cluster.Node(name).Kill()
	}
	d.makeLostCalls()
	d.powerCut(func() {
		d.cluster.Node("log-1").Wipe()
		d.cluster.Node("log-2").Wipe()
	})
	d.sendLostCalls(d.follow(d.section))
}

func (d *disaster) startRestored() {
	d.cluster = harness.StartIn(d.T, filepath.Join(d.dir, "restored"), "--hurry", "--no-restart")
	d.env = append(d.env, "SHARDLOG_CLUSTER=restored")
}

func restoreBackup(d *disaster) {
	d.run(d.T, "shardlog backup --to backups")
	d.makeLostCalls()
	d.cluster.Kill()
	printed := d.follow(d.section)
	d.startRestored()
	d.sendLostCalls(printed)
}

func giveUpBlock(d *disaster) {
	d.powerCut(func() {
		for _, n := range d.cluster.Role("blob") {
			n.Wipe()
		}
	})
	var status string
	harness.Eventually(d.T, "status names the block's times", func() error {
		status = d.run(d.T, "shardlog status || true")
		if !strings.Contains(status, "Z to ") {
			return errors.New(status)
		}
		return nil
	})
	d.remember("FROM", `from (\S+Z) to`, status)
	d.remember("TO", `Z to ([^\sZ]+Z)`, status)
	d.follow(d.section)
	d.run(d.T, `echo '{"user_id": "u2"}' | shardlog send requests`)
	d.wantUsers("u2")
}

func shortenRetention(d *disaster) {
	d.run(d.T, `echo '{"user_id": "u2", "time": "2020-01-01T00:00:00Z"}' | shardlog send requests`)
	d.follow(d.section)
	d.run(d.T, `while shardlog sql "SELECT user_id FROM requests" | grep u2; do sleep 0.2; done`)
	d.wantUsers("u1 u7 u7")
}

func rewind(d *disaster) {
	d.follow(d.section)
	d.cluster.Kill()
	d.startRestored()
	d.wantUsers("u1 u7 u7")
}
