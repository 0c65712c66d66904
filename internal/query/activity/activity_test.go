package activity

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestOnlyItsTenantSeesOrCancelsAQuery(t *testing.T) {
	q := NewQueries("query-1")
	ctx, end := q.Begin(t.Context(), 1, "SELECT 1")
	listed := q.List(1)
	if len(listed) != 1 || !listed[0].Running || NodeOf(listed[0].ID) != "query-1" {
		t.Fatalf("listed %+v", listed)
	}
	id := listed[0].ID
	if len(q.List(2)) > 0 || q.Cancel(2, id) || ctx.Err() != nil {
		t.Fatal("another tenant reached the query")
	}
	if !q.Cancel(1, id) || !apierr.Is(context.Cause(ctx), apierr.Cancelled) {
		t.Fatalf("after a cancel, the cause is %v", context.Cause(ctx))
	}
	end(context.Cause(ctx))
	listed = q.List(1)
	if len(listed) != 1 || listed[0].ID != id || listed[0].Running || listed[0].Error != apierr.Cancelled {
		t.Errorf("listed %+v", listed)
	}
}

func run(t *testing.T, q *Queries, tenant shard.TenantID, sql string, took time.Duration) {
	_, end := q.Begin(t.Context(), tenant, sql)
	time.Sleep(took)
	end(nil)
}

func TestSlowQueriesAreListedForAWhile(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		q := NewQueries("query-1")
		run(t, q, 1, "quick", slowAfter/2)
		run(t, q, 1, "slow", slowAfter)
		q.Expire()
		if listed := q.List(1); len(listed) != 1 || listed[0].SQL != "slow" {
			t.Fatalf("listed %+v", listed)
		}
		time.Sleep(keptFor + time.Second)
		q.Expire()
		if listed := q.List(1); len(listed) > 0 || q.slowBytes != 0 {
			t.Errorf("%d bytes are kept, and listed %+v", q.slowBytes, listed)
		}
	})
}

func TestTenantsWithManySlowQueriesPushOutOnlyTheirOwn(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		q := NewQueries("query-1")
		run(t, q, 1, "modest", slowAfter)
		long := strings.Repeat("x", 2*maxListedBytes)
		for tenant := shard.TenantID(2); tenant < 10; tenant++ {
			for range 2 * maxSlowPerTenant {
				run(t, q, tenant, long, slowAfter)
			}
		}
		if len(q.List(1)) != 1 || len(q.List(9)) > maxSlowPerTenant || q.slowBytes > maxSlowBytes {
			t.Errorf("%d and %d queries are listed, and %d bytes kept", len(q.List(1)), len(q.List(9)), q.slowBytes)
		}
	})
}

// failingDir fails to create files while full is set.
type failingDir struct {
	disk.Dir
	full bool
}

func (d *failingDir) Create(name string) (disk.File, error) {
	if d.full {
		return nil, disk.ErrFull
	}
	return d.Dir.Create(name)
}

func TestCPUTotalsOutlastAFailedSaveAndARestart(t *testing.T) {
	folder, err := disk.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir := &failingDir{Dir: folder, full: true}
	before, err := LoadCPU(dir)
	if err != nil {
		t.Fatal(err)
	}
	before.Add(7, time.Second)
	before.Add(7, time.Second)
	if before.Save() == nil {
		t.Fatal("a save to a full disk succeeded")
	}
	dir.full = false
	if err := before.Save(); err != nil {
		t.Fatal(err)
	}
	after, err := LoadCPU(dir)
	if err != nil || after.own(7).Used != 2*time.Second {
		t.Errorf("after a restart the total is %v: %v", after.own(7).Used, err)
	}
}

// KN49
func TestCPUTotalsOutlastEveryDiskInTurn(t *testing.T) {
	names, nodes := []string{"a", "b"}, make([]*CPU, 2)
	for round := range 8 {
		nodes[round%2], _ = LoadCPU(nil)
		nodes[round%2].used[lifeKey] = time.Duration(round)
		if round < 3 {
			nodes[round%2].Add(7, time.Second)
		}
		for i := 0; round > 0 && i < 4; i++ {
			from, to := i%2, 1-i%2
			parts := nodes[from].AllParts(names[from])
			parts.Omit(map[string]bool{names[to]: true})
			nodes[to].Keep(parts)
		}
	}
	if parts := nodes[1].PartsOf("b", 7)[7]; parts["a"].Total() != 2*time.Second || parts["b"].Total() != time.Second {
		t.Errorf("the parts are %v", parts)
	}
}
