package scenario

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// KEE4, and KEE6: the steps are those of docs/operations/recovery.md.
func TestLostDropsAreRepeatedAfterSendersHaveResumed(t *testing.T) {
	t.Parallel()
	l := start(t, client.Settings{}, "--shards=1", "--replicas=1", "--log=1", "--blob=1", "--query=1", "--ingest=1")
	backups, dir, file := t.TempDir(), filepath.Join(t.TempDir(), "restored"), filepath.Join(t.TempDir(), "events.ndjson")
	l.ok(os.WriteFile(file, fmt.Appendf(nil, `{"time": %d, "who": "file", "rate": 10}`+"\n", time.Now().Unix()), 0o600))
	l.operate(true, "send events "+file+" --token "+l.token)
	l.call(http.StatusOK, request{method: "PUT", path: "/v1/datasets/events", body: `{"weight": "rate"}`})
	l.operate(true, "backup --to "+backups)
	ofTenant := request{method: "DELETE", path: "/v1/tenants/tenant", key: client.NewKey()}
	lost := request{method: "DELETE", path: "/v1/datasets/events", key: client.NewKey()}
	l.call(http.StatusOK, lost)
	answered := time.Now()
	l.Kill()
	l.Cluster.Run(t, l.AdminToken, "restore", "--from", backups, "--dir", dir).Exits(0)
	l.Cluster = harness.StartIn(t, dir, "--hurry", "--no-restart")
	l.token = l.Tenant("tenant")
	epoch := l.call(http.StatusConflict, lost).Error.Epoch
	l.call(http.StatusOK, request{"POST", "/v1/datasets/events/events", client.NewKey(), epoch, `{"who": "live", "rate": 10}`})

	ofTenant.epoch = epoch
	admin := &ledger{T: t, Cluster: l.Cluster, token: l.AdminToken}
	if got := admin.call(http.StatusConflict, ofTenant); got.Error.Code != "conflict" {
		t.Fatalf("the replay of the tenant's drop got %+v", got)
	}
	lost.epoch = epoch
	if got := l.call(http.StatusConflict, lost).Error.Message; !strings.Contains(got, "docs/operations/recovery.md") {
		t.Errorf("the refusal does not lead to the steps: %s", got)
	}
	named := fmt.Sprintf(" --token %s --epoch %s", l.token, epoch)
	l.operate(true, "delete events time<'"+answered.UTC().Format(time.RFC3339Nano)+"' --yes"+named)
	l.call(http.StatusOK, request{method: "PUT", path: "/v1/datasets/events", body: `{"weight": "", "derived": {}, "retention": "forever"}`})
	l.operate(true, "send events --again "+file+named)
	harness.Eventually(t, "each event counts once", func() error {
		return l.answersWith("SELECT who, count(*) FROM events GROUP BY 1 ORDER BY 1", "[[file 1] [live 1]]")
	})
}
