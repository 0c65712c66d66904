package ingest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// datasetInShardZero returns a name whose home, for that tenant, is the first shard.
func datasetInShardZero(tenant Tenant) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("d", i); (shard.Layout{Shards: testShards}).Home(shard.DatasetID{Tenant: tenant.ID, Name: name}) == 0 {
			return name
		}
	}
}

func sendToShardZero(t *testing.T, n *Node, tenant Tenant, body string) error {
	r := request("", body)
	r.Dataset = datasetInShardZero(tenant)
	_, err := n.Ingest(t.Context(), tenant, r)
	return err
}

func TestTenantsTogetherCannotFillAShardWithFieldNames(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const budget, fields, nameBytes = 16 << 20, 1000, 232
		c := newCluster(t)
		n := c.node(Config{MemoryBytes: budget, Limits: func(shard.TenantID) quota.Limits { return quota.Limits{quota.FieldBytes: 1 << 20} }})
		var members []string
		for i := range fields {
			members = append(members, fmt.Sprintf(`"f%0*d":1`, nameBytes-1, i))
		}
		wide, each := "{"+strings.Join(members, ",")+"}", fields*shard.Field{Name: strings.Repeat("f", nameBytes)}.Bytes()
		fit := shard.TenantID(budget / 8 / each)
		for id := range fit {
			c.must(sendToShardZero(t, n, Tenant{ID: 1 + id}, wide))
		}
		late := Tenant{ID: 1 + fit}
		if err := sendToShardZero(t, n, late, wide); !apierr.Is(err, apierr.QuotaExceeded) {
			t.Fatalf("with %d KiB of names in the shard: %v", int64(fit)*each>>10, err)
		}
		c.must(sendToShardZero(t, n, Tenant{ID: 1}, wide)) // no name is new
		c.must(sendToShardZero(t, n, Tenant{ID: 2 + fit}, eventWith(0, 1000)))
		c.must(sendToShardZero(t, n, Tenant{ID: 3 + fit}, eventWith(0, 1000))) // past the bound, but few
		for id := range shard.TenantID(2) {
			c.must(n.Drop(t.Context(), Tenant{ID: 1 + id}, datasetInShardZero(Tenant{ID: 1 + id})))
		}
		c.must(sendToShardZero(t, n, late, wide))
	})
}

// sendLongDeletes sends up to ten deletes of 30 KiB, under the keys 0 to 9, and returns the first refusal.
func sendLongDeletes(t *testing.T, n *Node, tenant Tenant, dataset string) error {
	for i := range 10 {
		where := fmt.Sprintf("n = %d --%s", i, strings.Repeat("x", 30<<10))
		if _, err := n.Delete(t.Context(), tenant, Deletion{Dataset: dataset, Where: where, Key: fmt.Sprint(i)}); err != nil {
			return err
		}
	}
	return nil
}

func wantNoCapacity(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, shard.ErrNoCapacity) || !apierr.Is(err, apierr.OverLimit) {
		t.Fatalf("got %v, want a 429 for lack of room", err)
	}
}

// RE1.
func TestTenantsTogetherCannotFillAShardWithDeletes(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const budget = 8 << 20
		c := newCluster(t)
		n := c.node(Config{MemoryBytes: budget})
		var err error
		for id := range shard.TenantID(budget/(300<<10) + 1) {
			tenant := Tenant{ID: 1 + id}
			c.must(sendToShardZero(t, n, tenant, `{"n":-1}`))
			err = sendLongDeletes(t, n, tenant, datasetInShardZero(tenant))
			if err != nil {
				break
			}
		}
		wantNoCapacity(t, err)
		first, small := Tenant{ID: 1}, Tenant{ID: 100}
		load := shard.AskDeleteLoad{Dataset: shard.DatasetID{Tenant: first.ID, Name: datasetInShardZero(first)}}
		_, err = shard.Ask(t.Context(), c.log, 0, &load)
		c.must(err)
		if load.Waiting.Count > 0 {
			t.Error("the erasure of the tenant that has gone quiet was not brought forward")
		}
		c.must(sendLongDeletes(t, n, first, datasetInShardZero(first))) // repeats
		c.must(sendToShardZero(t, n, small, `{"n":-1}`))
		_, err = n.Delete(t.Context(), small, Deletion{Dataset: datasetInShardZero(small), Where: "n = -1"})
		c.must(err)
		c.must(n.Drop(t.Context(), first, datasetInShardZero(first)))
	})
}

// newClusterOnOneLogNode has all shards share a log node's memory.
func newClusterOnOneLogNode(t *testing.T, memoryBytes int64) *cluster {
	ledger := shard.NewLedger(memoryBytes)
	machine := func(s logtypes.Shard) log.Machine { return ledger.NewMachine(shard.Layout{Shards: testShards}, s) }
	return &cluster{t, logtest.New(machine), blobtest.NewStore()}
}

// RE1. No shard is near its own bound.
func TestTenantsTogetherCannotFillALogNode(t *testing.T) {
	for name, fill := range map[string]func(*testing.T, *Node, Tenant) error{
		"deletes": func(t *testing.T, n *Node, tenant Tenant) error { return sendLongDeletes(t, n, tenant, "logs") },
		"field names": func(t *testing.T, n *Node, tenant Tenant) error {
			_, err := n.Ingest(t.Context(), tenant, request("", strings.ReplaceAll(eventWith(0, 1000), "f", strings.Repeat("f", 200))))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				c := newClusterOnOneLogNode(t, 4<<20)
				n := c.node(Config{})
				var err error
				for id := shard.TenantID(1); id <= 12 && err == nil; id++ {
					_, err = n.Ingest(t.Context(), Tenant{ID: id}, request("", `{"n":-1}`))
					c.must(err)
					err = fill(t, n, Tenant{ID: id})
				}
				wantNoCapacity(t, err)
			})
		})
	}
}

