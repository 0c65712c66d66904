# S7, S12, S8, NP6, NP7: A drop was left half done, was undone, or left its expiry and fields behind

- Status: fixed
- Kind: wrong answer
- Test: `TestADropThatIsCutOffIsWholeOrNothing`, `TestAutoscalingDoesNotBringADroppedDatasetBack`, `TestAChangeThatMustNotCreateLosesToADrop`, `TestANewDatasetInheritsNoFields` and `TestANewDatasetInheritsNoExpiry` in internal/writer, `TestAWorkerFinishesADrop` in internal/retention
- Cost: A new section in shard records

## How it showed

A drop whose node died left every event, with retention turned off. A resize that was decided before a drop made the dataset again. A successor inherited the old expiry, and its own retention did not work.
A `PUT` with `"create": false` that raced a drop made the dataset again too (NP7). Shards that had left a dataset before its drop gave its fields to a successor that grew (NP6).

## Cause

A drop began by resetting the settings, and recorded its intent nowhere. It did not always raise their version, and it never cleared the expiry.

## Fix

One record marks the dataset as dropping, and `Settle` finishes it on any node. All who help write the same delete, which clears the expiry. A shard that had left the read set is given the settings before it joins again, and then clears its expiry and its fields. The last step resets those and raises their version.
