package alert

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/stall"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
)

const (
	heartbeatEvery   = 500 * time.Millisecond
	heartbeatTimeout = 1500 * time.Millisecond
	// silentAfter is how long a node may leave heartbeats unanswered before its shards are taken over.
	silentAfter = 3 * time.Second
	// appendTimeout bounds one try at a record.
	appendTimeout = 5 * time.Second
)

// Config is what an Evaluator needs.
type Config struct {
	// Name is this node's.
	Name   string
	Log    log.Log
	Layout shard.Layout
	View   *control.View
	Peers  *Peers
	// Server gets the evaluator's handlers.
	Server  *rpc.Server
	Queries Queries
	PromQL  PromQL
	// MetricsOf returns the metrics that an expression selects by name.
	MetricsOf func(promql string) []string
	Notifier  *notify.Client
	Clock     Clock
	Hurry     bool
	// Muted holds back what is undelivered, and silences what begins.
	Muted bool
	// Dir is the node's folder.
	Dir disk.Dir
	// Cordoned, if set, reports whether the node should leave its rules to any other that is willing.
	Cordoned func() bool
	// Watchdogs is set on an ingest node, which needs no Queries, PromQL, Dir or Server. It lists the ingest nodes: see watchdog.go.
	Watchdogs *Peers
	// On an ingest node, TakesWrites fails until it is ready, and Stalls says how datasets' writes fare. Query nodes ask their IngestNodes: see intake.go.
	TakesWrites func() error
	Stalls      func(others []shard.DatasetID) []stall.Status[shard.DatasetID]
	IngestNodes *Peers
}

// Queries is the query node's ordinary entry point.
type Queries interface {
	Query(context.Context, query.Tenant, query.Request) (*query.Answer, error)
	Describe(ctx context.Context, tenant query.Tenant, dataset string) (*query.Description, error)
}

// Evaluator runs the rules of the directory shards that fall to its node.
type Evaluator struct {
	cfg      Config
	logger   *slog.Logger
	metrics  *metrics
	clock    clock
	queue    *queue
	rounds   rounds
	resolves resolves
	standIns standIns
	progress progress
	intake   intake
	// pollEpoch is the moment from which the periods of all polls count, so that they fall together.
	pollEpoch time.Time
	// followedTable and followedTenants are what followTenants last went by. They belong to Run.
	followedTable   *place.Table
	followedTenants int

	openNotices openNotices

	erasureTiming   erasureTiming
	coverageAtStart coverage

	ctx  context.Context
	stop context.CancelFunc
	// decideNow asks for a round of heartbeats before its time.
	decideNow chan struct{}

	mu          sync.Mutex
	directories map[logtypes.Shard]*directory
	following   sync.WaitGroup
}

// NewEvaluator registers its handlers with cfg.Server. The caller must Run it.
func NewEvaluator(cfg Config, logger *slog.Logger, registry prometheus.Registerer) *Evaluator {
	e := &Evaluator{
		cfg: cfg, logger: logger, clock: clock{cfg.Clock}, queue: newQueue(), pollEpoch: time.Now(),
		decideNow: make(chan struct{}, 1), directories: map[logtypes.Shard]*directory{},
	}
	e.intake.asking = make(chan struct{}, 1)
	e.erasureTiming = defaultErasure
	if cfg.Hurry {
		e.erasureTiming = hurriedErasure
	}
	e.ctx, e.stop = context.WithCancel(context.Background())
	e.metrics = newMetrics(e, registry)
	if cfg.Server != nil {
		handle(cfg.Server, methodHeartbeat, e.handleHeartbeat)
	}
	if cfg.Server != nil && cfg.Stalls != nil {
		handle(cfg.Server, methodIntake, e.handleIntake)
	}
	if !e.isWatchdog() {
		e.coverageAtStart = loadJSON[coverage](cfg.Dir, coverageFile)
		handle(cfg.Server, methodTry, e.handleTry)
		handle(cfg.Server, methodAnnounce, e.handleAnnounce)
		handle(cfg.Server, methodReport, e.handleReport)
		handle(cfg.Server, methodRelay, e.handleRelay)
	}
	return e
}

