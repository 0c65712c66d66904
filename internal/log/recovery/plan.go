package recovery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Need is what a log that does not serve needs in order to resume.
type Need string

const (
	// NeedsTime is a log with a majority of current replicas. It is about to elect a sequencer.
	NeedsTime Need = "time"
	// NeedsVouching is a log with a majority of intact replicas. Every acknowledged
	// record is on one of them, unless a disk was restored from an old copy. It may also be a log
	// whose one current replica holds the pledge of another, and so has every acknowledged record.
	NeedsVouching Need = "vouching"
	// NeedsLoss is a log without such a majority: the replicas that are silent,
	// empty or damaged may have acknowledged records that the rest never had.
	NeedsLoss Need = "loss"
	// NeedsDisk is a log of which no node that answers has a copy.
	NeedsDisk Need = "disk"
	// NeedsReconciling is a log that has resumed after a loss, or shares a dataset with one, and
	// refuses batches until the shards have been reconciled. That needs every other log to serve.
	NeedsReconciling Need = "reconciling"
)

// Disk sums up one node's survey.
type Disk struct {
	Node    string `json:"node"`
	Silence string `json:"silence,omitempty"`
	// Replicas counts those that hold a copy of their log, by their state. An empty disk has none.
	Replicas map[State]int `json:"replicas"`
}

// Group is the logs that are in the same situation.
type Group struct {
	Need Need `json:"need"`
	// Control says whether the control log is among them, and Shards lists the rest.
	Control bool             `json:"control"`
	Shards  []logtypes.Shard `json:"shards"`
	// Intact, Silent, Empty and Damaged divide the logs' voters. Each log may be on only some of the intact nodes.
	Intact  []string `json:"intact,omitempty"`
	Silent  []string `json:"silent,omitempty"`
	Empty   []string `json:"empty,omitempty"`
	Damaged []string `json:"damaged,omitempty"`
	// Vouched, with NeedsVouching, means that a majority has been vouched for already, so the logs should be about to resume.
	Vouched bool `json:"vouched,omitempty"`
	// Source has the latest copy that is left, with NeedsLoss. What was written
	// to one of these logs after CompleteUntil may be missing from it.
	Source        string    `json:"source,omitempty"`
	CompleteUntil time.Time `json:"complete_until,omitzero"`
}

// Plan is what is known of the logs that do not serve, and what could be done for them.
type Plan struct {
	Disks   []Disk  `json:"disks"`
	Waiting []Group `json:"waiting"`
	// ShortOfReplicas counts the logs that serve with fewer voters than they should have.
	ShortOfReplicas int `json:"short_of_replicas"`
	// Outdated means that a log's disks look intact, but lack records that clients have seen. They are old copies,
	// or were left behind by an accepted loss.
	Outdated bool `json:"outdated,omitempty"`
	// Running names the silent voters of waiting logs that another log node hears from. Their
	// logs may well be serving, and an operator's word that they are stopped would be false.
	Running []string `json:"running,omitempty"`
	// Loss identifies what the plan would give up, if anything. An operator accepts
	// the loss by naming it, and so never accepts another than the one that was shown.
	Loss string `json:"loss,omitempty"`

	made     time.Time
	surveys  []Survey
	restarts map[string][]Restart // by node
}

// A nodeReplica is a replica with the name of its node.
type nodeReplica struct {
	node    string
	vouched bool
	*Replica
}

// index returns each log's replicas, and which nodes have answered.
func index(surveys []Survey) (byLog map[logtypes.Shard][]nodeReplica, answered map[string]bool) {
	byLog, answered = map[logtypes.Shard][]nodeReplica{}, map[string]bool{}
	for _, s := range surveys {
		answered[s.Node] = s.Silence == ""
		for i, r := range s.Replicas {
			byLog[r.Shard] = append(byLog[r.Shard], nodeReplica{s.Node, s.Vouched, &s.Replicas[i]})
		}
	}
	return byLog, answered
}

