# WRI5: After the key window, the repeat of a stored batch was 422 at a quota

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARequestCountsOnceAfterTheKeyWindowWhateverTheLimitsAre`, `TestAStoredDocumentSucceedsAfterValueBytesIsLowered` and `TestAStoredSpanSucceedsBesideANewOneAfterValueBytesIsLowered` in internal/gateway/elastic
- Cost: a refused batch with a mark asks the log two more questions, and needs a lookup if its time is a forgotten one. Not measured

A tenant was at `stored_bytes`. A keyed batch whose events were all stored got `quota_exceeded`, so its sender took them for lost. A stored document with an id was likewise refused after `value_bytes` was lowered.

**The cause.** The quotas were checked before the marks, and after a refusal only the receipt and the ids were asked.

**The fix.** `answerIfForgotten` in `internal/ingest/content.go` asks the key's age, the mark and the ids before any final refusal. The first version of it took a racing try's rows for the whole request, although that try had saved only a selection. `TestEventsCountOnceByEveryWayInAndStayGone` found that, and the receipt is now read again after the lookup.
