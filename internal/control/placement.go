package control

import (
	"context"
	"maps"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/place"
)

// Moves are overrides by role. In a change, a zero override removes the shard's.
type Moves map[cluster.Role]place.Overrides

// BusyLasts is how long a host's word on how busy it is counts, by the log's clock.
const BusyLasts = 3 * time.Minute

// Busy is how much of its processors a host has lately used.
type Busy struct {
	Percent uint8         `json:"percent"`
	At      logtypes.Time `json:"at"`
}

// Busy returns the hosts' readings, all of which lie within BusyLasts of the latest.
func (v *View) Busy() map[string]Busy {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return maps.Clone(v.machine.Busy)
}

// Placement is where shards go, and why. All of it is read-only. It decides who
// works, so a node that is behind with it loses time and nothing else.
type Placement struct {
	Loads place.Loads
	// Version is that of the overrides.
	Version logtypes.Position

	members   []Member
	overrides Moves
}

// Placement returns the placement as far as the view knows it.
func (v *View) Placement() Placement {
	members := v.Members()
	v.mu.RLock()
	defer v.mu.RUnlock()
	return Placement{v.machine.Loads, v.machine.MovesVersion, members, v.machine.Overrides}
}

// Table returns a role's table, and the role whose overrides it has. A role that runs
// on just the query nodes' hosts has theirs, so that a shard's work stays together.
func (p Placement) Table(role cluster.Role) (table *place.Table, leader cluster.Role) {
	table = p.hashed(role)
	if role != cluster.Query && table.SameSeats(p.hashed(cluster.Query)) {
		role = cluster.Query
	}
	return table.WithOverrides(p.overrides[role]), role
}

func (p Placement) hashed(role cluster.Role) *place.Table {
	var nodes []place.Node
	for _, m := range p.members {
		if m.Role == role && m.Status == Active {
			nodes = append(nodes, place.Node{Name: m.Name, Host: m.Host, Zone: m.Zone, Addr: m.PeerAddress()})
		}
	}
	return place.NewTable(nodes)
}

// SetLoads records some shards' loads. Zero removes one.
func (a *Admin) SetLoads(ctx context.Context, loads place.Loads) error {
	return a.submit(ctx, record{Op: opSetLoads, Loads: loads})
}

// SetBusy records how busy a host is.
func (a *Admin) SetBusy(ctx context.Context, host string, percent uint8) error {
	return a.submit(ctx, record{Op: opSetBusy, Host: host, Percent: percent})
}

// MoveShards changes overrides, unless any has changed since the version seen.
func (a *Admin) MoveShards(ctx context.Context, seen logtypes.Position, moves Moves) error {
	return a.submit(ctx, record{Op: opMoveShards, Moves: moves, MovesSeen: seen})
}

func (m *Machine) setBusy(host string, b Busy) {
	if m.Busy == nil {
		m.Busy = map[string]Busy{}
	}
	maps.DeleteFunc(m.Busy, func(_ string, old Busy) bool { return old.At.Add(BusyLasts) < b.At })
	m.Busy[host] = b
}

func (m *Machine) move(pos logtypes.Position, r record) verdict {
	if r.MovesSeen != m.MovesVersion {
		return refuse(apierr.Conflict, "other shards were moved meanwhile")
	}
	overrides := Moves{}
	maps.Copy(overrides, m.Overrides)
	for role, moves := range r.Moves {
		overrides[role] = overlay(overrides[role], moves)
	}
	m.Overrides, m.MovesVersion = overrides, pos
	return verdict{}
}

// overlay returns a changed copy of a map, without zero values.
func overlay[M ~map[logtypes.Shard]V, V comparable](old, changes M) M {
	var zero V
	changed := make(M, len(old))
	maps.Copy(changed, old)
	maps.Copy(changed, changes)
	maps.DeleteFunc(changed, func(_ logtypes.Shard, v V) bool { return v == zero })
	return changed
}
