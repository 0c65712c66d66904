package stored

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/fixture"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestAStoredBackupRestores(t *testing.T) {
	t.Parallel()
	stored := fixture.Dir(t, "backup-v1", func(dir string) {
		c := harness.Start(t, "--shards=2", "--replicas=1", "--log=1", "--blob=1", "--query=1", keyWindow)
		token := c.Tenant("acme")
		must(c.Client(token).Send(t.Context(), "requests", batch(0)))
		must(c.Client(token).Delete(t.Context(), "requests", "uid = 3", ""))
		shardlog(t, "backup", "--cluster", c.Dir, "--to", dir)
		if err := os.WriteFile(filepath.Join(dir, "token"), []byte(token), 0o600); err != nil {
			t.Fatal(err)
		}
	})
	dir := t.TempDir()
	shardlog(t, "restore", "--from", stored, "--dir", dir)
	api := harness.StartIn(t, dir).Client(string(must(os.ReadFile(filepath.Join(stored, "token")))))
	receipt := must(api.Send(t.Context(), "requests", batch(0)))
	answer := must(api.Query(t.Context(), client.Query{SQL: "SELECT count(*), sum(n) FROM requests"}))
	if !receipt.Duplicate || fmt.Sprint(answer.Rows) != "[[18 174]]" {
		t.Errorf("got %+v and %v", receipt, answer.Rows)
	}
}
