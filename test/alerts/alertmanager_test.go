package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// startAlertmanager runs one with no alerts, and returns its address. Port 0 picks one.
func startAlertmanager(t *testing.T, address string) (listening string, stop func()) {
	binary, err := exec.LookPath("prometheus-alertmanager")
	if err != nil {
		t.Skip("prometheus-alertmanager is not installed")
	}
	dir := t.TempDir()
	config, logPath := filepath.Join(dir, "config.yml"), filepath.Join(dir, "log")
	if err := os.WriteFile(config, []byte("route: {receiver: none}\nreceivers: [{name: none}]\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	stop = harness.BackgroundProgram(t, logPath, binary,
		"--config.file="+config, "--storage.path="+dir, "--cluster.listen-address=", "--web.listen-address="+address)
	harness.Eventually(t, "Alertmanager listens", func() error {
		log, _ := os.ReadFile(logPath)
		match := regexp.MustCompile(`"Listening on" address=(\S+)`).FindSubmatch(log)
		if match == nil {
			return fmt.Errorf("its log is %s", log)
		}
		listening = string(match[1])
		return nil
	})
	return listening, stop
}

type managedAlert struct {
	Labels, Annotations map[string]string
	EndsAt              time.Time
	GeneratorURL        string
}

// awaitActive waits until the Alertmanager's active alerts have just these labels.
func awaitActive(t *testing.T, address string, want ...string) (alerts []managedAlert) {
	t.Helper()
	harness.Eventually(t, fmt.Sprint("Alertmanager has ", want), func() error {
		reply, err := http.Get("http://" + address + "/api/v2/alerts")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		alerts = nil
		if err := json.NewDecoder(reply.Body).Decode(&alerts); err != nil {
			return err
		}
		var got []string
		for _, a := range alerts {
			got = append(got, strings.TrimSpace(summary([]client.Change{{Labels: a.Labels}})))
		}
		slices.Sort(got)
		if !slices.Equal(got, want) {
			return fmt.Errorf("it has %q", got)
		}
		return nil
	})
	return alerts
}

func realAlertmanager(t *testing.T, _ *harness.Cluster, me tenant) {
	address, stop := startAlertmanager(t, "127.0.0.1:0")
	me.send(`{"http": {"route": "/a"}, "tenant": "t1", "n": 7}`)
	me.put(client.Rule{
		Name: "slow.routes", SQL: "SELECT http.route, tenant, n FROM d WHERE n > 0", Every: "1s",
		Annotations: map[string]string{"summary": "slow"}, Notify: []client.Target{{Type: "alertmanager", URL: "http://" + address + "/"}},
	})
	const firing = "alertname=slow.routes exported_tenant=t1 http_route=/a tenant=alertmanager"
	const unknown = "alertname=ShardlogRuleUnknown rule=slow.routes tenant=alertmanager"
	if a := awaitActive(t, address, firing)[0]; a.Annotations["n"] != "7" || a.Annotations["summary"] != "slow" || time.Until(a.EndsAt) < time.Hour {
		t.Errorf("got %+v", a)
	}
	twin := `{"http": {"route": "/a"}, "tenant": "t1", "n": 8}`
	me.send(twin)
	awaitActive(t, address, unknown, firing)

	// One that has lost its memory hears of both again.
	stop()
	startAlertmanager(t, address)
	awaitActive(t, address, unknown, firing)

	_, err := me.Delete(t.Context(), "d", "n > 0", "")
	me.must(err)
	awaitActive(t, address)
	me.send(twin)
	awaitActive(t, address, firing)
	me.send(twin)
	awaitActive(t, address, unknown, firing)
	me.must(me.DeleteRule(t.Context(), "slow.routes"))
	awaitActive(t, address)
}
