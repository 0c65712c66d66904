# SHP2: a quota on one index made rsyslog's lines for the others count twice

- Status: partly fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAQuotaFailsASyslogDaemonsRequestOnlyWithNothingSaved` in internal/api/elastic
- Cost: such a shipper's request for several indexes reads each one's home shard first, is not passed to a gathering node, and needs room in `stored_bytes` for its uncompressed text

## How it showed

At the `datasets` quota, 100 lines for one index and one for a new index left up to 199 in the first.

## Cause

The fix of ALR2 failed the request for one index while the others were saved. rsyslog sends the lines of a failed request again in other batches.

## Fix

Room for all indexes is reserved before any is saved: their datasets, bytes and keys. Their blocks are then not judged again. `field_bytes` is known only once a batch is parsed, so in such a request its lines get stand-ins, as at `field_names`.

A request can still fail after a part is saved: in a fault, if it is so large that it goes in slices, or if a quota fills just before its stand-ins. Lines that are then batched anew are KN8.