// Run works until ctx ends.
func (e *Evaluator) Run(ctx context.Context) error {
	defer e.following.Wait()
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.stop()
	}()
	if e.isWatchdog() {
		e.following.Go(func() { e.watchQueryNodes(ctx) })
	} else {
		e.resumeNotices()
		e.following.Go(func() { e.keepCoverage(ctx) })
		e.following.Go(func() { e.watchForOrphans(ctx) })
		e.following.Go(func() { e.keepContacts(ctx) })
		e.following.Go(func() { e.watchForLostNotices(ctx) })
	}
	if e.cfg.Stalls != nil || e.cfg.IngestNodes != nil {
		e.following.Go(func() { e.watchIntake(ctx) })
	}
	ticker := time.NewTicker(heartbeatEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-e.decideNow:
		}
		e.followTenants()
		e.decide(ctx)
	}
}

func (e *Evaluator) isAtV5() bool {
	return e.cfg.View != nil && e.cfg.View.ClusterVersion() >= version.V5
}

func (e *Evaluator) cordoned() bool { return e.cfg.Cordoned != nil && e.cfg.Cordoned() }

// Leave returns once other nodes evaluate a cordoned node's rules, or have had the time to begin.
func (e *Evaluator) Leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 4*heartbeatEvery)
	defer cancel()
	for ctx.Err() == nil && slices.ContainsFunc(e.followed(), (*directory).hasTerm) {
		time.Sleep(heartbeatEvery / 10)
	}
}

func signal(ch chan struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}

// rankOf returns the nodes that rank above and below this one for a shard. A stand-in ranks last.
func (e *Evaluator) rankOf(s logtypes.Shard) (above, below []*place.Node, ranked bool) {
	nodes := e.cfg.Peers.rank(s)
	i := slices.IndexFunc(nodes, func(n *place.Node) bool { return n.Name == e.cfg.Name })
	if i < 0 {
		return nodes, nil, e.standIns.has(s)
	}
	return nodes[:i], nodes[i+1:], true
}

// follow returns a shard's directory, or nil if this node is not ranked for it.
func (e *Evaluator) follow(s logtypes.Shard) *directory {
	_, _, ranked := e.rankOf(s)
	if !ranked || uint32(s) >= e.cfg.Layout.Shards {
		return nil
	}
	if e.cfg.View.Ready() == nil {
		return e.directoryOf(s)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.directories[s] // see contacts.go
}

// directoryOf starts to follow a shard if need be. It may return nil once the evaluator has stopped.
func (e *Evaluator) directoryOf(s logtypes.Shard) *directory {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.directories[s] == nil && e.ctx.Err() == nil {
		d := newDirectory(e, s)
		e.directories[s] = d
		e.following.Go(d.run)
	}
	return e.directories[s]
}

func (e *Evaluator) followed() []*directory {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Values(e.directories))
}

// heartbeat is what a node says of one shard.
type heartbeat struct {
	// Willing says that it evaluates the shard's rules, or will.
	Willing bool
	// Unreadable says that it cannot read the shard.
	Unreadable bool
	// Blind says that it has seen no rules there.
	Blind bool `json:",omitempty"`
	// EvaluatedAgo is how long ago it last evaluated them with the shard readable, if ever.
	EvaluatedAgo *time.Duration
	// CoveredAt is the last time at which it knows any node to have, also before it restarted.
	CoveredAt logtypes.Time
	// Unanswered has the rules that were failing then.
	Unanswered unanswered `json:",omitempty"`
	Uptime     uptime     `json:",omitzero"`
}

// peerReply is the outcome of one round's heartbeat to one node.
type peerReply struct {
	shards map[logtypes.Shard]heartbeat
	// dead says that the call failed at once, as it does once a node has been silent for a while.
	// refused says that its host turned the connection away, and so is within reach.
	dead, refused bool
}

