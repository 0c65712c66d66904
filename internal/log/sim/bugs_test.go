package sim

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/lanternwatch/shardlog/test/plant"
)

type plantedBug struct {
	name, file, correct, wrong string
}

var plantedBugs = []plantedBug{
	{"acknowledge before fsync", "core/message.go",
		"if r.ticket > r.node.wal.Synced() {", "if m.kind != msgAck && r.ticket > r.node.wal.Synced() {"},
	{"sequencer counts its own copy before fsync", "core/sequencer.go", "return s.synced", "return s.written"},
	{"no fsync at all", "wal/batch.go", "err := w.file.Sync(); err != nil", "err := error(nil); err != nil"},
	{"vote after a rollback", "core/election.go",
		"return r.standing != unproven && !last.before(r.last())", "return !last.before(r.last())"},
	{"vote below the bar", "core/election.go", " && (r.standing == good || !last.before(r.bar))", ""},
	{"trust a majority that includes the restarted replica", "core/standing.go",
		"heard == len(v) && undamaged", "heard > 0 && undamaged"},
	{"catch up only to the commit point", "core/standing.go", "last := r.last()", "last := r.commit"},
	{"count a superseded incarnation", "core/peer.go",
		"n.learnIncarnation(about, inc)", "if about == p || about == n.self { n.learnIncarnation(about, inc) }"},
	{"keep a restarted follower's acknowledgements", "core/sequencer.go",
		"*f = follower{peer: p, ", "*f = follower{peer: p, match: f.match, flags: f.flags, "},
	{"serve with a majority wiped", "core/standing.go", "undamaged >= v.majority()", "undamaged > 0"},
	{"stay with the members that an old disk remembers", "core/standing.go",
		"if rep.members.newerThan(members) {", "if len(members.voters) == 0 {"},
	{"ask nobody whether the log has moved", "core/standing.go", " > spareWitnesses {", " > 99 {"},
	{"ask only the founders whether it has", "core/node.go", "if cfg.Roll != nil {", "if false {"},
	{"ask only those in a roll that may be old", "core/standing.go", "(p.alive || r.round.names(p))", "(p.alive || p.mayHoldLogs)"},
	{"remove a voter while few know of the move", "core/balance.go", "rest.majority()+spareWitnesses", "0"},
	{"confirm before committing in the new epoch", "core/clients.go", "if !s.sealed() {", "if false {"},
	{"confirm in a round that began before the question", "core/clients.go", "question{*q, s.asked + 1,", "question{*q, max(1, s.asked),"},
	{"commit an earlier epoch's entry by counting copies", "core/sequencer.go", " || pos < s.seal {", " {"},
	{"stamp by the sequencer's own clock", "core/sequencer.go", "order.Time { return p.clock }", "order.Time { return n.self.clock }"},
	{"count a follower that has other verdicts", "core/sequencer.go", "f.flags&(flagGood|flagDiffers) == flagGood", "f.flags&flagGood != 0"},
	{"rebuild a follower on the sequencer's word alone", "core/verdicts.go", "case f.differsAt <= s.upheldThrough():", "case true:"},
	{"drop old segments before all is copied", "core/reclaim.go", "if c := &r.chunks[i]; c.ref.Segment < keepFrom {", "if c := &r.chunks[i]; false {"},
}

func TestPlantedBugsStillApply(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) { bug.overlay(t) })
	}
}

func (b plantedBug) overlay(t *testing.T) string {
	return plant.Overlay(t, filepath.Join("..", b.file), b.correct, b.wrong)
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if os.Getenv("SHARDLOG_SIM_BUGS") == "" {
		t.Skip("builds the simulator once for each bug; set SHARDLOG_SIM_BUGS=1")
	}
	finding := regexp.MustCompile(`(SHARDLOG_SIM_SEED=\d+ fails|seed \d+: at) .*`)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			cmd := exec.Command("go", "test", "-overlay", bug.overlay(t), "-vet=off", "-count=1", "-timeout=0", "-failfast",
				"-run=^(TestSeeds|TestOldVoters.*|TestAVoterStays.*|.*Verdicts.*)$", ".")
			cmd.Env = append(os.Environ(), "SHARDLOG_SIM_SEEDS=10000")
			output, _ := cmd.CombinedOutput()
			if found := finding.Find(output); found != nil {
				t.Logf("%.200s", found)
			} else {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
}
