# OPR3: After a rewind, expiring tokens and groups lasted too long

- Status: partly fixed
- Kind: access
- Found by: a model's outside test
- Test: `TestARewindLeavesTokensAndGroupsWhatWasLeftOfTheirTime` and `TestNoCallFromBeforeARewindOvertakesALaterOne` in internal/control, `TestARewindTakesTokensAndTheAuditLogBack` in test/backup. `TestARewindShortensATokenWhoseWrongDateHasPassed` in internal/control is expected to fail
- Cost: some tokens and groups end early: see [BCK2](bck2-a-rewind-cut-tokens-short.md)

## How it showed

A token was made for 20 s while the clocks were a year ahead. It still worked 40 s after `backup --rewind` and a restore.

## Cause

The restore rewound the shards, but not the control state.

## Fix

An end goes back by as much as the backup's latest time is ahead. So a token keeps what was left of its life, and one that had ended stays so. Giving it a whole life from the backup on would have revived those.

Ends are inherited, so they are judged by value: one stays if a token or a group is known to have had it by the true time. [BCK2](bck2-a-rewind-cut-tokens-short.md) narrows which others go back, and how far.

The state's other times:

| Time | In a rewind |
| --- | --- |
| Audit entries | Go back: [OPR2](opr2-a-rewind-hid-a-lost-drop.md) |
| Calls' arrivals | Go back. They voided calls on the same target in the two minutes before their wrong time |
| How long calls are remembered | Stays, which is only longer |
| Sessions, loads, claims on the store, service and the witnessed time | Every restore drops them |

## What is left

If the clocks were an hour ahead for three hours, a token from the first two has a `created` that has passed by the backup. It lasts an hour too long. The same state comes of a token that was made an hour later by right clocks, which then leapt, and that one must not be shortened. A `confirm_time` entry may hint at the leap, but also follows a plain stop. To tell them apart, the operator would have to say when the clocks went wrong. That was not tried.

Time between the wrong clocks' last record and the backup is not counted, so a token can last that much longer. [BCK3](bck3-a-rewind-revived-a-token.md) cuts that to seconds.
