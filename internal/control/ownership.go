package control

import (
	"context"
	"encoding/json"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
)

// rememberedRuns bounds the claims in the state. Earlier ones count as the cluster's own by their time.
const rememberedRuns = 256

// ownership is the control log's part of the fence around the blob store: see package fence.
type ownership struct {
	blob.Ownership
	// Settled is the position of the last record that began or ended a lapse.
	Settled logtypes.Position `json:"settled,omitempty"`
}

// at also counts an accepted loss before a position as a lapse.
func (o ownership) at(pos logtypes.Position) blob.Ownership {
	o.Lapsed = o.Lapsed || pos.History() > o.Settled.History()
	return o.Ownership
}

// begin is for the record that lets the log take claims. A loss from before it is no reason to adopt any.
func (o *ownership) begin(pos logtypes.Position) {
	if pos.History() > o.Settled.History() {
		o.Settled = pos
	}
}

// claim does no harm if it is late or repeated, so it takes no place among the recent requests.
func (o *ownership) claim(pos logtypes.Position, c blob.Claim) {
	if o.at(pos).Lapsed {
		return
	}
	c.Time = max(c.Time, o.Claims.Latest().Time+1, o.Since+1)
	o.Claims = o.Claims.Merge(blob.Claims{c}, rememberedRuns+1)
	if len(o.Claims) > rememberedRuns {
		o.Since, o.Claims = max(o.Since, o.Claims[rememberedRuns].Time), o.Claims[:rememberedRuns]
	}
}

func (o *ownership) takeOver(pos logtypes.Position, r record) {
	if sentSinceLapse := r.After >= o.Settled && r.After.History() == pos.History(); sentSinceLapse && o.at(pos).Lapsed {
		o.Since, o.Lapsed, o.Settled = max(o.Since, r.Time), false, pos
	}
}

// Owner implements fence.Log.
type Owner struct {
	*View
	admin *Admin
}

// Owner returns the calls by which the cluster owns its blob store.
func (a *Admin) Owner() Owner { return Owner{a.view, a} }

// Ownership implements fence.Log.
func (o Owner) Ownership() (_ blob.Ownership, active bool) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.machine.Ownership.at(o.position), o.takesClaims(o.machine.ClusterVersion)
}

// takesClaims tests the stored version, and not the active one. A log from before version 3 takes no claims until the upgrade is
// finalized, because that record (see ownership.begin) keeps an old loss from counting as permission to take over the store.
func (o Owner) takesClaims(recorded version.Cluster) bool {
	return max(recorded, o.FoundedAt) >= version.V3
}

// askOwnership is the question for a state with only the cluster version and the ownership. Earlier releases answer with all of it.
const askOwnership = "ownership"

// ReadOwnership implements fence.Log.
func (o Owner) ReadOwnership(ctx context.Context) (_ blob.Ownership, active bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, o.stretch(syncTimeout))
	defer cancel()
	answer, pos, err := o.log.Inspect(ctx, logtypes.Control, []byte(askOwnership))
	if err == nil {
		answer, err = unpack(answer)
	}
	var s state
	if err == nil {
		err = json.Unmarshal(answer, &s)
	}
	return s.Ownership.at(pos), o.takesClaims(s.ClusterVersion), err
}

// Claim implements fence.Log.
func (o Owner) Claim(ctx context.Context, c blob.Claim) error {
	return o.record(ctx, record{Op: opClaimStore, Claim: c})
}

// TakeOver implements fence.Log.
func (o Owner) TakeOver(ctx context.Context, through logtypes.Time) error {
	return o.record(ctx, record{Op: opTakeOverStore, Time: through})
}

// OriginalIsGone records the operator's word that no other cluster will use the store again.
func (o Owner) OriginalIsGone(ctx context.Context) error {
	if _, active := o.Ownership(); !active {
		return apierr.New(apierr.Conflict, "a blob store can be taken over only after 'shardlog upgrade finalize'")
	}
	return o.record(ctx, record{Op: opLapseClaims})
}

func (o Owner) record(ctx context.Context, r record) error {
	if err := o.admin.submit(ctx, r); err != nil {
		return err
	}
	return o.Sync(ctx)
}
