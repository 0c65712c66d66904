package sim

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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
		"return r.recoveryState != recovering && !last.before(r.last())", "return !last.before(r.last())"},
	{"vote below the catch-up target", "core/election.go", " && (r.recoveryState == recovered || !last.before(r.catchUpTarget))", ""},
	{"trust a majority that includes the restarted replica", "core/restart.go",
		"heard == len(v) && undamaged", "heard > 0 && undamaged"},
	{"catch up only to the commit point", "core/restart.go", "last := r.last()", "last := r.commit"},
	{"count a superseded incarnation", "core/peer.go",
		"n.hearOfRun(about, inc, heard)", "if about == p || about == n.self { n.hearOfRun(about, inc, heard) }"},
	{"keep a restarted follower's acknowledgements", "core/sequencer.go",
		"*f = follower{peer: p, ", "*f = follower{peer: p, match: f.match, flags: f.flags, "},
	{"serve with a majority wiped", "core/restart.go", "undamaged >= v.majority()", "undamaged > 0"},
	{"stay with the members that an old disk remembers", "core/restart.go",
		"if rep.members.newerThan(members) {", "if len(members.voters) == 0 {"},
	{"ask nobody whether the log has moved", "core/restart.go", " <= spareWitnesses", " <= 99"},
	{"ask only the founders whether it has", "core/node.go", "if cfg.MemberList != nil {", "if false {"},
	{"ask only those in a member list that may be old", "core/restart.go", "(p.alive || r.round.names(p))", "(p.alive || p.mayHoldLogs)"},
	{"remove a voter while few know of the move", "core/balance.go", "knowing < witnessesAmong(len(rest))", "knowing < 0"},
	{"confirm before committing in the new epoch", "core/clients.go", "if s.upheld < s.seal {", "if false {"},
	{"answer before a quorum has the same verdict", "core/verdicts.go", "pos := s.upheldThrough();", "pos := s.commit.pos;"},
	{"confirm in a round that began before the question", "core/clients.go", "readRequest{*q, s.asked + 1,", "readRequest{*q, max(1, s.asked),"},
	{"commit an earlier epoch's entry by counting copies", "core/sequencer.go", " || pos < s.seal {", " {"},
	{"stamp by the sequencer's own clock", "core/sequencer.go", "n.stampFor(s.latest)", "n.cfg.Clock()"},
	{"count a follower that has other verdicts", "core/sequencer.go", "f.flags&(flagRecovered|flagDiffers) == flagRecovered", "f.flags&flagRecovered != 0"},
	{"rebuild a follower on the sequencer's word alone", "core/verdicts.go", "case f.differsAt <= s.upheldThrough():", "case true:"},
	{"let go of entries that a frozen state lacks", "core/entrylog.go", "if r.frozen != nil {", "if false {"},
	{"keep a frozen state that a snapshot has replaced", "core/record.go", "r.halted, r.frozen = st, st.members, nil, nil", "r.halted = st, st.members, nil"},
	{"drop old segments before all is copied", "core/rewrite.go", "if c := &r.chunks[i]; c.ref.Segment < keepFrom {", "if c := &r.chunks[i]; false {"},
}

// plantedRecoveryBugs are in the rules for pledges and for recovery by an operator, which have scripts of their own.
var plantedRecoveryBugs = []plantedBug{
	{"resume on one vouched disk", "core/restart.go", "case m.isQuorum(trusted):", "case v.count(trusted) > 0:"},
	{"believe a disk that was formatted again", "core/message.go", "r.checkFormattedAgain(m.epoch)", ""},
	{"vouch for a disk that has never had an entry", "core/restart.go", " && rep.last.epoch > 0", ""},
	{"take orders meant for an earlier run", "core/operator.go", "orders.Incarnation != uint64(n.self.incarnation)", "false"},
	{"drop a replica with records that were given up", "core/operator.go", "if included {", "if included || true {"},
	{"forget at a restart that a replica was given up", "core/record.go", "f&storedGivenUp != 0", "false"},
	{"break a pledge", "core/message.go", " || r.breaksPledge(from, m)", ""},
	{"count the absent voter after a pledge", "core/pledge.go", "return from == r.pledge.absent", "return false"},
	{"forget a pledge at a restart", "core/restart.go", "h != nil && r.recoveryState != recovered {", "h != nil && false {"},
	{"ignore what came before a pledge", "core/pledge.go", "epoch: h.epoch, last: h.last}", "epoch: h.epoch}"},
	{"end a pledge on news that its holder has restarted", "core/replica.go",
		"r.restartRound()", "r.restartRound()\nif r.pledge != nil && r.pledge.holder == p {\nr.endPledge()\n}"},
	{"release a pledge and keep it", "core/pledge.go", "r.held = nil\n\t\tr.send(", "r.send("},
	{"keep a pledge that its giver has asked to end", "core/pledge.go", "r.held != nil && r.held.giver == from", "false"},
	{"rely on a holder that the disk does not name", "core/pledge.go", " || !r.mayRelyOn(rep.from)", ""},
	{"go on naming a holder that has been replaced", "core/restart.go", "r.disownReplacedHolder(from)", ""},
	// Three rules would each prevent this one: lineages, dropping what is queued, and renewing the request.
	{"hold a pledge from a run that has ended", "core/peer.go", "switch known := &about.lineage; {", `
		about.lineage = heard
		for _, p := range n.peers {
			if about == n.self {
				defer func(out []byte, held [2][]byte) { p.out, p.held = out, held }(p.out, p.held)
			}
		}
		for _, r := range n.replicas {
			if r != nil && r.held != nil {
				defer func(h *heldPledge, serial uint64) { h.serial = serial }(r.held, r.held.serial)
			}
		}
		switch known := new(lineage); {
		case true:`},
	{"acknowledge to the absent sequencer after a restart", "core/pledge.go", "r.leader != nil && r.leader != holder", "false"},
}

