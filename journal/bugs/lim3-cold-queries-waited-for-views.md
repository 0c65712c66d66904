# LIM3: Cold queries waited for their views

- Status: partly fixed: `steady` starts without a failed query on a quiet machine, and `whale` does not
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestFirstAlertsScanAndAreThenFoldedFromOneReadOfTheirRows` in internal/query
- Cost: each first alert of a large dataset is scanned once before its view is built

**How it showed.** From a cold start with full windows, queries were refused or timed out for a minute, and alerts took seconds.

**Cause.** Each alert had a build of its own at first sight, and waited for it. Those builds took the processors from the panels' builds.

**Fix.** A query waits for a large build only if that is quicker than its scan. [The cold start](../cold-start.md) has the design, and [the reference runs](../runs/reference-after-fe104f07.md) the result. The script that first showed it was not run again.
