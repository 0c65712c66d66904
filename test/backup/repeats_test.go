package backup

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// CQ1. The stamps of a restored cluster go on from the backup's, and take their time to catch up.
func TestALostDeletesRepeatIsRefusedWhileStampsTrail(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--shards", "2", "--hurry"), t.TempDir()
	admin := c.Client(c.AdminToken)
	_, err := admin.PutTenant(t.Context(), "acme", nil)
	must(t, err)
	issued, err := admin.CreateToken(t.Context(), "acme", client.ScopeIngest, client.ScopeQuery, client.ScopeManage)
	must(t, err)
	send := func(api *client.Client) {
		_, err := api.Send(t.Context(), "d", client.Batch{Body: []byte(`{"n": 1}`)})
		must(t, err)
	}
	api := c.Client(issued.Token)
	send(api)
	succeed(t, "backup", "--cluster", c.Dir, "--to", to)
	time.Sleep(10 * time.Second) // twice the leap that stamps follow at once
	key := uuid.Must(uuid.NewV7()).String()
	_, err = api.Delete(t.Context(), "d", "n = 1", key)
	must(t, err)
	c.Kill()

	check := func(where string, api *client.Client) {
		expectCount := func(want string) {
			t.Helper()
			answer, err := api.Query(t.Context(), client.Query{SQL: "SELECT count(*) FROM d"})
			must(t, err)
			if got := fmt.Sprint(answer.Rows); got != want {
				t.Errorf("%s: the count is %s, and should be %s", where, got, want)
			}
		}
		send(api)
		if _, err := api.Delete(t.Context(), "d", "n = 1", key); !strings.Contains(fmt.Sprint(err), "epoch_required") {
			t.Errorf("%s: the repeat got %v", where, err)
		}
		expectCount("[[2]]")
		_, err := api.Delete(t.Context(), "d", "n = 1", "")
		must(t, err)
		expectCount("[[0]]")
	}
	dir := filepath.Join(t.TempDir(), "restored")
	succeed(t, "restore", "--from", to, "--dir", dir)
	restored := harness.StartIn(t, dir, "--hurry")
	check("in a folder", restored.Client(issued.Token))
	restored.Kill()
	check("on hosts", restoreOntoHosts(t, to, issued.Token))
}
