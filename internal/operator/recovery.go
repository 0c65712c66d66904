package operator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// recoveryTimeout is how long a log node has to give its survey, or to take its orders.
	recoveryTimeout = 4 * time.Second
	// MaxRecoveryBytes bounds a survey, and a node's orders. Both grow with the number of shards.
	MaxRecoveryBytes = 128 << 20
	// witnessesPerRole bounds the nodes of each role but ingest that are asked which histories they have seen.
	witnessesPerRole = 32
	// A starting node asks so many, and goes on without those that are silent for so long.
	witnessesAtStart, witnessesAtStartTimeout = 8, 500 * time.Millisecond
	reconcileTimeout                          = 10 * time.Minute
)

// checkFresh refuses an operator's word that has been held up: it was given for disks that may have been
// swapped since. The logs are down, so it can't be dated. From the survey on, orders hold only for the runs surveyed.
func checkFresh(ctx context.Context, allowed time.Duration) error {
	if arrived, _ := clock.ArrivalOf(ctx).Between(); clock.Age(arrived) > 3*time.Second+allowed {
		return clock.ErrLate
	}
	return nil
}

// surveyLogs gathers what a plan is made from.
func (o *Operator) surveyLogs(ctx context.Context, nodes []cluster.Member) ([]recovery.Survey, recovery.Seen) {
	// The witnesses come first, or a log that moved on between the two would seem to be on old disks.
	seen := recovery.Seen{Positions: o.tellWitnesses(ctx, nil, witnessesPerRole)}
	seen.Positions[logtypes.Control] = max(seen.Positions[logtypes.Control], o.View.Position())
	return o.Nodes.Survey(ctx, nodes, o.Cluster.AdminToken), seen
}

// logsInDoubt counts the logs of which the nodes that answer may lack acknowledged records. The leaver counts as silent even if it has woken.
func (o *Operator) logsInDoubt(ctx context.Context, leaver string) int {
	surveys, seen := o.surveyLogs(ctx, slices.DeleteFunc(o.activeNodes(cluster.Log), func(m cluster.Member) bool { return m.Name == leaver }))
	surveys = append(surveys, recovery.Survey{Node: leaver, Silence: "it is being removed"})
	return recovery.NewPlan(surveys, o.Cluster.Shards, o.Cluster.Replicas, seen, time.Now()).InDoubt()
}

// RecoveryRequest is the operator's word. An empty one only plans.
type RecoveryRequest struct {
	Vouch      bool           `json:"vouch"`
	AcceptLoss string         `json:"accept_loss"`
	Reconcile  bool           `json:"reconcile"`
	Review     *confirmations `json:"review"`
}

