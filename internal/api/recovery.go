package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// recoveryTimeout is how long a log node has to give its survey, or to take its orders.
	recoveryTimeout = 4 * time.Second
	// maxRecoveryBytes bounds a survey, and a node's orders. Both grow with the number of shards.
	maxRecoveryBytes = 128 << 20
	// witnessesPerRole bounds the nodes of each role but ingest that are asked which histories they have seen.
	witnessesPerRole = 32
	// A starting node asks so many, and goes on without those that are silent for so long.
	witnessesAtStart, witnessesAtStartTimeout = 8, 500 * time.Millisecond
	reconcileTimeout                          = 10 * time.Minute
)

// LogNode is a log node's part in recovery by an operator.
type LogNode interface {
	Survey() recovery.Survey
	Recover(recovery.Orders) error
}

// routeLogNode adds the calls that the node which plans a recovery makes on log nodes.
func (s *server) routeLogNode() {
	s.handleAdmin("GET /v1/node/recovery", func(*http.Request) (any, error) { return s.LogNode.Survey(), nil })
	s.handleAdmin("POST /v1/node/recovery", func(r *http.Request) (any, error) {
		var orders recovery.Orders
		if err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxRecoveryBytes)).Decode(&orders); err != nil {
			return nil, apierr.New(apierr.BadRequest, "bad body: %v", err)
		}
		if err := s.LogNode.Recover(orders); err != nil {
			return nil, apierr.New(apierr.Conflict, "%w", err)
		}
		return done{}, nil
	})
}

// Witness is a node's record of how far each log has got: see package highwater.
type Witness interface {
	Positions() map[logtypes.Shard]logtypes.Position
	Raise(map[logtypes.Shard]uint64)
}

// routeWitness adds a call that raises the node's histories to those in its body, and returns its positions.
func (s *server) routeWitness() {
	s.handleAdmin("POST /v1/node/histories", func(r *http.Request) (any, error) {
		var histories map[logtypes.Shard]uint64
		if err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxRecoveryBytes)).Decode(&histories); err != nil {
			return nil, apierr.New(apierr.BadRequest, "bad body: %v", err)
		}
		s.Witness.Raise(histories)
		return s.Witness.Positions(), nil
	})
}

// checkFresh refuses an operator's word that has been held up: it was given for disks that may have been
// swapped since. The logs are down, so it can't be dated. From the survey on, orders hold only for the runs surveyed.
func checkFresh(ctx context.Context, allowed time.Duration) error {
	if arrived, _ := clock.ArrivalOf(ctx).Between(); clock.Age(arrived) > 3*time.Second+allowed {
		return clock.ErrLate
	}
	return nil
}

// surveyLogs gathers what a plan is made from.
func (s *server) surveyLogs(ctx context.Context, nodes []cluster.Member) ([]recovery.Survey, recovery.Seen) {
	// The witnesses come first, or a log that moved on between the two would seem to be on old disks.
	seen := recovery.Seen{Positions: s.tellWitnesses(ctx, nil, witnessesPerRole)}
	seen.Positions[logtypes.Control] = max(seen.Positions[logtypes.Control], s.View.Position())
	return s.Nodes.Survey(ctx, nodes, s.Cluster.AdminToken), seen
}

// logsInDoubt counts the logs of which the nodes that answer may lack acknowledged records. The leaver counts as silent even if it has woken.
func (s *server) logsInDoubt(ctx context.Context, leaver string) int {
	surveys, seen := s.surveyLogs(ctx, slices.DeleteFunc(s.activeNodes(cluster.Log), func(m cluster.Member) bool { return m.Name == leaver }))
	surveys = append(surveys, recovery.Survey{Node: leaver, Silence: "it is being removed"})
	return recovery.NewPlan(surveys, s.Cluster.Shards, s.Cluster.Replicas, seen, time.Now()).InDoubt()
}

