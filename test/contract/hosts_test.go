package contract

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

// fleet is a cluster whose hosts are loopback addresses, numbered from 1.
type fleet struct {
	t           *testing.T
	dir, subnet string
	file        *cluster.File
	admin, user *client.Client
	sent        int
	stops       []func()
}

func (f *fleet) path() string      { return filepath.Join(f.dir, "cluster.json") }
func (f *fleet) host(i int) string { return fmt.Sprint(f.subnet, i) }

func (f *fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) run(status int, args ...string) {
	f.t.Helper()
	caller{t: f.t}.shardlog(status, "", append(args, "--cluster", f.path())...)
}

func (f *fleet) start(hosts ...int) {
	for _, i := range hosts {
		log := filepath.Join(f.dir, "logs", f.host(i)+".log")
		f.stops = append(f.stops, harness.Background(f.t, log, "host", "--cluster", f.path(), "--host", f.host(i)))
	}
}

func (f *fleet) url(name string) []string {
	n, err := f.file.Node(name)
	f.must(err)
	return []string{"http://" + n.HTTP}
}

func (f *fleet) send() {
	f.t.Helper()
	_, err := f.user.Send(f.t.Context(), "d", client.Batch{Body: []byte(numbered(f.sent, 1))})
	f.must(err)
	f.sent++
}

func foundFleet(t *testing.T) *fleet {
	f := &fleet{t: t, dir: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))}
	t.Cleanup(func() { harness.CheckLogs(t, filepath.Join(f.dir, "logs")) })
	f.run(0, "plan", "--dir", f.dir, "--hurry", "--shards", "16", "--hosts", f.host(1)+","+f.host(2)+","+f.host(3))
	for i := 1; i <= 3; i++ {
		f.run(0, "init", "--host", f.host(i))
		f.run(1, "init", "--host", f.host(i))
	}
	f.start(1, 2, 3)
	var err error
	f.file, err = cluster.Load(f.path())
	f.must(err)
	f.admin, err = client.New(client.Config{URLs: f.url("ingest-1"), QueryURLs: f.url("query-1"), Token: f.file.AdminToken})
	f.must(err)
	_, err = f.admin.PutTenant(t.Context(), "acme", client.Limits{})
	f.must(err)
	token, err := f.admin.CreateToken(t.Context(), "acme", client.ScopeIngest, client.ScopeQuery)
	f.must(err)
	f.user = f.admin.WithToken(token.Token)
	return f
}

// replace drains and removes one node in favour of another, while events arrive.
func (f *fleet) replace(old, successor string) {
	f.drain(old, successor)
	f.run(0, "node", "remove", old)
}

