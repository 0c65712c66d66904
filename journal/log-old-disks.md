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
is worse than none. Five replicas, or a spare node to replace the dead one, avoid it.

**Not covered.** One case that needs a wiped former member as well as a rollback (see [docs/log.md](../docs/log.md#old-disks)); the simulator's faults have not reached it. And a wrong
vouch is not healed: a replica that returns with records that were given up must be emptied by hand.
