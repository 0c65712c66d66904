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
// be of any age, and bring back tokens that were revoked long ago. And a running node
// that cannot reach the log takes any later state that its peers have, which also tells
// it of log nodes that were added while it was away.

// borrowAfter is how long a starting node waits for the control log itself.
const borrowAfter = 3 * time.Second

// Copy is one node's control state, for another.
type Copy struct {
	Position logtypes.Position `json:"position"`
	State    []byte            `json:"state"`
}

// Snapshot returns the state as Machine.Restore takes it.
func (c Copy) Snapshot() ([]byte, error) { return unpack(c.State) }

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

// Lenders returns other nodes' copies. Those that are not above after may be left empty.
type Lenders func(ctx context.Context, after logtypes.Position) []Copy

// BorrowFrom lets the view take other nodes' copies while the control log can't be
// read. Call it before Run. A storage node may not start from one, since it must not
// place copies by a list of members that is older than its process.
func (v *View) BorrowFrom(toStart bool, peers Lenders) { v.peers, v.startsFromPeers = peers, toStart }

func (v *View) mayBorrow() bool { return v.peers != nil && (v.startsFromPeers || v.Ready() == nil) }

// borrow installs the latest of the peers' copies, if that is later than the view.
func (v *View) borrow(ctx context.Context) error {
	own := v.Position()
	latest := Copy{Position: own}
	for _, c := range v.peers(ctx, own) {
		if c.Position > latest.Position {
			latest = c
		}
	}
	if latest.Position == own {
		return errors.New("no other node has a later control state")
	}
	v.logger.Warn("the control log cannot be read, so this node takes another's copy", "position", latest.Position)
	return v.install(latest)
}
