# BAK7: Hosts could be restored by different builds

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test, as a lead
- Test: `TestOnlyTheBuildThatPlannedARestoreCarriesItOut` in internal/launch
- Cost: none
- Upgrade: run `plan --from` and every host's `restore` with one build. A file that an earlier build planned must be planned again
- Format: `restores.build` in a cluster file

## How it showed

d33a325 planned a restore and restored one host. A later build restored the others without a word.

## Cause

Each host works out the logs' first states by itself, and builds differ in that, also in the first position. The file named only the backup.

## Fix

It names the build too, and any other refuses to restore by it. d33a325 does so too, for the field that it does not know. Two builds that record no version, `(devel)`, are not told apart.
