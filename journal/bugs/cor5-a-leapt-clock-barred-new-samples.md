# COR5: a delete under a leapt clock barred new samples

- Status: fixed
- Kind: lost samples, whose sender was told
- Found by: a model's outside test of this round's build
- Test: `TestADeleteThatALeaptClockDatedBarsNoLaterSample` in internal/ingest

**How it showed.** The clock was two hours ahead for a few seconds, and a series was deleted. Once the clock was right, all of its new samples got 400. The first fix of [ADM102](adm102-a-resent-sample-undid-its-delete.md) had brought this, and no release had it.

**Cause.** A removal was dated by its call's arrival, which follows a leap at once. It also aged by that date.

**Fix.** A removal ages by its stamp, which doubts a leap. A writer that finds its date in the future goes by that stamp too.

**Cost.** None.
