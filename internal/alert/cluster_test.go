package alert

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A simCluster runs whole evaluators in virtual time. Every query is answered with the hosts that fire.
type simCluster struct {
	t        *testing.T
	layout   shard.Layout
	log      *logtest.Log
	view     *control.View
	network  rpctest.Network
	members  []place.Node
	nodes    map[string]*simNode
	starting sync.Mutex
	clock    shardAhead
	audience *audience
	firing   atomic.Pointer[onlyHosts]
	running  sync.WaitGroup
	// events, if set, answers queries in place of firing.
	events atomic.Pointer[simEvents]
}

// A simNode is one evaluator, and its ways to the log, to answers and to its peers.
type simNode struct {
	*Evaluator
	log.Log
	cluster *simCluster
	kill    context.CancelFunc

	questions atomic.Int64
	// While logHangs or queriesHang is set, those calls block whatever their deadlines. While isCut is, the node reaches only targets.
	logHangs, queriesHang, isCut atomic.Bool
	// While isApart is set, it reaches the log and no other node.
	isApart atomic.Bool
	// While isMute is set too, calls to it hang.
	isMute atomic.Bool
	conns  sync.Map
}

func withCluster(t *testing.T, queryNodes int, shards uint32, test func(c *simCluster)) {
	withClusterAt(t, version.Latest(), queryNodes, shards, test)
}

func withClusterAt(t *testing.T, v version.Cluster, queryNodes int, shards uint32, test func(c *simCluster)) {
	simtime.Test(t, func(t *testing.T) {
		c := &simCluster{t: t, layout: shard.Layout{Shards: shards}, nodes: map[string]*simNode{}, audience: &audience{open: map[[2]string]string{}}}
		c.log = logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(c.layout, s) })
		controlLog := logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() })
		c.view = control.NewView(controlLog, []cluster.Member{{Name: "q", Role: cluster.Query}}, slog.New(slog.DiscardHandler))
		c.view.FoundedAt = v
		c.fire()
		t.Cleanup(func() {
			c.running.Wait()
			time.Sleep(time.Second) // for the calls that hang
		})
		c.running.Go(func() { c.view.Run(t.Context(), control.Watchers{}) })
		for i := range queryNodes {
			name := fmt.Sprint("query-", i)
			c.members = append(c.members, place.Node{Name: name, Host: name, Addr: name})
		}
		for _, m := range c.members {
			c.start(m.Name, func(*Config) {})
		}
		test(c)
	})
}

// start runs a node with an empty folder.
func (c *simCluster) start(name string, configure func(*Config)) *simNode {
	n := &simNode{Log: c.log, cluster: c}
	dir, err := disk.OpenDir(c.t.TempDir())
	if err != nil {
		c.t.Fatal(err)
	}
	calls := c.network.Config()
	dial := calls.Dial
	calls.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		to := c.node(addr)
		if to.isMute.Load() {
			<-ctx.Done()
		}
		if n.isApart.Load() || to.isApart.Load() {
			return nil, net.ErrClosed
		}
		conn, err := dial(ctx, addr)
		if err == nil {
			n.conns.Store(conn, nil)
			to.conns.Store(conn, nil)
		}
		return conn, err
	}
	pool := rpc.NewPool(calls)
	c.t.Cleanup(func() { pool.Close() })
	cfg := Config{
		Name: name, Log: n, Layout: c.layout, View: c.view, Peers: NewPeers(pool, c.members), Server: c.network.Serve(c.t, name),
		Queries: simQueries{node: n}, Notifier: notify.NewClientOver(c.audience), Clock: &c.clock, Dir: dir,
	}
	configure(&cfg)
	n.Evaluator = NewEvaluator(cfg, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	synctest.Wait()
	c.starting.Lock()
	c.nodes[name] = n
	c.starting.Unlock()
	ctx, kill := context.WithCancel(c.t.Context())
	n.kill = kill
	c.running.Go(func() { _ = n.Run(ctx) })
	return n
}

func (c *simCluster) node(name string) *simNode {
	c.starting.Lock()
	defer c.starting.Unlock()
	return c.nodes[name]
}

