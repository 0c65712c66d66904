package query

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// variedFields are those of sendVaried.
var variedFields = []shard.Field{{Name: "big", Types: shard.Number}, {Name: "hex", Types: shard.String}, {Name: "ip", Types: shard.String},
	{Name: "k", Types: shard.Number}, {Name: "mixed", Types: shard.Boolean | shard.Number | shard.String}, {Name: "ms", Types: shard.Number},
	{Name: "site", Types: shard.String}, {Name: "skew", Types: shard.Number}}

// sendVaried sends blocks in which the same values are stored in different ways.
func (c *cluster) sendVaried(blocks, rowsEach int) {
	c.Helper()
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range blocks {
		rows := make([]block.Row, rowsEach)
		spread := []int{1 << 18, 1 << 18, 200}[i%3] // Few values make a dictionary, and many a plain list.
		for j := range rows {
			n := rng.IntN(spread)
			fields := map[string]any{
				"k": n % 10, "ip": fmt.Sprint("10.", n), "site": fmt.Sprint("s", rng.IntN(3)), "hex": fmt.Sprintf("%016x", n),
				"ms": rng.ExpFloat64() * 100, "big": math.MaxInt64 - rng.Int64N(1<<20), "skew": n * (j % 2),
				"mixed": []any{n, float64(n), float64(n) + 0.5, fmt.Sprint(n), true}[rng.IntN(1+i%5)],
			}
			if i == 1 && j%7 == 0 {
				fields["hex"] = "not an id"
				delete(fields, "ip")
			}
			rows[j] = block.Row{Time: int64(i*rowsEach+j) * 1e6, Fields: fields}
		}
		data, upload, err := encodeRows(rows)
		c.must(err)
		key := shard.KeyOf(fmt.Sprint(i))
		to, err := c.writer.Route(c.Context(), c.id, key)
		c.must(err)
		_, err = c.writer.Save(c.Context(), c.id, to, writer.Block{Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: key}}, Fields: variedFields})
		c.must(err)
	}
}

func (c *cluster) total(counter func(*metrics) *prometheus.CounterVec, outcome string) (sum int) {
	for _, n := range c.nodes {
		var m dto.Metric
		c.must(counter(n.metrics).WithLabelValues(outcome).Write(&m))
		sum += int(m.GetCounter().GetValue())
	}
	return sum
}

func passesOf(m *metrics) *prometheus.CounterVec { return m.passes }
func chunksOf(m *metrics) *prometheus.CounterVec { return m.chunks }

// cramped is the tenant, with so little memory that most of splitQueries do not fit.
var cramped = Tenant{ID: tenant.ID, Limits: quota.Limits{quota.QueryMemoryBytes: 1 << 20}}

var splitQueries = []string{
	"SELECT ip, site, count(*), max(ms) FROM d GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 50",
	"SELECT hex, sum(ms) FROM d WHERE k <> 3 GROUP BY 1 HAVING count(*) > 1 ORDER BY avg(ms) LIMIT 7 OFFSET 20",
	"SELECT mixed, count(*), sum(mixed) FROM d GROUP BY 1 HAVING count(*) > 12",
	"SELECT DISTINCT count(*), k FROM d GROUP BY upper(ip), k, date_trunc('minute', time) ORDER BY 1 DESC, 2 LIMIT 30",
	"SELECT DISTINCT ms FROM d ORDER BY 1 DESC LIMIT 5",
	"SELECT count(DISTINCT ip), count(DISTINCT mixed) FILTER (WHERE k < 8), count(DISTINCT ms * 2), min(ms) FROM d",
	"SELECT site, count(DISTINCT upper(hex)) AS n, count(*) FROM d GROUP BY 1 HAVING count(DISTINCT ms) > 0 ORDER BY n LIMIT 2",
	"SELECT skew, count(DISTINCT ms), median(ms) FROM d GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
	`SELECT k, median(ms), percentile_disc(0.99) WITHIN GROUP (ORDER BY big), percentile_cont(0.333) WITHIN GROUP (ORDER BY mixed DESC),
		percentile_disc(0.5) WITHIN GROUP (ORDER BY time), percentile_disc(0) WITHIN GROUP (ORDER BY -ms), median(absent) FROM d GROUP BY 1`,
	"SELECT n, count(*) FROM (SELECT ip, count(*) AS n FROM d GROUP BY 1 ORDER BY 2 DESC LIMIT 300) top GROUP BY 1 UNION ALL SELECT 0, count(*) FROM d ORDER BY 1",
}

