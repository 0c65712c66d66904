package operator

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// drainGrace is how long a draining node is given to be empty.
	drainGrace, drainPollEvery = 20 * time.Second, 200 * time.Millisecond
	// silentAfter is how many probes in a row a node must miss. One can be lost to load alone.
	silentAfter = 3
	// recoverWithin is how long log nodes that have just started are given to find that their disks are current.
	recoverWithin = 3 * time.Second
	// hearWithin is how long the other nodes are given to hear of a removal before it is reported.
	hearWithin = 5 * time.Second
	// fenceWithin is how long the shards are given to learn of a forced removal. It is below a client's default wait for one try.
	fenceWithin = 12 * time.Second
)

// RemoveNode takes a node out of the cluster. Without force it refuses if that could lose data.
func (o *Operator) RemoveNode(ctx context.Context, name string, force bool) error {
	if err := o.View.Sync(ctx); err != nil {
		return err
	}
	list := o.View.MemberList()
	i := slices.IndexFunc(list.Members, func(m control.Member) bool { return m.Name == name })
	if i >= 0 && force {
		if err := o.admin.Retire(ctx, name, control.Removed, o.successorsOf(ctx, list.Members[i])...); err != nil {
			return err
		}
		if err := o.View.Sync(ctx); err != nil {
			return err
		}
		forced, version := removal{leaver: list.Members[i], ask: o.askStorage}, o.View.MemberList().Version
		var steps errgroup.Group
		steps.Go(func() error { return forced.outwaitWriters(ctx, version) })
		if o.Cluster.BlobStore == "" { // writers to S3 have no list
			steps.Go(func() error { return o.fence(ctx, forced, version) })
		}
		return steps.Wait()
	}
	if i >= 0 && o.isRemovedBlobNode(list.Members[i]) {
		// Nothing says whether it was forced out by a call that failed halfway.
		if err := o.fence(ctx, removal{leaver: list.Members[i]}, list.Version); err != nil {
			return err
		}
	}
	if i < 0 || !list.Members[i].Role.Stores() || list.Members[i].Status == control.Removed {
		return o.admin.Retire(ctx, name, control.Removed)
	}
	removal := removal{leaver: list.Members[i], list: list, replicas: o.Cluster.Replicas, ask: o.askStorage, unreadable: o.Reconciler.UnreadableBlocks}
	removal.logsInDoubt = func(ctx context.Context) int { return o.logsInDoubt(ctx, name) }
	if err := removal.check(ctx); err != nil {
		return err
	}
	if err := o.admin.RemoveAsOf(ctx, name, list.Version, o.successorsOf(ctx, removal.leaver)...); err != nil {
		return err
	}
	removal.awaitNews(ctx)
	return nil
}

func (o *Operator) isRemovedBlobNode(m control.Member) bool {
	return m.Role == cluster.Blob && m.Status == control.Removed && o.Cluster.BlobStore == ""
}

// fenceAgain is for shards that have lost records, among which a forced removal's may have been. It reads the
// control log first: after an outage this node may have only just started, and know no list but the founders.
func (o *Operator) fenceAgain(ctx context.Context) error {
	if err := o.View.Sync(ctx); err != nil {
		return err
	}
	if list := o.View.MemberList(); slices.ContainsFunc(list.Members, o.isRemovedBlobNode) {
		return o.Shards.RequireList(ctx, list.Version)
	}
	return nil
}

// storageReport is what a storage node says of itself that bears on a removal.
type storageReport struct {
	MembersVersion logtypes.Position `json:"members_version"`
	Drained        bool              // of a blob node
	Replicas       *int              // of a log node
}

// askStorage returns an empty report for a node that answers with anything else.
func (o *Operator) askStorage(ctx context.Context, m control.Member) (_ storageReport, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	body, err := o.Nodes.call(ctx, http.MethodGet, m.Member, "/v1/node", o.Cluster.AdminToken)
	if err != nil && !errors.Is(err, ErrNotReady) {
		return storageReport{}, false
	}
	var status struct{ Detail storageReport }
	if json.Unmarshal(body, &status) != nil {
		return storageReport{}, true
	}
	return status.Detail, true
}

