# L1: A replaced log node that thawed voted with its old log

- Status: fixed
- Kind: lost data
- Test: `TestAReplacedNodeThatThawsDoesNotVoteWithItsOldLog`, `TestTwoProcessesOfOneNameThatAreFrozenInTurnLoseNothing` and `TestSeedsWithChangingMembers` in internal/log/sim
- Cost: one more round trip when a log node starts, and 9 bytes for each node in each frame. A node that missed the restarts of two others may have one of them recover once more

## How it showed

A frozen host was replaced under its own name. The replacement acknowledged events. The first process thawed, and elected a sequencer with a third node that lacked them.

## Cause

A process that heard of a higher incarnation of itself took a higher one still, and stayed in good standing. That is right only if the other run came earlier, which it cannot tell.

## Fix

On that news the node does as at a start (`startOver`): it resigns, drops its ballots, pledges, vouch and queued messages, and every replica recovers from its peers. It does not exit, since the same news follows a clock that was set back. It logs that two processes may have one name.

That was not enough. After 18,000 seeds the simulator restarted every node while the old process was frozen, and gave the replacement a clock that was behind. The thawed process then had the higher incarnation, and passed for the later run. So a peer that knows of one run now believes another only once that has outbid it, and until then answers with a higher incarnation still (`hearOfRun`, `TestAReplacedNodeThatThawsIsNotTakenForTheLaterRun`).

With both fixes, 67,000 new seeds of those worlds passed, from 2,000,000.

A model's review then showed a third way, with both processes alive. The replacement outbid the first process and froze. The other nodes restarted, the first process thawed, and they committed with it. When the replacement thawed, its old bid still named that process, so it was believed, and committed records were replaced. Now a bid counts only if it was made in the knowledge of the receiver's run, or answers the receiver's own bid. The second rule keeps nodes that restart together from doubting each other for ever.