// OnOldDisks returns the logs whose disks have gone back from what clients have seen. Those that
// were found earlier stay until some disk has that, since silence does not say that they are current.
func OnOldDisks(surveys []Survey, seen map[logtypes.Shard]logtypes.Position, earlier []logtypes.Shard) (logs []logtypes.Shard) {
	byLog, answered := index(surveys)
	known := slices.AppendSeq(slices.Clone(earlier), maps.Keys(byLog))
	slices.Sort(known)
	for _, shard := range slices.Compact(known) {
		v := newLogView(byLog[shard], seen[shard])
		if v.onOldDisks(answered) || !v.reachesSeen() && slices.Contains(earlier, shard) {
			logs = append(logs, shard)
		}
	}
	return logs
}

// NewPlan takes a survey of every log node, those that are silent included.
// The time only orders generations that were started unknown to each other.
func NewPlan(surveys []Survey, shards, replicas int, seen Seen, now time.Time) *Plan {
	p := &Plan{Waiting: []Group{}, made: now, surveys: surveys, restarts: map[string][]Restart{}}
	byLog, answered := index(surveys)
	for _, s := range surveys {
		disk := Disk{Node: s.Node, Silence: s.Silence, Replicas: map[State]int{}}
		for _, r := range s.Replicas {
			if r.State != Empty {
				disk.Replicas[r.State]++
			}
		}
		p.Disks = append(p.Disks, disk)
	}

	// Old copies cast doubt on every log of their nodes, and vouching covers whole nodes.
	views, mayVouch := make([]logView, shards+1), true
	for slot := range views {
		shard := logtypes.Shard(slot) - 1 // the control log wraps round to come first
		views[slot] = newLogView(byLog[shard], seen.Positions[shard])
		mayVouch = mayVouch && !views[slot].onOldDisks(answered)
		p.Outdated = p.Outdated || !mayVouch || views[slot].superseded()
	}

	groups, loss := map[string]int{}, xxh3.New()
	for slot := range views {
		shard, view := logtypes.Shard(slot)-1, &views[slot]
		g := view.judge(answered, mayVouch && !view.superseded())
		if g.Need == "" {
			if len(view.voters) < replicas {
				p.ShortOfReplicas++
			}
			continue
		}
		if g.Need == NeedsLoss {
			var image *Image
			if shard == logtypes.Control {
				image = seen.Control
			}
			p.restarts[g.Source] = append(p.restarts[g.Source], view.restart(image, now))
			fmt.Fprintln(loss, shard, g.Source, g.Silent)
			p.Loss = fmt.Sprintf("%016x", loss.Sum64())
		}
		p.add(groups, shard, g)
	}
	p.findRunning()
	return p
}

func (p *Plan) findRunning() {
	for _, g := range p.Waiting {
		for _, name := range g.Silent {
			heard := slices.ContainsFunc(p.surveys, func(s Survey) bool { return slices.Contains(s.Hears, name) })
			if heard && g.inDoubt() && !slices.Contains(p.Running, name) {
				p.Running = append(p.Running, name)
			}
		}
	}
}

// inDoubt reports whether a silent node may have acknowledged records that those which answer lack.
func (g Group) inDoubt() bool { return g.Need != NeedsTime && g.Need != NeedsReconciling }

// InDoubt counts the logs of which a silent node may have the only current copy.
func (p *Plan) InDoubt() (logs int) {
	for _, g := range p.Waiting {
		if !g.inDoubt() {
			continue
		}
		logs += len(g.Shards)
		if g.Control {
			logs++
		}
	}
	return logs
}

// MayReconcile reports whether reconciling is needed, and all that is.
func (p *Plan) MayReconcile() bool {
	return len(p.Waiting) > 0 && !slices.ContainsFunc(p.Waiting, func(g Group) bool { return g.Need != NeedsReconciling })
}

