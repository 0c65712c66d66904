package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestABackupHoldsAnOffsetJustWhenItHoldsTheEvents(t *testing.T) {
	t.Parallel()
	c, to := harness.Start(t, "--hurry", "--shards", "8"), t.TempDir()
	token := c.Tenant("acme")
	_, err := c.Admin().PutTenant(t.Context(), "acme", client.Limits{"dataset_changes_per_minute": 1 << 20})
	must(t, err)
	send := func(api *client.Client, source string, offset uint64) error {
		body := fmt.Appendf(nil, `{"source": %q, "n": %d}`, source, offset)
		_, err := api.SendSource(t.Context(), "d", source, client.SourceBatch{From: offset, To: offset + 1, Body: body})
		if at, _ := client.OffsetMismatch(err); at.Next == offset+1 { // an earlier try saved it
			return nil
		}
		return err
	}
	api, sources := c.Client(token), []string{"a", "b", "c", "d", "e", "f"}
	ctx, stop := context.WithCancel(t.Context())
	var load, underWay sync.WaitGroup
	defer load.Wait()
	defer stop()
	repeat := func(act func(round uint64) error) {
		underWay.Add(1)
		load.Go(func() {
			for round := uint64(0); ctx.Err() == nil; round++ {
				if err := act(round); err != nil {
					t.Error(err)
				}
				if round == 5 {
					underWay.Done()
				}
			}
		})
	}
	for _, source := range sources {
		repeat(func(offset uint64) error { return send(api, source, offset) })
	}
	repeat(func(uint64) error {
		_, err := api.Configure(t.Context(), "d", client.Settings{Partitions: 1 << rand.N(4)})
		time.Sleep(50 * time.Millisecond)
		return err
	})
	underWay.Wait()
	succeed(t, "backup", "--cluster", c.Dir, "--to", to)
	stop()
	load.Wait()
	c.Kill()

	dir := filepath.Join(t.TempDir(), "restored")
	succeed(t, "restore", "--from", to, "--dir", dir)
	api = harness.StartIn(t, dir).Client(token)
	for _, source := range sources {
		at, err := api.Source(t.Context(), "d", source)
		must(t, err)
		must(t, send(api, source, at.Next))
		answer, err := api.Query(t.Context(), client.Query{SQL: fmt.Sprintf("SELECT count(*), count(DISTINCT n), sum(n) FROM d WHERE source = '%s'", source)})
		must(t, err)
		if n := at.Next + 1; at.First != 0 || at.Next <= 5 || fmt.Sprint(answer.Rows) != fmt.Sprintf("[[%d %d %d]]", n, n, n*(n-1)/2) {
			t.Errorf("%s was restored as %+v, and after one more event has the count, distinct count and sum %v", source, at, answer.Rows)
		}
	}
}
