// Package howto runs the commands in docs/how-to and docs/operations/recovery.md against a real cluster, so that
// those pages can't go stale unnoticed.
package howto

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/test/harness"
)

const (
	folder    = "../../docs/how-to"
	setupPage = "README.md"
)

// pages lists every page, with what its commands must print. They share one cluster
// and run in this order, so the page that deletes events comes last.
var pages = []struct {
	name   string
	needs  string // a program besides bash
	prints []string
}{
	{name: "send.md", needs: "curl", prints: []string{"sent by OTLP", "sent by bulk", "sent by push"}},
	{name: "kafka.md", prints: []string{`cart +2`, `not JSON`, `"note":"seen live"`}},
	{name: "grafana.md", needs: "psql", prints: []string{`cart +\| +2`}},
	{name: "alert.md", prints: []string{`errors +(ok|unknown)`}},
	{name: "metrics.md", needs: "prometheus", prints: []string{`"__name__":"up"`, "LowDisk created", `TargetDown +(ok|unknown)`}},
	{name: "page.md", prints: []string{"failing would be created", "failing created", `deploy .*service="cart".* new release`}},
	{name: "investigate.md", prints: []string{`payments +charge +1 +950`}},
	{name: "lookup.md", prints: []string{`free +12.5`, `gold +950`}},
	{name: "sampled.md", prints: []string{`slow = duration_ms > 500`, `cart +1`, `200 +100`, `503 +1`, `stored\s+(-+\s+)?2`}},
	{name: "team.md", prints: []string{`no dataset named "requests"`, `checkout +orders`, `put_group .*group="support"`}},
	{name: "retention.md", prints: []string{`retention +336h`, `retention +8760h`, `retention +forever`}},
	{name: "slow-query.md", needs: "curl", prints: []string{"Blocks: ", "query_core_wait_ratio", "replay_lag_seconds", "compaction_debt_blocks"}},
	{name: "backup.md", prints: []string{"up --dir restored"}},
	{name: "add-a-host.md", prints: []string{"nodes ready"}},
	{name: "outage.md", prints: []string{"Every log serves"}},
	{name: "delete-a-user.md", prints: []string{"2 events match", `positions: \{"\d+":\d+\}`, "user_id = 'u7'", `erase within +72h`}},
}

// shellBlock matches a fenced block of shell, and the comment that may exempt it.
var shellBlock = regexp.MustCompile("(?ms)^(<!-- not run: [^\n]+ -->\n)?```sh\n(.*?)^```$")

func TestMain(m *testing.M) { harness.Main(m) }

// scriptOf joins the shell blocks of a page, apart from those that are exempt.
func scriptOf(t *testing.T, page string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(folder, page))
	if err != nil {
		t.Fatal(err)
	}
	var script strings.Builder
	for _, block := range shellBlock.FindAllStringSubmatch(string(text), -1) {
		if block[1] == "" {
			script.WriteString(block[2])
		}
	}
	return script.String()
}

// terminal is a reader's shell, in the folder where `up --dir data` runs.
type terminal struct {
	dir, address string
	env          []string
}

// run returns what the script printed, and fails the test at its first failing command.
func (term *terminal) run(t *testing.T, script string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	script = strings.ReplaceAll(script, "127.0.0.1:7400", term.address)
	script = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + script
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env = term.dir, term.env
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s\nprinted:\n%s", err, script, out)
	}
	return string(out)
}

func need(t *testing.T, program string) {
	t.Helper()
	_, err := exec.LookPath(program)
	if err != nil {
		t.Skipf("needs %s", program)
	}
}

// startKafka returns the address of a broker that has the topic orders.
func startKafka(t *testing.T) string {
	broker, err := kfake.NewCluster(kfake.SeedTopics(2, "orders"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(broker.Close)
	producer, err := kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.DefaultProduceTopic("orders"))
	if err == nil {
		defer producer.Close()
		order := `{"service": "cart"}`
		err = producer.ProduceSync(t.Context(), kgo.StringRecord(order), kgo.StringRecord(order), kgo.StringRecord("not JSON")).FirstErr()
	}
	if err != nil {
		t.Fatal(err)
	}
	return strings.Join(broker.ListenAddrs(), ",")
}

// newTerminal starts a cluster, and follows the setup page.
func newTerminal(t *testing.T, flags ...string) (*terminal, *harness.Cluster) {
	dir, bin := t.TempDir(), t.TempDir()
	err := os.Symlink(harness.Binary(t), filepath.Join(bin, "shardlog"))
	if err != nil {
		t.Fatal(err)
	}
	cluster := harness.StartIn(t, filepath.Join(dir, "data"), flags...)
	term := &terminal{
		dir: dir, address: strings.TrimPrefix(cluster.URL, "http://"),
		env: []string{"HOME=" + dir, "PATH=" + bin + string(os.PathListSeparator) + os.Getenv("PATH")},
	}
	for line := range strings.Lines(term.run(t, scriptOf(t, setupPage)+"env\n")) {
		if strings.HasPrefix(line, "SHARDLOG_") {
			term.env = append(term.env, strings.TrimSpace(line))
		}
	}
	// The pages on outages and hosts begin with `status`, which fails while any node is not ready.
	term.run(t, "until shardlog status; do sleep 0.2; done")
	return term, cluster
}

func TestThePagesCommandsWork(t *testing.T) {
	need(t, "bash")
	found, err := filepath.Glob(filepath.Join(folder, "*.md"))
	if err != nil || len(found) != len(pages)+1 {
		t.Fatalf("list each page but the setup in this test; there are %v (%v)", found, err)
	}
	term, _ := newTerminal(t, "--shards", "8")
	term.env = append(term.env, "BROKERS="+startKafka(t))
	for _, page := range pages {
		t.Run(page.name, func(t *testing.T) {
			if page.needs != "" {
				need(t, page.needs)
			}
			out := term.run(t, scriptOf(t, page.name))
			t.Log(out)
			for _, pattern := range page.prints {
				if !regexp.MustCompile(pattern).MatchString(out) {
					t.Errorf("nothing that it printed matches %q", pattern)
				}
			}
		})
	}
}
