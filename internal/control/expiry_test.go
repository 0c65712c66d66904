package control

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control/controltest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const day, year = 24 * time.Hour, 365 * 24 * time.Hour

// leapingCluster is a control log with the tenant acme, whose nodes' wall clocks leap together.
type leapingCluster struct {
	*testing.T
	log       *logtest.Log
	foundedAt version.Cluster
	ahead     atomic.Int64
	// base is the state before the log's first record.
	base []byte
	// writesV3 has the nodes' records stored as c1638c7 wrote them.
	writesV3 atomic.Bool
}

func (c *leapingCluster) foundLog(base *Machine) {
	c.base = base.Snapshot(nil)
	c.log = logtest.New(func(logtypes.Shard) log.Machine {
		m := NewMachine()
		wantCode(c.T, m.Restore(c.base), "")
		return m
	})
}

// leapingNode follows the log and records time, as a log node does, and checks tokens.
type leapingNode struct {
	*Admin
	stop func()
}

func newLeapingCluster(t *testing.T, foundedAt version.Cluster) (*leapingCluster, leapingNode) {
	c := &leapingCluster{T: t, foundedAt: foundedAt}
	c.writesV3.Store(foundedAt == version.V3)
	c.foundLog(NewMachine())
	n := c.start()
	_, err := n.PutTenant(t.Context(), "acme", nil)
	wantCode(t, err, "")
	return c, n
}

func (c *leapingCluster) wall() time.Time { return time.Now().Add(time.Duration(c.ahead.Load())) }

// leap sets the clocks, and lets the nodes notice.
func (c *leapingCluster) leap(ahead time.Duration) {
	c.ahead.Store(int64(ahead))
	time.Sleep(2 * time.Second)
}

func (c *leapingCluster) start() leapingNode {
	ctx, cancel := context.WithCancel(c.Context())
	agreed := func(context.Context) (logtypes.Time, error) { return logtypes.TimeOf(c.wall()), nil }
	v := NewView(controltest.Log{Log: c.log, AtV3: &c.writesV3}, founders, slog.New(slog.DiscardHandler))
	v.FoundedAt, v.Clock = c.foundedAt, clock.New(c.wall, agreed)
	var running sync.WaitGroup
	n := leapingNode{NewAdmin(v, 3), func() { cancel(); running.Wait() }}
	running.Go(func() { _ = v.Clock.Run(ctx) })
	running.Go(func() { v.Run(ctx, Watchers{}) })
	running.Go(func() { n.RecordTime(ctx, WitnessEvery, agreed) })
	c.Cleanup(n.stop)
	wantCode(c.T, v.Sync(ctx), "")
	return n
}

// rollBack has the log go on in a new history with the records through a position, and waits for the node.
func (c *leapingCluster) rollBack(n leapingNode, kept logtypes.Position) {
	wantCode(c.T, c.log.Lose(logtypes.Control, kept), "")
	var err error
	c.base, _, err = ReadSnapshot(c.Context(), c.log)
	wantCode(c.T, cmp.Or(err, n.view.Sync(c.Context())), "")
}

func noPurges(context.Context) (map[shard.TenantID]logtypes.Time, error) { return nil, nil }

// token returns a new one with every scope. Its maker is another token, or the cluster's admin if that is empty.
func (c *leapingCluster) token(n leapingNode, maker string, life time.Duration) string {
	c.Helper()
	_, token, err := n.CreateToken(c.Context(), c.grant(n, maker), TokenSpec{Rights: access.Rights{Scopes: access.Scopes}, Lifetime: life})
	wantCode(c.T, err, "")
	return token
}

func (c *leapingCluster) grant(n leapingNode, token string) Grant {
	c.Helper()
	if token == "" {
		return acmeAdmin
	}
	grant, err := n.view.Authenticate(c.Context(), token)
	wantCode(c.T, err, "")
	return grant
}

func (c *leapingCluster) wantTokens(n leapingNode, code apierr.Code, tokens ...string) {
	c.Helper()
	for _, token := range tokens {
		_, err := n.view.Authenticate(c.Context(), token)
		wantCode(c.T, err, code)
	}
}

func (c *leapingCluster) roles(n leapingNode, group string) []Role {
	wantCode(c.T, n.view.Sync(c.Context()), "")
	return n.view.Roles([]string{group}, logtypes.TimeOf(c.wall()))
}

// restoreRewound stops the node, sets the clocks right, and starts a new cluster from a backup.
func (c *leapingCluster) restoreRewound(n leapingNode) (_ leapingNode, ended []string) {
	snapshot, _, err := ReadSnapshot(c.Context(), c.log)
	wantCode(c.T, err, "")
	n.stop()
	c.ahead.Store(0)
	m, err := ForNewCluster(snapshot)
	wantCode(c.T, err, "")
	ended = m.Rewind(logtypes.TimeOf(time.Now()))
	c.foundLog(m)
	return c.start(), ended
}

