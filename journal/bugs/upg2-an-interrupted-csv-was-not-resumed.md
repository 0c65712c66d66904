# UPG2: a CSV that d33a325 had begun was not resumed

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): `send` refuses with nothing sent, and names the flag that goes on
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAFileThatAnEarlierReleaseBeganWasTypedAsAWhole` in internal/filesource. Expected to fail: `TestSuchAFileIsResumedWithoutTheQueryScope`, and `TestAnAgainThatAnEarlierReleaseBeganIsResumed` in test/contract
- Cost: if such a file also gained a few rows that change a type, and none of them is sampled, it gets only d33a325's warning

## How it showed

After the upgrade, `send` refused the unchanged file for a change of type that it never had.

## Cause

The [check of types](kn6-a-grown-csv-changes-a-columns-type.md) takes the file's earlier length from its outline. d33a325 left none, so only the saved rows were typed, where d33a325 had typed all.

## Fix

d33a325 wrote the whole file's sample before the first batch. If that is still the file's, and either it or the path's note shows that the run was cut short, the file was typed as a whole.

## What is left

In one history d33a325 typed a column as text, for a late row, and was interrupted. In the other it typed it as numbers and was interrupted, and that row, which the sample misses, was added afterwards. The file and all its sources are the same. Only the saved events differ, and a token without the query scope may not read those. So `send` refuses, and names the flag. Its message says what the saved rows' values are, and not which type they were saved as, which it can't know.

A node could tell the two apart. That needs a new call, and was not tried.

A `send --again` that d33a325 began can be refused as a copy when it is resumed, since d33a325 did not note `--again`. A rest of about half the file or more is found in the first copy's sample, with any token. A shorter one is found by a query, with the query scope. The error names `--allow-overlap`. No fix was tried for that.

Its test has a proxy strip what d33a325 did not write. With d33a325's own `send` in that place, both refusals were the same.

## An attempt that failed

9ff428f4 took a file for unchanged if its mtime was before its source's first batch. A longer version that keeps an old mtime passed too, and was saved with other types ([ZAP7](zap7-an-old-mtime-hid-a-change-of-type.md)). That is worse than a refusal, so it was undone.