// recoverLogs replies with the plan as it stood before it was carried out. An empty request only plans.
func (s *server) recoverLogs(r *http.Request) (any, error) {
	var request struct {
		Vouch      bool           `json:"vouch"`
		AcceptLoss string         `json:"accept_loss"`
		Reconcile  bool           `json:"reconcile"`
		Review     *confirmations `json:"review"`
	}
	if err := readJSON(r, &request); err != nil {
		return nil, err
	}
	if err := checkFresh(r.Context(), 0); err != nil && (request.Vouch || request.AcceptLoss != "") {
		return nil, err
	}
	nodes := s.activeNodes(cluster.Log)
	surveys, seen := s.surveyLogs(r.Context(), nodes)
	plan := recovery.NewPlan(surveys, s.Cluster.Shards, s.Cluster.Replicas, seen, time.Now())

	acceptLoss := request.AcceptLoss != ""
	if len(plan.Running) > 0 && (request.Vouch || acceptLoss) {
		return nil, apierr.New(apierr.Conflict, "nothing was done, since other log nodes still hear from %s: "+
			"let this node reach them, or stop them", strings.Join(plan.Running, ", "))
	}
	// This comes second, since the loss keeps changing while the logs serve.
	if acceptLoss && request.AcceptLoss != plan.Loss {
		return nil, apierr.New(apierr.Conflict, "what would be lost is no longer what was accepted, so nothing was done: look at the new plan")
	}
	if err := checkFresh(r.Context(), 4*recoveryTimeout); err != nil && (request.Vouch || acceptLoss) {
		return nil, err
	}
	if acceptLoss && slices.ContainsFunc(plan.Waiting, func(g recovery.Group) bool { return g.Control && g.Need == recovery.NeedsLoss }) {
		seen.Control = s.latestControlState(r.Context())
		plan = recovery.NewPlan(surveys, s.Cluster.Shards, s.Cluster.Replicas, seen, time.Now())
	}
	orders := plan.Orders(request.Vouch, acceptLoss)
	failures := make([]error, len(nodes))
	callEach(r.Context(), nodes, func(ctx context.Context, i int) {
		if o, ok := orders[nodes[i].Name]; ok {
			failures[i] = s.sendOrders(ctx, nodes[i], o)
		}
	})
	begun := map[logtypes.Shard]uint64{}
	for i, node := range nodes {
		for _, restart := range orders[node.Name].Restarts {
			if failures[i] == nil {
				begun[restart.Shard] = restart.To.Position.History()
			}
		}
	}
	if len(begun) > 0 {
		s.tellWitnesses(context.WithoutCancel(r.Context()), begun, math.MaxInt)
	}
	if err := errors.Join(failures...); err != nil {
		return nil, apierr.New(apierr.Conflict, "the plan was carried out only in part, so look at the new one: %v", err)
	}
	if request.Reconcile && plan.MayReconcile() {
		if err := s.reconcile(r.Context()); err != nil {
			return nil, err
		}
	}
	reply := struct {
		*recovery.Plan
		salvageReport
		review
	}{Plan: plan}
	if len(plan.Waiting) > 0 {
		return reply, nil
	}
	wentBack := slices.ContainsFunc(surveys, func(s recovery.Survey) bool {
		return slices.ContainsFunc(s.Replicas, func(r recovery.Replica) bool { return recovery.Generation(r.Epoch) > 0 })
	})
	var err error
	if request.Review != nil {
		reply.review, err = s.reviewRecovery(r.Context(), *request.Review)
		if err != nil {
			return nil, apierr.New(apierr.Unavailable, "cannot ask the shards what awaits the operator, so try again: %v", err)
		}
	}
	if wentBack && (request.Reconcile || request.Review != nil) {
		reply.salvageReport, err = s.reportSalvage(r.Context(), request.Reconcile)
		if err != nil {
			return nil, apierr.New(apierr.Unavailable, "cannot ask the shards what was salvaged, so try again: %v", err)
		}
	}
	return reply, nil
}

// Reconciler is a rollback.Cluster.
type Reconciler interface {
	Reconcile(context.Context) error
	Aftermath(context.Context) (rollback.Aftermath, error)
	LostReplacements(context.Context) (map[shard.DatasetID]bool, error)
	PurgedTenants(context.Context) (map[shard.TenantID]logtypes.Time, error)
	UnreadableBlocks(context.Context) (int64, error)
	EndReplays(context.Context, shard.Epoch) error
	DiscardGivenUp(context.Context, logtypes.Shard, []shard.CollectionHold) error
}

// salvageReport names the datasets that an accepted loss has left in need of their owners' care.
type salvageReport struct {
	Keyless          []keylessDataset `json:"keyless,omitempty"`
	LostReplacements []tenantsDataset `json:"lost_replacements,omitempty"`
	// UnfinishedDrops names the tenants whose drop only some shards have kept.
	UnfinishedDrops []string `json:"unfinished_drops,omitempty"`
}

type tenantsDataset struct {
	Tenant  string `json:"tenant"`
	Dataset string `json:"dataset"`
}

// keylessDataset was taken from a checkpoint, and has got back batches without their keys.
type keylessDataset struct {
	tenantsDataset
	Until time.Time `json:"until"`
}

