//go:build linux

package nemesis

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// A Schedule says which faults to inject. The seed fixes their order, targets and
// lengths, apart from which node happens to be a sequencer.
type Schedule struct {
	Seed  int
	Kinds []string // empty for all
	// Then are injected last, once each and in order.
	Then []string
	// Length is the least time to go on for. Every kind is injected at least once, however long that takes.
	Length time.Duration
	// Enough reports whether the clients have done enough to be judged. Until they have, the faults go on past Length.
	Enough func() bool
	// Hold is about how long a fault lasts, and Rest how long the cluster is left alone before it.
	Hold, Rest time.Duration
	Timeout    time.Duration
	Clients    Clients
	Record     *history.Recorder
	Progress   io.Writer
}

// Clients is what the faults need of the cluster's clients.
type Clients interface {
	// AwaitService returns once clients are served again.
	AwaitService() error
	// AwaitServiceDuringFault is the same, but expects nothing of any one node.
	AwaitServiceDuringFault() error
	// Flood asks more of the query nodes than they can serve. Stop reports whether they refused any of it.
	Flood(seed uint64) (stop func() bool)
	// FloodWrites does the same to the ingest nodes, if their memory is small.
	FloodWrites(seed uint64) (stop func() bool)
	// These run scripts around a fault of one ingest node, judge them, and report whether it bit: see drive/late.go.
	RepeatHeldCalls(seed uint64, victim string, pause func() (wake func() bool)) bool
	CutDropsShort(victim string, kill func()) bool
	FillBacklog(victim string) (check func() bool)
	// WatchTimes checks stamps and times of arrival until it is stopped.
	WatchTimes() (stop func() bool)
	// Follow tells the clients which nodes there are now.
	Follow(*Topology)
}

// Kinds lists the kinds of fault within the failure model.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

func (c *Cluster) choose(s Schedule) (chosen []kind, err error) {
	for _, name := range s.Kinds {
		if !slices.Contains(Kinds(), name) {
			return nil, fmt.Errorf("there is no fault %q", name)
		}
	}
	_, noStrace := exec.LookPath("strace")
	for _, k := range kinds {
		switch {
		case (len(s.Kinds) > 0 || k.named) && !slices.Contains(s.Kinds, k.name):
		case k.name == "full-disk" && !c.nodes[0].mounted:
			fmt.Fprintf(s.Progress, "SKIPPED %s: it needs root, to mount\n", k.name)
		case k.needsRoot && k.name != "full-disk" && (os.Geteuid() != 0 || noStrace != nil):
			fmt.Fprintf(s.Progress, "SKIPPED %s: it needs root and strace\n", k.name)
		default:
			chosen = append(chosen, k)
		}
	}
	return chosen, nil
}

// ErrStuck means that the cluster did not recover, which is in the record.
var ErrStuck = errors.New("the cluster did not recover")

// maxExtraEpisodes bounds how long a run goes on for the sake of Schedule.Enough, after which the judge finds it invalid.
// It is a count and not a time, since on any machine an episode ends only once every dataset has been served again.
const maxExtraEpisodes = 20

// Run injects the schedule's faults.
func (c *Cluster) Run(s Schedule) error {
	var last []kind
	for _, name := range s.Then {
		chosen, err := c.choose(Schedule{Kinds: []string{name}, Progress: s.Progress})
		if err != nil {
			return err
		}
		last = append(last, chosen...)
	}
	err := c.runRounds(s)
	for i := 0; i < len(last) && err == nil; i++ {
		err = c.episode(s, rand.New(rand.NewPCG(uint64(s.Seed), uint64(2+i))), last[i:i+1])
	}
	return err
}

// runRounds injects faults in rounds, each of which has every kind once. Half of them get a second fault on top.
func (c *Cluster) runRounds(s Schedule) error {
	chosen, err := c.choose(s)
	if err != nil || len(chosen) == 0 {
		return err
	}
	rng, end := rand.New(rand.NewPCG(uint64(s.Seed), 0)), time.Now().Add(s.Length)
	extraEpisodes := 0
	for round := 0; ; round++ {
		for _, i := range order(rng, chosen) {
			if round > 0 && time.Now().After(end) {
				if s.Enough() || extraEpisodes == maxExtraEpisodes {
					return nil
				}
				extraEpisodes++
			}
			time.Sleep(s.Rest)
			together := []kind{chosen[i]}
			if extras := onTopOf(chosen[i], chosen); len(extras) > 0 && (rng.IntN(2) == 0 || chosen[i].moves) {
				together = append(together, oneOf(rng, extras...))
			}
			if err := c.episode(s, rand.New(rand.NewPCG(rng.Uint64(), 0)), together); err != nil {
				return err
			}
		}
	}
}

