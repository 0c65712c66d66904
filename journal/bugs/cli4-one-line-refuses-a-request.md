# CLI4: One oversized line of NULs lost a whole Loki or OTLP request

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestABadEntryLosesOnlyWhatIsBad` in test/contract
- Cost: none

## How it showed

11 MiB of NULs, as a log has after `copytruncate`, got 413 for the 100 good entries too.

## Cause

A request with a bad event is turned into JSON to be sifted. There each NUL takes six bytes, which passed the bound on a batch.

## Fix

A string is cut to just over `value_bytes` on its way to JSON, so it is refused or cut as before, and alone.
