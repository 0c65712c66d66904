package operator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

func TestWhenAStorageNodeMayBeRemoved(t *testing.T) {
	const version = 7
	type reports = map[string]storageReport // a node that is left out is silent
	well := storageReport{MembersVersion: version}
	for what, c := range map[string]struct {
		status   control.Status
		replicas int
		reports  reports
		missed   int // of the first probes of the leaver
		allowed  bool
	}{
		"drained":                       {control.Draining, 3, reports{"a1": {MembersVersion: version, Drained: true}}, 0, true},
		"drained by an old list":        {control.Draining, 3, reports{"a1": {MembersVersion: version - 1, Drained: true}}, 0, false},
		"empty before it has the list":  {control.Draining, 3, reports{"a1": {Replicas: new(0)}}, 0, false},
		"not drained":                   {control.Draining, 3, reports{"a1": well}, 0, false},
		"slow to answer":                {control.Active, 3, reports{"a1": well, "b": well, "c": well}, 1, false},
		"silent, with its whole host":   {control.Active, 3, reports{"b": well, "c": well}, 0, true},
		"silent, with another host":     {control.Active, 3, reports{"a2": well, "b": well}, 0, false},
		"silent, with the only replica": {control.Active, 1, reports{"a2": well, "b": well, "c": well}, 0, false},
	} {
		t.Run(what, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := removal{replicas: c.replicas, list: control.MemberList{Version: version}}
				for _, name := range []string{"a1", "a2", "b", "c"} {
					r.list.Members = append(r.list.Members, control.Member{Member: cluster.Member{Name: name, Host: name[:1], Role: cluster.Blob}, Status: control.Active})
				}
				r.list.Members[0].Status = c.status
				r.leaver = r.list.Members[0]
				r.unreadable = func(context.Context) (int64, error) { return 0, nil }
				r.ask = func(_ context.Context, m control.Member) (storageReport, bool) {
					if m == r.leaver && c.missed > 0 {
						c.missed--
						return storageReport{}, false
					}
					report, answers := c.reports[m.Name]
					return report, answers
				}
				if err := r.check(t.Context()); c.allowed && err != nil || !c.allowed && !apierr.Is(err, apierr.Conflict) {
					t.Errorf("got %v", err)
				}
				// ADM3. Another node has lost its disk since this one fell silent, and this one wakes for the survey.
				r.unreadable = func(ctx context.Context) (int64, error) {
					if blob.IsDiscounted(ctx, "a1") {
						return 1, nil
					}
					return 0, nil
				}
				if _, answers := c.reports["a1"]; !answers && !apierr.Is(r.check(t.Context()), apierr.Conflict) {
					t.Error("it may go with the only copy of a block")
				}
			})
		})
	}
}

// silentShard takes no record.
type silentShard struct{}

func (silentShard) RequireList(ctx context.Context, _ logtypes.Position) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestForcingABlobNodeOutFailsUntilEveryShardIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for role, fails := range map[cluster.Role]bool{cluster.Blob: true, cluster.Log: false} {
			r := removal{leaver: control.Member{Member: cluster.Member{Role: role}}}
			if err := r.fenceWriters(t.Context(), silentShard{}, 7); apierr.Is(err, apierr.Unavailable) != fails {
				t.Errorf("for a %s node, got %v", role, err)
			}
		}
	})
}

func TestForcingASilentBlobNodeOutOutwaitsWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := removal{leaver: control.Member{Member: cluster.Member{Role: cluster.Blob}}}, time.Now()
		r.ask = func(context.Context, control.Member) (storageReport, bool) { return storageReport{}, false }
		if err := r.outwaitWriters(t.Context(), 7); err != nil || time.Since(began) < control.ListLease {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
