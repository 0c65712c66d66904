# Old disks

**Problem.** A and B commit a record. B is restored from yesterday's backup, A is cut off, and B and C elect a sequencer without the record.
Nothing on B's disk shows that it is old. LogDevice's marker file detects only an empty disk.

**Options**, settled by argument and simulation.

1. *Detect the rollback*, by having peers remember a counter from B's disk. The one peer that B reaches may not have the latest, which is the
   whole problem.
2. *Rejoin as a new member at every start.* Safe, but after a power cut nobody is left to admit anyone.
3. *Fetch the latest log, uncommitted tail and all, before voting.* The design's rule. It needs a second way to move entries, from peers that are not
   the sequencer, and a second set of rules for what they may overwrite.
4. *Fetch only its last position and epoch, as a bar.* Chosen. B votes only for logs that reach the bar, and counts toward commits once its own
   does. It behaves as if it had the tail, and the entries come later by the ordinary path. After a power cut, the replica with the latest log is
   the only one at its bar, so it is elected.

**What the bar needed on top.**

- *Incarnations.* With five replicas, B can recover from the three that are not the sequencer while its old acknowledgement still stands there.
  Every frame lists the incarnations that its sender knows, so whichever of the three completes that commit also voids B's part in it.
  The number cannot come from the disk, and a clock may step back, so it starts from the clock and jumps past any higher one that a peer reports.
- *One round, one set of incarnations.* I first meant to drop only the restarted peer's answer. But then one peer can answer while it lacks a record, be repaired,
  and a second lose its disk and answer too. Never more than a minority is faulty at once, and yet no answer has the record. Any restart now voids the whole round.
- *A pointer left behind.* A node that has left a log keeps the new voters. If it answered "I have nothing", an old B and a stale C would revive the old voters.
- *Damage as a flag.* A replica that knows it has lost data still answers, but is no evidence. With a majority of those, the log waits for an operator.

**Wrong guess.** To be careful, I made a round satisfy both the committed voters and a pending change. The simulator found the cost: a sequencer commits the removal of a
wiped node and is wiped itself before anyone hears. Only one of the real voters is lost, but the old set has two, and the log refused for ever. The pending set alone is
enough, because its majorities overlap the old one's.

**The price.** With three replicas, a restart needs both other nodes. One dead node and one restart stop the log, where Raft would go on. We accept that, since a wrong answer
is worse than none. Five replicas, or a spare node to replace the dead one, avoid it. [Pledges](log-pledges.md) have since removed most of that price.

Recovery by an operator has [its own page](log-operator-recovery.md).

## A log that has moved

**Problem.** A log moves from A, B, C to B, D, E while C is cut off. A, which has left, is wiped, and B is rolled back to before the move. B hears from all of A, B and C, two of them
undamaged, and they serve the old log. This was first written down as a limit that needed the three to be cut off from everyone else. Both halves of that were wrong.

- It is inside the failure model: of the log's replicas only B has lost anything. The simulator never reached it because it counts lost disks per cluster, not per log.
- It needs no partition. The old voters asked only each other, so it was a race with the new ones, and no race at all once the log had left all three.

`sim/moved_test.go` scripts it on the real core, with 20 seeds each. Runs in which an old log was revived, before the change:

| The log moves to | Network whole | A, B and C shut in |
| --- | --- | --- |
| B, D, E | 1 | 20 |
| D, E, F | 20 | 20 |

**Options**, settled by argument.

1. *An empty voter counts only if a majority of the rest is in good standing.* After a power cut nobody is, so one wiped disk would need an operator.
2. *Ask the other nodes that are reachable.* Cheap, but a node that boots slowly or is cut off reopens the hole.
3. *Ask every member, whenever "heard from all" includes a damaged voter.* Chosen. A majority of the real voters had the change and only a minority can have lost it, so some
   member says so. It may be just one, so none can be skipped.
4. *Ask every member after every power cut.* It would also catch a former voter that was rolled back, but any one dead node would then stop every log.

**The price.** With a wiped voter, a second voter restarting and any third node down, the log now waits until that node is back or removed. The control log cannot wait so: a starting
node goes by the founders, some long retired, and only the control log can tell it better. It gives up on a silent node after 2 minutes. A timer there only narrows the hole.

**Nearly a bug.** Logs wait for the real list of members, and a node was told of that only if it differed from the founders. The simulator, which always tells, could not see the
2 minutes that this would have cost. `TestPowerCutWithAWipedLogDisk` runs real processes without `--hurry` for that reason.

