package client

import (
	"context"
	"net/http"
	"time"
)

// What a log that does not serve needs in order to resume.
const (
	// NeedsTime is a log that is about to resume by itself.
	NeedsTime = "time"
	// NeedsVouching is a log that loses nothing, unless a disk was restored from an old copy.
	NeedsVouching = "vouching"
	// NeedsLoss is a log that may lose acknowledged writes.
	NeedsLoss = "loss"
	// NeedsDisk is a log of which no node that answers has a copy.
	NeedsDisk = "disk"
	// NeedsReconciling is a shard that refuses batches until the shards have been reconciled after an accepted loss.
	NeedsReconciling = "reconciling"
)

// RecoveryPlan is what the cluster knows of its log nodes, and of the logs that do not serve.
type RecoveryPlan struct {
	Disks   []LogDisk     `json:"disks"`
	Waiting []WaitingLogs `json:"waiting"`
	// ShortOfReplicas counts the logs that serve with fewer replicas than they should have.
	ShortOfReplicas int `json:"short_of_replicas"`
	// Outdated means that the disks which answer are known to lack committed records, so vouching is no use.
	Outdated bool `json:"outdated,omitempty"`
	// Running names silent nodes that other log nodes still hear from. Nothing is carried out while there are any.
	Running []string `json:"running,omitempty"`
	// Loss identifies what the plan would give up, if anything.
	Loss string `json:"loss,omitempty"`
	// Keyless is set by Reconcile and by Review, once every log serves.
	Keyless []KeylessDataset `json:"keyless,omitempty"`
	// LostReplacements is set with Keyless.
	LostReplacements []LostReplacement `json:"lost_replacements,omitempty"`
	// UnfinishedDrops names the tenants whose drop only some shards have kept. Review sets it, and Reconcile finishes those.
	UnfinishedDrops []string `json:"unfinished_drops,omitempty"`
	// UncheckedShards lists those that could not be asked for dropped tenants when Reconcile let tenants' tokens work again.
	UncheckedShards []int `json:"unchecked_shards,omitempty"`
	// Held and the rest are set by Review, once every log serves.
	Held []HeldRetention `json:"held,omitempty"`
	// Epoch is set while requests that could be harmful replays must name it.
	Epoch string `json:"epoch,omitempty"`
	// GivenUp lists the shards that keep the blocks which an accepted loss gave up.
	GivenUp []int `json:"given_up,omitempty"`
	// GivenUpKept lists those of them whose loss was accepted before cluster version 4. Only DiscardGivenUp discards their blocks.
	GivenUpKept []int `json:"given_up_kept,omitempty"`
	// ForgottenTenants counts those that were lost, and whose datasets stay until what was given up is discarded.
	ForgottenTenants int `json:"forgotten_tenants,omitempty"`
	// MembersBehind means that batches are refused because the control log has gone back, and may have forgotten a forced removal.
	MembersBehind bool `json:"members_behind,omitempty"`
	// Unwitnessed is set by Review if events expire late.
	Unwitnessed *UnwitnessedTime `json:"unwitnessed,omitempty"`
}

// UnwitnessedTime is time that retention does not count: all log nodes' machines were off, the record of it was lost, or their clocks have leapt.
type UnwitnessedTime struct {
	Seconds int64 `json:"seconds"`
	// Now is what those clocks show.
	Now time.Time `json:"now"`
}

// HeldRetention is that of a dataset in which nothing expires, because a restore or an accepted loss may have taken a later change of it.
type HeldRetention struct {
	Tenant    string `json:"tenant"`
	Dataset   string `json:"dataset"`
	Retention string `json:"retention"`
}

// KeylessDataset is one that was taken from a checkpoint after an accepted loss. It has got back batches
// that were acknowledged before Until, but not their keys, so for a key window it refuses those that may be theirs.
type KeylessDataset struct {
	Tenant  string    `json:"tenant"`
	Dataset string    `json:"dataset"`
	Until   time.Time `json:"until"`
}

// LostReplacement names a dataset that has given up events for a replacement which an accepted loss then took.
type LostReplacement struct {
	Tenant  string `json:"tenant"`
	Dataset string `json:"dataset"`
}

// LogDisk is what a log node holds.
type LogDisk struct {
	Node string `json:"node"`
	// Silence, if set, says why the node did not answer.
	Silence string `json:"silence,omitempty"`
	// Replicas counts its copies of logs by state: "current", "recovering", "damaged" or "given_up".
	Replicas map[string]int `json:"replicas"`
}

// WaitingLogs is the logs that are in the same situation.
type WaitingLogs struct {
	Need string `json:"need"`
	// Control says whether the control log is among them, and Shards lists the rest.
	Control bool  `json:"control"`
	Shards  []int `json:"shards"`
	// Intact, Silent, Empty and Damaged divide the nodes that the logs are on.
	Intact  []string `json:"intact,omitempty"`
	Silent  []string `json:"silent,omitempty"`
	Empty   []string `json:"empty,omitempty"`
	Damaged []string `json:"damaged,omitempty"`
	// Vouched, with NeedsVouching, means that a majority has been vouched for already, so the logs should be about to resume.
	Vouched bool `json:"vouched,omitempty"`
	// Source has the latest copy that is left, with NeedsLoss. What was written
	// after CompleteUntil may be missing from it.
	Source        string    `json:"source,omitempty"`
	CompleteUntil time.Time `json:"complete_until,omitzero"`
}

// Recovery is what an operator allows. The zero value changes nothing.
type Recovery struct {
	// Vouch is the operator's word that no log node that answers was restored from an old copy,
	// and that those that are silent are stopped, as is any process that was replaced under its own name.
	Vouch bool `json:"vouch,omitempty"`
	// AcceptLoss is the Loss of a plan. It is refused if the loss is another by now.
	AcceptLoss string `json:"accept_loss,omitempty"`
	// Reconcile finishes an accepted loss, once that is all that any log needs. It gives up nothing more.
	Reconcile bool `json:"reconcile,omitempty"`
	// Review asks the shards what is left to the operator, if every log serves.
	Review *Review `json:"review,omitempty"`
}

// Review is the operator's word that what the logs have now is right. The zero value only asks.
type Review struct {
	// ConfirmRetention puts every held retention in force. Events that are past it are deleted for good.
	ConfirmRetention bool `json:"confirm_retention,omitempty"`
	// ConfirmMembers says that no blob node among the members was ever forced out.
	ConfirmMembers bool `json:"confirm_members,omitempty"`
	// ConfirmTime says that the log nodes' clocks are right. Events that are past their retention by them are deleted for good.
	ConfirmTime bool `json:"confirm_time,omitempty"`
	// OriginalIsGone says that no other cluster that has used the blob store will run again, so that this one may take it over.
	OriginalIsGone bool `json:"original_is_gone,omitempty"`
	// EndReplays says that no sender will replay anything more from before the restore or the loss.
	EndReplays bool `json:"end_replays,omitempty"`
	// DiscardGivenUp has the blocks that accepted losses gave up deleted for good.
	DiscardGivenUp bool `json:"discard_given_up,omitempty"`
}

// Recover makes a plan for the logs that do not serve, carries out as much of it
// as is allowed, and returns it.
func (c *Client) Recover(ctx context.Context, allowed Recovery) (RecoveryPlan, error) {
	var plan RecoveryPlan
	err := c.callJSON(ctx, call{method: http.MethodPost, path: "/v1/cluster/recovery"}, allowed, &plan)
	return plan, err
}