// plantedSoleVoterBugs need a log with one replica, and a moment that few seeds reach.
var plantedSoleVoterBugs = []plantedBug{
	{"lead alone before the vote is durable", "core/election.go", "r.node.soleCampaigns = append(r.node.soleCampaigns, soleCampaign{r, r.election, r.ticket})", "r.lead()"},
}

// plantedWitnessBugs are in the reads whose freshness a client checks itself.
var plantedWitnessBugs = []plantedBug{
	{"believe an assertion without a witness", "protocol/witness.go", "return (witnesses + 1) / 2", "return witnesses / 3"},
	{"take testimony for another sequencer", "protocol/witness.go", " && t.Standing == c.Standing", ""},
	{"assert its lead before committing in the new epoch", "core/witness.go", " || s.seal > s.upheld", ""},
	{"assert its lead in spite of its pledge", "core/witness.go", " || s.pledge != nil", ""},
	{"testify as a run that has been replaced", "core/witness.go", "uint64(p.incarnation)", "0"},
	{"testify while recovering", "core/witness.go", " || r.recoveryState == recovering", ""},
}

// plantedMemberBugs are in the rules for changes of members. The random worlds must find those in the first list by themselves.
var plantedMemberBugs, plantedScriptedMemberBugs = []plantedBug{
	{"count the sequencer as knowing of a move before it has synced", "core/balance.go", "return s.synced >= through", "return true"},
	{"move logs by any list, however old", "core/peer.go", "= h.membersVersion, h.takesReplicas", "= 0, true"},
	{"stay in good standing on news of another run", "core/peer.go", "\t\tn.startOver()\n", ""},
	{"remove another voter than one of two on a host", "core/balance.go", "s.spread(p) >= needed", "needed > 0"},
}, []plantedBug{
	{"move logs by a list that is known to be old", "core/balance.go", "p.alive && p.membersVersion > n.self.membersVersion", "false"},
	{"make a voter of a node without its word", "core/balance.go", "!p.alive || !p.takesReplicas", "!p.alive"},
	{"move logs by the founders", "core/balance.go", "return n.membersRead && !slices", "return !slices"},
}

func TestPlantedBugsStillApply(t *testing.T) {
	for _, bug := range slices.Concat(plantedBugs, plantedRecoveryBugs, plantedMemberBugs, plantedScriptedMemberBugs, plantedSoleVoterBugs, plantedWitnessBugs) {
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
	expectCaught(t, plantedBugs, "^(TestSeeds|TestOldVoters.*|TestASnapshotArrives.*|TestAVoterStays.*|TestAnEarlierEpochs.*|.*Verdicts.*)$")
	expectCaught(t, plantedRecoveryBugs, "^(TestSeeds|TestVouchingForA.*|TestDisksThat.*|TestOrders.*|TestReplicasThatReturn.*|TestAPledge.*|TestARestartedNode.*)$")
	expectCaught(t, plantedMemberBugs, "^TestSeedsWithChangingMembers$")
	expectCaught(t, plantedScriptedMemberBugs, "^(TestAnOldList.*|TestLogsDoNotMoveBack.*)$")
	expectCaught(t, plantedSoleVoterBugs, "^TestASoleVoter")
	expectCaught(t, plantedWitnessBugs, "Witness|^TestAPledge|^TestSeedsWithAnAbsentNode$", "SHARDLOG_SIM_WITNESSES=1")
}

func expectCaught(t *testing.T, bugs []plantedBug, tests string, env ...string) {
	finding := regexp.MustCompile(`(SHARDLOG_SIM_SEED=\d+ fails|seed \d+: at) .*`)
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			binary := filepath.Join(t.TempDir(), "sim.test")
			output, err := exec.Command("go", "test", "-overlay", bug.overlay(t), "-vet=off", "-ldflags=-s", "-c", "-o", binary).CombinedOutput()
			if err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			// The short pass is a part of the long one. It spares a bug that only a script finds from waiting for all the seeds.
			for _, seeds := range []string{"200", "10000"} {
				cmd := exec.Command(binary, "-test.failfast", "-test.run="+tests)
				cmd.Env = append(slices.Concat(os.Environ(), env), "SHARDLOG_SIM_SEEDS="+seeds, "SHARDLOG_SIM_MEMBER_SEEDS="+seeds)
				output, _ = cmd.CombinedOutput()
				if found := finding.Find(output); found != nil {
					t.Logf("%.200s", found)
					return
				}
			}
			t.Errorf("not caught:\n%s", output)
		})
	}
}
