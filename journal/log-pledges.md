# Restarting a log node while another is dead

**Problem.** With three replicas, a node that restarts needed both others, because its disk may be an old copy. So with one node dead, restarting a second stopped every log until an operator came. No clock may decide that a disk is current.

**What can't be had.** Two histories, for voters A, B and C:

1. C is cut off. Then A is cut off instead, and B and C commit a record. C dies, B is restored from a backup, and A is reconnected.
2. C dies. A is cut off for a while. B restarts on its own disk, and A is reconnected.

A's memory and B's disk are the same in both. The first must wait, and we want the second to resume. So either B and C must not commit in the first, or something outside B's folder must tell the two apart. Every design picks one.

**Options**, the first three settled by argument.

| | Covers | What breaks it, or what it costs |
| --- | --- | --- |
| A high-water mark outside the folder, in memory that dies with the boot | A clean stop, or kill -9, at any moment | Nothing after a reboot or in a new container, nor for a replaced disk. And by itself it is unsound: B stops on host 1, its folder is copied to host 2, it runs there and commits with C, and then starts on host 1 again, where the old mark matches the old folder. |
| A note left with the peers at a clean stop | A clean stop | Nothing after kill -9. |
| Commit a change to two voters | Any restart, even of both | The next change back to three is committed by the sequencer and the newcomer alone, so the other voter no longer has everything; it needs joint consensus. Each death would also cost two changes of voters for every log, and a whole copy when the node returns. |
| A pledge: B promises A to be in no majority without it | Any restart of one node, on any disk | Chosen. It is the third option's guarantee without a change of voters, and the second's note, left early. It changes no stored format. B and C can't commit in history 1. |

