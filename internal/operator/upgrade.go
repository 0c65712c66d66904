package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

// FinalizeUpgrade makes the nodes' latest version active. Each disk gets it before the control log
// does, so a host that goes back at the same moment either fails this call or does not start.
func (o *Operator) FinalizeUpgrade(ctx context.Context) (version.Cluster, error) {
	if err := o.View.Sync(ctx); err != nil {
		return 0, err
	}
	var members []cluster.Member
	for _, m := range o.View.Members() {
		if m.Status != control.Removed {
			members = append(members, m.Member)
		}
	}
	target, err := o.commonVersion(ctx, members)
	if err != nil {
		return 0, err
	}
	if target > o.View.ClusterVersion() {
		if _, err := o.callEvery(ctx, members, http.MethodPut, "/v1/node/version", fmt.Sprintf(`{"floor": %d}`, target)); err != nil {
			return 0, err
		}
		if err := o.admin.RaiseClusterVersion(ctx, target); err != nil {
			return target, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	_ = o.Shards.NoteFinalized(ctx, target) // A shard that is out hears with its next batch.
	return target, nil
}

// commonVersion returns the latest version of the members' builds, if all have the same.
func (o *Operator) commonVersion(ctx context.Context, members []cluster.Member) (target version.Cluster, err error) {
	replies, err := o.callEvery(ctx, members, http.MethodGet, "/v1/node", "")
	if err != nil {
		return 0, err
	}
	statuses := make([]NodeStatus, len(members))
	for i, reply := range replies {
		if err := json.Unmarshal(reply, &statuses[i]); err != nil {
			return 0, err
		}
		target = max(target, statuses[i].Versions.Latest)
	}
	var behind []string
	for i, status := range statuses {
		if status.Versions.Latest < target {
			behind = append(behind, members[i].Name)
		}
	}
	if len(behind) > 0 {
		return 0, apierr.New(apierr.Conflict, "%d nodes still run an older build: %.1000s", len(behind), strings.Join(behind, ", "))
	}
	return target, nil
}

// callEvery returns each member's reply to one call, or fails.
func (o *Operator) callEvery(ctx context.Context, members []cluster.Member, method, path, body string) ([][]byte, error) {
	replies, errs := make([][]byte, len(members)), make([]error, len(members))
	forEachNodeUntil(ctx, time.Now().Add(statusTimeout), len(members), func(ctx context.Context, i int) {
		replies[i], errs[i] = o.Nodes.send(ctx, method, members[i], path, o.Cluster.AdminToken, strings.NewReader(body))
	})
	for i, err := range errs {
		if err != nil {
			return nil, apierr.New(apierr.Unavailable, "every node must take part, so start or remove %s: %v", members[i].Name, err)
		}
	}
	return replies, nil
}