func (n *simNode) cut() {
	n.isCut.Store(true)
	n.setApart()
}

func (n *simNode) setApart() {
	n.isApart.Store(true)
	for conn := range n.conns.Range {
		conn.(net.Conn).Close()
	}
}

func (n *simNode) destroy() {
	n.kill()
	n.cut()
}

func (n *simNode) hangWhile(hangs *atomic.Bool) error {
	for hangs.Load() && n.cluster.t.Context().Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	if n.isCut.Load() {
		return log.ErrUnavailable
	}
	return nil
}

func (n *simNode) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	n.questions.Add(1)
	if err := n.hangWhile(&n.logHangs); err != nil {
		return nil, 0, err
	}
	return n.Log.Inspect(ctx, s, question)
}

func (n *simNode) Append(ctx context.Context, s logtypes.Shard, record []byte) (log.Appended, error) {
	if err := n.hangWhile(&n.logHangs); err != nil {
		return log.Appended{}, err
	}
	return n.Log.Append(ctx, s, record)
}

type simQueries struct {
	onlyHosts
	node *simNode
}

func (q simQueries) Query(ctx context.Context, tenant query.Tenant, request query.Request) (*query.Answer, error) {
	if err := cmp.Or(q.node.hangWhile(&q.node.queriesHang), q.node.hangWhile(&q.node.logHangs)); err != nil {
		return nil, err
	}
	position, err := q.node.Committed(ctx, 0)
	if err != nil {
		return nil, err
	}
	if events := q.node.cluster.events.Load(); events != nil {
		if events.isFailing.Load() {
			return nil, log.ErrUnavailable
		}
		answer := events.answer(request)
		answer.Positions = map[logtypes.Shard]logtypes.Position{0: position}
		return answer, nil
	}
	return q.node.cluster.firing.Load().Query(ctx, tenant, request)
}

func (c *simCluster) fire(hosts ...string) { c.firing.Store(new(onlyHosts(hosts))) }

func (c *simCluster) addTenant(name string) control.Tenant {
	tenant, err := control.NewAdmin(c.view, 1).PutTenant(c.t.Context(), name, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	return tenant
}

// addRule makes a tenant with a rule that notifies every kind of target. It returns the rule's ranked nodes once all know the rule.
func (c *simCluster) addRule() (id rules.ID, ranked []*simNode) { return c.addRuleAs(plainRule) }

func (c *simCluster) addRuleAs(definition string) (id rules.ID, ranked []*simNode) {
	id = rules.ID{Tenant: c.addTenant("t").ID, Name: "r"}
	c.append(id, &rules.PutRule{Rule: id, TenantName: "t", Definition: definition, Addresses: everyKind})
	time.Sleep(2 * pollIdleEvery)
	for _, node := range place.NewTable(c.members).Rank(c.layout.Directory(id.Tenant)) {
		ranked = append(ranked, c.nodes[node.Name])
	}
	return id, ranked
}

func (c *simCluster) append(id rules.ID, record rules.Record) {
	if _, err := c.log.Append(c.t.Context(), c.layout.Directory(id.Tenant), shard.Encode(&shard.RuleRecord{Change: record})); err != nil {
		c.t.Fatal(err)
	}
}

func (c *simCluster) setLogDown(down bool) {
	c.log.SetHook(func(context.Context, logtest.Call) error {
		if down {
			return log.ErrUnavailable
		}
		return nil
	})
}

// wantOpen checks what some kinds of target, or else all, believe after a while.
func (c *simCluster) wantOpen(after time.Duration, want string, kinds ...string) {
	c.t.Helper()
	time.Sleep(after)
	c.audience.wantOpen(c.t, want, kinds...)
}

// evaluates reports whether the node has a term for some shard.
func (n *simNode) evaluates() bool { return slices.ContainsFunc(n.followed(), (*directory).hasTerm) }

func (c *simCluster) setQueriesHanging(hang bool) {
	for _, n := range c.nodes {
		n.queriesHang.Store(hang)
	}
}
