# B2: Passing read errors made nodes delete every intact copy

- Status: fixed
- Kind: lost data
- Test: `TestPassingReadErrorsCostNoCopy` in internal/blob/blobserver
- Cost: a damaged copy of a deleted object stays until the search for orphans finds it; one verdict fewer on the wire

## How it showed

Five blob nodes, two of them down during some writes. The other three failed to read for 12 s while the two came back. 9 of 40 batches were gone for good.

## Cause

A failed read flags a copy as damaged, and peers do not fetch flagged copies. Two holders that then said "I have none, and am sure" made the node drop its copy. That proves nothing: a put is acknowledged on stand-ins too, and the bytes had never been seen to be bad.

## Fix

Nothing is dropped because others lack it. Flagged copies are read again as often as copies are compared, and not once in a pass of the scrub.

`TestDamagedCopyOfADeletedObjectGoes` required the unsafe drop when every peer had forgotten the delete. It now requires that the copy is listed, and that one more delete removes it, as the search for orphans does.
