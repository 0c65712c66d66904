// Package upgrade follows "Upgrade" in docs/operations/cluster.md, and docs/internals/handover.md, on three hosts under load.
//
// One test starts from the last release, which it builds from the repository's history.
// The others' builds are of this tree, and differ in what the linker sets: their names, cluster versions and dialects.
// SHARDLOG_UPGRADE_FROM names an older binary to start from, which must be able to run beside
// this tree's. With SHARDLOG_UPGRADE_STOPS=1 it must not.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// link builds shardlog with a release's name and its latest cluster version.
func link(t *testing.T, release string, latest version.Cluster) string {
	path := filepath.Join(t.TempDir(), "shardlog")
	must(t, harness.Link(path, release, int(latest)))
	return path
}

// fleet is a cluster whose hosts are loopback addresses.
type fleet struct {
	t     *testing.T
	dir   string
	hosts []string
	stops map[string]func()
	file  *cluster.File
	admin *client.Client
	// steps counts the hosts that have been rolled.
	steps int
}

func (f *fleet) path() string { return filepath.Join(f.dir, "cluster.json") }

func found(t *testing.T, binary string) *fleet {
	f := &fleet{t: t, dir: t.TempDir(), stops: map[string]func(){}}
	t.Cleanup(func() { harness.CheckLogs(t, filepath.Join(f.dir, "logs")) })
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	f.hosts = []string{subnet + "1", subnet + "2", subnet + "3"}
	run := func(args ...string) {
		out, err := exec.Command(binary, append(args, "--cluster", f.path())...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	run("plan", "--dir", f.dir, "--hurry", "--shards", "8", "--ingest", "3", "--query", "3", "--compactor", "3", "--retention", "3",
		"--notify-allow", "127.0.0.1", "--hosts", strings.Join(f.hosts, ","))
	for _, host := range f.hosts {
		run("init", "--host", host)
	}
	f.start(binary, f.hosts...)
	var err error
	f.file, err = cluster.Load(f.path())
	must(t, err)
	f.admin = f.connect(nil)
	f.awaitWhole()
	return f
}

func (f *fleet) connect(through *http.Client) *client.Client {
	admin, err := client.New(client.Config{
		URLs: f.file.URLsOf(cluster.Ingest), QueryURLs: f.file.URLsOf(cluster.Query), Token: f.file.AdminToken, RetryFor: 2 * harness.Patience,
		HTTPClient: through,
	})
	must(f.t, err)
	return admin
}

func (f *fleet) start(binary string, hosts ...string) {
	for _, host := range hosts {
		f.stops[host] = harness.BackgroundProgram(f.t, filepath.Join(f.dir, "logs", host+".log"), binary, "host", "--cluster", f.path(), "--host", host, "--listen", frontOf(host))
	}
}

func (f *fleet) restart(binary string, hosts ...string) {
	for _, host := range hosts {
		f.stops[host]()
	}
	f.start(binary, hosts...)
}

// awaitWhole waits until every node is ready, and no blob is short of copies.
func (f *fleet) awaitWhole() {
	harness.Eventually(f.t, "the cluster is whole", func() error {
		status, err := f.admin.Status(f.t.Context())
		for _, n := range status.Nodes {
			short := n.Detail["short_of_copies"]
			if !n.Ready || n.Unsafe != "" || short != nil && fmt.Sprint(short) != "0" {
				return fmt.Errorf("%+v", n)
			}
		}
		return err
	})
}

// awaitNodes waits until what each of a host's nodes answers on a path has some text.
func (f *fleet) awaitNodes(host, path, want string) {
	for _, n := range f.file.Nodes {
		if n.Host != host {
			continue
		}
		harness.Eventually(f.t, n.Name+" says "+want, func() error {
			request, _ := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+n.HTTP+path, nil) // the address is valid
			request.Header.Set("Authorization", "Bearer "+f.file.AdminToken)
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			body, err := io.ReadAll(reply.Body)
			if !strings.Contains(string(body), want) {
				return errors.Join(err, fmt.Errorf("it says %.500s", body))
			}
			return nil
		})
	}
}

// roll upgrades one host at a time, during which no try may fail. After each it kills a node.
func (f *fleet) roll(l *load, binary string, latest version.Cluster, hosts ...string) {
	for _, host := range hosts {
		l.tries.take()
		f.step(l, binary, latest, host, func() {})
		if failed := l.tries.take(); len(failed) > 0 {
			f.t.Errorf("while %s was upgraded, these tries failed: %q", host, failed)
		}
		f.killBeside(host)
		l.awaitProgress()
		f.awaitWhole()
		l.awaitCalls()
	}
}

// rollAmidKills kills a query node as each host begins to hand over, and a node of another host as it comes back.
func (f *fleet) rollAmidKills(l *load, binary string, latest version.Cluster) {
	for _, host := range f.hosts {
		f.kill(f.hosts[f.steps%2], cluster.Query)
		f.step(l, binary, latest, host, func() { f.killBeside(host) })
	}
}

// killBeside kills a node on the next host, of each role in turn.
func (f *fleet) killBeside(host string) {
	roles := []cluster.Role{cluster.Query, cluster.Compactor, cluster.Retention, cluster.Log, cluster.Blob, cluster.Ingest}
	f.kill(f.hosts[(slices.Index(f.hosts, host)+1)%len(f.hosts)], roles[f.steps%len(roles)])
	f.steps++
}

// step restarts a host on a build, and has the load and the rule go on while it is away and once it is back.
func (f *fleet) step(l *load, binary string, latest version.Cluster, host string, starting func()) {
	fired := l.pager.beat()
	f.stops[host]()
	l.awaitProgress()
	fired()
	f.start(binary, host)
	starting()
	fired = l.pager.beat()
	f.awaitNodes(host, "/v1/node", fmt.Sprintf(`"latest":%d,`, latest))
	f.awaitWhole()
	l.awaitProgress()
	fired()
}

// stopAndUpgrade is for builds that can't work together. It first tries one host, as a careless operator would.
func (f *fleet) stopAndUpgrade(l *load, binary string) {
	last := f.hosts[len(f.hosts)-1]
	f.restart(binary, last)
	f.awaitNodes(last, "/v1/node", "the two builds can't work together")
	l.awaitProgress() // on the other two
	f.restart(binary, f.hosts...)
	f.awaitWhole()
	l.awaitProgress()
}

func TestUpgradesUnderLoad(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	first := harness.Binary(t)
	second, third := link(t, "v1.1.0", version.Latest()+1), link(t, "v2.0.0", version.Latest()+3)
	earlier := os.Getenv("SHARDLOG_UPGRADE_FROM")

	f := found(t, cmp.Or(earlier, first))
	tries := new(failedTries)
	l := startLoad(t, f.connect(&http.Client{Transport: tries}))
	l.tries, l.pager = tries, startPager(l)
	l.awaitProgress()
	if os.Getenv("SHARDLOG_UPGRADE_STOPS") != "" {
		f.stopAndUpgrade(l, first)
	} else if earlier != "" {
		f.roll(l, first, version.Latest(), f.hosts...)
	}

	f.roll(l, second, version.Latest()+1, f.hosts[0])
	if _, err := f.admin.FinalizeUpgrade(t.Context()); !strings.Contains(fmt.Sprint(err), "still run an older build") {
		t.Fatalf("finalizing with one host upgraded: %v", err)
	}
	f.roll(l, second, version.Latest()+1, f.hosts[1:]...)
	f.rollAmidKills(l, first, version.Latest())
	f.rollAmidKills(l, second, version.Latest()+1)
	f.wantVersion(version.Latest())
	f.kill(f.hosts[1], cluster.Log)
	harness.Eventually(t, "the upgrade is finalized", func() error { return f.finalize(second) })
	f.wantVersion(version.Latest() + 1)
	f.awaitWhole()

	f.stops[f.hosts[0]]()
	f.wantNoStart(first, "host", "--host", f.hosts[0])
	f.wantNoStart(first, "log", "--node", "log-1")
	f.start(second, f.hosts[0])
	f.awaitWhole()

	f.stopAndUpgrade(l, third)
	f.wantVersion(version.Latest() + 2)
	must(t, f.finalize(third))
	f.wantVersion(version.Latest() + 3)
	f.awaitNodes(f.hosts[0], "/metrics", `version="v2.0.0"`)
	l.finish()
}

func (f *fleet) wantVersion(active version.Cluster) {
	f.t.Helper()
	if status, err := f.admin.Status(f.t.Context()); err != nil || status.ClusterVersion != int(active) {
		f.t.Fatalf("the cluster is at version %d, want %d: %v", status.ClusterVersion, active, err)
	}
}

func (f *fleet) finalize(binary string) error {
	if out, err := exec.Command(binary, "upgrade", "finalize", "--cluster", f.path()).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

func (f *fleet) wantNoStart(binary string, args ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), harness.Patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, append(args, "--cluster", f.path())...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(out), "no way back from a finalized upgrade") {
		f.t.Fatalf("%v with the older build: %v\n%s", args, err, out)
	}
}

