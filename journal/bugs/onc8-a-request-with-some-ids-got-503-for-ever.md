# ONC8: a request with some ids got 503 at every try after the key window

- Status: fixed
- Kind: outage
- Found by: a model's outside test of this round's fixes
- Test: `TestARefusedDocumentWithAnIDDoesNotFailItsRequestAfterTheKeyWindow` in internal/gateway/elastic

**How it showed.** A limit had refused a document with an id, and others without ids were stored. After the key window, each try was told that events had gone in a restore or a loss.

**Cause.** Since the fix for [WRI5](wri5-a-stored-batch-was-refused-at-a-quota.md), the unsifted request was answered by its mark. The gateway took that to mean that all of it had been saved, and tried to save the missing id against the same limit.

**Fix.** If `value_bytes` or `field_names` refuses a shipper's whole request, its mark answers only if all of its ids are saved too. Otherwise the gateway gets the refusal, sifts the request, and asks for the marks itself.

**What is left.** In a `_bulk` without any ids, a document that `field_names` had refused gets 409 after the key window, in place of 422. It is rightly told that it failed, but for the wrong reason.

**Cost.** Such a request takes one more lookup. It was not measured.
