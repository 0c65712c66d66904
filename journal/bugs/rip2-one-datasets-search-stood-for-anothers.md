# RIP2: A failing rule's alerts were resolved after a search that had failed in their dataset

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAnotherDatasetsSearchDoesNotStandForOneThatFailed` in internal/alert
- Cost: such a rule keeps a deleted label until its query answers, as PRB5 says

**How it showed.** A rule grouped by an array's elements, and joined a dataset with a field of the same name. When a third was dropped, its alerts were resolved with `events_deleted`, though their events remained.

**Cause.** [PRB5](prb5-a-label-that-was-not-sought-passed-for-deleted.md)'s search among the elements got `query_too_large` in the large dataset. An answer from any one dataset counted as a whole search.

**Fix.** A label counts as sought only if the expression's search has failed in no dataset.