// reportSalvage goes by the logs alone, since the command that accepted the loss may not have seen it through.
func (s *server) reportSalvage(ctx context.Context, finishDrops bool) (report salvageReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if finishDrops {
		err = s.finishTenantDrops(ctx)
	} else {
		report.UnfinishedDrops, err = s.unfinishedTenantDrops(ctx)
	}
	if err != nil {
		return report, err
	}
	after, err := s.Reconciler.Aftermath(ctx)
	if err != nil {
		return report, err
	}
	unreplaced, err := s.Reconciler.LostReplacements(ctx)
	for _, tenant := range s.View.Tenants() {
		for id, at := range after.Keyless {
			if id.Tenant == tenant.ID && after.Epoch != 0 {
				report.Keyless = append(report.Keyless, keylessDataset{tenantsDataset{tenant.Name, id.Name}, at.Std()})
			}
		}
		for id := range unreplaced {
			if id.Tenant == tenant.ID {
				report.LostReplacements = append(report.LostReplacements, tenantsDataset{tenant.Name, id.Name})
			}
		}
	}
	return report, err
}

// reconcile goes on if its caller leaves, since the shards that it has suspended refuse batches until it ends.
func (s *server) reconcile(ctx context.Context) error {
	if !s.reconciling.TryLock() {
		return apierr.New(apierr.Unavailable, "the shards are being reconciled")
	}
	defer s.reconciling.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reconcileTimeout)
	defer cancel()
	err := s.fenceAgain(ctx)
	if err == nil {
		err = s.admin.VoidDeletes(ctx) // first, so that a block which the round finds readable stays so
	}
	if err == nil {
		err = s.Reconciler.Reconcile(ctx)
	}
	if err != nil {
		return apierr.New(apierr.Unavailable, "the shards are not reconciled yet, so try again: %v", err)
	}
	return nil
}

// latestControlState returns the latest that this node or some others have, or nil. Every node follows the
// whole control log, so while one is still running, no tenant, revocation or change of members need be lost.
func (s *server) latestControlState(ctx context.Context) (latest *recovery.Image) {
	own, _ := s.View.Copy() // it is empty if the view has not loaded
	var lenders []cluster.Member
	for _, role := range cluster.Roles {
		lenders = append(lenders, s.activeNodes(role)...)
	}
	for _, c := range append(s.Nodes.ControlCopies(ctx, lenders, s.Cluster.AdminToken, 0), own) {
		if latest != nil && c.Position <= latest.Position {
			continue
		}
		if snapshot, err := c.Snapshot(); err == nil {
			latest = &recovery.Image{Position: c.Position, Snapshot: snapshot}
		}
	}
	return latest
}

// tellWitnesses tells them of the histories that have begun, and returns the highest position of each log
// that any of them knows. Ingest nodes acknowledge writes, so all of them are called, and perRole of the rest.
func (s *server) tellWitnesses(ctx context.Context, begun map[logtypes.Shard]uint64, perRole int) map[logtypes.Shard]logtypes.Position {
	witnesses := s.activeNodes(cluster.Ingest)
	for _, role := range []cluster.Role{cluster.Retention, cluster.Compactor, cluster.Query} {
		nodes := s.activeNodes(role)
		witnesses = append(witnesses, nodes[:min(len(nodes), perRole)]...)
	}
	highest := s.Nodes.callWitnesses(ctx, witnesses, s.Cluster.AdminToken, begun, false)
	raiseTo(highest, s.Witness.Positions())
	return highest
}

// Seen returns the highest position of each log that any of its clients knows, of those that answer.
func (n *Nodes) Seen(ctx context.Context, witnesses []cluster.Member, adminToken string) map[logtypes.Shard]logtypes.Position {
	return n.callWitnesses(ctx, witnesses, adminToken, nil, false)
}

// AwaitSeen is Seen, but asks a silent one again until ctx ends.
func (n *Nodes) AwaitSeen(ctx context.Context, witnesses []cluster.Member, adminToken string) map[logtypes.Shard]logtypes.Position {
	return n.callWitnesses(ctx, witnesses, adminToken, nil, true)
}

