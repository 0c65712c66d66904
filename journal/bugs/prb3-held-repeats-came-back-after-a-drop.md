# PRB3: Repeats that a paused ingest node held brought dropped documents back

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestRepeatsThatWereHeldThroughADropStayDropped` in internal/api/elastic
- Cost: a new load that a node dates over 2 s before a drop, since it stalled then, gets 409

## How it showed

40 documents with ids were sent again, in another batch, to a paused node. 3 s later the dataset was dropped. The node resumed and saved all 40. The fix of IDS5 brought this, and no release has it.

## Cause

The drop was compared only with the latest time at which the request can have arrived. A pause or a proxy's wait moves only the earliest.

## Fix

`predatesDrop` judges the request too, as it does deletes and replacements. A held request that arrived within 2 s of the drop is concurrent with it, and may count as following it. Without that slack, the errors of dating would refuse a load that comes just after its drop.
