package backup

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

// restoreOntoHosts restores the latest backup onto four hosts, none of which holds every block or every log.
func restoreOntoHosts(t *testing.T, from, token string) *client.Client {
	dir := t.TempDir()
	t.Cleanup(func() { harness.CheckLogs(t, filepath.Join(dir, "logs")) })
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	hosts := []string{subnet + "1", subnet + "2", subnet + "3", subnet + "4"}
	plan := func(name string, flags ...string) string {
		path := filepath.Join(dir, name)
		succeed(t, append([]string{"plan", "--cluster", path, "--dir", dir, "--hosts", strings.Join(hosts, ","), "--log", "4", "--blob", "4", "--hurry"}, flags...)...)
		return path
	}
	fail(t, "not planned for a restore", "restore", "--from", from, "--cluster", plan("plain.json"), "--host", hosts[0])
	path := plan("cluster.json", "--from", from, "--mute-alerts")
	fail(t, "planned for a restore", "init", "--cluster", path, "--host", hosts[0])
	fail(t, "shardlog plan", "restore", "--from", from, "--cluster", path, "--host", hosts[0], "--backup", "1")
	for _, host := range hosts {
		succeed(t, "restore", "--from", from, "--cluster", path, "--host", host)
	}
	fail(t, "not empty", "restore", "--from", from, "--cluster", path, "--host", hosts[0])

	for _, host := range hosts {
		harness.Background(t, filepath.Join(dir, "logs", host+".log"), "host", "--cluster", path, "--host", host)
	}
	file, err := cluster.Load(path)
	must(t, err)
	for _, n := range file.Nodes {
		harness.Eventually(t, n.Name+" is ready", (&harness.Node{HTTP: "http://" + n.HTTP}).Ready)
	}
	harness.Eventually(t, "the cluster is whole", func() error {
		out, err := shardlog(t, "status", "--cluster", path)
		if err != nil {
			return fmt.Errorf("%w\n%s", err, out)
		}
		return nil
	})
	api, err := client.New(client.Config{
		URLs: file.URLsOf(cluster.Ingest), QueryURLs: file.URLsOf(cluster.Query), Token: token, RetryFor: harness.Patience, TryTimeout: harness.Patience,
	})
	must(t, err)
	return api
}
