# ONC3: a UUIDv7 from a fast clock passed for new

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test of [the fix for samples](../deleted-samples.md), in no release
- Test: `TestAKeyFromAFastClockIsNewOnlyOnce` in internal/ingest

**How it showed.** A sender's clock was 5 s ahead. Its samples were deleted a second after they were saved, and a retry under the same UUIDv7 brought them back.

**Cause.** The home listed no UUIDv7, and took one for new if it was dated after the delete.

**Fix.** By [ONC2's rule](onc2-an-old-key-passed-for-new.md), the home keeps the latest time in any key that was dated after its own arrival. Each removal records that bound, and a UUIDv7 is new only if it is later. Listing such keys instead would have filled the list within 4,096 requests.

**Cost.** Each request of samples under such a key takes two more reads and one append in the home, which was not measured. After a key that is far ahead, UUIDv7s from right clocks are not new until its time has come. Other keys still are.
