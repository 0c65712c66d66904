# B6: One writer that was paused in mid-upload made every blob node refuse all others

- Status: fixed
- Kind: hang
- Test: `TestAPausedWriterHoldsUpNoOther` and `TestAPausedReaderGivesItsRepliesUp` in internal/rpc
- Cost: a caller that stalls for 10 s in mid-request or mid-reply loses its connection, and its calls fail; requests may hold an eighth more memory

## How it showed

With blob nodes of 128 MiB, an ingest node was paused while it uploaded a block of 50 MB. Small writes through another ingest node got 429 for as long as it stayed paused.

## Cause

Memory for a whole request is charged at its first frame, and was kept for as long as the connection lived.

## Fix

A server closes a connection on which an incomplete request has made no progress for 10 s. It does the same when the caller reads no replies, which hold the memory for reads. Small requests have a reserve of their own, so they go on meanwhile, and beside an upload that is only slow.
