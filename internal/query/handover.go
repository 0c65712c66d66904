package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Shards change hands warm: the node that serves them lists their repeating queries, and goes on serving
// until the next has built the views. Only the queries travel, so the two may be of different builds.

const (
	// maxWarmUp is the longest that a node's shards wait for their views, before they move all the same.
	maxWarmUp, hurriedMaxWarmUp = 5 * time.Minute, 5 * time.Second
	// listTimeout is how long a stand-in has to list its queries.
	listTimeout = 2 * time.Second
	// New queries come while views are built, so that is repeated until a round is quick, up to maxRounds times.
	quickRound = time.Second
	maxRounds  = 4
	// Nodes that start cold within startTogether don't stand in for each other, or all views would be built twice.
	startTogether = 10 * time.Second
	// A node that starts cold keeps its clients waiting for up to awaitOthers, until the others serve too.
	awaitOthers, hurriedAwaitOthers = 3 * time.Second, 300 * time.Millisecond
	// warmPoll is how often a dataset's build is looked at, and allWarmPoll how often all are.
	warmPoll, allWarmPoll = 10 * time.Millisecond, 100 * time.Millisecond
	// servingPoll is how often a node that warms checks on its stand-ins.
	servingPoll = 250 * time.Millisecond
	// keepWarmEvery is how often the finished ones are kept from lapsing.
	keepWarmEvery = 10 * time.Second
)

// errStandInChanged asks for another round, which finds out how.
var errStandInChanged = errors.New("the stand-in has stopped serving")

// inRounds calls round with each stand-in side by side, and again until that is quick and they have all answered.
func (n *Node) inRounds(ctx context.Context, c fanout.Cordon, round func(context.Context, fanout.Try) error) {
	ctx, cancel := context.WithTimeout(ctx, n.maxWarmUp)
	defer cancel()
	for range maxRounds {
		var calls sync.WaitGroup
		var passedOver atomic.Bool
		began := time.Now()
		for _, standIn := range n.peers.StandIns(int(n.layout.Shards), c) {
			calls.Go(func() {
				if err := round(ctx, standIn); errors.Is(err, errStandInChanged) {
					passedOver.Store(true)
				} else if err != nil && ctx.Err() == nil && rpc.CodeOf(err) != codeHandingOver {
					n.peers.Heard(standIn.Node, cordonIn(err))
					passedOver.Store(true)
				}
			})
		}
		calls.Wait()
		if ctx.Err() != nil || time.Since(began) < quickRound && !passedOver.Load() {
			return
		}
	}
}

// warmStandIns has the nodes warm that will serve this one's shards once it has the cordon. It returns how many queries they were sent.
func (n *Node) warmStandIns(ctx context.Context, c fanout.Cordon) int64 {
	if exits := n.duty.exits.Load(); exits != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, *exits)
		defer cancel()
	}
	var sent atomic.Int64
	n.inRounds(ctx, c, func(ctx context.Context, standIn fanout.Try) error {
		queries := n.repeatingIn(standIn.Shards)
		if len(queries) == 0 {
			return nil
		}
		sent.Add(int64(len(queries)))
		_, err := n.pool.Call(ctx, standIn.Node.Addr, methodWarm, appendRepeating(nil, queries, time.Now()))
		return err
	})
	return sent.Load()
}

func (n *Node) handleWarm(ctx context.Context, body []byte) ([]byte, error) {
	queries, err := decodeRepeating(body, time.Now())
	if err != nil {
		return nil, err
	}
	// Two nodes that stop together must not wait for each other.
	_, _, current := n.duty.read()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current, cancel)()
	if n.declineUnlessSteady() == nil {
		n.warm(ctx, queries)
	}
	return nil, n.declineUnlessSteady()
}

