package operator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// confirmationsAtOnce bounds the datasets and shards in which the operator's word is being carried out.
const confirmationsAtOnce = 32

// review is what a recovery leaves to the operator once every log serves, because only a person can know what was forgotten.
type review struct {
	Held []heldRetention `json:"held,omitempty"`
	// Epoch is set during a replay period.
	Epoch string `json:"epoch,omitempty"`
	// GivenUp lists the shards that hold given-up blocks.
	GivenUp []logtypes.Shard `json:"given_up,omitempty"`
	// GivenUpKept lists those of them that have blocks which only the operator discards.
	GivenUpKept []logtypes.Shard `json:"given_up_kept,omitempty"`
	// ForgottenTenants counts those that the control log has lost, and whose datasets stay until what was given up is discarded.
	ForgottenTenants int `json:"forgotten_tenants,omitempty"`
	// MembersBehind means that some shard requires a later list of members than the control log has, and so refuses every batch.
	MembersBehind bool `json:"members_behind,omitempty"`
	// Unwitnessed is how late events expire, because no steady clock has seen that much time pass.
	Unwitnessed *unwitnessedTime `json:"unwitnessed,omitempty"`
}

type unwitnessedTime struct {
	Seconds int64 `json:"seconds"`
	// Now is what the log nodes' clocks agree on.
	Now time.Time `json:"now"`
}

type heldRetention struct {
	Tenant    string `json:"tenant"`
	Dataset   string `json:"dataset"`
	Retention string `json:"retention"`
}

// confirmations are the operator's word that what the logs have now is right.
type confirmations struct {
	Retention      bool `json:"confirm_retention"`
	Members        bool `json:"confirm_members"`
	Time           bool `json:"confirm_time"`
	OriginalIsGone bool `json:"original_is_gone"`
	EndReplays     bool `json:"end_replays"`
	DiscardGivenUp bool `json:"discard_given_up"`
}

// reviewRecovery acts on the confirmations, and returns what is left.
func (o *Operator) reviewRecovery(ctx context.Context, confirmed confirmations) (left review, err error) {
	if confirmed != (confirmations{}) {
		if err := checkFresh(ctx, 4*recoveryTimeout); err != nil {
			return left, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	// The shards come first: a removal between the two reads then raises only the list.
	required, err := o.Shards.RequiredList(ctx)
	if err != nil {
		return left, err
	}
	if err := o.View.Sync(ctx); err != nil {
		return left, err
	}
	left.MembersBehind = required > o.View.MemberList().Version
	if left.MembersBehind && confirmed.Members {
		if err := o.renumberMembers(ctx, required); err != nil {
			return left, err
		}
		left.MembersBehind = false
	}
	// A control log on old disks has forgotten its claims on the blob store too.
	if _, active := o.admin.Owner().Ownership(); confirmed.OriginalIsGone || confirmed.Members && active {
		if err := o.admin.Owner().OriginalIsGone(ctx); err != nil {
			return left, err
		}
	}
	left.Unwitnessed, err = o.reviewTime(ctx, confirmed.Time)
	if err != nil {
		return left, err
	}

	after, err := o.Reconciler.Aftermath(ctx)
	if err == nil {
		err = o.endAftermath(ctx, &after, confirmed)
	}
	if err == nil {
		left.ForgottenTenants, err = o.reviewTenants(ctx, after.Tenants, confirmed.DiscardGivenUp)
	}
	if err != nil {
		return left, err
	}
	if after.Epoch != 0 {
		left.Epoch = after.Epoch.String()
	}
	left.GivenUp = slices.Sorted(maps.Keys(after.GivenUp))
	for _, s := range left.GivenUp {
		if slices.ContainsFunc(after.GivenUp[s], shard.CollectionHold.AwaitsOperator) {
			left.GivenUpKept = append(left.GivenUpKept, s)
		}
	}
	names := map[shard.TenantID]string{}
	for _, tenant := range o.View.Tenants() {
		names[tenant.ID] = tenant.Name
	}
	for id, retention := range after.Retentions {
		// The control log may have lost the tenant too.
		left.Held = append(left.Held, heldRetention{cmp.Or(names[id.Tenant], "(unknown)"), id.Name, duration.FormatLimit(retention)})
	}
	slices.SortFunc(left.Held, func(a, b heldRetention) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Dataset, b.Dataset))
	})
	return left, nil
}

func (o *Operator) reviewTime(ctx context.Context, confirmed bool) (*unwitnessedTime, error) {
	if confirmed {
		return nil, o.confirmTime(ctx)
	}
	if gap := o.View.Clock.Unwitnessed(); gap > 0 {
		return &unwitnessedTime{int64(gap / time.Second), o.View.Clock.Estimate().Truncate(time.Second)}, nil
	}
	return nil, nil
}

// confirmTime tells the log nodes first, since they give no time after a leap that they have seen. A silent one hears of it from the rest.
func (o *Operator) confirmTime(ctx context.Context) error {
	nodes := o.activeNodes(cluster.Log)
	failures := make([]error, len(nodes))
	callEach(ctx, nodes, func(ctx context.Context, i int) {
		if survey := o.Nodes.survey(ctx, nodes[i], o.Cluster.AdminToken); survey.Silence == "" {
			failures[i] = o.sendOrders(ctx, nodes[i], recovery.Orders{Incarnation: survey.Incarnation, Time: o.View.Clock.Wall(), ConfirmTime: true})
		}
	})
	if err := errors.Join(failures...); err != nil {
		return err
	}
	return o.admin.ConfirmTime(ctx)
}

// endAftermath ends what the operator has confirmed, and takes it out of after.
func (o *Operator) endAftermath(ctx context.Context, after *rollback.Aftermath, confirmed confirmations) error {
	var steps errgroup.Group
	steps.SetLimit(confirmationsAtOnce)
	if epoch := after.Epoch; confirmed.EndReplays && epoch != 0 {
		steps.Go(func() error { return o.Reconciler.EndReplays(ctx, epoch) })
		after.Epoch = 0
	}
	if confirmed.Retention {
		for id := range after.Retentions {
			steps.Go(func() error { return o.Shards.ResumeRetention(ctx, id) })
		}
		after.Retentions = nil
	}
	if confirmed.DiscardGivenUp {
		for at, holds := range after.GivenUp {
			steps.Go(func() error { return o.Reconciler.DiscardGivenUp(ctx, at, holds) })
		}
		after.GivenUp = nil
	}
	return steps.Wait()
}

// renumberMembers gives the list a version above one that the control log has forgotten: see fence.
func (o *Operator) renumberMembers(ctx context.Context, forgotten logtypes.Position) error {
	if err := o.admin.Renumber(ctx, forgotten); err != nil {
		return err
	}
	return o.fenceAgain(ctx)
}
