# KN32: Some sequences of lost log nodes stop a log though a majority is up

- Status: open ([checked](../runs/review-of-the-first-redesigns.md#limits)): the third case below has no safe fix, though one was tried. The other three are limits. **Since then,** the fourth case counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: hang
- Found by: the manual's own list of limits
- Test: `TestTwoOfThreeResumeAloneAfterAPowerCut`, `TestALogOutlivesTheHolderOfAPledge`, `TestAVoterRestartsWhileADeadOneIsReplaced` and `TestVotersRestartBesideTwoOtherDeadNodes` in internal/log/sim are expected to fail, one for each case
- Cost: none

`shardlog recover --vouch` ends each, and loses nothing. The voters are A, B and C.

**C is silent, and B restarts before it has pledged.** B may have been elected with C while A was cut off, have committed, and have come back on a copy from before. A and B hold the same bytes either way. The 10 s can be shortened, but not to nothing, and each pledge brings on the next case.

**B has pledged to A, A is lost, and C returns.** Either A is dead, or B was frozen and replaced, and its replacement has recovered by the pledge and commits with A beyond a cut. B and C see the same in both. Without pledges this case goes, and every restart beside a dead node waits instead.

**B restarts while C is being replaced.** A pledge is for three settled voters, and ends with the change. The newcomer counts only once it has recovered, so for the few round trips of the change B may find too few witnesses. No argument shows that a pledge could not be carried through the change, so this is no limit.

**Two other log nodes are dead, and all voters restart.** The log may have moved to those two and one more, which has forgotten it, while its former voters came back on old disks. That can't be told from a log that never moved.
But it takes former voters that go back together, which [can go unnoticed](kn16-stale-files-and-joint-rollbacks.md) among present ones. So the wait is a choice of safety, and not forced.

**Healing.** In the first two cases the log resumes within 5 s of the missing node's start, with no operator and no loss: `TestALogThatWaitsResumesOnceAMissingNodeStarts`. Meanwhile its callers are refused, and nothing is acknowledged.

**Two ways out of the third case, by argument only.** Once the four voters A, B, C and D have committed, reports from A and D meet every majority that B was in. That is not enough: B and C can commit the removal of A without either, so the pledge would have to last until C has left.
Or C could leave first, since with the voters A and B a restart needs only the other one. But B and D can then commit D's addition without A, and the rule for a log that may have moved spares one silent witness, which may be D. Both need a new safety argument and cluster version.

**The first way was built,** in e89c9d31, and removed in the next commit. A pledge stands for as long as the voters are its three and one more, and B recovers by reports from A and D. That is 20 lines. `TestAVoterRestartsWhileADeadOneIsReplaced` then passed at all 15 of its delays, as did the scripts for pledges, 5,000 seeds with changing members, 3,000 with an absent node and 3,000 with a replaced holder.

Those seeds don't aim at a pledge during a change, and writing the argument down found two histories in which it would lose a committed record. Neither was run.

- *A holder that misses changes.* While A is cut off, C leaves, which frees B, and later joins again. A then catches up at a stroke, sees its three voters and one more, and offers a pledge that has ended. If B is on a copy of its disk from while that stood, it takes the offer.
- *The last release.* There B's pledge ends once the fourth voter is committed, and B takes any offer on A's report alone. A new A would go on offering it. So each run of B would have to tell A which rule it follows.

Both look curable, but the first pledges passed 300,000 seeds and then had three such holes found by others ([NJ1](nj1-thawed-process-holds-an-ended-pledge.md), [NJ2](nj2-ended-pledge-and-an-empty-disk.md), [NG1](ng1-thawed-process-released-from-a-pledge.md)). The wait takes two failures within a few round trips, and one command ends it. That was not worth a risk of loss.