// takeBack builds the views of the shards that others have served during a cordon.
// It returns how many queries they listed, and whether none of them had been serving.
func (n *Node) takeBack(ctx context.Context, c fanout.Cordon) (queries int64, cold bool) {
	var listed atomic.Int64
	var answered atomic.Bool
	n.inRounds(ctx, c, func(ctx context.Context, standIn fanout.Try) error {
		listing, cancel := context.WithTimeout(ctx, listTimeout)
		defer cancel()
		body, err := n.pool.Call(listing, standIn.Node.Addr, methodRepeating, leaf.AppendShards(nil, standIn.Shards))
		if err != nil || len(body) == 0 {
			return err
		}
		queries, err := decodeRepeating(body, time.Now())
		answered.Store(true)
		n.open()
		ctx, stop := n.whileServing(ctx, standIn.Node)
		if n.sharesMachine {
			// After a crash the stand-in is building these too, and queries wait for that. It gets the processors first.
			_, _ = n.pool.Call(ctx, standIn.Node.Addr, methodWarm, body)
		}
		listed.Add(int64(len(queries)))
		n.warm(ctx, queries)
		// Without the stand-in, waiting gains nothing. If it came back cold it would serve all shards, and build them again.
		if gone := stop(); gone {
			answered.Store(false)
			return errStandInChanged
		}
		return err
	})
	return listed.Load(), !answered.Load() && n.restarted.Load()
}

// whileServing returns a context that ends once another node no longer serves, or has started again cold.
// stop ends it too, and reports whether that came first.
func (n *Node) whileServing(ctx context.Context, other *Member) (_ context.Context, stop func() bool) {
	ctx, cancel := context.WithCancel(ctx)
	gone := make(chan bool, 1)
	go func() {
		defer close(gone)
		for beat.Sleep(ctx, servingPoll) {
			body, err := n.pool.Call(ctx, other.Addr, methodRepeating, leaf.AppendShards(nil, nil))
			if (err != nil || len(body) == 0) && ctx.Err() == nil {
				gone <- true
				cancel()
			}
		}
	}()
	return ctx, func() bool {
		cancel()
		return <-gone
	}
}

// releaseStandIns follows the end of a cordon. It has the stand-ins drop their views, once nobody asks them any more.
//
// When all nodes start cold, the first would be sent every shard's queries for a moment, and begin to build all of their views.
// So before it opens to clients, it waits for the others.
func (n *Node) releaseStandIns(ctx context.Context, ended fanout.Cordon, cold bool) {
	waiting, cancel := context.WithTimeout(ctx, n.awaitOthers)
	defer cancel()
	members := *n.members.Load()
	for i := 0; cold && i < min(len(members), manyNodes); {
		if m := &members[i]; m.Name == n.name {
			i++
		} else if n.ping(waiting, m.Addr) == nil {
			n.peers.Heard(m, nil)
			i++
		} else if !beat.Sleep(waiting, warmPoll) {
			break
		}
	}
	n.open()
	if beat.Sleep(ctx, fanout.CordonLag) {
		for _, standIn := range n.peers.StandIns(int(n.layout.Shards), ended) {
			_, _ = n.pool.Call(ctx, standIn.Node.Addr, methodRelieve, leaf.AppendShards(nil, standIn.Shards)) // Or else they lapse.
		}
	}
}