// decide sends one round of heartbeats, and settles which shards this node evaluates.
// Shards without rules cost no messages.
func (e *Evaluator) decide(ctx context.Context) {
	began := time.Now()
	var directories []*directory
	for _, d := range e.followed() {
		switch {
		case !d.isRanked():
			d.stepDown()
		case d.hasRules():
			directories = append(directories, d)
		}
	}
	questions := map[place.Node][]logtypes.Shard{}
	for _, d := range directories {
		above, below, _ := e.rankOf(d.shard)
		var reserves []*place.Node
		if d.isUncovered() { // one may have stood in
			reserves = slices.DeleteFunc(e.cfg.Peers.firstReserves(d.shard, place.Depth), func(n *place.Node) bool { return n.Name == e.cfg.Name })
		}
		for _, node := range slices.Concat(above, below, reserves) {
			questions[*node] = append(questions[*node], d.shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	var calls sync.WaitGroup
	replies := map[string]*peerReply{}
	for node, shards := range questions {
		reply := new(peerReply)
		replies[node.Name] = reply
		calls.Go(func() {
			var err error
			reply.shards, err = call[map[logtypes.Shard]heartbeat](ctx, e.cfg.Peers, &node, methodHeartbeat, shards)
			reply.dead, reply.refused = err != nil && ctx.Err() == nil, errors.Is(err, syscall.ECONNREFUSED)
		})
	}
	calls.Wait()
	if time.Since(began) > 2*heartbeatTimeout {
		return // This node was paused, so the others' silence says nothing.
	}
	for _, d := range directories {
		d.decide(began, replies)
	}
}

func (e *Evaluator) handleHeartbeat(_ context.Context, shards []logtypes.Shard) (map[logtypes.Shard]heartbeat, error) {
	reply := map[logtypes.Shard]heartbeat{}
	for _, s := range shards {
		if d := e.follow(s); d != nil {
			reply[s] = d.heartbeat()
		}
	}
	return reply, nil
}

func (e *Evaluator) handleAnnounce(_ context.Context, s logtypes.Shard) (struct{}, error) {
	if !e.reads(s) || e.cfg.View.Ready() != nil {
		return struct{}{}, nil
	}
	if d := e.directoryOf(s); d != nil {
		signal(d.wake)
	}
	return struct{}{}, nil
}

func (e *Evaluator) handleRelay(ctx context.Context, request notify.RelayedCall) (notify.RelayedReply, error) {
	if e.cfg.Muted {
		return notify.RelayedReply{}, errMuted
	}
	ctx, cancel := context.WithTimeout(ctx, maxTryTimeout)
	defer cancel()
	return e.cfg.Notifier.PostRelayed(ctx, request)
}

func (e *Evaluator) handleTry(ctx context.Context, request tryRequest) (tryReply, error) {
	s, err := parseSchedule(request.Definition)
	if err != nil {
		return tryReply{}, err
	}
	now, err := e.clock.Now(ctx)
	if err != nil {
		return tryReply{}, err
	}
	s.within = request.Datasets
	answer, err := e.query(ctx, request.Tenant, s, round{now: now}, query.DefaultTimeout)
	answer.Release()
	if err == nil {
		doubt := cmp.Or(sql.RuleRefusal(answer.Warnings), checkWindows(answer))
		if !s.isPromQL() {
			doubt = cmp.Or(inspect.FindGroupingKeys(s.sql).Err(), doubt)
		}
		if doubt != nil {
			err = apierr.New(apierr.BadQuery, "%v", doubt)
		}
	}
	if err == nil && s.isPromQL() {
		err = e.checkAlertMetrics(ctx, queryTenant(request.Tenant), s.promql, now.Std())
	}
	if err != nil {
		return tryReply{Refusal: apierr.From(err)}, ctx.Err()
	}
	return tryReply{Warnings: slices.Concat(answer.Warnings, windowWarnings(answer, s.every))}, nil
}

func (e *Evaluator) query(ctx context.Context, tenant control.Tenant, s *schedule, at round, timeout time.Duration) (*query.Answer, error) {
	asker := queryTenant(tenant)
	asker.Datasets = s.within
	if s.isPromQL() {
		return e.querySeries(ctx, asker, s.promql, at, timeout)
	}
	answer, err := e.cfg.Queries.Query(ctx, asker,
		query.Request{SQL: s.sql, UnknownFields: s.unknownFields, Unweighted: s.unweighted, Now: at.now.Std(), UntilNow: at.isPast, Round: at.id, Timeout: timeout, ForAlert: true})
	if err == nil && answer.Partial {
		answer.Release()
		return nil, errors.New("the answer is partial")
	}
	return answer, err
}

// append returns a record's outcome. After an error the outcome is unknown.
func (e *Evaluator) append(ctx context.Context, s logtypes.Shard, record rules.Record) (shard.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	appended, err := e.cfg.Log.Append(ctx, s, shard.Encode(&shard.RuleRecord{Change: record}))
	if err != nil {
		return 0, err
	}
	verdict, err := shard.DecodeVerdict(appended.Verdict)
	return verdict.Outcome, err
}