// removal decides whether a storage node can go without --force, as of one list of members.
type removal struct {
	leaver   control.Member
	list     control.MemberList
	replicas int
	ask      func(context.Context, control.Member) (_ storageReport, answered bool)
	// unreadable counts the live blocks that can't be read now.
	unreadable func(context.Context) (int64, error)
	// logsInDoubt counts the logs that are not known to be whole on the nodes that answer.
	logsInDoubt func(context.Context) int
}

func (r removal) check(ctx context.Context) error {
	// A draining node may take in a straggler, from a peer that has not heard of the drain yet, and pass it on.
	for deadline := time.Now().Add(drainGrace); ; {
		report, answered := r.askPatiently(ctx, r.leaver)
		if err := ctx.Err(); err != nil {
			return err
		}
		if !answered {
			return r.checkSilent(ctx)
		}
		// Only by the current list does a node know that it is to take nothing more.
		draining := r.leaver.Status == control.Draining
		if draining && report.MembersVersion >= r.list.Version && (report.Drained || report.Replicas != nil && *report.Replicas == 0) {
			return nil
		}
		if !draining || time.Now().After(deadline) || !beat.Sleep(ctx, drainPollEvery) {
			return apierr.New(apierr.Conflict, "%s is alive and not drained: drain it and wait, or force its removal and be a copy short until repair is done", r.leaver.Name)
		}
	}
}

// checkSilent is for a node that does not answer. Nothing tells a dead node from one that is paused or
// cut off, so its removal must be safe either way. It is, if the nodes on all other hosts answer, and
// have a copy of everything that was acknowledged. They will hear of the removal. Should the node
// wake with its old list, it is alone with that, and one node's word acknowledges nothing.
func (r removal) checkSilent(ctx context.Context) error {
	if r.replicas == 1 {
		return apierr.New(apierr.Conflict, "%s does not answer, and has the only copy of what it holds: bring it back, or force its removal and lose that", r.leaver.Name)
	}
	silent := r.others(ctx, func(ctx context.Context, m control.Member) bool {
		_, answered := r.askPatiently(ctx, m)
		return !answered
	})
	if len(silent) > 0 {
		return apierr.New(apierr.Conflict, "%s does not answer, and neither does %s on another host, so between them they may have the only copies of some data: "+
			"bring one of them back, or, if they are gone for good, see that they are switched off and force the removal", r.leaver.Name, strings.Join(silent, ", "))
	}
	// One that answers may have lost its disk since this one fell silent, and does not know what it had.
	if r.leaver.Role == cluster.Log {
		return r.checkLogs(ctx)
	}
	return r.checkBlocks(ctx)
}

// checkLogs counts every log that is in doubt, since old disks may not know that it has moved to the leaver.
func (r removal) checkLogs(ctx context.Context) error {
	for deadline := time.Now().Add(recoverWithin); ; {
		count := r.logsInDoubt(ctx)
		if count == 0 || !beat.Sleep(ctx, drainPollEvery) {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return apierr.New(apierr.Conflict, "%s does not answer, and may have the only current copy of %d logs that wait: "+
				"bring it back, resume them with 'shardlog recover', or force its removal and lose what only it has", r.leaver.Name, count)
		}
	}
}

func (r removal) checkBlocks(ctx context.Context) error {
	switch count, err := r.unreadable(blob.Discounting(ctx, r.leaver.Name)); { // it may wake at any moment
	case count > 0:
		return apierr.New(apierr.Conflict, "%s does not answer, and %d blocks can't be read without it: bring it back, or force its removal and lose those", r.leaver.Name, count)
	case err != nil:
		return apierr.New(apierr.Unavailable, "cannot tell whether %s has the only copy of some block: try again, or force its removal (%v)", r.leaver.Name, err)
	}
	return ctx.Err()
}

