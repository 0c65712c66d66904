package contract

import (
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

// TestHosts founds a cluster on three hosts, and then moves one's data to a fourth.
func TestHosts(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	dir, subnet := t.TempDir(), fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	path, operator := filepath.Join(dir, "cluster.json"), caller{t: t}
	t.Cleanup(func() { harness.CheckLogs(t, filepath.Join(dir, "logs")) })
	run := func(status int, args ...string) {
		t.Helper()
		operator.shardlog(status, "", append(args, "--cluster", path)...)
	}
	startHost := func(host string) {
		harness.Background(t, filepath.Join(dir, "logs", host+".log"), "host", "--cluster", path, "--host", host)
	}
	run(0, "plan", "--dir", dir, "--hurry", "--shards", "16", "--hosts", subnet+"1,"+subnet+"2,"+subnet+"3")
	for _, host := range []string{subnet + "1", subnet + "2", subnet + "3"} {
		run(0, "init", "--host", host)
		run(1, "init", "--host", host)
		startHost(host)
	}
	file, err := cluster.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	url := func(name string) []string { n, _ := file.Node(name); return []string{"http://" + n.HTTP} }
	admin, _ := client.New(client.Config{URLs: url("ingest-1"), QueryURLs: url("query-1"), Token: file.AdminToken})
	_, err = admin.PutTenant(t.Context(), "acme", client.Limits{})
	token, _ := admin.CreateToken(t.Context(), "acme", client.ScopeIngest, client.ScopeQuery)
	sent := 0
	send := func() {
		t.Helper()
		if _, err := admin.WithToken(token.Token).Send(t.Context(), "d", client.Batch{Body: []byte(numbered(sent, 1))}); err != nil {
			t.Fatal(err)
		}
		sent++
	}
	if err != nil {
		t.Fatal(err)
	}
	send()

	run(1, "node", "drain", "log-1") // three copies need three hosts
	for i, role := range []cluster.Role{cluster.Log, cluster.Blob} {
		name, host := string(role)+"-4", subnet+"4"
		file.Nodes = append(file.Nodes, cluster.Node{Joins: true, Dir: filepath.Join(dir, name), Member: cluster.Member{
			Name: name, Role: role, Host: host,
			RPC: net.JoinHostPort(host, fmt.Sprint(7401+2*i)), HTTP: net.JoinHostPort(host, fmt.Sprint(7402+2*i)),
		}})
	}
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	startHost(subnet + "4")
	for _, role := range []string{"log", "blob"} {
		run(0, "node", "add", role+"-4")
		run(0, "node", "drain", role+"-1")
		harness.Eventually(t, role+"-1 is drained", func() error {
			send()
			status, err := admin.Status(t.Context())
			for _, n := range status.Nodes {
				if n.Name == role+"-1" && (n.Detail["drained"] == true || fmt.Sprint(n.Detail["replicas"]) == "0") {
					return nil
				}
			}
			return fmt.Errorf("%+v, %v", status, err)
		})
		run(0, "node", "remove", role+"-1")
	}
	send()
	caller{t, url("query-2")[0], token.Token}.wantRows(totalsSQL, totals(sent))
}