// A node keeps a delete's text once, in however many of its shards that is.
func TestAWideDeleteCountsOnceOnALogNode(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newClusterOnOneLogNode(t, 8<<20)
		n := c.node(Config{})
		for id := range shard.TenantID(3) {
			tenant := Tenant{ID: 1 + id}
			_, err := n.Configure(t.Context(), tenant, "logs", dataset.Change{Partitions: new(shard.Width(testShards))})
			c.must(err)
			_, err = n.Ingest(t.Context(), tenant, request("", `{"n":-1}`))
			c.must(err)
			c.must(sendLongDeletes(t, n, tenant, "logs"))
		}
	})
}

// RE1.
func TestTenantsTogetherCannotFillALogNodeWithKeys(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const budget = 512 << 10
		c := newClusterOnOneLogNode(t, budget)
		n := c.node(Config{Linger: -1})
		var tenant Tenant
		var err error
		for i := 0; i < budget/shard.KeyBytes && err == nil; i++ {
			tenant.ID = shard.TenantID(1 + i%3)
			_, err = n.Ingest(t.Context(), tenant, one(fmt.Sprint(i/3)))
		}
		wantNoCapacity(t, err)
		_, before := c.saved()
		_, err = n.Ingest(t.Context(), tenant, one("new"))
		wantNoCapacity(t, err)
		if receipt, err := n.Ingest(t.Context(), tenant, one("0")); err != nil || !receipt.Duplicate {
			t.Errorf("a repeat got %+v, %v", receipt, err)
		}
		if _, after := c.saved(); after != before {
			t.Error("a refused batch was saved")
		}
		_, err = n.Ingest(t.Context(), tenant, request("", `{"id":"without a key"}`))
		c.must(err)
		_, err = n.Ingest(t.Context(), Tenant{ID: 100}, one("of a small tenant"))
		c.must(err)

		time.Sleep(2 * time.Hour)
		for s := range logtypes.Shard(testShards) {
			_, err = n.datasets.Append(t.Context(), s, &shard.Release{})
			c.must(err)
		}
		_, err = n.Ingest(t.Context(), tenant, one("new"))
		c.must(err)
	})
}

// SK1. No retention worker runs, so nothing but a batch makes a shard forget keys.
func TestKeysThatHaveAgedOutKeepNoBatchOut(t *testing.T) {
	for name, c := range map[string]struct {
		fillers []shard.TenantID
		wait    time.Duration
	}{
		"its own oldest":        {[]shard.TenantID{1, 2, 3}, 31 * time.Minute},
		"in other, idle shards": {[]shard.TenantID{2, 3, 4}, 2 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				const budget = 1 << 20
				n := newClusterOnOneLogNode(t, budget).node(Config{Linger: -1})
				sent := 0
				send := func(id shard.TenantID) error {
					sent++
					r := one(fmt.Sprint(sent))
					// Tenant 1 has a shard to itself.
					for i := 0; (shard.Layout{Shards: testShards}.Home(shard.DatasetID{Tenant: id, Name: r.Dataset}) == 0) != (id == 1); i++ {
						r.Dataset = fmt.Sprint("d", i)
					}
					_, err := n.Ingest(t.Context(), Tenant{ID: id}, r)
					return err
				}
				const capacity = budget / 2 / shard.KeyBytes
				var err error
				for err == nil && sent < 2*capacity {
					if sent == capacity/2 {
						time.Sleep(30 * time.Minute)
					}
					err = send(c.fillers[sent%len(c.fillers)])
				}
				wantNoCapacity(t, err)
				for range c.wait / (30 * time.Second) {
					time.Sleep(30 * time.Second)
					_ = send(1) // as a refused sender would, which keeps the node asking for every batch
				}
				for i := range capacity / 7 {
					if err := send(1); err != nil {
						t.Fatalf("batch %d: %v", i, err)
					}
				}
			})
		})
	}
}

// RE1. Its quotas allow more of each than the node holds.
func TestALoneTenantCannotFillALogNode(t *testing.T) {
	const budget = 1 << 20
	for name, c := range map[string]struct {
		bytes int
		add   func(t *testing.T, n *Node, i int) error
	}{
		"keys": {shard.KeyBytes, func(t *testing.T, n *Node, i int) error {
			_, err := n.Ingest(t.Context(), acme, one(fmt.Sprint(i)))
			return err
		}},
		"field names": {50 * 200, func(t *testing.T, n *Node, i int) error {
			_, err := n.Ingest(t.Context(), acme, request("", strings.ReplaceAll(eventWith(0, 50), "f", fmt.Sprintf("f%0199d", i))))
			return err
		}},
		"deletes": {10 << 10, func(t *testing.T, n *Node, i int) error {
			_, err := n.Delete(t.Context(), acme, Deletion{Dataset: "logs", Where: fmt.Sprintf("n = %d --%s", i, strings.Repeat("x", 10<<10)), Key: fmt.Sprint(i)})
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				cluster := newClusterOnOneLogNode(t, budget)
				n := cluster.node(Config{Linger: -1})
				_, err := n.Ingest(t.Context(), acme, request("", `{"n":-1}`))
				cluster.must(err)
				added := 0
				for ; err == nil && added*c.bytes < budget*5/8; added++ {
					err = c.add(t, n, added)
				}
				wantNoCapacity(t, err)
				if added*c.bytes < budget/16 {
					t.Errorf("it was refused after %d", added)
				}
				_, err = n.Ingest(t.Context(), Tenant{ID: acme.ID + 1}, one("of a small tenant"))
				cluster.must(err)
			})
		})
	}
}
