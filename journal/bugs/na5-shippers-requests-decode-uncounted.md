# NA5: One bulk or OTLP request took an ingest node past its memory

- Status: fixed
- Kind: crash
- Test: `TestALongActionIsNotDecoded` in internal/api/elastic, `TestStringsInListsAreCountedBeforeTheyAreDecoded` in internal/api/otlp
- Cost: the action line of a bulk request may be 16 KiB

## How it showed

On a budget of 512 MiB: an action line with an `_id` of 50 MB took a node to 1,170 MiB, and one with millions of members to 632. OTLP in JSON with 20 million empty strings in a list took it to 737.

## Cause

An action was charged 384 bytes whatever its length, and was decoded into a map and escaped again for the reply. OTLP's JSON was charged for its objects only.

## Fix

Action lines are bounded and charged by length. Strings in lists count as they already did in protobuf.