// add puts a log in its group. The groups map has each group's index.
func (p *Plan) add(groups map[string]int, shard logtypes.Shard, g Group) {
	key := fmt.Sprint(g.Need, g.Vouched, g.Silent, g.Empty, g.Damaged, g.Source)
	if _, ok := groups[key]; !ok {
		g.Shards = []logtypes.Shard{}
		groups[key], p.Waiting = len(p.Waiting), append(p.Waiting, g)
	}
	group := &p.Waiting[groups[key]]
	if shard == logtypes.Control {
		group.Control = true
	} else {
		group.Shards = append(group.Shards, shard)
	}
	group.Intact = slices.Compact(slices.Sorted(slices.Values(slices.Concat(group.Intact, g.Intact))))
	if g.CompleteUntil.Before(group.CompleteUntil) {
		group.CompleteUntil = g.CompleteUntil
	}
}

// Orders returns the instructions for each node that has any. Without
// acceptLoss they can lose nothing, as long as the operator's word is true.
func (p *Plan) Orders(vouch, acceptLoss bool) map[string]Orders {
	vouch = vouch && slices.ContainsFunc(p.Waiting, func(g Group) bool { return g.Need == NeedsVouching })
	var answering []string
	for _, s := range p.surveys {
		if s.Silence == "" {
			answering = append(answering, s.Node)
		}
	}
	all := map[string]Orders{}
	for _, s := range p.surveys {
		orders := Orders{Incarnation: s.Incarnation, Time: logtypes.TimeOf(p.made), Vouch: vouch, Answering: answering, Pledges: s.Pledges}
		if acceptLoss {
			orders.Restarts = p.restarts[s.Node]
		}
		if s.Silence == "" && (orders.Vouch || len(orders.Restarts) > 0) {
			all[s.Node] = orders
		}
	}
	return all
}

// logView is what the surveys say of one log.
type logView struct {
	replicas   []nodeReplica
	generation uint64 // the latest that any replica knows of
	voters     []string
	staying    []string // see Voters
	// source has the latest copy. Its Replica is nil if there is none.
	source nodeReplica
	// seen is the highest position that any client has seen.
	seen logtypes.Position
}

// newLogView finds the voters as the nodes themselves do: the newest committed
// ones, or the change to them that the latest intact log has in hand.
func newLogView(replicas []nodeReplica, seen logtypes.Position) logView {
	v := logView{replicas: replicas, seen: seen}
	for _, r := range replicas {
		v.generation, v.seen = max(v.generation, Generation(r.Epoch)), max(v.seen, r.Seen)
		if r.State != Empty && (v.source.Replica == nil || v.source.reach().before(r.reach())) {
			v.source = r
		}
	}
	var voters Voters
	var latestIntact *Replica
	for _, r := range replicas {
		if Generation(r.Epoch) != v.generation || r.State == GivenUp {
			continue
		}
		if r.Committed.newerThan(voters) {
			voters = r.Committed
		}
		if v.intact(r) && (latestIntact == nil || latestIntact.Last.before(r.Last)) {
			latestIntact = r.Replica
		}
	}
	if latestIntact != nil && latestIntact.Latest.newerThan(voters) {
		voters = latestIntact.Latest
	}
	v.voters, v.staying = slices.Sorted(slices.Values(voters.Names)), voters.Staying
	return v
}

// isQuorum reports whether these voters can decide for the log.
func (v *logView) isQuorum(names []string) bool {
	staying := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(v.staying, name) })
	return len(names) > len(v.voters)/2 || len(staying) > len(v.staying)/2
}

func (v *logView) intact(r nodeReplica) bool {
	return (r.State == Current || r.State == Recovering) && Generation(r.Epoch) == v.generation
}

// superseded reports whether the log has gone on, after an accepted loss, on nodes that do not answer.
// Its replicas may only have been left behind, so it says nothing about other logs. If those are on old disks, they show it
// themselves, because clients note every log's end after a loss (see package highwater).
func (v *logView) superseded() bool {
	return v.source.Replica != nil && v.source.Last.Position.History() < v.seen.History()
}