func (c *cluster) ask(who Tenant, text string) *Answer {
	c.Helper()
	a, err := c.nodes[0].Query(c.Context(), who, Request{SQL: text, NoResultCache: true, Timeout: MaxTimeout})
	if err != nil {
		c.Fatalf("%s: %v", text, err)
	}
	a.Release()
	return a
}

func (c *cluster) wantSame(text string, got, want *Answer) {
	c.Helper()
	if !reflect.DeepEqual(got.Rows, want.Rows) || !slices.Equal(got.Columns, want.Columns) || !slices.Equal(got.Warnings, want.Warnings) || len(want.Rows) == 0 {
		c.Errorf("%s\n gave %v %v %q\n want %v %v %q", text, got.Columns, got.Rows, got.Warnings, want.Columns, want.Rows, want.Warnings)
	}
}

// newVariedCluster also returns one node that has the same events, and so never spreads a scan.
func newVariedCluster(t *testing.T, width shard.Width, tweaks ...func(*Config)) (c, alone *cluster) {
	c, alone = newCluster(t, 4, 8, tweaks...), newCluster(t, 1, 8)
	for _, each := range []*cluster{c, alone} {
		each.must(each.resize(width))
		each.sendVaried(45, 2000)
		_, err := each.deleteKey(7)
		each.must(err)
	}
	return c, alone
}

func TestAResultTooLargeForMemoryIsSplitAndStaysExact(t *testing.T) {
	t.Parallel()
	c, alone := newVariedCluster(t, 4)
	for _, text := range splitQueries {
		before := c.total(passesOf, "ok")
		c.wantSame(text, c.ask(cramped, text), alone.ask(tenant, text))
		if c.total(passesOf, "ok") < before+2 {
			t.Errorf("%s was not split", text)
		}
	}
	if n := alone.total(passesOf, "ok"); n > 0 {
		t.Errorf("the reference took %d passes", n)
	}
	_, err := c.nodes[0].Query(c.Context(), cramped, Request{SQL: "SELECT ip, count(*) FROM d GROUP BY 1"})
	if apierr.From(err).Code != apierr.QueryTooLarge {
		t.Errorf("a result that is itself too large gave %v", err)
	}
	c.eventually("all memory and all snapshots are let go", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.memory.Used() > 0 || n.leaf.Holds() > 0 })
	})
}

// UA2
func TestAQueryThatHasBegunIsNotRefusedWhenItSplits(t *testing.T) {
	t.Parallel()
	var c *cluster
	var swamp sync.Once
	c = newCluster(t, 1, 1, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(context.Context, string) error {
			swamp.Do(func() {
				cpu := c.nodes[0].cpu
				for !cpu.Swamped(admit.Tenant(tenant.ID), admit.New) {
					cpu.Begin(admit.Tenant(tenant.ID), admit.New).Stall()
					time.Sleep(10 * time.Millisecond)
				}
			})
			return nil
		}}
	})
	c.sendVaried(45, 2000)
	c.ask(cramped, splitQueries[0])
	if _, err := c.try(Request{SQL: "SELECT count(*) FROM d"}); !apierr.Is(err, apierr.OverLimit) || c.total(passesOf, "ok") < 2 {
		t.Errorf("after %d passes, a new query got: %v", c.total(passesOf, "ok"), err)
	}
	if _, err := c.nodes[0].Describe(c.Context(), tenant, "d"); err != nil {
		t.Errorf("the dataset could not be described: %v", err)
	}
}

// hookedStore calls a function before each read.
type hookedStore struct {
	blob.Store
	before func(ctx context.Context, name string) error
}

func (s hookedStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := s.before(ctx, name); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name, offset, length)
}

func TestPassesSeeOnePositionWhileEventsArriveAndNodesFail(t *testing.T) {
	t.Parallel()
	c, alone := newVariedCluster(t, 4)
	// A scan's memory grows with the processors that it gets. This needs several times the limit even on one.
	text := "SELECT k, count(*), count(DISTINCT ip), median(ms), count(DISTINCT ms), count(DISTINCT big) FROM d GROUP BY 1"
	want, positions := alone.ask(tenant, text), c.ask(tenant, "SELECT count(*) FROM d").Positions
	answer := make(chan *Answer, 1)
	go func() {
		a, err := c.nodes[0].Query(c.Context(), cramped, Request{SQL: text, NoResultCache: true, Timeout: MaxTimeout})
		if err != nil {
			t.Error(err)
		}
		answer <- a
	}()
	// How long the first pass takes depends on the machine, and is not what this test checks.
	for c.total(passesOf, "ok") == 0 && len(answer) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	if c.total(passesOf, "ok") == 0 {
		t.Fatal("the query ended without a pass")
	}
	c.send(events(1000, 0))
	_, err := c.deleteKey(2)
	c.must(err)
	c.unplug[1]()
	c.unplug[2]()
	if got := <-answer; got != nil {
		c.wantSame(text, got, want)
		for s, position := range got.Positions {
			if after := c.snapshot(s).Position; position < positions[s] || position >= after {
				t.Errorf("shard %d was read at %d, not from %d and before %d", s, position, positions[s], after)
			}
		}
	}
}

