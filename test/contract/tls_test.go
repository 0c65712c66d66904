package contract

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

func trusting(t *testing.T, caFile string) *tls.Config {
	pem, err := os.ReadFile(caFile)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM(pem) {
		t.Fatal("no authority: ", err)
	}
	return config
}

func TestEveryPortSpeaksTLS(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--tls", "--shards", "4", "--ingest", "2")
	me := newTenant(t, c, "acme")
	me.shardlog(0, numbered(0, 10), "send", "d", "--ca", c.CA)
	if out, _ := me.shardlog(0, "", "sql", "-f", "json", totalsSQL, "--cluster", c.Dir); !strings.Contains(out, totals(10)) {
		t.Errorf("got %s", out)
	}
	me.shardlog(0, "", "status", "--cluster", c.Dir)
	if _, said := me.shardlog(1, "{}", "send", "d"); !strings.Contains(said, "--ca") || strings.Contains(said, "may not") {
		t.Errorf("without the authority: %s", said)
	}

	me.shardlog(1, "", "sql", totalsSQL, "--url", strings.Replace(c.URL, "https", "http", 1))

	file, err := cluster.Load(filepath.Join(c.Dir, "topology.json"))
	if err != nil {
		t.Fatal(err)
	}
	grpc := trusting(t, c.CA)
	grpc.NextProtos = []string{"h2"}
	for _, n := range file.Nodes {
		if r := (caller{t: t, url: "http://" + n.HTTP}).call("GET", "/healthz", ""); r.status == http.StatusOK {
			t.Errorf("%s answers in the clear", n.Name)
		}
		if n.Postgres != "" {
			url := "postgres://acme:" + me.token + "@" + n.Postgres + "/acme?sslrootcert=" + c.CA + "&sslmode="
			if _, err := pgx.Connect(t.Context(), url+"disable"); err == nil {
				t.Errorf("%s takes a password in the clear", n.Name)
			}
			db, err := pgx.Connect(t.Context(), url+"verify-full")
			if err != nil {
				t.Fatal(err)
			}
			db.Close(t.Context())
		}
		if conn, err := tls.Dial("tcp", n.HTTP, grpc); err != nil || conn.ConnectionState().NegotiatedProtocol != "h2" || conn.Close() != nil {
			t.Errorf("%s offers no HTTP/2: %v", n.Name, err)
		}
		if n.RPC == "" {
			continue
		}
		// A peer would be greeted. TLS 1.3 tells of a refusal at the first read.
		conn, err := tls.Dial("tcp", n.RPC, trusting(t, c.CA))
		if err != nil {
			t.Fatal(err)
		}
		conn.SetDeadline(time.Now().Add(harness.Patience))
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			t.Errorf("%s greets a caller that has no certificate", n.Name)
		}
		conn.Close()
	}
}

func TestNoTLSMeansLoopback(t *testing.T) {
	t.Parallel()
	me, dir := caller{t: t}, t.TempDir()
	path := filepath.Join(dir, "cluster.json")
	refused := func(args ...string) {
		t.Helper()
		if _, said := me.shardlog(1, "", args...); !strings.Contains(said, "--insecure-network") {
			t.Errorf("%v: %s", args, said)
		}
	}
	// No folder can be made under a file, so a node that is let through stops there, before it touches the network.
	plan := []string{"plan", "--cluster", path, "--dir", filepath.Join(path, "data"), "--hosts", "192.0.2.1,192.0.2.2,192.0.2.3"}
	refused("up", "--dir", dir, "--listen", ":0")
	refused(plan...)
	me.shardlog(0, "", append(plan, "--insecure-network")...)
	role := []string{"query", "--cluster", path, "--node", "query-1"}
	allowed := func(args ...string) {
		t.Helper()
		if _, said := me.shardlog(1, "", args...); !strings.Contains(said, "not a directory") {
			t.Errorf("%v was not let through: %s", args, said)
		}
	}
	allowed(role...)

	file, err := cluster.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	file.InsecureNetwork = false
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	refused(role...)
	refused("host", "--cluster", path, "--host", "192.0.2.1")
	allowed(append(role, "--insecure-network")...)
	me.shardlog(0, "", "certs", "--cluster", path)
	allowed(role...)
}