func TestUpFinalizesByItself(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards=2", "--replicas=1", "--log=1", "--blob=1", "--query=1")
	c.Stop()
	next := version.Latest() + 1
	harness.BackgroundProgram(t, c.LogPath("next"), link(t, "v1.1.0", next), "up", "--dir", c.Dir, "--listen", "127.0.0.1:0")
	harness.Eventually(t, "the new version is active", func() error {
		out, err := exec.Command(harness.Binary(t), "status", "--cluster", c.Dir).CombinedOutput()
		if !strings.Contains(string(out), fmt.Sprintln("Cluster version", next)) {
			return fmt.Errorf("%v\n%s", err, out)
		}
		return nil
	})
}

func TestABackupKnowsTheVersionThatItsClusterBeganAt(t *testing.T) {
	t.Parallel()
	older, newer, dir := harness.Binary(t), link(t, "v1.1.0", version.Latest()+1), t.TempDir()
	original, backups := filepath.Join(dir, "original"), filepath.Join(dir, "backups")
	harness.BackgroundProgram(t, filepath.Join(dir, "up.log"), newer, "up", "--dir", original, "--listen", "127.0.0.1:0",
		"--shards=2", "--replicas=1", "--log=1", "--blob=1", "--query=1")
	harness.Eventually(t, "it is backed up", func() error {
		if out, err := exec.Command(newer, "backup", "--cluster", original, "--to", backups).CombinedOutput(); err != nil {
			return fmt.Errorf("%w\n%s", err, out)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, older, "restore", "--from", backups, "--dir", filepath.Join(dir, "restored")).CombinedOutput()
	if err == nil || !strings.Contains(string(out), fmt.Sprint("backup 1 is at cluster version ", version.Latest()+1)) {
		t.Fatalf("restoring with the older build: %v\n%s", err, out)
	}
}