// order returns the indexes of one round's kinds.
func order(rng *rand.Rand, chosen []kind) []int {
	var early, late []int
	for i, k := range chosen {
		if k.late {
			late = append(late, i)
		} else {
			early = append(early, i)
		}
	}
	var shuffled []int
	for _, i := range rng.Perm(len(early)) {
		shuffled = append(shuffled, early[i])
	}
	return append(shuffled, late...)
}

// onTopOf returns the kinds that may be added to a first. With one of a log's three replicas dead for good,
// a second that restarts at once is meant to wait for an operator (docs/internals/log.md), so none is restarted then.
func onTopOf(first kind, chosen []kind) []kind {
	return slices.DeleteFunc(slices.Clone(chosen), func(k kind) bool {
		return k.alone || k.damages || first.name == "replace-dead-log" && strings.HasPrefix(k.name, "kill")
	})
}

// episode injects faults, heals them in any order, and waits for the cluster to be whole again.
func (c *Cluster) episode(s Schedule, rng *rand.Rand, together []kind) (err error) {
	var ops []*history.Op
	var heals []func()
	var unfinished []step
	for _, k := range together {
		st := &strike{Cluster: c, rng: rng, hold: s.Hold, clients: s.Clients}
		op := &history.Op{Kind: history.Fault, Sent: s.Record.Now(), Fault: &history.FaultInfo{Kind: k.name}}
		heal := k.inject(st)
		op.Message = strings.Join(st.targets, " ")
		fmt.Fprintf(s.Progress, "%v %s %.120s\n", op.Sent, k.name, op.Message)
		ops, heals = append(ops, op), append(heals, func() { op.Fault.Bit, op.Fault.Masked, err = heal(), k.masked, errors.Join(err, st.err) })
		unfinished = append(unfinished, st.unfinished...)
		if k.moves && len(together) > 1 {
			time.Sleep(time.Duration(rng.Int64N(int64(200 * time.Millisecond))))
			continue
		}
		time.Sleep(time.Duration(max(1, k.holds))*s.Hold - time.Duration(rng.Int64N(int64(s.Hold/2))))
	}
	for _, i := range rng.Perm(len(heals)) {
		heals[i]()
	}
	healed := s.Record.Now()
	stuck := c.recover(s, unfinished, together[0].damages)
	for _, op := range ops {
		op.Returned, op.Fault.Repaired = healed, s.Record.Now()
		s.Record.Add(op)
	}
	if stuck != nil {
		s.Record.Lapse(history.Recovers, "after %s was healed at %v: %v", together[0].name, healed, stuck)
		return ErrStuck
	}
	return err
}

// Dooms lists the faults beyond the failure model.
var Dooms = []string{"log-majority-lost", "logs-lost", "log-majority-damaged", "log-majority-silent-or-lost", "blobs-lost", "blobs-damaged"}

// Doom loses more than the cluster can survive. Every node is restarted, so that no cache hides the loss.
// Write is called for some last acknowledged writes.
func (c *Cluster) Doom(name string, seed int, record *history.Recorder, write func()) error {
	if !slices.Contains(Dooms, name) {
		return fmt.Errorf("there is no doom %q", name)
	}
	s := &strike{Cluster: c, rng: rand.New(rand.NewPCG(uint64(seed), 1))}
	victims := s.role("blob")
	if strings.HasPrefix(name, "log") {
		victims = s.role("log")
	}
	if strings.Contains(name, "majority") {
		// The survivor has missed the last writes, so it would be wrong to carry on from it.
		c.stop(syscall.SIGKILL, victims[0])
		victims = victims[1:]
	}
	var silent []*node
	if strings.Contains(name, "silent") {
		silent, victims = victims[:1], victims[1:]
	}
	write()
	op := &history.Op{Kind: history.Fault, Sent: record.Now(), Fault: &history.FaultInfo{Kind: name, Bit: true, Fatal: true}}
	c.stop(syscall.SIGKILL, c.nodes...)
	for _, n := range victims {
		if strings.HasSuffix(name, "lost") {
			s.err = errors.Join(s.err, n.wipe())
		} else {
			n.flipBits(s.rng, 1, 2000)
		}
	}
	s.startAll(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(silent, n) }))
	if len(silent) > 0 {
		s.err = errors.Join(s.err, s.vouchInVain())
	}
	op.Returned = record.Now()
	record.Add(op)
	return s.err
}
