# SN3: An audit reported a right view as wrong

- Status: fixed
- Kind: false comfort
- Test: `TestAnAuditAcceptsAPaneThatDeletesHaveEmptied` in internal/query
- Cost: none

**How it showed.** In the simulation that found [SN2](sn2-a-pane-over-expired-times.md), in 14 of 100,000 audits: "a view differed from a plain scan". Every answer was right.
The view was banned for a while, and the supplied Prometheus rules page on that count. An operator who learns to ignore it would miss a real fault.

**Cause.** When a plain scan met no block, the audit required the view's partial result to be `Empty`. A pane of a top N keeps its index of groups after deletes have taken all of them, and is then not `Empty`, though it has no rows.

**Fix.** The audit compares digests in that case too.
