# OPR3: After a rewind, expiring tokens and groups lasted too long

- Status: fixed
- Kind: access
- Found by: a model's outside test
- Test: `TestARewindLeavesTokensAndGroupsWhatWasLeftOfTheirTime`, `TestARewindEndsAndNamesWhatHasOnlyADate`, `TestNoCallFromBeforeARewindOvertakesALaterOne` and `TestARewoundStateHasNoTimeInTheFuture` in internal/control, `TestARewindTakesTokensAndTheAuditLogBack` in test/backup
- Cost: a rewind ends and names the expiring tokens and groups from before cluster version 4

## How it showed

A token was made for 20 s while the clocks were a year ahead. It still worked 40 s after `backup --rewind` and a restore.

## Cause

The restore rewound the shards, but not the control state. A first fix moved the ends of tokens whose `created` was in the future. It missed those whose wrong date had passed by the backup, and [cut others short](bck2-a-rewind-cut-tokens-short.md).

## Fix

A rewind leaves each token and group the [running time](../running-time.md) that it has left. One that has only a date is ended.

The state's other times:

| Time | In a rewind |
| --- | --- |
| Audit entries | Go back: [OPR2](opr2-a-rewind-hid-a-lost-drop.md) |
| Calls' arrivals | Go back. They voided calls on the same target in the two minutes before their wrong time |
| How long calls are remembered | Stays, which is only longer |
| Sessions, loads, claims on the store, service and the witnessed time | Every restore drops them |

A test walks the state's type, and fails for any other time that a rewind leaves in the future.
