# WRI10: a held resend outlived its tombstone

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test of fe104f07
- Test: `TestADeleteOutlastsATryThatArrivedWithinItsWindow` in internal/gateway/elastic

**How it showed.** With a key window of 40 s, a resend arrived 33 s after the delete and was held in a paused node until 45 s. All of the deleted documents came back.

**Cause.** A key outlasts every try that arrived within its window, by a margin of two lives. A delete's time got no margin.

**Fix.** `deleteHorizon` in internal/writer gives it the same margin, for lookups, merges and the end of tombstones.

**Cost.** Deleted events are refused, and tombstones kept, for about four minutes more.
