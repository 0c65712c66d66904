# CI13: `recover` failed if it met a log that was being handed over

- Status: fixed
- Kind: needless refusal
- Found by: a run of CI on ae4ba6a5, in `TestSendersReplayBlindlyAfterAnAcceptedLoss`
- Test: `TestRecoverOutlastsAnElectionAtItsStart` in internal/cli
- Cost: if logs lack only a sequencer, and go on so, `recover` prints its plan a minute later

**How it showed.** While wiped log nodes regained their replicas, `recover --end-replays` said that the control log had no sequencer yet. It exited 1, and ended nothing.

**Cause.** Its later calls outlast an election, but the first did not.

**Fix.** The first asks again while an election is all that any log needs. The scenario is unchanged.