**Wrong guess: that the rest could not be closed.** I argued from two histories. In one, A, B and C are the whole cluster, lose power, and A's disk is wiped. In the other, D and E join
after B's backup, the logs move, A is wiped, B is restored, and the three are shut in. Their disks and messages are the same, and the first must resume. So option 3 shipped with the control
log's case as a skipped test. But the two differ outside the disks: an operator lists D and E in every host's cluster file before adding them, and a node reads that file as it starts.

**What is there now** is option 4 with its price cut, for all logs alike and with no timer:

- Any recovery without a majority in good standing asks every node in the file, or in the list of members once it has one.
- One may stay silent, so one dead node stops nothing. That is safe only if two intact nodes know of a move. A majority knowing leaves one, once a minority has forgotten. So a voter
  is now removed only when a majority *and one* of those that stay hold the latest change. With three replicas that is all three.
- I considered letting a whole minority be silent. That needs every remaining voter to know, and with five replicas and two dead, neither could ever be removed.
- I considered recording each shard's moves in the control log. It leaves the control log's own moves, and puts that log on the path of every cold start.

The price is that two dead log nodes, not yet retired, hold up logs whose voters restart together.

`TestAnyDiskThatHoldsNoReplicaMayBeLost` now counts lost disks per log, as the failure model does: it moves logs at random over eight nodes, and then wipes or rolls back every disk that it may.
With the asking switched off it revives a log in 11 of 200 seeds; with it, in none of 8,000. It also found that a rolled-back former voter whose peers were all wiped waited for ever, which harmed only its
own readiness. It now asks the others too. My first two tests of the removal rule could not fail, since other rules held the voter in place; planting the bug showed that.

**A model's review found that the file can be old too.** A node reads it only as it starts. B is restored from a backup and cut off; E, F and G are then added and take the log; C, which has left,
is wiped and shut in with A and B. B asks the nodes that it knows, needs all but one, and revives the log: in 20 of 20 seeds. The simulator gave every node the final file from the first.
C had read the new file, and so has anyone who forgets a move, since forgetting takes a restart. So frames now carry the sender's roll, a round needs those on its witnesses' rolls too,
and any change of a roll restarts the round. My first version heeded every node that answered, and one that was no member and held a stale list then undid an operator's retirement of a
dead node; an existing test caught that. The same review made the removal rule ask for the seal as well as the change. That is by argument: no run showed it.

**Asking everyone costs messages: logs × replicas × nodes at a cold start.** `logbench -parts restart` with 16,384 logs, all nodes on 8 cores of a busy shared machine, in seconds:

| Log nodes | Voters only | Everyone | Everyone, with rolls in frames |
| --- | --- | --- | --- |
| 5 | 0.63, 0.75 | 0.97, 0.87 | 0.71 |
| 30 | 1.67, 1.51 | 5.34, 4.39 | 4.70 |

I guessed that the scans of a round's reports were the cost. The last column had two shortcuts for them and gained nothing, so one was taken out again.

**An older bug, found on the way.** The change shifted the simulator's runs, and seed 82356 then made no progress. A retirement arrived late, after the same sequencer had made that node a learner
and proposed it as a voter, and emptied it. With two more disks lost, three of six voters were damaged and the log refused for good. A retirement now carries the sequencer's
count of attempts, and loses to any later one (`38e0d9f`). With both changes, seeds 1 to 90,000 pass and all 16 planted bugs are caught.

**Two more, found by other models.** A reviewing model broke the first version within minutes: a node that was started before later ones were listed asked only its own old roll. Frames now carry each
sender's roll (80a1720). And seed 52055780, one of 100,000 new ones, had two sequencers in one epoch of a log with a single replica: a sole voter led before its vote was synced, and a power cut freed
that vote. It had committed nothing. It now waits for the sync.

## A process that was frozen and replaced

A process that hears of a higher incarnation of *itself* may have been frozen and replaced, so it resigns and begins again at step 1.
Clocks may be wrong, so a higher incarnation proves nothing: a peer that knows of another run answers with a higher one still, and believes the process only once it has outbid that very run. This adds a round trip to a start.
A bid that is older than the peer's own run does not count, since the nodes that knew of it may have restarted and gone on with the other process. The peer then has the bidder outbid it again.