// Each host gets only what the operations guide says to copy.
func TestHostsWithTheirOwnCertificates(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	t.Parallel()
	me, dir, subnet := caller{t: t}, t.TempDir(), fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	t.Cleanup(func() { harness.CheckLogs(t, filepath.Join(dir, "logs")) })
	hosts, path := []string{subnet + "1", subnet + "2", subnet + "3"}, filepath.Join(dir, "cluster.json")
	me.shardlog(0, "", "plan", "--tls", "--cluster", path, "--dir", dir, "--shards", "4", "--hosts", strings.Join(hosts, ","))
	for _, host := range hosts {
		etc := t.TempDir()
		for _, name := range []string{"cluster.json", "tls/ca.crt", "tls/" + host + ".crt", "tls/" + host + ".key"} {
			_ = os.MkdirAll(filepath.Join(etc, "tls"), 0o700) // Link reports it
			if err := os.Link(filepath.Join(dir, name), filepath.Join(etc, name)); err != nil {
				t.Fatal(err)
			}
		}
		flags := []string{"--cluster", filepath.Join(etc, "cluster.json"), "--host", host}
		me.shardlog(0, "", append([]string{"init"}, flags...)...)
		harness.Background(t, filepath.Join(dir, "logs", host+".log"), append([]string{"host"}, flags...)...)
	}
	patiently := []string{"--cluster", path, "--retry-for", harness.Patience.String()}
	token, _ := me.shardlog(0, "", append([]string{"tenant", "create", "acme"}, patiently...)...)
	me = me.as(strings.TrimSpace(token))
	me.shardlog(0, numbered(0, 10), append([]string{"send", "d"}, patiently...)...)
	if out, _ := me.shardlog(0, "", append([]string{"sql", "-f", "json", totalsSQL}, patiently...)...); !strings.Contains(out, totals(10)) {
		t.Errorf("got %s", out)
	}
}

// The harness also looks for tokens in the logs of every other test.
func TestSecretsStayOutOfLogs(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--no-restart")
	me := newTenant(t, c, "acme")
	file, err := cluster.Load(filepath.Join(c.Dir, "topology.json"))
	if err != nil {
		t.Fatal(err)
	}
	secrets := []string{me.token, c.AdminToken, file.Secret, me.token + "X"}
	misuse := func() {
		for _, secret := range secrets {
			as := me.as(secret)
			as.call("GET", "/v1/datasets?token="+secret, "")
			as.call("PUT", "/v1/tenants/"+secret, "{}")
			as.call("DELETE", "/v1/tenants/acme/tokens/"+secret, "")
			as.call("POST", "/v1/query", `{"timeout": "1s", "sql": "SELECT `+secret+`"}`)
			as.send("d", secret, "Idempotency-Key", secret)
		}
	}
	me.send("d", "{}").ok()
	misuse()
	for _, n := range file.Nodes {
		for _, addr := range n.Addresses() {
			// A call to the wrong port, or in the wrong protocol, is not understood, and may be quoted.
			for _, scheme := range []string{"http://", "https://"} {
				req, _ := http.NewRequest("GET", scheme+*addr+"/"+me.token, nil)
				req.Header.Set("Authorization", "Bearer "+me.token)
				if resp, err := (&http.Client{Timeout: time.Second}).Do(req); err == nil {
					io.Copy(io.Discard, resp.Body)
					resp.Body.Close()
				}
			}
		}
	}
	var seen []byte
	for _, n := range c.Nodes {
		seen = append(seen, me.at(n).call("GET", "/metrics", "").ok().body...)
		seen = append(seen, strings.Join(n.Command, " ")...)
	}
	for _, n := range append(c.Role("query"), c.Role("ingest")...) {
		n.Kill()
	}
	misuse()
	c.Stop()
	logs, _ := filepath.Glob(c.LogPath("*"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		seen = append(seen, text...)
	}
	if len(logs) != len(c.Nodes)+1 || !bytes.Contains(seen, []byte("msg=started")) {
		t.Fatalf("read only %v", logs)
	}
	for i, secret := range secrets {
		if at := bytes.Index(bytes.ToUpper(seen), []byte(strings.ToUpper(secret))); at >= 0 {
			t.Errorf("secret %d is in %s", i, seen[max(0, at-200):at+len(secret)])
		}
	}
}

func TestALiveStorageNodeIsRemovedOnlyByForce(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--log", "5", "--blob", "5", "--no-restart")
	admin, me := caller{t, c.URL, c.AdminToken}, newTenant(t, c, "acme")
	me.send("d", numbered(0, 10)).ok()
	for _, name := range []string{"log-1", "blob-1"} {
		admin.call("DELETE", "/v1/cluster/nodes/"+name, "").refused(http.StatusConflict, "conflict")
	}
	admin.shardlog(0, "", "node", "remove", "blob-1", "--force")
	c.Node("log-1").Kill()
	admin.shardlog(0, "", "node", "remove", "log-1", "--retry-for", harness.Patience.String())
	answer, err := c.Client(me.token).Query(t.Context(), client.Query{SQL: "SELECT count(*) FROM d"})
	if err != nil || fmt.Sprint(answer.Rows) != "[[10]]" {
		t.Errorf("got %v, %v", answer, err)
	}
}
