// Package upgrade follows "Upgrade" in docs/operations.md on three hosts under load.
//
// Its builds are of this tree, and differ in what the linker sets: the version, and for the third
// the protocol. SHARDLOG_UPGRADE_FROM names an older binary to start from, which must speak
// this tree's protocol. With SHARDLOG_UPGRADE_STOPS=1 it must not.
package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const module = "github.com/lanternwatch/shardlog"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// link builds shardlog with a version, and with any further linker flags.
func link(t *testing.T, version string, flags ...string) string {
	path := filepath.Join(t.TempDir(), "shardlog")
	flags = append(flags, "-s", "-X", module+"/internal/base/version.release="+version)
	out, err := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", harness.Race()),
		"-ldflags", strings.Join(flags, " "), "-o", path, module+"/cmd/shardlog").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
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
	run("plan", "--dir", f.dir, "--hurry", "--shards", "8", "--ingest", "3", "--query", "3", "--hosts", strings.Join(f.hosts, ","))
	for _, host := range f.hosts {
		run("init", "--host", host)
	}
	f.start(binary, f.hosts...)
	var err error
	f.file, err = cluster.Load(f.path())
	must(t, err)
	f.admin, err = client.New(client.Config{
		URLs: f.file.URLsOf(cluster.Ingest), QueryURLs: f.file.URLsOf(cluster.Query), Token: f.file.AdminToken, RetryFor: 2 * harness.Patience,
	})
	must(t, err)
	f.awaitWhole()
	return f
}

func (f *fleet) start(binary string, hosts ...string) {
	for _, host := range hosts {
		f.stops[host] = harness.BackgroundProgram(f.t, filepath.Join(f.dir, "logs", host+".log"), binary, "host", "--cluster", f.path(), "--host", host)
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
			if !n.Ready || short != nil && fmt.Sprint(short) != "0" {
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

// roll upgrades one host at a time, and has the load go on at each step.
func (f *fleet) roll(l *load, binary, version string) {
	for _, host := range f.hosts {
		f.stops[host]()
		l.awaitProgress()
		f.start(binary, host)
		f.awaitNodes(host, "/metrics", `version="`+version+`"`)
		f.awaitWhole()
		l.awaitProgress()
	}
}

// stopAndUpgrade is for builds that can't work together. It first tries one host, as a careless operator would.
func (f *fleet) stopAndUpgrade(l *load, binary, version string) {
	last := f.hosts[len(f.hosts)-1]
	f.restart(binary, last)
	f.awaitNodes(last, "/metrics", `version="`+version+`"`)
	f.awaitNodes(last, "/v1/node", "run one build on every node")
	l.awaitProgress() // on the other two
	f.restart(binary, f.hosts...)
	f.awaitWhole()
	l.awaitProgress()
}

func TestUpgradesUnderLoad(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	first := cmp.Or(os.Getenv("SHARDLOG_UPGRADE_FROM"), harness.Binary(t))
	second := link(t, "v1.1.0")
	third := link(t, "v2.0.0", "-X", module+"/internal/rpc.protocol=shardlog-rpc/999")

	f := found(t, first)
	l := startLoad(t, f.admin)
	l.awaitProgress()
	if os.Getenv("SHARDLOG_UPGRADE_STOPS") == "" {
		f.roll(l, second, "v1.1.0")
	} else {
		f.stopAndUpgrade(l, second, "v1.1.0")
	}
	f.stopAndUpgrade(l, third, "v2.0.0")
	l.finish()
}
