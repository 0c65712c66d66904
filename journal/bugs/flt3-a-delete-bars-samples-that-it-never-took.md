# FLT3: a delete bars samples that it never took

- Status: open
- Kind: broken promise
- Found by: a model's outside test of [the fix for samples](../deleted-samples.md), in no release
- Test: `TestADeleteBarsNoSeriesThatTheDatasetNeverHad` in internal/ingest, which is expected to fail

**How it shows.** `job = 'api'` is deleted. A series that the cluster has never seen then delivers a matching sample of 30 s ago, and gets 400. Prometheus drops it. fe104f07 saved it. No acknowledged sample is lost.

**Cause.** The home keeps the delete's condition and the dataset's range of times, and not which samples were taken.

**What a fix needs.** None has been tried. A lookup among the deleted rows would tell a repeat from a new sample only until a merge drops those rows. So whatever drops them must leave a tombstone with each series and its range of times, which is a new stored format. Taking the bar away instead would let every retry undo a delete again ([ADM102](adm102-a-resent-sample-undid-its-delete.md)).
