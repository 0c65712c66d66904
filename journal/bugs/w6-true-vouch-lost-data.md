# W6, M8, L2: A true vouch lost acknowledged events

- Status: fixed. For a false word that nothing refutes, no fix is possible
- Kind: lost data
- Test: `TestVouchingGivesUpNoAcknowledgedWrite` in test/scenario; `TestVouchingForAStaleSurvivorLosesNothing`, `TestOrdersDoNotOutliveTheirProcess`, `TestSeedsWithAnOperator`, `TestSeedsWithAWitness`, `TestAPlanDoesNotVouchForDisksThatLackWhatAClientHasSeen` and `TestVouchingDoesNotReviveALogThatHasMoved` in internal/log/sim; `TestPositionsThatWereSeenOutliveAPowerCut` in internal/log/highwater. `TestAFalseVouchServesNothingThoughNoClientRefutesIt` in internal/log/sim is expected to fail
- Cost: W6 is an outage until the missing node returns or is given up. `recover` asks the other roles before the log nodes, so silent nodes hold it up for 8 s and not 4. A busy ingest node writes a small file every 2 s

**How it showed.** Vouching for one node, truthfully, resumed logs from a stale minority (W6), from another node's old disk (M8), or from voters that the log had left (L2).

**Cause.** One vouched report made a whole round of recovery enough.

**Fix.** [`recover --vouch`](../log-operator-recovery.md) resumes a log only if a majority of its voters are intact and each is vouched for, and once every live node has said that the log has not moved. That closed W6 and L2.

The word now covers every node that answers, so in M8 it is false, and the adapted reproduction still lost 100 events: the plan checked the word only against the control log, which had not changed.
Now the nodes that store nothing remember how far they have seen every log go. If the intact disks of any waiting log stop short of that, the plan says that they are old copies, and vouches for none.
Ingest nodes note those positions on disk every 2 s, for the sake of a power cut. A false word still can't be seen if all that the disks lack is from the last seconds before one, or no node that knew better answers.

**A gap in that argument.** The word holds for a node's whole run, and the plan checked it only when it was given. An ingest node that was still starting, or that only the planner could not reach, went unheard. Now [the log nodes ask too](kn16-stale-files-and-joint-rollbacks.md), before they first resume on it.

**Why the rest can't be fixed.** A is silent, and B and C have restarted with equal logs. Either that is all there was, or A and B committed more and B was rolled back. If no client that saw more answers, every node that runs holds the same bytes in both.
The operator's word is the only input that tells them apart. To refuse it is to have no way out of [O3](o2-outages-that-need-an-operator.md) but `--accept-loss`, which loses the same records.