func (f *fleet) drain(old, successor string) {
	f.run(0, "node", "add", successor)
	f.run(0, "node", "drain", old)
	harness.Eventually(f.t, old+" is drained", func() error {
		f.send()
		status, err := f.admin.Status(f.t.Context())
		for _, n := range status.Nodes {
			if n.Name == old && (n.Detail["drained"] == true || fmt.Sprint(n.Detail["replicas"]) == "0") {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("%+v", status))
	})
}

// enlist puts nodes of these roles in the file, for hosts 4 to 6.
func (f *fleet) enlist(roles ...cluster.Role) {
	for i := 4; i <= 6; i++ {
		for j, role := range roles {
			name := fmt.Sprint(role, "-", i)
			f.file.Nodes = append(f.file.Nodes, cluster.Node{Joins: true, Dir: filepath.Join(f.dir, name), Member: cluster.Member{
				Name: name, Role: role, Host: f.host(i),
				RPC: fmt.Sprint(f.host(i), ":", 7401+2*j), HTTP: fmt.Sprint(f.host(i), ":", 7402+2*j),
			}})
		}
	}
	f.must(f.file.Save(f.path()))
}

func (f *fleet) stop() {
	for _, stop := range f.stops {
		stop()
	}
	f.stops = nil
}

func (f *fleet) checkTotals() {
	f.t.Helper()
	answer, err := f.user.Query(f.t.Context(), client.Query{SQL: totalsSQL})
	f.must(err)
	if want := fmt.Sprintf("[[%d %d]]", f.sent, f.sent*(f.sent-1)/2); fmt.Sprint(answer.Rows) != want {
		f.t.Errorf("got %v, want %s", answer.Rows, want)
	}
}

// The cluster must outlive every disk that it was founded on, and still start
// from cold, when the list of members is in a log on nodes that only it names.
func TestHostsOutliveTheirFounders(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	f := foundFleet(t)
	f.send()
	f.run(1, "node", "drain", "log-1") // three copies need three hosts

	storage := []cluster.Role{cluster.Log, cluster.Blob}
	f.enlist(storage...)
	f.start(4, 5, 6)
	for i := 1; i <= 3; i++ {
		for _, role := range storage {
			f.replace(fmt.Sprint(role, "-", i), fmt.Sprint(role, "-", i+3))
		}
	}

	f.stop()
	for i, n := range f.file.Nodes {
		if n.Role.Stores() && !n.Joins {
			f.file.Nodes[i].Retired = true
			f.must(os.RemoveAll(n.Dir))
		}
	}
	f.must(f.file.Save(f.path()))
	f.start(1, 2, 3, 4, 5, 6)
	f.send()
	f.checkTotals()
}

// Once the logs have left them, the founders' disks are no part of the minority
// that may fail. Alone, they look just like a small cluster after a power cut.
func TestFoundersOnOldDisksServeNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	f := foundFleet(t)
	f.send()
	f.stop()
	backups := t.TempDir()
	logDir := func(i int) string {
		n, err := f.file.Node(fmt.Sprint("log-", i))
		f.must(err)
		return n.Dir
	}
	for i := 1; i <= 2; i++ {
		f.must(os.CopyFS(filepath.Join(backups, fmt.Sprint(i)), os.DirFS(logDir(i))))
	}

	f.enlist(cluster.Log)
	f.start(1, 2, 3, 4, 5, 6)
	// An operator's command gives up within seconds, which a busy machine may need to start the hosts.
	harness.Eventually(t, "the cluster serves again", func() error {
		_, err := f.admin.Tenants(t.Context())
		return err
	})
	for i := 1; i <= 3; i++ {
		f.drain(fmt.Sprint("log-", i), fmt.Sprint("log-", i+3))
	}
	f.send()
	f.stop()

	for i := 1; i <= 3; i++ {
		f.must(os.RemoveAll(logDir(i)))
	}
	for i := 1; i <= 2; i++ {
		f.must(os.CopyFS(logDir(i), os.DirFS(filepath.Join(backups, fmt.Sprint(i)))))
	}
	f.start(1, 2, 3)
	f.expectRefusal("log-1", "cannot tell whether it has moved")
	if t.Failed() {
		return // two histories would never agree again
	}

	f.start(4, 5, 6)
	f.checkTotals()
	f.send()
	f.checkTotals()
}

// expectRefusal waits for a node to give a reason, and then asks for longer than any timer of a hurried log.
func (f *fleet) expectRefusal(node, reason string) {
	harness.Eventually(f.t, node+" has heard from its peers", func() error {
		resp, err := http.Get(f.url(node)[0] + "/readyz")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if resp.StatusCode == http.StatusOK || strings.Contains(string(body), reason) {
			return nil
		}
		return errors.Join(err, errors.New(string(body)))
	})
	ctx, cancel := context.WithTimeout(f.t.Context(), 8*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() {
		if answer, err := f.user.Query(ctx, client.Query{SQL: totalsSQL}); err == nil {
			f.t.Errorf("a query got %v, after %d events were acknowledged", answer.Rows, f.sent)
		}
	})
	calls.Go(func() { // to another dataset, since its outcome is left unknown
		if receipt, err := f.user.Send(ctx, "other", client.Batch{Body: []byte(numbered(0, 1))}); err == nil {
			f.t.Errorf("a batch got %+v", receipt)
		}
	})
}

