# CLI2: A salvaged Loki entry lost good labels and metadata

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestABadEntryLosesOnlyWhatIsBad` in test/contract
- Cost: each member of a bad entry is parsed by itself

## How it showed

An entry with a long line, a bad time or too many fields was saved without its `user_id`, so counts and that user's delete missed it.

## Cause

Salvage kept only strings, the first 512 by name, and none at all once the request had too many names.

## Fix

It keeps every member that the parser takes. If there are too many, those that the request's other events have go first, and then labels.
