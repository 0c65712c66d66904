// Package recovery decides what an operator can do for logs that cannot resume
// by themselves. It takes a survey of every log node and returns a plan, and does
// no I/O: the API and the simulator carry the plan out. docs/internals/log.md explains it.
package recovery

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// An EntryID names an entry. Of two logs in one generation, the one with the later
// last entry holds all that the other has seen committed.
type EntryID struct {
	Epoch    uint64            `json:"epoch"`
	Position logtypes.Position `json:"position"`
}

func (m EntryID) before(o EntryID) bool {
	return m.Epoch < o.Epoch || m.Epoch == o.Epoch && m.Position < o.Position
}

// generationShift puts a log's generation in the upper half of its epochs. The
// generation is zero until a loss is accepted, and rises with each.
const generationShift = 32

// Generation returns the generation that an epoch belongs to.
func Generation(epoch uint64) uint64 { return epoch >> generationShift }

// FirstEpoch returns the epoch in which a generation begins.
func FirstEpoch(generation uint64) uint64 { return generation << generationShift }

// Voters are a log's voters as of a position. With no names they are unknown.
type Voters struct {
	Position logtypes.Position `json:"position,omitzero"`
	Names    []string          `json:"names,omitempty"`
	// Staying is set in a joint configuration. A majority of these decides too.
	Staying []string `json:"staying,omitempty"`
}

func (v Voters) newerThan(o Voters) bool {
	return len(v.Names) > 0 && (len(o.Names) == 0 || v.Position > o.Position)
}

// State is how much a replica's copy of its log is worth as evidence.
type State string

const (
	// Current replicas are known to have forgotten nothing.
	Current State = "current"
	// Recovering replicas look intact, but may have been restored from an old copy.
	Recovering State = "recovering"
	// Damaged replicas hold a valid beginning of the log, and know that they lack more, or may.
	Damaged State = "damaged"
	// GivenUp replicas belong to an earlier generation, and hold records that the log no longer has.
	GivenUp State = "given_up"
	// Empty replicas hold no copy.
	Empty State = "empty"
)

// Replica is what one node holds of one log.
type Replica struct {
	Shard logtypes.Shard `json:"shard"`
	State State          `json:"state"`
	// Epoch is the highest that it knows of.
	Epoch uint64 `json:"epoch"`
	// Last is its last entry, and LastTime that entry's stamp.
	Last     EntryID       `json:"last"`
	LastTime logtypes.Time `json:"last_time"`
	// Seen is the highest position that clients have told its node of, if it has asked them.
	Seen logtypes.Position `json:"seen,omitzero"`
	// Committed are its committed voters, and Latest those as of its last entry.
	Committed Voters `json:"committed"`
	Latest    Voters `json:"latest"`
	// Sequencer means that it orders the log, and Serving that it has a majority to commit with.
	Sequencer bool `json:"sequencer,omitempty"`
	Serving   bool `json:"serving,omitempty"`
	// PledgedTo names the node without which it will form no majority, if any.
	PledgedTo string `json:"pledged_to,omitempty"`
	// Covered means that it has not recovered, and that PledgedTo holds its pledge and all that it can have acknowledged.
	Covered bool `json:"covered,omitempty"`
	// AwaitsReconciliation is as in log.Reconciler.
	AwaitsReconciliation bool `json:"awaits_reconciliation,omitempty"`
}

// reach ranks copies of a log. A sequencer holds all of its epoch, whatever its
// followers were sent between its survey and theirs.
func (r *Replica) reach() EntryID {
	if r.Sequencer {
		return EntryID{r.Last.Epoch, math.MaxUint64}
	}
	return r.Last
}

// Survey is one log node's account of its disk.
type Survey struct {
	Node string `json:"node"`
	// Silence, if set, says why the node gave no account.
	Silence string `json:"silence,omitempty"`
	// Incarnation names the run of the node's process.
	Incarnation uint64 `json:"incarnation"`
	// Pledges counts those that this run has been bound by.
	Pledges uint64 `json:"pledges"`
	// Vouched means that an operator has vouched for this run.
	Vouched bool `json:"vouched,omitempty"`
	// Hears names the log nodes that it is in touch with.
	Hears    []string  `json:"hears,omitempty"`
	Replicas []Replica `json:"replicas,omitempty"`
}

// Seen is what the logs' clients know to have been committed. It can show that intact disks are outdated.
type Seen struct {
	// Positions has the highest that any client had seen of each log before the surveys were taken.
	Positions map[logtypes.Shard]logtypes.Position
	// Control, if set, is the latest copy that any client has of the control log's state.
	Control *Image
}

// An Image is a log's whole state at a committed position, as its machine restores it.
type Image struct {
	Position logtypes.Position `json:"position"`
	Snapshot []byte            `json:"snapshot"`
}

// Orders are a plan's instructions to one node.
type Orders struct {
	// Incarnation is that of the survey. A node that has restarted since may be
	// on another disk, and refuses the orders.
	Incarnation uint64 `json:"incarnation"`
	// Time is when the plan was made, by the planner's clock.
	Time logtypes.Time `json:"time"`
	// Vouch is the operator's word that the disk was not restored from an old copy,
	// and that all nodes but those Answering were stopped. It voids the first Pledges, where they are to such nodes.
	Vouch     bool     `json:"vouch,omitempty"`
	Answering []string `json:"answering,omitempty"`
	Pledges   uint64   `json:"pledges"`
	// ConfirmTime is the operator's word that most log nodes' clocks are right.
	ConfirmTime bool `json:"confirm_time,omitempty"`

	Restarts []Restart `json:"restarts,omitempty"`
}

// A Restart has a node continue a log from its own copy, as the only voter of a
// new generation. Whatever only the other replicas held is given up.
type Restart struct {
	Shard logtypes.Shard `json:"shard"`
	// From is the copy's last entry, as surveyed. The copy may have grown since.
	From EntryID `json:"from"`
	// To is where the log continues: at an epoch and a position that the lost replicas cannot have reached.
	To EntryID `json:"to"`
	// Image, if set, takes the place of the copy's state, unless the copy has got as far.
	Image *Image `json:"image,omitempty"`
}
