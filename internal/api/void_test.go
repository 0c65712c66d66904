package api

import (
	"context"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/control"
)

// listNoter remembers the list of members as of the round.
type listNoter struct {
	Reconciler
	view *control.View
	list control.MemberList
}

func (n *listNoter) Reconcile(context.Context) error {
	n.list = n.view.MemberList()
	return nil
}

func TestDeletesAreVoidedBeforeShardsAreReconciled(t *testing.T) {
	for _, active := range []version.Cluster{version.V3 - 1, version.V3} {
		afterARemoval(t, func(t *testing.T, s *server, _ *notingShards, removedAt logtypes.Position) {
			round := &listNoter{view: s.View}
			s.Reconciler = round
			if err := s.admin.RaiseClusterVersion(t.Context(), active); err != nil {
				t.Fatal(err)
			}
			if err := s.reconcile(t.Context()); err != nil {
				t.Fatal(err)
			}
			if l := round.list; (l.DeletesFrom > removedAt && l.DeletesFrom == l.Version) != (active == version.V3) {
				t.Errorf("at cluster version %d, the round began with %+v", active, l)
			}
		})
	}
}
