# KN46: A starved node holds requests back when the control log goes down

- Status: a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a starved node can't yet tell the log's outage from a revocation. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: broken promise
- Test: `TestAStarvedNodeDelaysNoRequestWhileTheControlLogIsDown` in internal/control is expected to fail

**How it shows.** A node that runs unhindered serves every known token through an outage of the control log (`TestKnownTokensStayGoodWhileTheControlLogIsDown`). One that is starved of processors, or has just been paused,
delays requests or answers 503, for up to 16 s. That is [RQ1](rq1-a-stalled-node-honoured-a-revoked-token.md)'s price.

**Two histories.** A starved node last heard from the log at 0 s, and gets a request at 6 s.

1. The log went down at 0 s. The request should be served.
2. The log is up, and the token was revoked at 0.5 s. The node gets the log's answers 7 s late, because it has no processor to read them with. The request must be refused.

Up to 7 s the node has seen the same in both, so it does the same. `TestAStarvedNodeWaitsLongerForTheLog` is the second history, and the test above the first. Its peers' answers come as late as the log's, so asking them decides nothing.

**Why `allow_partial` does not help.** The doubt is about who may read, and not about which events there are. Marking an answer as partial does not undo showing it to a revoked token. So the node waits, and says so with 503.