func TestALongScanIsSpreadAndCountsEachBlockOnce(t *testing.T) {
	t.Parallel()
	queries := append([]string{
		"SELECT count(*), sum(ms), sum(big) FROM d WHERE time > to_timestamp(3.5) AND time < to_timestamp(88.5)",
		"SELECT * FROM d WHERE ip = '10.76' ORDER BY time DESC LIMIT 100",
		"SELECT ms, ip FROM d ORDER BY ms LIMIT 3",
	}, splitQueries[0], splitQueries[5], splitQueries[8])
	stall := func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	for name, trouble := range map[string]func(context.Context) error{
		"healthy":            nil,
		"helpers stall":      stall,
		"helpers can't read": func(context.Context) error { return blob.ErrNotFound },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var owner atomic.Pointer[string]
			var members []Member
			c, alone := newVariedCluster(t, 1, func(cfg *Config) {
				members = cfg.Members
				cfg.Blobs = hookedStore{cfg.Blobs, func(ctx context.Context, _ string) error {
					if trouble == nil || cfg.Name == *owner.Load() {
						return nil
					}
					return trouble(ctx)
				}}
			})
			owner.Store(&place.NewTable(members).Rank(c.layout.Home(c.id))[0].Name)
			for _, text := range queries {
				c.dropCaches()
				before := c.total(chunksOf, "ok") + c.total(chunksOf, "failed")
				got := c.ask(tenant, text)
				c.wantSame(text, got, alone.ask(tenant, text))
				if c.total(chunksOf, "ok")+c.total(chunksOf, "failed") == before || got.Stats.BlocksScanned > 45 {
					t.Errorf("%s was not spread, or scanned %d blocks", text, got.Stats.BlocksScanned)
				}
			}
			if failed := c.total(chunksOf, "failed"); trouble != nil && failed == 0 {
				t.Error("no helper failed")
			}
			c.eventually("helpers drop the blocks of a shard that they do not follow", func() bool {
				return !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.name != *owner.Load() && n.cache.Stats().MemoryBytes > 0 })
			})
		})
	}
}

func TestNodesThatShareAMachineDoNotSpreadScans(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		c := newAdjustedCluster(t, 2, 2, func(n *Node) { n.rowsPerNode = hurryRowsPerNode }, withoutHedging, func(cfg *Config) {
			cfg.Hurry, cfg.SharesMachine = false, shared
		})
		c.sendVaried(45, 2000)
		c.ask(tenant, "SELECT ms, ip FROM d ORDER BY ms LIMIT 3")
		if chunks := c.total(chunksOf, "ok") + c.total(chunksOf, "failed"); (chunks == 0) != shared {
			t.Errorf("helpers got %v chunks, and sharing a machine is %v", chunks, shared)
		}
	}
}

func (c *cluster) dropCaches() {
	for _, n := range c.nodes {
		for _, g := range n.cache.Groups() {
			g.Drop()
		}
	}
}

func TestABlockThatNobodyCanReadFailsItsShardInEveryPass(t *testing.T) {
	t.Parallel()
	var lost atomic.Pointer[string]
	c, _ := newVariedCluster(t, 4, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(_ context.Context, name string) error {
			if name == *lost.Load() {
				return blob.ErrDamaged
			}
			return nil
		}}
	})
	s := c.layout.ReadSet(c.id, 4)[2]
	lost.Store(new(c.snapshot(s).Blocks[5].Blob.Name(s)))
	req := Request{SQL: splitQueries[0], Timeout: MaxTimeout}
	if _, err := c.nodes[0].Query(c.Context(), cramped, req); !slices.Equal(apierr.From(err).MissingShards, []logtypes.Shard{s}) {
		t.Errorf("got %v", err)
	}
	req.AllowPartial = true
	got, err := c.nodes[0].Query(c.Context(), cramped, req)
	c.must(err)
	want, err := c.nodes[1].Query(c.Context(), tenant, req)
	c.must(err)
	c.wantSame(req.SQL, got, want)
	if _, read := got.Positions[s]; read || !slices.Equal(got.MissingShards, []logtypes.Shard{s}) || c.total(passesOf, "ok") == 0 {
		t.Errorf("got the positions %v without %v", got.Positions, got.MissingShards)
	}
}
