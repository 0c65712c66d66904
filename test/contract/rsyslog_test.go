package contract

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

const rsyslogSettings = `global(workDirectory="DIR" processInternalMessages="on")
module(load="imuxsock" SysSock.Use="off")
module(load="omelasticsearch")
input(type="imuxsock" Socket="DIR/in" ruleset="out")
ruleset(name="out") {
  action(type="omelasticsearch" server="127.0.0.1" serverport="PORT" uid="any" pwd="TOKEN" searchIndex="lines" bulkmode="BULK"
    queue.type="linkedlist" action.resumeRetryCount="-1" action.resumeInterval="1")
}
action(type="omfile" file="DIR/own")
`

// startRsyslog returns a way to log a line, and one to wait until rsyslog has said that it keeps lines for later.
func startRsyslog(t *testing.T, c *harness.Cluster, token, bulkMode string) (log func(line string), awaitSuspension func()) {
	if modules, _ := filepath.Glob("/usr/lib/*/rsyslog/omelasticsearch.so"); modules == nil {
		t.Skip("it needs Debian's rsyslog-elasticsearch")
	}
	dir := t.TempDir()
	front, _ := url.Parse(c.URL)
	settings := strings.NewReplacer("DIR", dir, "PORT", front.Port(), "TOKEN", token, "BULK", bulkMode).Replace(rsyslogSettings)
	if err := os.WriteFile(dir+"/conf", []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	daemon := exec.CommandContext(t.Context(), "/usr/sbin/rsyslogd", "-n", "-f", dir+"/conf", "-i", dir+"/pid")
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = daemon.Wait() }) // It has been killed.
	log = func(line string) {
		harness.Eventually(t, "rsyslog takes a line", func() error {
			in, err := net.Dial("unixgram", dir+"/in")
			if err == nil {
				defer in.Close()
				_, err = fmt.Fprint(in, "<14>app: ", line)
			}
			return err
		})
	}
	return log, func() {
		harness.Eventually(t, "rsyslog reports a failure", func() error {
			if own, _ := os.ReadFile(dir + "/own"); !strings.Contains(string(own), "suspend") {
				return fmt.Errorf("its log has %s", own)
			}
			return nil
		})
	}
}

func TestRsyslog(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--ingest", "1", "--shards", "2")
	me := newTenant(t, c, "acme")
	log, awaitSuspension := startRsyslog(t, c, me.token, "off")
	log("alone")
	awaitSuspension()

	log, awaitSuspension = startRsyslog(t, c, me.token, "on")
	c.Node("ingest-1").Kill()
	log("meanwhile")
	awaitSuspension()
	c.Node("ingest-1").Start()
	harness.Eventually(t, "the line is saved", func() error {
		if r := me.query("SELECT count(*) FROM lines"); !strings.Contains(string(r.body), "[[1]]") {
			return fmt.Errorf("got %s", r.body)
		}
		return nil
	})
}

// ALR2.
func TestShippersThatIgnoreItemsWaitOutAFullQuota(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--ingest", "1", "--shards", "2")
	me := newTenant(t, c, "acme")
	limit := func(limits client.Limits) {
		if _, err := c.Admin().PutTenant(t.Context(), "acme", limits); err != nil {
			t.Fatal(err)
		}
	}
	limit(client.Limits{"stored_bytes": 20})
	sent := 0
	for agent, want := range map[string]int{"Filebeat": http.StatusOK, "syslog-ng 3.38.1/libcurl 7.88.1": http.StatusServiceUnavailable} {
		harness.Eventually(t, agent+" is refused", func() error {
			sent++
			request, _ := http.NewRequestWithContext(t.Context(), "POST", c.URL+"/probes/_bulk", strings.NewReader(fmt.Sprintf("{\"index\":{}}\n{\"n\":%d}\n", sent)))
			request.Header = http.Header{"User-Agent": {agent}, "Authorization": {"Bearer " + me.token}, "Content-Type": {"application/x-ndjson"}}
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			if body, _ := io.ReadAll(reply.Body); reply.StatusCode != want || !strings.Contains(string(body), "stored_bytes") {
				return fmt.Errorf("got %d %s", reply.StatusCode, body)
			}
			return nil
		})
	}
	log, awaitSuspension := startRsyslog(t, c, me.token, "on")
	log("meanwhile")
	awaitSuspension()
	limit(client.Limits{"stored_bytes": 1 << 30})
	harness.Eventually(t, "the line is saved", func() error {
		if r := me.query("SELECT count(*) FROM lines"); !strings.Contains(string(r.body), "[[1]]") {
			return fmt.Errorf("got %s", r.body)
		}
		return nil
	})
}

// LST1. The node cuts the connection on a refusal, and so does the proxy.
func TestRsyslogsEqualLinesOutlastARefusal(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--ingest", "1", "--shards", "2")
	me := newTenant(t, c, "acme")
	if _, err := c.Admin().PutTenant(t.Context(), "acme", client.Limits{"events_per_second": 1}); err != nil {
		t.Fatal(err)
	}
	for i, url := range []string{c.URL, c.Node("ingest-1").HTTP} {
		daemon, name := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}, fmt.Sprint("d", i)
		defer daemon.CloseIdleConnections()
		successes, refused := 0, false
		harness.Eventually(t, "a request succeeds after a refusal", func() error {
			for {
				request, _ := http.NewRequestWithContext(t.Context(), "POST", url+"/"+name+"/_bulk", strings.NewReader(stamped(1)+stamped(1)))
				request.Header = http.Header{"User-Agent": {""}, "Accept": {"*/*"}, "Content-Type": {"application/json; charset=utf-8"}, "Authorization": {"Bearer " + me.token}}
				reply, err := daemon.Do(request)
				if err != nil {
					t.Fatal(err)
				}
				_, err = io.ReadAll(reply.Body)
				reply.Body.Close()
				if err != nil {
					refused = successes > 0
					return err
				}
				successes++
				if refused {
					return nil
				}
			}
		})
		me.wantRows("SELECT count(*) FROM "+name, fmt.Sprintf("[[%d]]", 2*successes))
	}
}
