package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/test/harness"
)

// failedTries is a transport that notes the failures which a client's retries hide.
// A connection that is refused is none, since any load balancer then tries the next node.
type failedTries struct {
	http.Transport
	mu     sync.Mutex
	failed []string
}

func (f *failedTries) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.GetBody = nil // or net/http would retry it by itself
	reply, err := f.Transport.RoundTrip(r)
	f.mu.Lock()
	defer f.mu.Unlock()
	if dial, ok := errors.AsType[*net.OpError](err); err != nil && (!ok || dial.Op != "dial") && r.Context().Err() == nil {
		f.failed = append(f.failed, fmt.Sprint(r.URL, ": ", err))
	} else if err == nil && reply.StatusCode >= http.StatusInternalServerError {
		f.failed = append(f.failed, fmt.Sprint(r.URL, ": ", reply.Status))
	}
	return reply, err
}

// take returns those since the last call.
func (f *failedTries) take() (failed []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	failed, f.failed = f.failed, nil
	return failed
}

// kill ends a host's node of a role with SIGKILL. The host starts it again.
func (f *fleet) kill(host string, role cluster.Role) {
	must(f.t, syscall.Kill(f.pidOf(host, role), syscall.SIGKILL))
}

func (f *fleet) pidOf(host string, role cluster.Role) (pid int) {
	n := f.file.Nodes[slices.IndexFunc(f.file.Nodes, func(n cluster.Node) bool { return n.Host == host && n.Role == role })]
	arguments := fmt.Appendf(nil, "\x00--cluster\x00%s\x00--node\x00%s\x00", f.path(), n.Name)
	harness.Eventually(f.t, n.Name+" runs", func() error {
		commands, _ := filepath.Glob("/proc/[0-9]*/cmdline") // the pattern is valid
		for _, path := range commands {
			if command, _ := os.ReadFile(path); bytes.Contains(command, arguments) {
				pid, _ = strconv.Atoi(filepath.Base(filepath.Dir(path)))
				return nil
			}
		}
		return errors.New("it does not run")
	})
	return pid
}

// pager is a rule that fires once for each beat, and its webhook.
type pager struct {
	*load
	beats int
	fired sync.Map
}

func startPager(l *load) *pager {
	p := &pager{load: l}
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var change struct {
			State  string
			Labels map[string]string
		}
		if json.NewDecoder(r.Body).Decode(&change) == nil && change.State == "firing" {
			p.fired.Store(change.Labels["beat"], true)
		}
	}))
	l.t.Cleanup(hook.Close)
	await := p.beat()
	_, err := l.api.PutRule(l.t.Context(), client.Rule{
		Name: "beats", Every: "1s", SQL: "SELECT beat, count(*) FROM beats GROUP BY beat", Notify: []client.Target{{Type: "webhook", URL: hook.URL}},
	})
	must(l.t, err)
	await()
	return p
}

// beat sends an event, and returns a function that waits for its alert.
func (p *pager) beat() (await func()) {
	p.beats++
	beat := fmt.Sprint("b", p.beats)
	_, err := p.api.Send(p.t.Context(), "beats", client.Batch{Key: beat, Body: fmt.Appendf(nil, `{"beat": %q}`, beat)})
	must(p.t, err)
	return func() {
		harness.Eventually(p.t, "the rule fires", func() error {
			if _, fired := p.fired.Load(beat); !fired {
				return fmt.Errorf("the webhook has not heard of %s", beat)
			}
			return nil
		})
	}
}