func (n *Nodes) callWitnesses(ctx context.Context, witnesses []cluster.Member, adminToken string, begun map[logtypes.Shard]uint64, insist bool) map[logtypes.Shard]logtypes.Position {
	news, _ := json.Marshal(begun) // a map of numbers can't fail
	var mu sync.Mutex
	highest := map[logtypes.Shard]logtypes.Position{}
	callEach(ctx, witnesses, func(ctx context.Context, i int) {
		var seen map[logtypes.Shard]logtypes.Position
		call := func() ([]byte, error) {
			return n.exchange(ctx, http.MethodPost, witnesses[i], "/v1/node/histories", adminToken, bytes.NewReader(news), maxRecoveryBytes)
		}
		body, err := call()
		for insist && err != nil && beat.Sleep(ctx, askAgainAfter) {
			body, err = call()
		}
		if err != nil || json.Unmarshal(body, &seen) != nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		raiseTo(highest, seen)
	})
	return highest
}

func raiseTo(highest, seen map[logtypes.Shard]logtypes.Position) {
	for shard, position := range seen {
		highest[shard] = max(highest[shard], position)
	}
}

// Histories asks a few of the file's other witnesses for the latest history of each log. A node that was
// down when a loss was accepted would otherwise believe the replicas that were given up, if it met those first.
func (n *Nodes) Histories(ctx context.Context, file *cluster.File, self string) map[logtypes.Shard]uint64 {
	var witnesses []cluster.Member
	for _, i := range rand.Perm(len(file.Nodes)) {
		if node := file.Nodes[i]; !node.Role.Stores() && !node.Retired && node.Name != self && len(witnesses) < witnessesAtStart {
			witnesses = append(witnesses, node.Member)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, witnessesAtStartTimeout)
	defer cancel()
	histories := map[logtypes.Shard]uint64{}
	for shard, position := range n.callWitnesses(ctx, witnesses, file.AdminToken, nil, false) {
		if position.History() > 0 {
			histories[shard] = position.History()
		}
	}
	return histories
}

// activeNodes returns the nodes of a role that have not been removed. The control log may be among
// those that wait, so the cluster file counts as well as the list of members.
func (s *server) activeNodes(role cluster.Role) (nodes []cluster.Member) {
	for _, m := range s.withListedNodes(s.View.Members()) {
		if m.Role == role && m.Status != control.Removed {
			nodes = append(nodes, m.Member)
		}
	}
	return nodes
}

// withListedNodes adds the cluster file's other nodes to the members, and counts its retired ones as removed.
func (s *server) withListedNodes(members []control.Member) []control.Member {
	for _, n := range s.Cluster.Nodes {
		i := slices.IndexFunc(members, func(m control.Member) bool { return m.Name == n.Name })
		switch {
		case i < 0 && !n.Retired:
			members = append(members, control.Member{Member: n.Member, Status: control.Active})
		case i >= 0 && n.Retired:
			members[i].Status = control.Removed
		}
	}
	return members
}

func callEach(ctx context.Context, nodes []cluster.Member, call func(ctx context.Context, i int)) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for i := range nodes {
		calls.Go(func() { call(ctx, i) })
	}
	calls.Wait()
}

// Survey returns each log node's account of its disk, or why it gave none.
func (n *Nodes) Survey(ctx context.Context, nodes []cluster.Member, adminToken string) []recovery.Survey {
	surveys := make([]recovery.Survey, len(nodes))
	callEach(ctx, nodes, func(ctx context.Context, i int) { surveys[i] = n.survey(ctx, nodes[i], adminToken) })
	return surveys
}

func (n *Nodes) survey(ctx context.Context, node cluster.Member, adminToken string) (survey recovery.Survey) {
	body, err := n.exchange(ctx, http.MethodGet, node, "/v1/node/recovery", adminToken, nil, maxRecoveryBytes)
	if err == nil {
		err = json.Unmarshal(body, &survey)
	}
	if err == nil && survey.Node != node.Name {
		err = fmt.Errorf("%s answers at its address", survey.Node)
	}
	if err != nil {
		return recovery.Survey{Node: node.Name, Silence: err.Error()}
	}
	return survey
}

func (s *server) sendOrders(ctx context.Context, node cluster.Member, orders recovery.Orders) error {
	body, err := json.Marshal(orders)
	if err == nil {
		_, err = s.Nodes.send(ctx, http.MethodPost, node, "/v1/node/recovery", s.Cluster.AdminToken, bytes.NewReader(body))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	return nil
}

// withEpoch lets the writer see the epoch that a request names, in whatever protocol.
func withEpoch(r *http.Request) *http.Request {
	named := r.Header["Shardlog-Epoch"]
	if len(named) != 1 {
		return r
	}
	return r.WithContext(writer.WithEpoch(r.Context(), shard.ParseEpoch(named[0])))
}
