package operator

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestStatusTakesAStorageNodesWordOnlyByTheCurrentList(t *testing.T) {
	const old, current, short = `"members_version": 4`, `"members_version": 7`, `"members_version": 7, "unsafe": "a log is short"`
	for _, c := range []struct {
		details []string
		want    string
	}{
		{[]string{current}, ""},
		{[]string{short}, "a log is short"},
		{[]string{old}, "has not heard"},
		{[]string{old, old, current}, ""},
		{[]string{old, short}, "a log is short"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), probeTimeout)
			defer cancel()
			var n memberStatus
			asked := 0
			n.ask(ctx, 7, func() ([]byte, error) {
				asked++
				return []byte(`{"ready": true, "detail": {` + c.details[min(asked, len(c.details))-1] + `}}`), nil
			})
			if !n.Ready || !strings.Contains(n.Unsafe, c.want) || (n.Unsafe == "") != (c.want == "") {
				t.Errorf("%v: %+v", c.details, n)
			}
		})
	}
}

func TestStatusWaitsForABlobNodesSlowPeer(t *testing.T) {
	for _, c := range []struct {
		silentFor, wantAsked int
		otherReady, wantSafe bool
	}{
		{0, 1, true, true},
		{slowPeerRounds - 1, slowPeerRounds, true, true},
		{100, slowPeerRounds, true, false},
		{100, 1, false, false},
	} {
		nodes, asked := make([]memberStatus, 2), 0
		nodes[0].Name = "blob-1"
		askAll(t.Context(), nodes, 7, func(_ context.Context, m cluster.Member) ([]byte, error) {
			if m.Name != "blob-1" {
				return fmt.Appendf(nil, `{"ready": %t}`, c.otherReady), nil
			}
			asked++
			if asked <= c.silentFor {
				return []byte(`{"ready": true, "detail": {"unsafe": "has no answer from blob-2", "silent": ["blob-2"]}}`), nil
			}
			return []byte(`{"ready": true, "detail": {}}`), nil
		})
		if asked != c.wantAsked || (nodes[0].Unsafe == "") != c.wantSafe {
			t.Errorf("%+v: asked %d times, and got %+v", c, asked, nodes[0])
		}
	}
}

// TC1
func TestStatusWaitsForASlowNodeAndNotForAPausedOne(t *testing.T) {
	const never = time.Hour
	for _, c := range []struct {
		nodes          int
		stall, wantEnd time.Duration
	}{
		{11, 0, 0},
		{11, 2500 * time.Millisecond, 2500 * time.Millisecond},
		{11, 7 * time.Second, 7 * time.Second},
		{11, never, 8 * time.Second},
		{300, 0, 0},
		{300, 7 * time.Second, 7 * time.Second},
		{300, never, 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes, began := make([]memberStatus, c.nodes), time.Now()
			nodes[c.nodes-1].Name = "healthy"
			askAll(t.Context(), nodes, 7, func(ctx context.Context, m cluster.Member) ([]byte, error) {
				if wait := c.stall - time.Since(began); m.Name != "healthy" && wait > 0 && !beat.Sleep(ctx, wait) {
					return nil, ctx.Err()
				}
				return []byte(`{"ready": true}`), nil
			})
			if took := time.Since(began); took > c.wantEnd+time.Second {
				t.Errorf("%+v: took %v", c, took)
			}
			for i, n := range nodes {
				if n.Ready != (c.stall != never || n.Name == "healthy") || n.Ready != (n.Problem == "") {
					t.Errorf("%+v: node %d is %+v", c, i, n.NodeStatus)
					return
				}
			}
		})
	}
}

func TestStatusDoesNotCallANodeWithAStaleViewReady(t *testing.T) {
	var n memberStatus
	n.ask(t.Context(), 7, func() ([]byte, error) { return []byte(`{"ready": true, "view_age_seconds": 60}`), nil })
	if n.Ready || !strings.Contains(n.Problem, "out of touch") {
		t.Errorf("%+v", n)
	}
}
