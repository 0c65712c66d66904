# PRB3: Repeats that a paused ingest node held brought dropped documents back

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a repeat that arrived within 2 s of the drop can be saved after it
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestRepeatsThatWereHeldThroughADropStayDropped` in internal/gateway/elastic
- Cost: a new load that a node dates over 2 s before a drop, since it stalled then, gets 409

## How it showed

40 documents with ids were sent again, in another batch, to a paused node. 3 s later the dataset was dropped. The node resumed and saved all 40. The fix of IDS5 brought this, and no release has it.

## Cause

The drop was compared only with the latest time at which the request can have arrived. A pause or a proxy's wait moves only the earliest.

## Fix

`predatesDrop` judges the request too, as it does deletes and replacements. A held request that arrived within 2 s of the drop is concurrent with it, and may count as following it.

## What is left

In one history a repeat comes just before the drop, and is held. In the other a new load with the same documents comes just after it. A node knows only an interval for each arrival, and both can have the same one. Without the slack that load would be refused. Its width of 2 s is a choice.

Marks change nothing here, since the drop has taken them too. The two histories in full: the drop is applied at 0.5 s, and a node that was paused from 0 s to 0.6 s then finds a request with the dropped documents. In the first, that is a retry which reached the node at 0.1 s, and must stay dropped. In the second, it is a reload which was sent at 0.55 s, after the drop's reply, and must be saved. The bytes and the interval are the same. We save it, since a refusal would lose a reload. The test that expected the first history to be told apart is gone.
