# BCK2: A rewind cut tokens short

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test. [OPR3](opr3-a-rewind-lengthened-tokens.md)'s first fix caused it
- Test: `TestARewindLeavesTokensAndGroupsWhatWasLeftOfTheirTime` in internal/control
- Cost: a rewind ends and names the expiring tokens and groups from before cluster version 4

## How it showed

- A token of 30 days was made by right clocks. They leapt 10 days, it made a successor, and was revoked. The rewind took 10 days from the successor's inherited end.
- A token from a leap of 2 hours was ended by the rewind of another leap, of a year.

## Cause

A rewind guessed which leap had dated each end, at last from the audit log, which is bounded and does not say when a leap ended.

## Fix

Each end also has a [running time](../running-time.md), and a rewind leaves it what remains of that. It reads no dates.
