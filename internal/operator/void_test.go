package operator

import (
	"context"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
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
	afterARemoval(t, func(t *testing.T, o *Operator, _ *notingShards, removedAt logtypes.Position) {
		round := &listNoter{view: o.View}
		o.Reconciler = round
		if err := o.reconcile(t.Context()); err != nil {
			t.Fatal(err)
		}
		if l := round.list; l.DeletesFrom <= removedAt || l.DeletesFrom != l.Version {
			t.Errorf("the round began with %+v", l)
		}
	})
}
