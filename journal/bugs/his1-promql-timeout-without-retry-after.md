# HIS1: a PromQL timeout was 503 without `Retry-After`

- Status: fixed
- Kind: other broken promise
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/deadlines` in test/contract

**How it showed.** The header was missing from each such reply.

**Cause.** It went by Prometheus's kind of error, and a timeout has a kind of its own.

**Fix.** It goes by the status.

**Cost.** None.