// Recover replies with the plan as it stood before it was carried out.
func (o *Operator) Recover(ctx context.Context, request RecoveryRequest) (any, error) {
	if err := checkFresh(ctx, 0); err != nil && (request.Vouch || request.AcceptLoss != "") {
		return nil, err
	}
	nodes := o.activeNodes(cluster.Log)
	surveys, seen := o.surveyLogs(ctx, nodes)
	plan := recovery.NewPlan(surveys, o.Cluster.Shards, o.Cluster.Replicas, seen, time.Now())

	acceptLoss := request.AcceptLoss != ""
	if len(plan.Running) > 0 && (request.Vouch || acceptLoss) {
		return nil, apierr.New(apierr.Conflict, "nothing was done, since other log nodes still hear from %s: "+
			"let this node reach them, or stop them", strings.Join(plan.Running, ", "))
	}
	// This comes second, since the loss keeps changing while the logs serve.
	if acceptLoss && request.AcceptLoss != plan.Loss {
		return nil, apierr.New(apierr.Conflict, "what would be lost is no longer what was accepted, so nothing was done: look at the new plan")
	}
	if err := checkFresh(ctx, 4*recoveryTimeout); err != nil && (request.Vouch || acceptLoss) {
		return nil, err
	}
	if acceptLoss && slices.ContainsFunc(plan.Waiting, func(g recovery.Group) bool { return g.Control && g.Need == recovery.NeedsLoss }) {
		seen.Control = o.latestControlState(ctx)
		plan = recovery.NewPlan(surveys, o.Cluster.Shards, o.Cluster.Replicas, seen, time.Now())
	}
	orders := plan.Orders(request.Vouch, acceptLoss)
	failures := make([]error, len(nodes))
	callEach(ctx, nodes, func(ctx context.Context, i int) {
		if own, ok := orders[nodes[i].Name]; ok {
			failures[i] = o.sendOrders(ctx, nodes[i], own)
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
		o.tellWitnesses(context.WithoutCancel(ctx), begun, math.MaxInt)
	}
	if err := errors.Join(failures...); err != nil {
		return nil, apierr.New(apierr.Conflict, "the plan was carried out only in part, so look at the new one: %v", err)
	}
	reply := struct {
		*recovery.Plan
		salvageReport
		review
		// UncheckedShards have no copy that serves, so tenants' tokens work again without those shards' word on dropped tenants.
		UncheckedShards []logtypes.Shard `json:"unchecked_shards,omitempty"`
	}{Plan: plan}
	var err error
	if request.Reconcile && plan.MayReconcile() {
		err = o.reconcile(ctx)
		o.tellWitnesses(context.WithoutCancel(ctx), o.Witness.Histories(), math.MaxInt) // so that they note each log's new end
	}
	if request.Reconcile { // also if that failed, since it may wait long for a blob node
		var admitErr error
		reply.UncheckedShards, admitErr = o.readmitTenants(ctx, plan)
		err = cmp.Or(err, admitErr)
	}
	if err != nil {
		return nil, err
	}
	if len(plan.Waiting) > 0 {
		return reply, nil
	}
	wentBack := slices.ContainsFunc(surveys, func(s recovery.Survey) bool {
		return slices.ContainsFunc(s.Replicas, func(r recovery.Replica) bool { return recovery.Generation(r.Epoch) > 0 })
	})
	if request.Review != nil {
		reply.review, err = o.reviewRecovery(ctx, *request.Review)
		if err != nil {
			return nil, apierr.New(apierr.Unavailable, "cannot ask the shards what awaits the operator, so try again: %v", err)
		}
	}
	if wentBack && (request.Reconcile || request.Review != nil) {
		reply.salvageReport, err = o.reportSalvage(ctx, request.Reconcile)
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
	PurgedTenants(_ context.Context, skip []logtypes.Shard) (map[shard.TenantID]logtypes.Time, error)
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
func (o *Operator) reportSalvage(ctx context.Context, finishDrops bool) (report salvageReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if finishDrops {
		err = o.finishTenantDrops(ctx, nil)
	} else {
		report.UnfinishedDrops, err = o.unfinishedTenantDrops(ctx)
	}
	if err != nil {
		return report, err
	}
	after, err := o.Reconciler.Aftermath(ctx)
	if err != nil {
		return report, err
	}
	unreplaced, err := o.Reconciler.LostReplacements(ctx)
	for _, tenant := range o.View.Tenants() {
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
func (o *Operator) reconcile(ctx context.Context) error {
	if !o.reconciling.TryLock() {
		return apierr.New(apierr.Unavailable, "the shards are being reconciled")
	}
	defer o.reconciling.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reconcileTimeout)
	defer cancel()
	err := o.fenceAgain(ctx)
	if err == nil {
		err = o.admin.VoidDeletes(ctx) // first, so that a block which the round finds readable stays so
	}
	if err == nil {
		err = o.Reconciler.Reconcile(ctx)
	}
	if err != nil {
		return apierr.New(apierr.Unavailable, "the shards are not reconciled yet, so try again: %v", err)
	}
	return nil
}

// Survey returns each log node's account of its disk, or why it gave none.
func (n *Nodes) Survey(ctx context.Context, nodes []cluster.Member, adminToken string) []recovery.Survey {
	surveys := make([]recovery.Survey, len(nodes))
	callEach(ctx, nodes, func(ctx context.Context, i int) { surveys[i] = n.survey(ctx, nodes[i], adminToken) })
	return surveys
}

// OnlyLogsHeader has a survey leave out all but some logs, whose numbers it lists. Earlier builds pass over it.
const OnlyLogsHeader = "Shardlog-Only-Logs"

type onlyLogsKey struct{}

// SurveyOf is Survey for a caller that needs only some logs. It may get the others too.
func (n *Nodes) SurveyOf(ctx context.Context, logs []logtypes.Shard, nodes []cluster.Member, adminToken string) []recovery.Survey {
	const mostListed = 1024
	if len(logs) == 0 {
		return nil
	}
	if len(logs) <= mostListed {
		list, _ := json.Marshal(logs) // numbers can't fail
		ctx = context.WithValue(ctx, onlyLogsKey{}, string(list))
	}
	return n.Survey(ctx, nodes, adminToken)
}

func (n *Nodes) survey(ctx context.Context, node cluster.Member, adminToken string) (survey recovery.Survey) {
	body, err := n.exchange(ctx, http.MethodGet, node, "/v1/node/recovery", adminToken, nil, MaxRecoveryBytes)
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

func (o *Operator) sendOrders(ctx context.Context, node cluster.Member, orders recovery.Orders) error {
	body, err := json.Marshal(orders)
	if err == nil {
		_, err = o.Nodes.send(ctx, http.MethodPost, node, "/v1/node/recovery", o.Cluster.AdminToken, bytes.NewReader(body))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	return nil
}
