# S7, S12, S8: A drop was left half done, was undone by autoscaling, or left its expiry behind

- Status: fixed
- Kind: wrong answer
- Test: `TestADropThatIsCutOffIsWholeOrNothing`, `TestAutoscalingDoesNotBringADroppedDatasetBack` and `TestANewDatasetInheritsNoExpiry` in internal/writer, `TestAWorkerFinishesADrop` in internal/retention
- Cost: A new section in shard records

## How it showed

A drop whose node died left every event, with retention turned off. A resize that was decided before a drop made the dataset again. A successor inherited the old expiry, and its own retention did not work.

## Cause

A drop began by resetting the settings, and recorded its intent nowhere. It did not always raise their version, and it never cleared the expiry.

## Fix

One record marks the dataset as dropping, and `Settle` finishes it on any node. All who help write the same delete, which clears the expiry. A shard that had left the read set clears it when it next adopts the settings. The last step resets those and raises their version.
