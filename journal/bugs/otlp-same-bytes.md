# OTLP, admitted: Requests with the same bytes count once, and records that are batched again count twice

- Status: not a bug
- Kind: docs
- Test: `TestAKeyGoesByTheDecompressedBytes` in internal/api/otlp
- Cost: none

## How it showed

docs/otlp.md admits both.

## Cause

OTLP, Loki and the bulk API have no key. A retry and a second request with the same bytes are the same to the receiver, and so are a record that is batched again and a second record like it.

## Fix

None is possible at the receiver: whichever way it decides, one of two senders that it can't tell apart is wronged. The contract ("Shippers") chooses as the code does. A sender can settle it with an `Idempotency-Key` of its own for each request, and `shardlog_shipper_duplicates_total` counts the repeats.
The third admission, an attribute that was dropped, is fixed with [E4](e4-one-odd-record.md).
