# ZAP1: After an erasure, concurrent repeats got 503 again and again

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestALookupThatCannotEndInTimeGets503` in internal/gateway/elastic, since [marks](../marks.md) made the answer 503. None shows that searches take turns
- Cost: a repeat that can't be found in time gets 409 though it is there, as before lookups. After a loss, such a document is not saved again (IDS3)

**How it showed.** 900,000 documents had one time, and one was deleted and erased. 40 shippers each repeated 50 others. In a minute 7 and 1 of them got through.

**Cause.** The lookup of [IDS5](ids5-a-dropped-dataset-stayed-empty.md) decodes every row of a wanted time. Concurrent ones took turns chunk by chunk, so all reached the deadline, and each retry began anew.

**Fix.** A lookup that has used half of its caller's time, or is refused a turn, ends as a partial one. Its counts can only be too low, so an item that it has not found gets 409, and never a success. A tenant's costly searches run one after another.