// awaitNews gives the others time to hear of the removal. One that fell silent
// before it did, and was removed next, could wake with the same old list as this one.
func (r removal) awaitNews(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hearWithin)
	defer cancel()
	r.others(ctx, func(ctx context.Context, m control.Member) bool {
		for {
			report, answered := r.ask(ctx, m)
			if !answered || report.MembersVersion > r.list.Version || !beat.Sleep(ctx, drainPollEvery) {
				return false
			}
		}
	})
}

// outwaitWriters follows a forced removal. A blob node that is silent may yet take puts, and so may
// another that is removed with it. Writers stop counting on the two alone when their lease on the list ends.
func (r removal) outwaitWriters(ctx context.Context, removedAt logtypes.Position) error {
	if r.leaver.Role != cluster.Blob {
		return nil
	}
	leaseEnds := time.Now().Add(control.ListLease)
	for time.Now().Before(leaseEnds) {
		if report, _ := r.ask(ctx, r.leaver); report.MembersVersion >= removedAt {
			return nil // it has heard
		}
		if !beat.Sleep(ctx, drainPollEvery) {
			return ctx.Err()
		}
	}
	return nil
}

// ListRequirer has every shard refuse blobs that were put by a list of members from before a version.
type ListRequirer interface {
	RequireList(ctx context.Context, version logtypes.Position) error
}

// Shards is a dataset.Client.
type Shards interface {
	ListRequirer
	RequiredList(context.Context) (logtypes.Position, error)
	NoteFinalized(context.Context, version.Cluster) error
	ResumeRetention(context.Context, shard.DatasetID) error
}

// fence is fenceWriters, and sees to it that the current list meets what the shards require. It does not if the
// control log has come back on old disks and they have not, and then they would refuse every batch for good.
// A requirement must not fall, or a late record could undo a later removal. So the list's version is raised.
func (o *Operator) fence(ctx context.Context, r removal, removedAt logtypes.Position) error {
	if err := r.fenceWriters(ctx, o.Shards, removedAt); err != nil || r.leaver.Role != cluster.Blob {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fenceWithin)
	defer cancel()
	required, err := o.Shards.RequiredList(ctx)
	if err != nil {
		return apierr.New(apierr.Unavailable, "%s is removed, but some shard does not say what it requires: force its removal again (%v)", r.leaver.Name, err)
	}
	if required <= removedAt {
		return nil
	}
	if err := o.View.Sync(ctx); err != nil || required <= o.View.MemberList().Version {
		return err // it was another removal, at the same time
	}
	return o.renumberMembers(ctx, required)
}

// fenceWriters follows a forced removal. If all the nodes that a writer uses are forced out, none is left to
// tell it so, and only the shards can stop it (see shard/bloblist.go). It goes on if the caller hangs up.
func (r removal) fenceWriters(ctx context.Context, shards ListRequirer, removedAt logtypes.Position) error {
	if r.leaver.Role != cluster.Blob {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fenceWithin)
	defer cancel()
	if err := shards.RequireList(ctx, removedAt); err != nil {
		return apierr.New(apierr.Unavailable, "%s is removed, but some shard has not been told, and may yet accept data that is saved there: "+
			"force its removal again once every log serves (%v)", r.leaver.Name, err)
	}
	return nil
}

func (r removal) askPatiently(ctx context.Context, m control.Member) (report storageReport, answered bool) {
	for try := 1; ; try++ {
		report, answered = r.ask(ctx, m)
		if answered || try == silentAfter || !beat.Sleep(ctx, drainPollEvery) {
			return report, answered
		}
	}
}

// others names the members of the leaver's role, on other hosts, of which the test is true.
func (r removal) others(ctx context.Context, test func(context.Context, control.Member) bool) []string {
	names := make([]string, len(r.list.Members))
	var tests errgroup.Group
	tests.SetLimit(probesAtOnce)
	for i, m := range r.list.Members {
		if m.Role == r.leaver.Role && m.Host != r.leaver.Host && m.Status != control.Removed {
			tests.Go(func() error {
				if test(ctx, m) {
					names[i] = m.Name
				}
				return nil
			})
		}
	}
	_ = tests.Wait() // none fails
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
