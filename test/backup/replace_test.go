package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestABackupHoldsOneWholeVersionOfATable(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--hurry", "--shards", "8"), t.TempDir()
	token, tables := c.Tenant("acme"), []string{"a", "b", "c"}
	api := c.Client(token)
	replace := func(table string, version int) error {
		_, err := api.Replace(t.Context(), table, client.Batch{Key: client.NewKey(), Body: []byte(strings.Repeat(fmt.Sprintf(`{"version": %d, "n": 1}`+"\n", version), 10))})
		for i := 0; i < 3 && err == nil; i++ { // These go to any partition.
			_, err = api.Send(t.Context(), table, client.Batch{Body: fmt.Appendf(nil, `{"version": %d}`, version)})
		}
		return err
	}
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for _, table := range tables {
		_, err := api.Configure(ctx, table, client.Settings{Partitions: 8})
		must(t, errors.Join(err, replace(table, 0)))
		load.Go(func() {
			for version := 1; ctx.Err() == nil; version++ {
				if err := replace(table, version); err != nil {
					t.Error(err)
				}
			}
		})
	}
	succeed(t, "backup", "--cluster", c.Dir, "--to", to)
	stop()
	load.Wait()
	c.Kill()

	restored := filepath.Join(t.TempDir(), "restored")
	succeed(t, "restore", "--from", to, "--dir", restored)
	api = harness.StartIn(t, restored).Client(token)
	for _, table := range tables {
		if refusal, _ := errors.AsType[*client.Error](replace(table, -1)); refusal == nil || refusal.Code != "epoch_required" {
			t.Errorf("without the epoch, a replacement got %v", refusal)
		}
		answer, err := api.Query(t.Context(), client.Query{SQL: "SELECT count(DISTINCT version), count(n), min(version) >= 0 FROM " + table})
		must(t, err)
		if fmt.Sprint(answer.Rows) != "[[1 10 true]]" {
			t.Errorf("%s was restored with %v", table, answer.Rows)
		}
	}
}