func (n *Node) awaitOpen(ctx context.Context) error {
	if n.opened.Err() != nil {
		return nil
	}
	select {
	case <-n.opened.Done():
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// handleRelieve goes back to standing by for some shards.
func (n *Node) handleRelieve(ctx context.Context, body []byte) ([]byte, error) {
	r := wire.NewReader(body)
	for _, q := range n.repeatingIn(leaf.ReadShards(r)) {
		if p, err := n.adopt(ctx, q); err == nil {
			n.views.Relieve(p.Dataset, p.Shards, p.plan, p.seen)
		}
	}
	return nil, r.Done()
}

// handleRepeating lists the repeating queries of some shards. The reply is empty if this node is as cold as the caller.
func (n *Node) handleRepeating(_ context.Context, body []byte) ([]byte, error) {
	r := wire.NewReader(body)
	shards := leaf.ReadShards(r)
	if err := cmp.Or(r.Done(), n.declineIfCordoned()); err != nil {
		return nil, err
	}
	if ago, cold := n.duty.resumption(); cold && ago < startTogether {
		return nil, nil
	}
	return appendRepeating(nil, n.repeatingIn(shards), time.Now()), nil
}

// repeatingIn returns the repeating queries, each cut down to the shards whose views lie with the anchors, which are sorted.
func (n *Node) repeatingIn(anchors []logtypes.Shard) (queries []repeatingQuery) {
	if len(anchors) == 0 {
		return nil
	}
	for _, q := range n.repeating.list(time.Now()) {
		req, err := leaf.DecodeRequest(q.request)
		if err != nil {
			continue
		}
		req.Shards = slices.DeleteFunc(req.Shards, func(s logtypes.Shard) bool {
			_, wanted := slices.BinarySearch(anchors, n.views.Anchor(req.Dataset, s))
			return !wanted
		})
		if len(req.Shards) > 0 {
			queries = append(queries, repeatingQuery{request: req.Append(nil), seen: q.seen})
		}
	}
	return queries
}

// plannedQuery is a repeating query that was served elsewhere, or before a restart.
type plannedQuery struct {
	*leaf.Request
	plan *sql.Plan
	seen time.Time
}

// adopt plans a query, and adds it to this node's repeating ones.
func (n *Node) adopt(ctx context.Context, q repeatingQuery) (p plannedQuery, err error) {
	ctx, cancel := context.WithCancel(ctx) // which returns the plan's memory
	defer cancel()
	p.seen = q.seen
	err = guard.Run(func() (err error) {
		p.Request, err = leaf.DecodeRequest(q.request)
		if err == nil {
			p.plan, err = n.plan(ctx, p.Request)
		}
		if err == nil && len(p.Shards) > 0 {
			n.repeating.note(p.Request, p.plan, q.seen)
			n.answered.note(textKeyOf(p.Dataset.Tenant, cmp.Or(p.SQL, p.Fragment.Code)))
		}
		return err
	})
	return p, err
}

// warm builds the queries' views, and returns once they are built. It takes one dataset at a time, which has
// one pass over its blocks, so that the queries which this node is serving keep most of the processors.
// But shards that came cold would hold those up far more. So once half of ctx's time has gone, it builds the rest at full speed.
func (n *Node) warm(ctx context.Context, queries []repeatingQuery) {
	var planned []plannedQuery
	for _, q := range queries {
		if p, err := n.adopt(ctx, q); err == nil { // One that can't be planned is learned of if it comes.
			planned = append(planned, p)
			n.leaf.Follow(p.Shards)
		}
	}
	slices.SortFunc(planned, func(a, b plannedQuery) int {
		return cmp.Or(cmp.Compare(a.Dataset.Tenant, b.Dataset.Tenant), cmp.Compare(a.Dataset.Name, b.Dataset.Name), len(b.Shards)-len(a.Shards))
	})
	left := n.maxWarmUp
	if deadline, limited := ctx.Deadline(); limited {
		left = time.Until(deadline)
	}
	pacing, cancel := context.WithTimeout(ctx, left/2)
	defer cancel()
	areWarm := func(queries []plannedQuery) (warm bool) {
		warm = true
		for _, p := range queries {
			warm = n.views.Warm(p.Dataset, p.Shards, p.plan, p.seen, pacing.Err() == nil) && warm
		}
		return warm
	}
	kept := time.Now()
	await := func(ctx context.Context, from, to int, poll time.Duration) {
		for ctx.Err() == nil && !areWarm(planned[from:to]) {
			time.Sleep(poll)
			if time.Since(kept) > keepWarmEvery {
				kept, _ = time.Now(), areWarm(planned[:from])
			}
		}
	}
	for from, to := 0, 0; from < len(planned); from = to {
		for to < len(planned) && planned[to].Dataset == planned[from].Dataset {
			to++
		}
		select {
		case n.warming <- struct{}{}:
			await(pacing, from, to, warmPoll)
			<-n.warming
		case <-pacing.Done():
		}
	}
	if pacing.Err() != nil {
		await(ctx, 0, len(planned), allWarmPoll)
	}
}