// onOldDisks reports whether vouching would resume the log without a record that a client has seen.
// An intact majority has every committed record, so one of those disks must be an old copy.
func (v *logView) onOldDisks(answered map[string]bool) bool {
	return !v.superseded() && v.judge(answered, true).Need == NeedsVouching && !v.reachesSeen()
}

func (v *logView) reachesSeen() bool {
	return slices.ContainsFunc(v.replicas, func(r nodeReplica) bool { return v.intact(r) && r.Last.Position >= v.seen })
}

// mayBeFormattedAgain reports whether a replica has never had an entry, though the log has, or may have on a silent voter.
func (v *logView) mayBeFormattedAgain(r nodeReplica, answered map[string]bool) bool {
	if r.State != Recovering || r.Last.Epoch > 0 {
		return false
	}
	return v.source.Last.Epoch > 0 || slices.ContainsFunc(v.voters, func(name string) bool { return !answered[name] })
}

// covered reports whether a voter needs only an operator's word to recover by its pledge, whatever is on its disk.
func (v *logView) covered(r nodeReplica) bool {
	holds := func(h nodeReplica) bool { return h.node == r.PledgedTo && h.State == Current && v.intact(h) }
	return r.Covered && len(v.voters) == 3 && slices.Contains(v.voters, r.node) && slices.Contains(v.voters, r.PledgedTo) &&
		slices.ContainsFunc(v.replicas, holds)
}

// judge returns the log's group, which has no Need if the log serves.
func (v *logView) judge(answered map[string]bool, mayVouch bool) Group {
	var g Group
	var current, vouched []string
	for _, name := range v.voters {
		i := slices.IndexFunc(v.replicas, func(r nodeReplica) bool { return r.node == name })
		switch {
		case !answered[name]:
			g.Silent = append(g.Silent, name)
		case i < 0 || v.replicas[i].State == Empty || v.mayBeFormattedAgain(v.replicas[i], answered):
			g.Empty = append(g.Empty, name)
		case !v.intact(v.replicas[i]):
			g.Damaged = append(g.Damaged, name)
		default:
			g.Intact = append(g.Intact, name)
			if v.replicas[i].vouched {
				vouched = append(vouched, name)
			}
			if r := v.replicas[i]; r.State == Current && (r.PledgedTo == "" || answered[r.PledgedTo]) {
				current = append(current, name)
			}
		}
	}
	sequencer := slices.IndexFunc(v.replicas, func(r nodeReplica) bool { return r.Serving && v.intact(r) })
	covered := slices.IndexFunc(v.replicas, v.covered)
	switch {
	case sequencer >= 0 && !v.superseded():
		if v.replicas[sequencer].AwaitsReconciliation {
			g.Need = NeedsReconciling
		}
	case v.isQuorum(current) && !v.superseded():
		g.Need = NeedsTime
	case v.isQuorum(g.Intact) && mayVouch:
		g.Need, g.Vouched = NeedsVouching, v.isQuorum(vouched)
	case covered >= 0 && mayVouch:
		g.Need, g.Vouched = NeedsVouching, v.replicas[covered].vouched
	case v.source.Replica != nil:
		g.Need, g.Source = NeedsLoss, v.source.node
		if v.source.LastTime != 0 {
			g.CompleteUntil = v.source.LastTime.Std()
		}
	default:
		g.Need = NeedsDisk
	}
	return g
}

// historyStride spreads restarts over so many histories. Two restarts of one log
// that know nothing of each other then almost never use the same positions.
const historyStride = 1024

func (v *logView) restart(image *Image, now time.Time) Restart {
	generation := max(v.generation+1, uint64(uint32(now.Unix())))
	history := v.seen.History()
	if image != nil {
		history = max(history, image.Position.History())
	}
	for _, r := range v.replicas {
		history = max(history, r.Last.Position.History(), r.Committed.Position.History())
	}
	history += 1 + generation%historyStride
	return Restart{Shard: v.source.Shard, From: v.source.Last, To: EntryID{FirstEpoch(generation), logtypes.StartOfHistory(history)}, Image: image}
}
