package alert

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Query nodes answer these. Requests and replies are JSON.
const (
	methodTry       = "alert.try.1"
	methodAnnounce  = "alert.announce.1"
	methodHeartbeat = "alert.heartbeat.1"
	methodReport    = "alert.report.1"
	methodRelay     = "alert.relay.1"
)

const (
	// hedgeAfter is how long one node has to run a new rule's query before the next tries too.
	hedgeAfter      = 2 * time.Second
	announceTimeout = time.Second
	// maxAnnouncements bounds those under way. One that is dropped costs only time, since
	// evaluators also poll.
	maxAnnouncements = 1024
)

// Peers ranks the query nodes for each directory shard, and calls them. The first that
// is able evaluates the shard's rules.
type Peers struct {
	pool       *rpc.Pool
	table      atomic.Pointer[place.Table]
	announcing chan struct{}
}

// NewPeers starts from a list of query nodes.
func NewPeers(pool *rpc.Pool, members []place.Node) *Peers {
	p := &Peers{pool: pool, announcing: make(chan struct{}, maxAnnouncements)}
	p.SetMembers(members)
	return p
}

// SetMembers replaces the list of query nodes.
func (p *Peers) SetMembers(members []place.Node) { p.table.Store(place.NewTable(members)) }

func (p *Peers) rank(s logtypes.Shard) []*place.Node { return p.table.Load().Rank(s) }

func call[Reply any](ctx context.Context, p *Peers, node *place.Node, method string, request any) (reply Reply, err error) {
	body, err := p.pool.Call(ctx, node.Addr, method, encode(request))
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

// answers reports whether a node answers an empty heartbeat.
func (p *Peers) answers(ctx context.Context, node *place.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	_, err := call[map[logtypes.Shard]heartbeat](ctx, p, node, methodHeartbeat, []logtypes.Shard{})
	return err == nil
}

// liveness returns a test of whether a node answers. Once two have not, it calls all the rest together, since each may take seconds.
// It is not safe for concurrent use.
func (p *Peers) liveness(ctx context.Context, self string) func(*place.Node) bool {
	living, misses := map[string]bool{self: true}, 0
	return func(n *place.Node) bool {
		if lives, known := living[n.Name]; known {
			return lives
		}
		asked := []place.Node{*n}
		if misses >= 2 {
			asked = slices.DeleteFunc(slices.Clone(p.table.Load().Nodes()), func(n place.Node) bool { _, known := living[n.Name]; return known })
		}
		silent := p.silentAmong(ctx, asked)
		for _, n := range asked {
			living[n.Name] = !silent[n.Name]
		}
		misses += len(silent)
		return living[n.Name]
	}
}

// silentAmong calls some nodes at once, and returns the names of those that don't answer.
func (p *Peers) silentAmong(ctx context.Context, nodes []place.Node) map[string]bool {
	var calls sync.WaitGroup
	var mu sync.Mutex
	silent := map[string]bool{}
	for _, node := range nodes {
		calls.Go(func() {
			if !p.answers(ctx, &node) {
				mu.Lock()
				defer mu.Unlock()
				silent[node.Name] = true
			}
		})
	}
	calls.Wait()
	return silent
}

func handle[Request, Reply any](server *rpc.Server, method string, serve func(context.Context, Request) (Reply, error)) {
	server.Handle(method, func(ctx context.Context, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, err
		}
		reply, err := serve(ctx, request)
		return encode(reply), err
	})
}

// firstReply calls a shard's nodes in order until one replies. It goes on to the next
// when a call fails or has taken as long as stagger, and leaves slow calls running.
// If it can reach none of them, it looks for their stand-in.
func firstReply[Reply any](ctx context.Context, p *Peers, s logtypes.Shard, stagger time.Duration, method string, request any) (Reply, error) {
	type result struct {
		reply Reply
		err   error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	nodes := p.rank(s)
	results := make(chan result, len(nodes))
	reached, reservesTried := false, 0
	last := result{err: errors.New("the cluster has no query node")}
	for running := 0; len(nodes) > 0 || running > 0; {
		var hedge <-chan time.Time
		if len(nodes) > 0 {
			node := nodes[0]
			calls.Go(func() {
				reply, err := call[Reply](ctx, p, node, method, request)
				results <- result{reply, err}
			})
			nodes, hedge = nodes[1:], time.After(stagger)
			running++
		}
		select {
		case <-hedge:
		case last = <-results:
			running--
			if last.err == nil {
				return last.reply, nil
			}
			_, answered := errors.AsType[*rpc.Error](last.err)
			reached = reached || answered
		}
		if len(nodes)+running == 0 && !reached && ctx.Err() == nil {
			if reserves := p.reserves(s); reservesTried < len(reserves) {
				nodes = reserves[reservesTried:][:1]
				reservesTried++
			}
		}
	}
	return last.reply, last.err
}

// Relay has a query node on another host than this call a target. Each time it picks one at random, in case that is down.
func (p *Peers) Relay(ctx context.Context, ownHost string, request notify.RelayedCall) (notify.RelayedReply, error) {
	others := slices.DeleteFunc(slices.Clone(p.table.Load().Nodes()), func(n place.Node) bool { return n.Host == ownHost })
	if len(others) == 0 {
		return notify.RelayedReply{}, errors.New("no other host has a query node")
	}
	return call[notify.RelayedReply](ctx, p, &others[rand.N(len(others))], methodRelay, request)
}

type tryRequest struct {
	Tenant     control.Tenant
	Datasets   access.Datasets
	Definition string
}

// tryReply has the query's error, if it failed.
type tryReply struct {
	Refusal  *apierr.Error
	Warnings []string `json:",omitempty"`
}

// try has a query node run a rule's query once, and returns its warnings or its error.
func (p *Peers) try(ctx context.Context, s logtypes.Shard, request tryRequest) (warnings []string, err error) {
	reply, err := firstReply[tryReply](ctx, p, s, hedgeAfter, methodTry, request)
	switch {
	case err != nil:
		return nil, apierr.New(apierr.Unavailable, "no query node could run the rule's query: %v", err)
	case reply.Refusal != nil:
		return nil, reply.Refusal
	}
	return reply.Warnings, nil
}

// announce tells a shard's readers that its rules have changed, without waiting for them.
func (p *Peers) announce(ctx context.Context, s logtypes.Shard) {
	for _, node := range p.readers(s) {
		select {
		case p.announcing <- struct{}{}:
		default:
			return
		}
		go func() {
			defer func() { <-p.announcing }()
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), announceTimeout)
			defer cancel()
			_, _ = call[struct{}](ctx, p, node, methodAnnounce, s)
		}()
	}
}
