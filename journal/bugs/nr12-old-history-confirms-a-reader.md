# NR12: A replica that had been given up told readers of the new history that nothing was new

- Status: fixed
- Kind: wrong answer
- Test: `TestReplicasThatWereGivenUpConfirmNoReaderOfTheNewHistory` in internal/log/sim
- Cost: none

**How it showed.** Seed 9104143 of `TestSeedsWithAcceptedLosses`. The sole voter of a generation that had been given up came back, and resumed by itself. Asked for the records above a position of the new history, it gave an empty page.
A view of the control log takes that as proof that it is current, and so would have missed revocations.

**Cause.** Clients tell an outdated replica by the position in its reply, and an empty page ends at the position that was asked for.

**Fix.** A sequencer sends a reader from a later history elsewhere.
