# IDS3: After a restore or a loss, a resent `_bulk` got 201 and lacked some of its documents

- Status: partly fixed: open if the dataset's home loses the claims too, and for some requests with bad events
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAResendSavesWhatItHadLeftToALostBlock` and `TestAnExpiredReceiptIsNotTakenForALostBlock` in internal/api/elastic. Expected to fail: `TestAResendSavesWhatWasLostWithItsClaim`
- Cost: a resend with ids asks the home for its claims, and looks up each holder's receipt

## Cause

A request left a document out because another had saved it. That one's block, in another shard, went in a restore or an accepted loss. The resend stopped at its own receipt.

## Fix

A resend checks that each of its events' holders has a receipt. It saves those whose holder has none as a batch of their own, and gets 503 while a quota forbids that. A backup [holds the claims](ids2-ids-count-twice-after-a-restore.md) that this needs.

## What remains

A receipt does not say which events its batch left out, so an event that nobody claims is taken to be saved. That is wrong if its block is lost and its claim is lost or forgotten too. Listing them in the receipt would mend it, and was not tried.

By reading, and not tested: a resend with bad events that is answered through `Recall` makes no such check. And a holder that was recovered with its block but not its receipt looks lost, so its events count twice.
