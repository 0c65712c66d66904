package contract

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

// syslogNGRoot is where .ci/run unpacks syslog-ng.
const syslogNGRoot = "/opt/syslog-ng"

// A syslogDaemon runs with the manual's configuration, and reads lines from a TCP port.
type syslogDaemon struct {
	name string
	// needs is a pattern for a file that is there if the daemon is.
	needs, preamble string
	// withoutIDs is the text to take out of the manual's configuration.
	withoutIDs string
	command    []string
}

var syslogDaemons = []syslogDaemon{{
	name: "rsyslog", needs: "/usr/lib/*/rsyslog/omelasticsearch.so", withoutIDs: `dynbulkid="on" bulkid="id"`,
	preamble: `global(workDirectory="DIR" processInternalMessages="off") module(load="imtcp") input(type="imtcp" address="127.0.0.1" port="INPUT")`,
	command:  []string{"/usr/sbin/rsyslogd", "-n", "-f", "DIR/conf", "-i", "DIR/pid"},
}, {
	name: "syslog-ng", needs: syslogNGRoot, withoutIDs: `custom-id("${UNIQID}")`,
	preamble: "@version: 3.38\n@include \"ROOT/usr/share/syslog-ng/include/scl/elasticsearch/elastic-http.conf\"\n" +
		`options { frac-digits(6); keep-timestamp(no); use-dns(no); }; source s_src { network(ip("127.0.0.1") port(INPUT) log-iw-size(10000)); };`,
	command: []string{"env", "LD_LIBRARY_PATH=ROOT/usr/lib/syslog-ng", "ROOT/usr/sbin/syslog-ng", "-F", "--no-caps",
		"--module-path=ROOT/usr/lib/syslog-ng/3.38", "-f", "DIR/conf", "-R", "DIR/persist", "-p", "DIR/pid", "-c", "DIR/control"},
}}

// start returns the daemon's input. It sends to the dataset "logs" at a server on loopback.
func (d syslogDaemon) start(t *testing.T, serverURL, token string, withIDs bool) io.Writer {
	if found, _ := filepath.Glob(d.needs); found == nil {
		t.Skipf("it needs %s, which .ci/run installs", d.name)
	}
	manual, err := os.ReadFile("../../docs/reference/shippers.md")
	_, settings, found := strings.Cut(string(manual), "```"+d.name+"\n")
	if !found {
		t.Fatalf("the manual has no configuration for %s: %v", d.name, err)
	}
	settings, _, _ = strings.Cut(settings, "```")
	if !withIDs {
		settings = strings.Replace(settings, d.withoutIDs, "", 1)
	}
	free := httptest.NewUnstartedServer(nil).Listener
	free.Close()
	portOf := func(address string) string { return address[strings.LastIndex(address, ":")+1:] }
	dir, input := t.TempDir(), free.Addr().String()
	fill := strings.NewReplacer("DIR", dir, "/var/log", dir, "ROOT", syslogNGRoot, "INPUT", portOf(input), "7400", portOf(serverURL), "TOKEN", token).Replace
	putFile(t, dir, "conf", fill(d.preamble+"\n"+settings))
	var command []string
	for _, word := range d.command {
		command = append(command, fill(word))
	}
	daemon := exec.CommandContext(t.Context(), command[0], command[1:]...)
	var said strings.Builder
	daemon.Stderr = &said
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = daemon.Wait() // It has been killed.
		if t.Failed() {
			t.Logf("%s said: %.2000s", d.name, &said)
		}
	})
	var conn net.Conn
	harness.Eventually(t, d.name+" listens", func() (err error) {
		conn, err = net.Dial("tcp", input)
		return err
	})
	t.Cleanup(func() { conn.Close() })
	return conn
}

// startBalancer shares its connections to the cluster among all senders. It loses each reply for which lose returns true.
func startBalancer(t *testing.T, c *harness.Cluster, lose func() bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(c.URL, "http://")})
	proxy.ModifyResponse = func(reply *http.Response) error {
		if reply.Request.Method == http.MethodPost && reply.StatusCode == http.StatusOK && lose() {
			return errors.New("lost")
		}
		return nil
	}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	balancer := httptest.NewServer(proxy)
	t.Cleanup(balancer.Close)
	return balancer.URL
}

func logLines(t *testing.T, to io.Writer, text string, count int) {
	if _, err := io.WriteString(to, strings.Repeat("<14>Jan  1 00:00:00 host app: "+text+"\n", count)); err != nil {
		t.Fatal(err)
	}
}

// awaitLines fails at once if there are too many.
func (c caller) awaitLines(text string, want int) {
	harness.Eventually(c.t, fmt.Sprintf("%d lines of %q are saved", want, text), func() error {
		body, got := c.query("SELECT count(*) FROM logs WHERE search('"+text+"')").body, 0
		_, rows, _ := strings.Cut(string(body), `"rows":[[`)
		_, _ = fmt.Sscanf(rows, "%d", &got) // or else the query has failed, and is tried again
		if got > want {
			c.t.Fatalf("%d lines of %q count %d times", want, text, got)
		} else if got < want {
			return fmt.Errorf("got %s", body)
		}
		return nil
	})
}

// SHP1.
func TestRealSyslogDaemonsLoseNoEqualLineBehindABalancer(t *testing.T) {
	t.Parallel()
	c := startSmallest(t)
	for _, d := range syslogDaemons {
		t.Run(d.name, func(t *testing.T) {
			me := newTenant(t, c, strings.ReplaceAll(d.name, "-", "_"))
			logLines(t, d.start(t, startBalancer(t, c, func() bool { return false }), me.token, false), "burst", 5000)
			me.awaitLines("burst", 5000)
		})
	}
}

// SHP2 and ZAP6.
func TestRealSyslogDaemonsWithIDsCountExactlyThroughFaults(t *testing.T) {
	t.Parallel()
	for _, d := range syslogDaemons {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--ingest", "2", "--shards", "2")
			me := newTenant(t, c, "acme")
			var toLose atomic.Int64
			input := d.start(t, startBalancer(t, c, func() bool { return toLose.Add(-1) >= 0 }), me.token, true)
			const lines = 1000
			victims := []string{"ingest-1", "log-1", "blob-1"}
			for round, victim := range victims {
				toLose.Store(2)
				logLines(t, input, "burst", lines)
				harness.Eventually(t, "a reply is lost", func() error {
					if toLose.Load() == 2 {
						return errors.New("none yet")
					}
					return nil
				})
				c.Node(victim).Kill() // `up` starts it again
				me.awaitLines("burst", lines*(round+1))
			}
			// Each of a daemon's workers sends in order, so the retries have come before these.
			logLines(t, input, "last", lines)
			me.awaitLines("last", lines)
			me.awaitLines("burst", lines*len(victims))
		})
	}
}
