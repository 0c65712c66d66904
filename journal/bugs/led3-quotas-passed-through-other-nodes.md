# LED3: Quotas were passed with no race and no fault

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestALimitHoldsOnANodeWhoseSurveyFoundItFar` in internal/ingest
- Cost: more reports between ingest nodes, and more surveys, as a tenant nears a limit
- Upgrade: the fix takes effect with `upgrade finalize`.
- Format: `ingest.use.1` also carries the use of limits on what is kept

**How it showed.** One sender moved to the next of four ingest nodes whenever it got 422. A `stored_bytes` of 1,000,000 let 1,302,128 in, and limits on keys and fields were passed likewise.

**Cause.** A node went on using a survey that had found the tenant far from its limit, until its own admissions came near it.

**Fix.** A node tells the others once it has admitted a sixteenth of the room that is left, in the reports that it sends for rates. They count that twice in judging whether their survey still does. Only a fresh survey refuses anything.

Reports go every 100 ms, or 4 ms for each peer. Requests that reach different nodes within that time race, as do those to nodes that are cut off from each other. To be exact, every block would have to wait for a survey.
