package control

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A node that was running when the control log stopped goes on with the state that
// it has. One that starts meanwhile takes the latest that the running nodes have, and
// is then no worse off than they are. A copy on its own disk would not do: that could
// be of any age, and bring back tokens that were revoked long ago.

// borrowAfter is how long a starting node waits for the control log itself.
const borrowAfter = 3 * time.Second

// Copy is one node's control state, for another.
type Copy struct {
	Position logtypes.Position `json:"position"`
	State    []byte            `json:"state"`
}

// Copy returns the view's state, if it has one.
func (v *View) Copy() (Copy, error) {
	err := v.Ready()
	if err != nil {
		return Copy{}, err
	}
	v.mu.Lock() // the machine keeps what it packs
	defer v.mu.Unlock()
	state, err := v.machine.Inspect(nil)
	return Copy{v.position, state}, err
}

// BorrowFrom lets the view start from other nodes' copies while the control log
// can't be read. Call it before Run. It is not for storage nodes, which must not
// place copies by a list of members that is older than their process.
func (v *View) BorrowFrom(peers func(context.Context) []Copy) { v.peers = peers }

func (v *View) mayBorrow() bool { return v.peers != nil && v.Ready() != nil }

// borrow installs the latest of the peers' copies.
func (v *View) borrow(ctx context.Context) error {
	var latest Copy
	for _, c := range v.peers(ctx) {
		if c.Position > latest.Position {
			latest = c
		}
	}
	if latest.Position == 0 {
		return errors.New("no other node has the control state")
	}
	v.logger.Warn("the control log cannot be read, so this node starts from another's copy", "position", latest.Position)
	return v.install(latest)
}