// Each host has its own copy of the cluster file here, as real hosts do.
func TestHostJoinsWithOneCommandAndTakesAnyCall(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	f := foundFleet(t)
	f.send()

	copied := filepath.Join(t.TempDir(), "cluster.json")
	f.must(f.file.Save(copied))
	front, roles := f.host(4)+":7400", "log,blob,ingest,query,compactor"
	join := func() (stop func()) {
		return harness.Background(t, filepath.Join(f.dir, "logs", "joiner.log"), "host", "--cluster", copied, "--host", f.host(4),
			"--dir", f.dir, "--listen", front, "--join", roles)
	}
	awaitMembers := func(want int) {
		harness.Eventually(t, "every node is a member and ready", func() error {
			status, err := f.admin.Status(t.Context())
			ready := slices.DeleteFunc(status.Nodes, func(n client.NodeStatus) bool { return !n.Ready })
			if len(ready) != want {
				return fmt.Errorf("%d are, not %d: %v", len(ready), want, err)
			}
			return nil
		})
	}
	stop := join()
	awaitMembers(len(f.file.Nodes) + 5)
	listed, err := cluster.Load(f.path())
	f.must(err)
	_, err = listed.Node("log-" + f.host(4))
	f.must(err)

	stop()
	stop = join()
	awaitMembers(len(f.file.Nodes) + 5)
	token, err := f.admin.CreateToken(t.Context(), "acme", client.ScopeIngest, client.ScopeQuery)
	f.must(err)
	f.user, err = client.New(client.Config{URLs: []string{"http://" + front}, Token: token.Token})
	f.must(err)
	f.send()
	f.checkTotals()

	f.run(0, "node", "remove", "compactor-"+f.host(4))
	own, err := cluster.Load(copied)
	f.must(err)
	removed, err := own.Node("compactor-" + f.host(4))
	if err != nil || !removed.Retired {
		t.Errorf("the new host's file has %+v, %v", removed, err)
	}

	// The API retires a node in no file. The host's start must get past that one, to a role that is new.
	f.must(f.admin.RemoveNode(t.Context(), "query-"+f.host(4)))
	stop()
	roles += ",retention"
	join()
	awaitMembers(len(f.file.Nodes) + 4)
}

// KN16. The operator has listed the node only in a copy of the file.
func TestALogNodeIsNotAddedUntilEveryHostsFileListsIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	f := foundFleet(t)
	operator := *f
	operator.dir = t.TempDir()
	operator.enlist(cluster.Log)
	operator.run(1, "node", "add", "log-4")
	f.must(f.file.Save(f.path()))
	operator.run(0, "node", "add", "log-4")
}

// RES10. The new host waited for the dead nodes' removal, and their removal for the new host.
func TestADeadHostOfThreeIsReplacedByANewOne(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	f := foundFleet(t)
	f.send()
	f.stops[2]()
	f.run(1, "node", "remove", "log-3", "--force") // Nothing would take its place.

	copied := filepath.Join(t.TempDir(), "cluster.json")
	f.must(f.file.Save(copied))
	harness.Background(t, filepath.Join(f.dir, "logs", "joiner.log"), "host", "--cluster", copied, "--host", f.host(4), "--dir", f.dir, "--join", "log,blob")
	left := 2
	for _, n := range f.file.Nodes {
		if n.Host == f.host(3) {
			harness.Eventually(t, n.Name+" is removed", func() error { return f.admin.RemoveNode(t.Context(), n.Name) })
		} else {
			left++
		}
	}
	harness.Eventually(t, "the new log node has every log", func() error {
		status, err := f.admin.Status(t.Context())
		isNew := func(n client.NodeStatus) bool {
			return n.Name == "log-"+f.host(4) && n.Ready && fmt.Sprint(n.Detail["replicas"]) == fmt.Sprint(f.file.Shards+1)
		}
		if len(status.Nodes) != left || !slices.ContainsFunc(status.Nodes, isNew) {
			return errors.Join(err, fmt.Errorf("%+v", status))
		}
		return nil
	})
	f.send()
	f.checkTotals()
}