The safety argument is [below](#why-a-pledge-is-safe).

**When to pledge** is the one trade-off. If C's process has ended, it will need A anyway, so a pledge costs nothing, and a refused connection triggers it at once. If C is only silent, a pledge turns "C is cut off, and then A instead" into an outage.
Pledging at the first suspicion (1.4 s) would do that for every brief pause. Never pledging would leave dead hosts, which refuse nothing, uncovered. It waits 8 s more. That figure is a judgement, not a measurement.

**What the first sketch lacked**, found by writing the argument down:

- *Later runs.* B restarts, is no longer bound, commits with C, and restarts on an old disk, while A still holds the first pledge. A's report now binds each new run.
- *Entries taken before the report.* A new run may be following C when A's report arrives. On coming to count it would acknowledge them. It now forgets that sequencer.
- *A durable mark.* A sequencer's last entry may not be on its disk yet. After kill -9 the bar would be one that no log reaches.
- *An operator's word.* Vouching let B and C resume without a silent A, which may hold a pledge. The word now includes that silent nodes are stopped, and a node that answered the survey must be heard.
  A pledge can also show that a disk *is* old, and then no word makes it count.

**What the simulator found.** I freed B on learning of a new incarnation of A, since A's pledge dies with its process. One seed in 40,000 of the aimed fault then lost a committed record. Incarnations start from the clock, so after a clock has stepped back,
a late frame from A's *earlier* run looks like a restart. B was freed while A lived and held the pledge. Everywhere else a false restart only voids things, which is safe; here it granted something. Now only A releases B, by naming a random token, which also
replaced the serial numbers that could not be compared across runs. `TestAPledgeOutlastsNewsOfARestart` scripts it.

**Evidence.** `sim/pledge_test.go` scripts each history with every node in every part, and adds a random fault that aims at pledges. With the token, these pass: seeds 1 to 300,000 of that fault, 1 to 60,000 of the usual mix, 1 to 40,000 with an operator who vouches at every chance, and 3,000 of the moving logs.
Seven bugs are planted in the pledge's rules, and each is caught. On real processes under load
(`TestALogNodeRestartsWhileAnotherIsDead`, one run, 16 shards), a query and a write succeeded 0.4 s and 0.5 s after a restart on the node's own disk, 0.6 s on an old one, and 2.5 s on an empty one.

**What a model's review found.** Each is now a script in `sim/pledge_test.go`.

- *A pledge from a run that had ended.* B hears of an earlier run whose clock was ahead, raises its incarnation, answers A's request, and dies. Its next run has a lower incarnation, and is not bound, since A holds nothing yet.
  Then the answer arrives, and passes for the newest. B and C committed behind A's back, and after B's next restart, on an old disk, two nodes ordered one epoch. 300,000 random seeds had missed it. A now asks anew whenever B restarts.
- *The price was larger than it had to be.* A released B only on hearing from C itself. With only the link between A and C down, B and C depended on A for as long as that lasted. A now releases B when B hears from C, since B then needs no pledge to restart.
  What is left is history 1 above, for the whole of C's absence and not only its last moment.
- *A rolling restart stopped.* Beside a silent C, B's new run waited 8 s before it asked for A's pledge, and A restarting in that time needed an operator. A run that is bound now asks at once.

## Why a pledge is safe

B has pledged to A while C is away. "Step 2" is that of [a replica's start](../docs/internals/log.md#old-disks). Step 2 exists so that a new run of B learns a catch-up target at or after every entry that B helped to commit, and an epoch at or above every one whose sequencer B helped to elect.

1. *Before the pledge.* B pledges only once it has recovered, so its log and epoch then cover all that it and its earlier runs have done, acknowledgements still in flight to C included. The pledge holds both.
2. *After it.* Every majority that B is part of includes A. A has not restarted, or it would hold no pledge, and it reports only once it has recovered. So its own log and epoch cover all of that.
3. *B is bound for as long as A holds the pledge.* B binds itself before it answers. A accepts only the answer to its latest request, asks anew whenever B restarts, and sends a release only while it neither holds nor asks for one. A release names a token, which B draws anew whenever it is asked, so a late release does nothing.
4. *So is every later run of B.* It can't come to count without A's report, since of three voters it needs both others, or A and the pledge. That report binds it, and it stops acknowledging to any other sequencer that it had begun to follow.
5. *A change of voters can't get round it.* A pledge is for one committed set of three. The next set adds D. A majority of those four without A is B, C and D, which B takes no part in. So A has the change before it can commit, and A offers the pledge no more from then on.
6. *B is otherwise freed* only by a committed later set of voters (see 5), or by an operator's word that A is stopped. If A restarts, B stays bound until the new run releases it. A release says where A's log ended at its start, and if B has less, it recovers anew: it may have been frozen, and replaced by a run that only A knew of.
7. *A may itself have been frozen and replaced*, and its replacement may have released B. The first process then thaws with a pledge that has ended. So B relies only on the process that its disk names. It names one only while it has recovered and is bound to it. A replacement can't recover without B's report, and B syncs the removal of the name before it reports to any other process of A's. So B's own disk never names a process that has been replaced.
8. *An operator's word stands in for the name,* since it includes that no replaced process can run again. It is checked where it can be. B uses no pledge that its disk refutes with an entry of a later epoch than the holder has in its log, or has voted for B in. A campaign that the holder did not win does not count, since B may have used the same epoch with the replacement. A sequencer resigns when its holder restarts, so that even an idle log gets such an entry. And the plan refuses if the holder lacks what a client has seen.

That leaves one history. A's first process thaws, *and* B starts on a copy of its disk from while the pledge stood, and neither reaches C or the replacement. Two of three replicas have then gone back together to a moment at which they were the log's majority, which the failure model excludes: [no rule can tell that from a plain restart](bugs/nj2-ended-pledge-and-an-empty-disk.md).

B's disk is trusted no more than before: it votes only for logs that reach the target, and counts only once its own does. If the target names entries that only C and B's lost disk had, the log waits for C.
Timers and refused connections decide only *when* a pledge is asked for. The simulator refuses connections to nodes that are alive, to show that.
