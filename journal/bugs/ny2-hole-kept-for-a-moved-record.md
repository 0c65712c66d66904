# NY2: After a crash on a full disk, passing read errors could make a blob node keep a hole and erase the intact record

- Status: fixed
- Kind: lost data
- Test: `TestAHoleIsNotPreferredWhileNeitherRecordCanBeRead` in internal/blob/volume
- Cost: none

## How it showed

By reading the fix of B9, and then in the test. It cost one node's copy, and so lost the blob only if that copy was the last.

## Cause

A node without room moves a record and punches a hole where it was. If it crashes before the old record is marked as dead, it finds two of that name at its next start, reads them, and erases one. When the disk failed to read both, it kept whichever it had found last, which could be the hole.

## Fix

If neither record can be read, nothing of the second segment is taken in. It counts as an unreadable file, which is tried again like any other (B13).