// BCK1. The token, what it makes and the group that it gives rights to all get dates that are a year off.
func TestATokenFromAShortLeapEndsOnTime(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, n := newLeapingCluster(t, version.V4)
		time.Sleep(time.Hour + 7*time.Second)
		c.leap(year)
		token := c.token(n, "", 20*time.Second)
		heir := c.token(n, token, 0)
		wantCode(t, n.PutGroup(t.Context(), c.grant(n, token), "guests", reading), "")
		c.leap(0)
		_, session, err := n.SignIn(t.Context(), "ada", "", c.roles(n, "guests")[0])
		wantCode(t, err, "")
		other := c.start()

		time.Sleep(17 * time.Second)
		c.wantTokens(n, "", token, heir, session)
		c.wantTokens(other, "", token, heir, session)
		time.Sleep(4 * time.Second)
		c.wantTokens(n, apierr.Unauthorized, token, heir, session)
		c.wantTokens(other, apierr.Unauthorized, token, heir, session)
		if roles := c.roles(n, "guests"); len(roles) > 0 {
			t.Errorf("the group still gives %v", roles)
		}
	})
}

// A group's lasting rights outlive those that ran out, and so does what a later session makes with them.
func TestASessionAfterAGroupsEndHasWhatTheGroupKeeps(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, n := newLeapingCluster(t, version.V4)
		kept := access.Rights{Scopes: []access.Scope{access.Admin}}
		wantCode(t, n.PutGroup(t.Context(), acmeAdmin, "staff", kept), "")
		c.leap(year)
		wantCode(t, n.PutGroup(t.Context(), c.grant(n, c.token(n, "", time.Minute)), "staff", acmeAdmin.Rights), "")
		c.leap(0)
		signIn := func() Grant {
			_, session, err := n.SignIn(t.Context(), "ada", "", c.roles(n, "staff")[0])
			wantCode(t, err, "")
			return c.grant(n, session)
		}
		before := signIn()
		time.Sleep(2 * time.Minute)
		_, late, err := n.CreateToken(t.Context(), before, TokenSpec{Rights: reading}) // a request that was held up
		wantCode(t, err, "")
		c.wantTokens(n, apierr.Unauthorized, late)
		if after := signIn(); !after.Cover(kept) || after.Cover(reading) {
			t.Errorf("a later session has %v", after.Rights)
		}
	})
}

// Nodes start and stop, and ticks are held up. The log is down, loses records, and is confirmed a wrong time.
func TestRunningTimeEndsNoTokenEarly(t *testing.T) {
	for seed := range uint64(3) {
		simtime.Test(t, func(t *testing.T) {
			c, first := newLeapingCluster(t, version.V4)
			random, nodes := rand.New(rand.NewPCG(seed, 0)), []leapingNode{first, c.start(), c.start()}
			ends, checked, founded := map[string]time.Time{}, 0, first.view.Position()
			holdUpTicks := func(ctx context.Context, call logtest.Call) error {
				if !call.Done && bytes.Contains(call.Record, []byte(opWitness)) {
					beat.Sleep(ctx, 6*time.Second)
				}
				return nil
			}
			c.log.SetHook(holdUpTicks)
			for range 80 {
				i := random.IntN(len(nodes))
				wantCode(t, nodes[i].view.Sync(t.Context()), "")
				switch random.IntN(6) {
				case 0:
					nodes[i].stop()
					nodes[i] = c.start()
				case 1:
					c.log.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
					time.Sleep(time.Duration(random.Int64N(int64(3 * time.Minute))))
					c.log.SetHook(holdUpTicks)
					nodes[i].stop()
					nodes[i] = c.start()
					time.Sleep(3 * time.Second)
				case 2:
					wantCode(t, nodes[i].submit(t.Context(), record{Op: opConfirmTime, Time: nodes[i].view.Witness.Now().Add(day)}), "")
				case 3:
					c.rollBack(nodes[i], max(founded, nodes[i].view.Position()-logtypes.Position(random.IntN(6))))
					wantCode(t, nodes[i].FinishLostDrops(t.Context(), noPurges), "")
				}
				life := time.Duration(1+random.IntN(60)) * time.Second
				end := time.Now().Add(life)
				ends[c.token(nodes[i], "", life)] = end
				time.Sleep(time.Duration(random.Int64N(int64(15 * time.Second))))
				for token, end := range ends {
					for _, n := range nodes {
						if time.Now().Before(end) && n.view.holds(cluster.HashToken(token)) {
							c.wantTokens(n, "", token)
							checked++
						}
					}
				}
			}
			if checked < 100 {
				t.Errorf("only %d live tokens were checked", checked)
			}
		})
	}
}
