# USR6: deleted events still shut samples out

- Status: fixed
- Kind: outage
- Found by: a model's outside test of fe104f07
- Test: `TestSamplesAfterASlip` in test/contract

**How it showed.** After a dataset's stray events were deleted, remote write still got 400 until they were erased.

**Cause.** The check went by whether the dataset had blocks.

**Fix.** If it has blocks and no samples, a query node counts its events, as for a delete's dry run. Samples are refused only if it sees some.

**Cost.** Each write to such a dataset costs a count, and is 503 while no query node answers.
