# IDS3: After a restore or a loss, a resent `_bulk` got 201 and lacked some of its documents

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAResendSucceedsForWhatOutlivedItsClaim`, `TestAResendSavesWhatWasLostWithItsClaim` in internal/gateway/elastic

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. The document's own mark tells whether it is there, so an equal one makes no difference.

## Before marks

## Cause

A request left a document out because another had saved it. That one's block, in another shard, went in a restore or an accepted loss. The resend stopped at its own receipt.

## Fix

A resend checks that each of its events' holders has a receipt. It saves those whose holder has none as a batch of their own, and gets 503 while a quota forbids that. A backup [holds the claims](ids2-ids-count-twice-after-a-restore.md) that this needs.

At first that check was in two of the paths that answer a repeat, and those through `Recall` had none. Now [one check](ids5-a-dropped-dataset-stayed-empty.md) follows them all.

The home may lose the claims too. So a batch that leaves events out first notes that, under a second key in its own shard. During a replay period, its resend looks in every shard for each event that nobody claims. One that no row equals, and that no delete matches, is saved.

The others get 409, as all do if the lookup passes its bounds, or the dataset has had a drop, a replacement or an erasure. Blocks have no ids, so an equal row may be this event or another: to save it might double it, and success might hide its loss. `TestAResendSucceedsForWhatOutlivedItsClaim` is expected to fail. Listing the holders in the receipt would settle which, at a size without bound.

The test showed a second cause. A resend claims its events before it learns that it is one, and its first try's receipt then vouched for them. A claim now says whether its try had found the key new.

A holder that was salvaged without its receipt looks lost. By reading, its events are not doubled, since the dataset then [refuses unknown keys](kn35-unknown-keys-are-refused-after-a-rollback.md) for the window.
