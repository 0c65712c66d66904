# ONC8: a request with some ids got 503 at every try after the key window

- Status: fixed
- Kind: outage
- Found by: a model's outside test of this round's fixes
- Test: `TestARefusedDocumentWithAnIDDoesNotFailItsRequestAfterTheKeyWindow` and `TestAnEventThatALimitLeftOutIsNotTakenForRemoved` in internal/gateway/elastic

**How it showed.** A limit had refused a document with an id, and others without ids were stored. After the key window, each try was told that events had gone in a restore or a loss.

**Cause.** Since the fix for [WRI5](wri5-a-stored-batch-was-refused-at-a-quota.md), the unsifted request was answered by its mark. The gateway took that to mean that all of it had been saved, and tried to save the missing id against the same limit.

**Fix.** If `value_bytes` or `field_names` refuses a shipper's whole request, its mark answers only if all of its events are found. Otherwise the gateway gets the refusal, sifts the request, and asks for the marks itself.

The first fix looked only for the ids. A document or an OTLP log record without one, which the limit had left out, was then still told that it had been saved before and removed.

**Cost.** Such a request takes one more lookup. It was not measured.
